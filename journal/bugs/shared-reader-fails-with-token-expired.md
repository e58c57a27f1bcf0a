# A connected browser reader failed with `token_expired`

**Found by** an independent tester (a model), with real processes.

**How it showed.** A stream's group had no quorum while two tokens expired. The reader in the mode `shared` threw, and those in the other modes continued.

**Cause.** A second 401 in a row is permanent. The node had accepted the refreshed token with 200, but only an event for the stream reset the reader's retry state.

**Fix.** The head of a shared response tells each of its readers that the token was accepted. That does not excuse `token_insufficient`, which arrives inside such a response: the first
version refreshed the token forever, and an existing test hung. Python's `tail_streams` already counts a response without events as another kind of failure.

**Test.** `a shared reader refreshes each token that expires before an event` in `retries.test.js`.
