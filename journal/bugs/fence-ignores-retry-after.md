# Fences were sent before `Retry-After` had passed

**Status: fixed.**

**Found by** an independent reviewer (a model), in the check of test changes.

**How it showed.** With a 503 and `Retry-After: 3600` for every write, one Python append and the closure of its client sent 3 requests instead of 1 after `overloaded`, and 9 instead of 3 after `shutting_down`. No data was affected.

**Cause.** Since d839aac, a refused append is fenced. Each fence started with a new retry state, and the Python and TypeScript clients repeated it every second.

**Fix** (be22f9f). Both repeat a background fence only after its `Retry-After`. Python also waits for that of a refused append. A read still fences at once, and so does the first attempt of TypeScript, whose process may exit. Rust is unchanged: by reading, it limits every `Retry-After` to its retry timeout.

**Cost.** A closing Python client omits the fence of a refused append whose `Retry-After` exceeds 2 s.

**Tests.** `test_send_no_retry_before_retry_after` in `clients/python/tests/test_client.py`, and "repeats no fence before its Retry-After" in `clients/typescript/test/client.test.js` fail without the fix.
