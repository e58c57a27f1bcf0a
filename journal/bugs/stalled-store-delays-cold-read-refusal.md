# While the object store stalls, a cold read is refused after 17 s instead of 8 s

**Found by** an independent tester (a model). **Open.**

**How it showed.** The store accepted requests without answering. A cold read got its 503 after 17 s through each node, and the retry of an append whose
receipt was in the bucket got 504 instead of 503. With a store that fails at once, both got 503.

**Cause.** The router abandons an attempt after 3 s, 6 s and 12 s, and ignores late replies. The leader refuses after 8 s, so only the third attempt,
sent at 9 s, is answered in time. An abandoned write counts as ambiguous, which turns its 503 into 504.

**Attempts.** None.

**Left to try.** Let the leader tell the router that a request waits for the store, as it does for a parked append, and extend that attempt.

**Test.** `tests/known-bugs/stalled_store_delays_cold_read_refusal.py` is expected to fail.
