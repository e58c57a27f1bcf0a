# Rejected expiries keep the service clock stopped

**Status: open.** It loses nothing, and was seen only with the simulator's log budgets of about a kilobyte. **Found by** the simulator, in 4 of 14,069 seeds at 93367301:

| Seed | Result with a longer limit |
|---|---|
| 90009756 of `swarm` | Passes after 537 s. It also fails at ed7b4c5e |
| 90009369 of `archive-retention` | Passes after 324 s |
| 90013277 of `archive-retention`, and 90010224 of `retention` | Not run |

At d48d01ac, 2 of 31,039 seeds failed, 91004344 and 91014243 of `archive-retention`. Both also fail at ed7b4c5e. At 93367301, both still failed with a limit of 1,200 s, so the stall may not end by itself.

The cluster is healthy and has no clients, but retention removes nothing for minutes. Each pass of the expiry job proposes the same streams, and each `Expire` is committed and rejected: 38,688 times in seed 90009369.

**Cause.** The job nominates a stream once its retention has passed on the service clock. Since 4ba06035, the leader adds the time for which a write may have waited, which is at least 0.6 s, so the
first entries are rejected. If one pass's entries exceed the log budget, the next check of the clock finds the worker overloaded, and stops the clock for over 2 s. The next pass comes sooner, and so the clock
never covers those 0.6 s. In the four seeds, 56-95% of a leader's checks found an overload.

**Reach.** A real worker's log budget is at least 20 MiB, and a batch has at most 256 entries. Passes are 20 s apart by default. This was not tried on real processes.

| Log budget in `expiry-overload` | Streams | Failed of 20 seeds |
|---|---|---|
| 1,000 bytes | 64 | 14 |
| 4,000 bytes, 64 KiB or 32 MB | 64 | 0 |
| 32 MB | 2,000 | 0 |

**Wrong guess.** A watermark or a hold of retention seemed to be stuck. The added time was 0.6-0.7 s when the three examined seeds failed, and no hold existed.

No fix was tried, because it was found at the release's code freeze. The job could subtract the leader's addition before it nominates streams, so that its entries are accepted.

**Test.** `expire_streams_whose_entries_exceed_the_log_budget` in `tools/sim/tests/seeds.rs` is expected to fail.
