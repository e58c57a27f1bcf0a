# Status advised the recovery of a serving cluster

**Found by** an independent tester (a model), with a peer certificate that expired 20 s after the start.

**How it showed.** `cluster status` showed 0 of 48 groups available and every node unreachable, the answering one included.
It advised `cluster recover`, while 20 of 20 appends succeeded. A peer of another version gave the same advice.

**Cause.** Status opened a connection to each node, even to itself, and discarded the errors. It took a missing report
for a stopped node. Raft kept using its established connections, which outlast the certificate.

**Fix** (e7f8fb5b). A node reads its own report directly, and keeps the error of each call. A group is no reason for `recover`
if one of its voters follows a live leader, or if one of its nodes has answered with a failed handshake.

**Tests.** `name_expired_peer_certificate_in_status` in `crates/cli/tests/cluster/tls.rs` fails without it. See also
`advise_no_recovery_while_only_control_calls_fail` and `name_peer_of_release_0_2_in_status_and_still_restart_upgraded_node`.
