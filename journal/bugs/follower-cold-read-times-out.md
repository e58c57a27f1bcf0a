# A cold read at a follower timed out after 1.5 s

**Found by** the simulator's scenario `slow-store`, at c81e9a02. It was never released.

**How it showed.** With a store latency of 1.2 s, a read was refused for overload after 1.5 s instead of at once.

**Cause.** A router gives a follower 1.5 s, and a replica's first `Loading` comes after 0.75-1.5 s. So the router could abandon a read that was waiting for the store, repeat it at the leader, and avoid that follower for 3 s.

**Fix.** `ColdPage` shows that the follower has its read index, and extends the attempt to a leader's timeout.

**Test.** `wait_for_cold_page_of_follower_beyond_its_first_timeout` in `crates/router/tests/router/followers.rs`.
