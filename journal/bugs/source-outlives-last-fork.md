# A source answered 410 after its last fork's deletion was acknowledged

**Found by** an independent tester (a model), on real processes. A developer (a model) found the second cause.

**How it showed.** While nodes paused, the source of 5 of 20,852 deleted trees answered 410 for up to 1.3 s.

**Cause.** Since [79b54e7](session-keeps-deleted-fork-names.md), a retry after a lost reply left the release of the pin to the group's queue.
The gateway also answered 204 if the release failed or took over 1 s.

**Fix** (8c13777). The session saves the release's index in the queue, which names no stream, and the retry reads that entry.
The gateway waits for the release until the request's deadline, and answers 504 without it.
The tester's script still fails, for 1 of 18,249 trees and under 0.1 s, which fits [another race](ancestor-outlives-concurrent-release.md).

**Cost.** A new saved outcome and a new query between nodes. While the source's group is unavailable, a fork's `DELETE` gets 504 after up to 27 s instead of 204 after 1 s.
An earlier tester's script for blocked writer timeouts requires that 204 in its setup, and so no longer runs. A copy that expects 504 found the timeout 0.9 s late, within its limit of 6 s.

**Tests.** `free_source_before_acknowledging_deletion_whose_first_reply_was_lost` and `acknowledge_no_deletion_of_a_fork_whose_source_does_not_answer`
in `crates/gateway` fail without the fix.

**Workaround.** After such a 504, the fork is deleted. Repeat the request later.

**Open case.** `confirm_deletion_of_a_fork_whose_source_does_not_answer` in `crates/gateway` is expected to fail.
