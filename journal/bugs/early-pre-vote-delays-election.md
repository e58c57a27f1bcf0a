# A refused pre-vote delayed elections by 150 ms

**Found by** `scripts/benchmark.sh pause-30000` beside release 0.4: writes paused for 904-923 ms instead of 745-767 ms, in three pairs of runs.

**Cause.** The followers of a silent leader time out 700 ms after its last message to each. If the first candidate's is one tick older, the other follower still counts the leader as alive,
refuses the pre-vote, and campaigns itself 150 ms later. Release 0.4 has that race too, but mostly sends to both followers at once. Commit notices and read indexes go to only one, which probably made it common.

**Fix.** A follower that gets a pre-vote suspects a leader that has been silent for over 600 ms. Safety never depended on that refusal.

**Test.** `elect_first_candidate_that_times_out_shortly_before_its_voter` in `crates/replication/tests/scenarios/leadership.rs` takes 880 ms without the fix.
