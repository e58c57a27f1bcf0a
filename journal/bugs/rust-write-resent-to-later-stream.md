# The Rust client's first incarnation fix had three gaps

**Found by** two independent testers (models) in 33b8374 and fab31b4: the first gap in the TypeScript and Python clients, whose logic the Rust client shared.

| How it showed | Cause | Fix (7917cd5) |
|---|---|---|
| One `delete`, `close` or `trim` changed a later stream | After a 410 on a cached incarnation, the client looked the name up and repeated the write. A proxy can resend a request unseen, so the first copy may have taken effect | Each such write looks the name up first, and is never repeated with another condition |
| A value was stored twice after a read with a read-only token and other endpoints | The fence's 401 was ignored | `Stream-Cluster` identifies the cluster, and the producer's own client then settles it, or the read fails |
| A creation over an expired stream got 412 after one lost response | Any unknown outcome ended the creation | An attempt with the token of an occupied name does not count, because it creates nothing |

**Cost.** One more round trip for every `close`, `trim`, `delete` and `purge`, not only for a handle's first.

A resent `PUT` needed [a fix of its own](rust-creation-revives-stream-behind-proxy.md).

**Tests.** These fail without the fix: `keep_later_stream_when_a_proxy_resends_a_deletion` in `crates/cli/tests/cluster/late_attempts.rs`, and
`settle_through_the_producers_client_if_the_reader_may_not_write` and `repeat_a_creation_whose_unanswered_attempt_had_the_token_of_an_occupied_name` in `crates/client/tests/retries.rs`.
