# A writer timeout fired inside Python's `with`

**Found by** an independent tester (a model).

**How it showed.** The block started 54 s after a creation with a timeout of 60 s, and the stream was closed as `failed`.

**Cause.** The first renewal came a quarter of the timeout after the start of the block.

**Fix** (7986d0c). It counts from the creation, and comes at once if `create` only confirmed an existing stream.

**Tests.** `test_renew_at_once_if_with_block_starts_late` in `clients/python/tests/test_renewal.py` fails without it.
