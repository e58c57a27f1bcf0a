# An append that was sent once got a duplicate's 204

**Found by** an independent tester (a model).

**How it showed.** After network cuts of one second, 0.7% of a producer's first requests got 204 instead of 200. Their bytes and offsets were right.

**Cause.** The router repeats an attempt whose reply is lost. An append with a producer tuple had no session tag, so the group could not tell
that second attempt from a second request of the client.

**Fix** (0532cd96). Every write carries the router's session tag. For a producer's append, the session records only the attempt that stores it, because a rejected one
may be stored after its predecessor. The log format already allowed both.

Two cheaper fixes in the router were rejected. Answering 200 after any lost attempt would report a reused producer ID's dropped bytes as stored.
Answering 504 would turn a success into an error in every failover.

Under the same cuts, a closing append had the same fault. Creations, forks, deletions and appends without a producer did not, in 2,174 requests each.

**Cost.** About 20 bytes in each such log entry, by calculation, and an update of the session's row on each replica. It was not measured by itself. On a noisy machine, a worker at
36,000 appends/s took 32% and 31% of a core with this and other changes, and 27% and 31% in release 0.2.0.

**Test.** The simulator's producers fail if a first request is answered as a duplicate, and the state machine's model test covers sessions with producer tuples.
`keep_repeated_attempt_out_of_next_incarnation` in `crates/node/tests/lifecycle/pipelining.rs` expects the first attempt's acknowledgement.
