# A disk that was refused as forked started at the next pause of a peer

**Found by** an independent tester (a model), on real processes, in 7 of 7 runs with a refusal before the fault.

**How it showed.** A disk from a drill was refused, and restarted every second, as under the shipped systemd unit. When a peer paused for 2 s, it started, and reads returned `a;` or `a;c;` for the acknowledged `a;b;c;`.
When a peer restarted instead, most or all groups stopped answering, and the advised recovery cut 9 to 12 of 12 streams.

**Cause.** The refusal was not saved. Each start needed the reports of a quorum within 300 ms, and continued without them.

**Fix** (035fb0f8). The node writes the file `FORKED`, and fails every later start before it asks a peer. The proof does not show which side is the original, so the message and the
[manual](../../docs/backups.md#copies-of-a-cluster) name the way back: stop the other copy, and remove the file. Since a wrong refusal now lasts, [a false proof](interrupted-election-counts-as-fork.md) was fixed first.

**The same mistake elsewhere.** A node of a [discarded recovery](restored-bucket-reuses-epoch.md) on that recovery's bucket was refused only by a running peer, and started once that was silent. It now writes the same file.

**The overflow** (6009986d). The mixed logs applied a merge whose inputs exceeded the replica's manifest. Its byte count wrapped in a release build, and panicked in a debug build. Such a command is now rejected.
No replica of a single history reaches that state, so it needs no cluster version.

**Cost.** One read of a file at each start. A good directory that the other copy has refused needs an operator, even after that copy has stopped. If the disk cannot create an empty file, the refusal is not saved.
Release 0.3 ignores the file.

**Tests.** `keep_refusing_disk_of_drill_while_peer_is_paused` and `start_original_disk_that_drill_has_refused_after_removal_of_file` in `crates/node/tests/lifecycle/ownership/forks.rs`,
`keep_refusing_nodes_of_discarded_recovery_while_survivor_is_paused` and `reject_replacement_whose_inputs_exceed_the_manifest` fail without the fixes. The tester's script is lost. In one run each of a new one,
on real processes, the refused disk started during the pause before the fix, and stayed refused after it.
