# Python sent a failed producer's token to a reader's other endpoints

**Found by** an independent tester (a model), on real processes.

**How it showed.** The reader's endpoints overlapped the producer's, and the fence went to one that only the reader had, with the producer's write token.

**Cause.** One common endpoint counted as the same set.

**Fix** (4324d47). A reader uses that token only if the producer's client has all of the reader's endpoints.

**Cost.** Other readers wait for the background fence.

**Test.** `test_keep_token_of_failed_producer_from_other_endpoints` in `clients/python/tests/test_incarnations.py` fails without the fix.
