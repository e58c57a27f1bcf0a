# An abandoned request of the Rust client or a command changed a later stream of its name

**Found by** an independent tester (a model), on real processes.

**How it showed.** A paused node executed a `tailwater delete` or `append` long after its retry had succeeded elsewhere, and so deleted the re-created stream or appended
deleted bytes to it. Without any fault, `append --close` closed another writer's stream as `completed`.

**Cause.** No request named an incarnation. The client only waited longer before it abandoned a deletion.

**Fix** (88bca0c in the server, 33b8374 in the client). Writes send `Stream-Incarnation`, and creations `Stream-Creation-Token`. A handle caches the incarnation, and
looks it up again only if no attempt can have taken effect. A producer never changes its incarnation: rebinding it after a refusal, as the TypeScript and Python
clients first did, moves a delayed first append to the later stream. `append --close` closes through its producer.

**Cost.** One round trip for each creation, and for a handle's first other write. A deletion fails with `stream_recreated` if its cached incarnation turns out to be
replaced after an attempt with an unknown outcome. `Producer::new` on a handle with an outdated incarnation fails once.

The cache for those writes was [removed again](rust-write-resent-to-later-stream.md).

**Tests.** These fail without the fix:

- `keep_every_write_out_of_later_incarnations` in `crates/cli/tests/cluster/late_attempts.rs`, which replays each recorded request after a deletion and after a re-creation
- `follow_a_reused_name_with_a_handle_but_not_with_its_producers` there, and `close_only_the_stream_that_append_has_opened` in `stream_commands.rs`
- `refuse_every_write_for_an_earlier_incarnation` and `create_at_most_one_stream_for_each_token` in `incarnations.rs`, against de4f570

The tester's scripts pass with a paused node and with a lost response.
