# The Python client sends fences before `Retry-After` has passed

**Found by** an independent reviewer (a model), in the check of test changes.

**How it showed.** With a 503 and `Retry-After: 3600` for every write, one append and the closure of its client sent 3 requests instead of 1 after `overloaded`,
and 9 instead of 3 after `shutting_down`. No data is affected.

**Cause.** Since d839aac, a refused append is fenced. `send_background_fence` and `send_final_fences` each start with a new retry state.
By reading, the former also repeats every second if `Retry-After` exceeds the retry timeout.

**Open.** No fix was tried, and the other clients were not checked. A later fence leaves more time for a [delayed copy](refused-copy-skips-fence.md) of the append.

**Test.** `test_send_no_retry_before_retry_after` in `clients/python/tests/test_client.py` is expected to fail with `counts_fences`.
