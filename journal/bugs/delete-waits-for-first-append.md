# `delete` waited for a producer's first append in TypeScript and Python

**Found by** an independent tester (a model).

**How it showed.** At the hot budget, where nodes still accept deletions, `delete` took 59 s.

**Cause.** 0f9b386 made it wait until the client's producers have their incarnation, which a producer with a cached one learns from its first append.

**Fix** (2276154, 290cad6). `delete` binds such a producer to its cached incarnation. Since 20109cd no binding waits for an append.

**Tests.** `test_delete_during_first_append` in `clients/python/tests/test_incarnations.py` and "a deletion does not wait for a producer's first
append" in `clients/typescript/test/incarnations.test.js` fail without it.
