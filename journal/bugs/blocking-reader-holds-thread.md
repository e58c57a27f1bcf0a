# A blocking Python reader of an idle stream never returned

**Found by** an independent tester (a model), on real processes.

**How it showed.** After 45 browsers had disconnected from a synchronous FastAPI route that relayed an idle stream, all its synchronous routes hung.

**Cause.** The reader consumed heartbeats itself, and nothing can interrupt a waiting thread.

**Fix.** A blocking live reader yields an empty item after every 2 s of silence, also during an outage. Empty `data` was already allowed. A timeout option would not have helped by default.

**Test.** `test_return_from_idle_blocking_reader` and `test_end_subscription_of_abandoned_idle_reader`.
