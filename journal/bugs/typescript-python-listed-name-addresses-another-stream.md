# A listed name with a trailing slash addressed another stream in TypeScript and Python

**Found by** an independent tester (a model).

**How it showed.** A cleanup job deleted each name that a listing of `user/7/` returned. It deleted `user/7`, and kept the stream `user/7/`.

**Cause.** A node ignores one trailing slash of a path, but lists stored names.

**Fix** (0f9b386). Listings return the stored name `a/` as `a//`, which addresses it. Refusing such names would have stranded the streams that exist.

**Tests.** The last case of `clients/typescript/test/incarnations.test.js` and of `clients/python/tests/test_incarnations.py` fails with the earlier
clients.
