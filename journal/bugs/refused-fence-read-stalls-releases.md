# A refused read of the pin fence makes a queue of releases take minutes

**Found by** an independent tester (a model), in 8 of the seeds 83001000-83001899 of `archive-forks` at c92e14af. None of them fails at 9521f151.

**Observed.** 120 s after the faults, pins were still unreleased, and inspections of archived streams got "overloaded". In the traced seed, 83001187, the leader committed the same unpins again and
again, at about 130 entries a second. With a longer limit, that run passed every check after 992 s. All eight seeds had memory for fewer than ten concurrent lookups in the archive.

**Cause.** Since c0a9d0fd, the release of an aborted fork first reads its source's pin fence. Unlike the other steps, that read was not repeated after a refusal. A pass completes only the releases
before its first failure, so the next one repeated all later ones. Their lookups then caused the next refusal.

**Fix** (42fc0386). The read is repeated for up to 5 s, like the other steps. It costs nothing.

| Build | Failed of seeds 83001300-83001899 |
|---|---|
| 9521f151 | 0 |
| c92e14af | 6 |
| With the fix, and the other commits since then | 0 |

**Second fix** (e6a66ede). A release that was refused for 5 s still made the next pass repeat the later ones. The leader now remembers which releases of the first page have unpinned all their ancestors, and skips them.
That takes 24 bytes for each, up to 256 in a group. A new leader repeats them once. A release whose source is already removed is still repeated, because its cascade may not have ended.

**Tests.** `repeat_a_refused_read_of_the_pin_fence_within_its_pass` and `repeat_no_unpin_behind_a_release_that_fails` in `crates/router/tests/router/pending_tasks.rs` fail without their fixes.
