# Three leads on wrong answers that are no bugs

**Found by** models, by reading. None was reproduced.

**A fork starts again after `Exists`** (6cf1910), so a repeated `Publish` might create a deleted fork again. But every step has a session tag, and the session replays `Created`.
If the session is lost, or a later attempt is refused, the router reports an unknown outcome. So `Exists` always means that another request has published the fork.
`answer_repeated_publication_as_created_also_after_a_deletion` in `crates/streams/tests/state_machine/forks.rs` shows the replay.

**A purge between the plan and the scan of a search for removals** (d4cb417) might hide a tombstone. A plan that has seen the phase `Markers` excludes that round's tombstones.
For any earlier plan, the purge is proposed only after the result of the entry that saves this phase. The shard queues that result behind the query's job, and `start_jobs` takes the query's
snapshot of the rows first. Another leader's purge changes the term, and `complete_query` then discards the answer. This is by reading, without a test.

**A duplicate append gets `Stream-Closed` with its own, earlier offset.** On a successful `POST`, the Durable Streams protocol defines that header as "the stream is now closed (either by this
request or previously)". It marks the final offset in reads, in a 409 and in the answer to a closure, [which was fixed](closure-returns-earlier-offset.md). The Rust, Python and TypeScript clients
read it from a successful `POST` only if their request closes the stream. The HTTP API now describes this answer.
