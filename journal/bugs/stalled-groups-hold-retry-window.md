# Appends of groups without a quorum blocked the retries of healthy groups

**Found by** an independent tester (a model), on real processes. It was a regression of [0d22800c](slow-uplink-fails-producers.md), and in no release.

**How it showed.** Two of five nodes were paused, and one TypeScript client wrote 100 KB about once a second to each of 80 streams. Its packets were then dropped for 6 s. In five of six runs,
up to 50 producers failed although their groups had a quorum, most at their writer timeout of 60 s.

**Cause.** Every append had timed out, and waited for the retry window, which then admits one at a time. A timeout does not tell a slow link from a group without a quorum, so each append of such a group
held the window for a whole attempt.

| Option | Verdict |
|---|---|
| Remove the window | 138 and 193 of 200 producers would again fail on a slow link. The tester's healthy streams also waited 42 to 49 s without it |
| Replace it by pacing at a least rate | Not built. A slower link would collapse again, and at 32 KB/s each stalled append would still cost the others 3 s |
| Admit the appends with the fewest timeouts first | Not built. On a slow link, those that need a longer attempt would starve |
| Look up the stream before the second retry | Built first. Each stalled append still held the window once, and 20 of them delayed a healthy one by 24 s of virtual time |
| Look it up before every retry | Landed in 19c3780f, and replaced. See below |
| Send a keep-alive before every retry, in the batches of the appends | Chosen |

**The lookups caused a regression,** which another independent tester (a model) found. Each took one of 32 or 64 connections, so those of healthy groups waited behind those of stalled ones. With 2,000 to
4,000 producers of 1,100 bytes beside two paused nodes of five, appends of healthy groups took 54 to 76 s instead of 3 s.

**Fix.** An append enters the window only when a keep-alive for its stream has been answered, which needs the group's quorum. A batch has up to 1,000 of them, and each gets its own result.
They share the append's retry timeout. A first version did not count the time of a successful one, and the test of a dead link then ended after 145 s instead of within 120 s.
Appends below 1 KiB need neither the keep-alive nor the window, as in release 0.3.

| Case, on real processes | Result after the fix |
|---|---|
| The first tester's, TypeScript, one run | No failure, and a longest append of 18 s instead of 68 to 88 s. With lookups it was 11 s |
| The second tester's, with 4,000 TypeScript or 2,000 Python producers, one run each | No failure, 3 s |
| 200 appends of 25 KB and ten chats at 500 kbit/s, one run for each client | No failure, in 113 s (TypeScript) and 130 s (Python). Without keep-alives, both took 118 s |
| [Chats beside uploads](retry-window-starves-small-appends.md), one run for each client | No failure, and longest appends of 11 and 10 s |

**Cost.** Each retry of at least 1 KiB after a timeout takes one more round trip, and renews its stream's writer timeout. This was not measured at the peak load.
A group that loses its quorum just after the keep-alive still holds the window for one attempt. Thousands of appends below 1 KiB can again share a slow link until they time out.

**Tests.** `a retry of … bytes does not wait for groups without a quorum` in `retries.test.js`, and `test_repeat_append_beside_groups_without_quorum`, fail without either version.
`a retry does not wait for 2,000 stalled producers` and `test_batch_keep_alives_of_appends_that_have_timed_out` fail with the lookups. They check that none is sent; only the tester's script showed the delay.
