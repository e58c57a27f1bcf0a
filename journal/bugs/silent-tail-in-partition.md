# A tail stayed open and silent in a partition

**Found by** an independent tester (a model).

**How it showed.** On a ready node that could not reach the stream's voters, an SSE response sent only heartbeats for 90 s.

**Cause.** Refreshes and fetches were repeated for ever without a leader.

**Fix** (49f826e). A refresh that finds no leader for 20 s fails its subscription, and the others that wait in its group. A fetch fails its readers.
The same response now ends after 21 s.

**Cost.** Readers reconnect, and get 503, while a group has no leader for more than 20 s.

**Tests.** `fail_all_tails_of_group_whose_leader_stays_unreachable` and `fail_tail_whose_fetch_gets_no_answer` in
`crates/router/tests/router/tails.rs` fail without it.
