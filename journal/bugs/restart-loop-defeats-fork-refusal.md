# A disk that was refused as forked started at the next pause of a peer

**Status: open.** No fix has been built.

**Found by** an independent tester (a model), on real processes, in 7 of 7 runs with a refusal before the fault.

**How it showed.** A disk from a drill was refused, and restarted every second, as under the shipped systemd unit. When a peer paused for 2 s, it started, and reads returned `a;` or `a;c;` for the acknowledged `a;b;c;`.
When a peer restarted instead, most or all groups stopped answering, and the advised recovery cut 9 to 12 of 12 streams.

**Cause.** The refusal was not saved. Each start needed the reports of a quorum within 300 ms, and continued without them.

**Left to try.** Save the refusal in a flag file, as for a duplicate node ID.

**Workaround.** Stop a node that has exited with this message, so that its supervisor does not start it again.

**Test.** `keep_refusing_disk_of_drill_while_peer_is_paused` in `crates/node/tests/lifecycle/ownership/forks.rs` is expected to fail. It cuts the disk off from Raft, because the mixed logs otherwise
overflow a subtraction in `crates/streams/src/manifest.rs`, which panics in a debug build.
