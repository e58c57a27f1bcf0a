# A backlog of erasure outlasts the simulator's final check

**Status: open,** a delay only. Seed 6122 of `archive-feeds` fails at 4552461b with 214cf1fc applied. It was the only failure in 200 seeds.

The run creates and deletes streams at about 250 writes a second for 90 s. Its budget for rewrites is 197 bytes, and its store takes up to 346 ms, so a group uploads about three
objects a second. The rewrites continue for about 133 s after the last write, and the check allows 120 s. Removed bytes outlast `streams.erasure_deadline` meanwhile, which the leader logs.

With a longer limit, the same run passes every check, including its restore. The restored cluster also uploads objects for about 200 s; I did not examine why.

Swarm seed 12025324 at 3726fb31 looks alike: its node still uploads several objects a second when the check ends. It was not run with a longer limit.

Swarm seed 51018289 at eca25166 has this cause, and had [a second one](lagging-followers-stop-uploads.md). Its 6,328 bytes for rewrites hold about two objects, and its store takes up to 428 ms, which allows
3.5 rewrites a second. The group uploads five objects a second, and most need two rewrites. The clients also ran for 88 s after the recovery, until the simulated operators had finished. With a longer
limit, the run makes 686 rewrites, converges after about 200 s, and passes every check.

Swarm seed 72025092 at b5165cea has the same cause (`cargo run --profile sim -p tailwater-sim -- 72025092`). It fails with "group 0 has not converged", because the leader still commits rewrites and deletions
when the check ends. It has 1,357 bytes for rewrites, a retention of 2.5 s, and a store that takes up to 411 ms. The store gets about eight PUTs a second under load, and 3.3 afterwards. The clients ran until
second 149, 88 s after a `cluster recover`. With a limit of 1,200 s, the run ends at second 302 instead of failing at 269, and passes every check. It also fails at c710b84f. That rate of rewrites is like the one at
eca25166, so nothing points to a commit after d1f6065f. It was not bisected, because 04b3fc40 changed the random draws.

It was the only failure in seeds 72000000-72025999: 5,000 at 982d7f83, 15,000 at c710b84f and 6,000 at b5165cea.

Seed 13 of `archive-churn` fails in this way at c81e9a02, where new settings and faults have changed its random draws. A single voter with a budget of 3.6 KB and a store latency of up to 417 ms erases 1,193 objects in 180 s.
`finish_erasure_round_of_small_objects_on_slow_store` runs it, and is expected to fail until its draws change or this is fixed.

## Attempts

The swarm was restricted to one group, no faults, 90 s of fast clients with deletions, store delays of 0.35-0.5 s, and a budget for rewrites below 8 KiB. Times are until the final check had passed, in 120 seeds.

| Version | p50 | p90 | Failed |
|---|---|---|---|
| Before | 20 s | 76 s | 5 |
| The budget for rewrites is two thirds of that for uploads, as on real nodes | | | 7 |
| **A rewrite releases its memory before the verification of its upload, as uploads do** (74d43baa) | 19 s | 68 s | 3 |

So the tiny budget is not the cause, which was the first guess. In the five failing seeds, the uploads had a backlog when the load ended, and the rewrites made three to seven objects a second without a pause.
An object with live and removed bytes takes one request to upload, and four to erase, in about as much memory. Erasure therefore falls behind for as long as a slow store saturates the uploads, and finishes afterwards.

Only a limit on the uploads, or one rewrite for each object instead of two, would close that gap. The first would refuse appends for a deadline that is days away by default, and the second
[needs another cursor in the header](../erasure-plans.md#options). Neither was built.

**Test.** `erase_as_fast_as_saturated_uploads_add_garbage` in `tools/sim/tests/seeds.rs` is expected to fail. Its scenario, `erasure-backlog`, failed 8 of 9 seeds.
`release_memory_of_rewrite_before_its_verification` in `crates/tiering/tests/tiering/erasure_rounds.rs` fails without 74d43baa.
