# A stalled listing delayed the service after a power loss

**Found by** the simulator: seed 2000005183 of `swarm` at d38dbd76. A developer (a model) repeated it on real processes.

**How it showed.** The availability check got `NoLeader` for 20 s while one of five nodes could not send. That fault is not the cause: no node had a serving permit.
All nodes had lost power at 4.9 s, and the store had stalled from 9.6 s to 17.5 s. The coordinator wrote its challenge at 17.6 s, and no heartbeat until the run ended at 37.8 s.
The check is right, because the manual promises service [about 3 s](../bucket-ownership.md#states-and-claims) after the bucket answers.

**Cause.** Since [37d78af5](slow-listing-defeats-challenge.md), `Arbitration::check_bucket` slept after its challenge for three times the duration of the preceding listing,
so that a running copy can answer through a slow store. It took one listing that had waited out a stall for the store's latency, and did not list again during the sleep.
A listing times out after 30 s, which limits the sleep to a calculated 90 s.

| Fault of the store, from the coordinator's election | Time from its end to service |
|---|---|
| Simulated: errors for 8, 15 or 25 s | 3.8 s |
| Simulated: a stall of 8, 15 or 25 s | 24.8, 45.8 or 75.8 s |
| Three real nodes on moved directories: errors for 20 s | 3.7 s |
| The same: a stall of 20 s | 61.6 and 61.7 s |
| The same, with `cluster resume` 2 s after the stall | 7.2 s |

A stall of 20 s that began before the real nodes started gave 54.8 s in one run and 4.6 s in another.

**Fix** (0e0d051f). The coordinator times a listing that it sends after the challenge is stored. That is still one sample, so a store whose listings are all slow
gives a running original as much time as before. The smaller of two samples was rejected, because it would shorten that time if the latency varies.

**Cost.** One LIST for each challenge. A stall that begins between the challenge's PUT and that listing's response still counts three times. That stays open: ending the wait after later fast listings would also end it
if the latency varies and a running original's own request is the slow one. `cluster resume` ends it on the operator's statement.

**Test.** `serve_soon_after_power_loss_and_store_stall` in `crates/node/tests/lifecycle/ownership.rs` fails without the fix. `serve_soon_after_power_loss_and_store_errors` is its passing control.

**Open case.** `serve_soon_after_store_stall_that_follows_the_challenge` in `crates/node/tests/lifecycle/ownership.rs` is expected to fail.
