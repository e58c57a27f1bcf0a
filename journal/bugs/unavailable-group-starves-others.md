# Readers of a group without a quorum got the reads of all other groups refused

**Found by** an independent tester (a model), on real processes.

**How it showed.** With two of five nodes killed and 1,500 readers of one affected group, most `HEAD`s and long-polls of healthy groups got 503 from an idle node.

**Cause.** A request that waits for a leader keeps its reservation for 20 s, and nothing limited the share of such requests. Writes had a limit only for one hot group.

**Fix** (4748108). Once a search has lasted 2 s, its reads shrink to pages of 8 KiB. While over half of the budget is reserved, the requests of all such searches may hold a
quarter, and the newest ones fail. The first version failed tails' reads with `no_leader`, which ended tails in the router's random test. They now get the refusal that they repeat.
The tester's script had 741 refusals before, and none after.

**Cost.** In a long outage under load, some requests get 503 at once instead of waiting for a leader. In the first 2 s, the budget can still fill.

**Tests.** `serve_other_groups_while_requests_wait_for_groups_without_a_leader` in `crates/router/tests/router/routing.rs` fails without the fix.
