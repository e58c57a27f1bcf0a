# Review of the structure

The reviewer was a model that had written none of the code. It cloned `56c0a47`, ran the README's first commands with a
development build, and followed the README to the code of an append. It read the main files of that path, the node's
phases and the test hosts, and searched the rest. It then made the fixes below, which nobody else has reviewed.

## Verdict

The commands work, and the path of an append is one link from the README. All ten functions that its table named exist, and no
crate depends on a later one. There was one structural fault to fix before adding a feature.

**Each host listed the startup checks itself.** The server, the lifecycle tests and the simulator had to call three methods in
order: exclusive node ID, right bucket, claim of a clean stop. The simulator omitted the second, so no seed had run it,
and a new check could have been forgotten in the same way. All three now call `JoinedNode::run_startup_checks`.

That check could have stopped the simulator's wrong-bucket fault from reaching a running node, so that is now a required path.
Swarm seeds 5000 to 6499 passed and reached it 839 times.

## Smaller findings

| Finding | Result |
|---|---|
| The table of an append had no step from the leader to a reader | Two steps added |
| The architecture page did not say that the binary includes three crates of `tools/` | Added |
| A wrong link in the Python README, and three references to a missing journal entry | Fixed |
| Nonstandard names in labels and comments, and "busy" for a snapshot source at its limit | Renamed. Text that users see is unchanged |
| No test sent the router a reply of the wrong kind | `retry_request_after_reply_of_another_kind` |
| The 12 CI seeds of `slow-nodes` drew their cases at random, so any change could lose a required path | The startup change lost one on its first base commit, and none after a rebase |

## What stays, and why

- **`#[path]` in the fuzz targets and one example.** It shares test code without a copy, and CI compiles each use.
- **Two platforms under one in-memory host.** The lifecycle tests need fixed delays and scripted faults, so that a regression
  test does not depend on a seed. The simulator draws every delay, and checks invariants in its disk and network.
- **Seven `unreachable!` in `streams/cache.rs` and `router/tails/join.rs`.** They assert the states of private slots.

## What the review kept, and a later change removed

| Kept | Now | Rejected |
|---|---|---|
| Four `unreachable!` on the router's `Reply` | One table of results for each kind of request, by slot | A shared cell for each request, which adds an allocation to each append. It was not built |
| One on `ApplyResult` | A proposal is a write or a maintenance command. `apply_write` returns a `WriteResult`, and `apply_record` whether the command was accepted | An optional answer in one result type, which would hide the mismatch |
| One on `Operation` | One `match` calls a function for each operation | |
| Three faulty object stores | `tools/faulty-store`. Counts serve tests, and probabilities serve the simulator and the object server | One kind of stall: tests of timeouts need a request that never finishes, and the others one that resumes |
| Two SSE parsers | `tools/sse`, strict for tests and lenient for the load generator, which also reads from other servers | |
| Two in-memory hosts | `tools/node-host` has the startup, the tasks and the WAL's loop | Running the lifecycle tests inside the simulator, which would change the timing of each |

The tooling has more lines than before, because each shared crate documents its interface and has its own tests.
[Changes to fault tests](test-changes.md#one-faulty-store-one-sse-parser-and-one-in-memory-host) lists the effects on tests.

## Weak points

- `Group` has methods in 23 files of `replication`. Its parts have private fields, but a method that takes `Context`
  can call any of that type's parts.
- `Shared` in `node/service.rs` gives several services all storage, queues and flags of a running node, although each
  uses only some.
- A host must still call `fence_outdated_replicas` before it starts the workers. The server and `start_node` do, but no type
  requires it.

## Second review

Model-labelled. Another model cloned `cf3872f`, installed it, ran the README's example, and followed an append from the socket to the
reader before it read this entry. It read the append's main files in `gateway`, `router`, `node` and `replication`, and only the module
comments and signatures of most others, including `tools/`. Every link resolves, every named function exists, and no crate depends on a
later one.

**It found no structural fault that it would fix before adding a feature to streams, reads or the HTTP API.** It has one reservation:
five checks against old directories and copies have their own records and waiting rules, spread over `node`, `replication` and
`tiering`, and no page listed them together. [Architecture](../docs/architecture.md#restart-with-an-old-or-empty-disk) now does. Before a
feature that changes startup or recovery, it would give them one module with one result, and replace the flags in `Shared`.
It independently found the first two weak points above, and `Shard` has methods in 25 files too.

It added the commit and the acknowledgement to the table of an append, corrected two of its entry points, and renamed the
gateway's "busy" connection, which was easy to confuse with `ClientClass::Busy`.

## The cycle in `node`

A later review found that most of the crate's modules import each other. The count below is of top-level modules, with their
`crate::` paths as edges, and with re-exports resolved.

| After | Change | Modules in the largest cycle |
|---|---|---|
| `c6ba2d10` | | 43 of 48 |
| `3df68b8f` | Constructors take their dependencies instead of `JoinedNode` | 44 of 50 |
| `90f91835` | The worker gets a `ConditionSource`, and a `WorkerRequest` is only data | 41 of 52 |
| `354361ea` | Addresses, control payloads and the version gate move below the services | 24 of 58 |
| `ce3ede97` | The cluster view and the bucket's ownership are separated from their tasks | 21 of 64 |
| `b1caa454` | The recovery's fences, plan and requests move below their users | 12 of 66 |
| The same | `cluster::service` and `ownership::service` count as modules of their own | None of 68 |

**The first guess was wrong.** The constructors were taken for the cause, but changing them left the cycle as large as before. Most edges
came from types that were defined beside the service that handles them: `ControlRequest` imported its payloads, `WorkerRequest` its
results, and `Shared` its parts, and every service imports those three.

The two `service` submodules stay below their parents, because they write the parents' private state. As top-level modules they would
need those fields to be visible in the whole crate. A [test](../crates/node/src/layering.rs) fails on any cycle, and if the worker
depends on membership or recovery. Both of its cases fail on `c6ba2d10`. It does not see a method that one module adds to another's type.

The crate grew by about 470 lines, mostly imports and that test. Before the commits were rebased, 30 runs of ten simulator scenarios had
identical traces before the first and after the last of them. The 40 largest textual duplicates in the crates are test
steps, signatures, field lists and constants, and no public item was unused. The health monitor, the reporter and the worker still get all of `Shared`.

## Assertions

`1a7af800` raised the runtime assertions of `raft`, `replication` and `streams` from 20 to 66, and the asserted relations among their
constants from 7 to 37. Three of the new ones run in release builds, because they are cheap and depend on no input: a term and its vote
never regress, the applied index never passes the commit index, and the runs of a page are adjacent. Apply checks its rows only with debug
assertions, since an entry that panics would stop every replica at every restart.

3,000 swarm seeds passed, and no assertion found a bug. Two drafts were wrong: that a dirty row is pinned, and that a loading one is.
The rows of a closed group keep those states without a pin, but nothing can reach them. Both are now asserted only for open groups.

## Rules in detail

The [manual](../docs/architecture.md) leaves out these details.

### A node

Each worker thread owns some client connections, one router, and one *shard* with a share of the node's replicas. It
never blocks, because disk work runs on other threads. Under light load nothing waits. A busy node runs its workers in common
[cycles](../crates/server/src/batch_clock.rs) and [merges small writes](../crates/gateway/src/transport/write_delay.rs), so that more
messages share each sync and packet.

A node passes through three [phases](../crates/node/src/node.rs): empty, [joined](../crates/node/src/joined.rs) and
[running](../crates/node/src/running.rs). Each phase builds the services that it can support. They reach a shard only
through a [`WorkerRequest`](../crates/node/src/worker_request.rs), or with the result of a job that it has started.

### The functions of an append

1. The gateway parses the POST, and the router sends it to the group's leader. The router's session gives each of its
   own retries the answer of the attempt that took effect. A producer tuple deduplicates the client's retries.
2. The leader's shard checks its budgets, and sends the log entry to the followers in parallel with its own WAL sync.
3. Once a quorum has synced it, the state machine decides offset, deduplication and closure, identically on every
   replica.
4. The shard replies, and pushes the bytes once to each node that has readers.

[`node/worker.rs`](../crates/node/src/worker.rs) is the loop that connects the router, the shard and the WAL.

| Step | Start at | Continues in |
|---|---|---|
| Read the socket | `run_turn` in [`gateway/transport/connection.rs`](../crates/gateway/src/transport/connection.rs) | [`http/session.rs`](../crates/http/src/session.rs), [`gateway/transport/exchange.rs`](../crates/gateway/src/transport/exchange.rs) |
| Parse and authorize | `parse_request` and `start_response` in [`gateway/service/dispatch.rs`](../crates/gateway/src/service/dispatch.rs) | [`gateway/protocol/request.rs`](../crates/gateway/src/protocol/request.rs), [`gateway/service/write.rs`](../crates/gateway/src/service/write.rs) |
| Send to the leader | `submit_client_write` in [`router/handle.rs`](../crates/router/src/handle.rs) | [`router/requests/mod.rs`](../crates/router/src/requests/mod.rs); between nodes, [`server/transport/outbound.rs`](../crates/server/src/transport/outbound.rs) and [`server/transport/inbound.rs`](../crates/server/src/transport/inbound.rs); then [`node/dispatch.rs`](../crates/node/src/dispatch.rs) |
| Admit and propose | `admit_write` in [`replication/admission.rs`](../crates/replication/src/admission.rs) | [`replication/writes.rs`](../crates/replication/src/writes.rs), [`replication/proposals.rs`](../crates/replication/src/proposals.rs) |
| Replicate | `flush_output` in [`replication/shard.rs`](../crates/replication/src/shard.rs) | [`replication/wal.rs`](../crates/replication/src/wal.rs), [`replication/appends.rs`](../crates/replication/src/appends.rs); on followers, [`raft/follower.rs`](../crates/raft/src/follower.rs) |
| Sync the WAL | `commit_pending` in [`node/wal.rs`](../crates/node/src/wal.rs) | [`storage/wal/writer.rs`](../crates/storage/src/wal/writer.rs) |
| Commit | `handle_saved` and `handle_append_response` in [`raft/leader.rs`](../crates/raft/src/leader.rs) | [`raft/quorum.rs`](../crates/raft/src/quorum.rs) |
| Apply | `apply_entries` in [`replication/apply.rs`](../crates/replication/src/apply.rs) | [`streams/append.rs`](../crates/streams/src/append.rs), [`streams/buffer.rs`](../crates/streams/src/buffer.rs) |
| Acknowledge | `answer_write` in [`replication/writes.rs`](../crates/replication/src/writes.rs) | `receive_reply` in [`router/requests/retry.rs`](../crates/router/src/requests/retry.rs), `describe_append` in [`gateway/service/write.rs`](../crates/gateway/src/service/write.rs) |
| Push to the readers' nodes | `push_event` in [`replication/subscriptions`](../crates/replication/src/subscriptions/mod.rs) | `receive_push` in [`router/tails/subscription.rs`](../crates/router/src/tails/subscription.rs), [`router/tails/fan_out.rs`](../crates/router/src/tails/fan_out.rs) |
| Deliver to a reader of many streams | `poll_next` in [`gateway/service/multi_tail`](../crates/gateway/src/service/multi_tail/mod.rs) | [`gateway/protocol/multi_tail`](../crates/gateway/src/protocol/multi_tail/mod.rs) |
| Deliver to a reader | `poll_next` in [`gateway/service/event_stream.rs`](../crates/gateway/src/service/event_stream.rs) | [`router/tails/reader.rs`](../crates/router/src/tails/reader.rs), [`gateway/protocol/sse.rs`](../crates/gateway/src/protocol/sse.rs) |
| Checkpoint | `write_checkpoint` in [`node/checkpoint.rs`](../crates/node/src/checkpoint.rs) | [`replica-store/writer.rs`](../crates/replica-store/src/writer.rs), [`segment/writer.rs`](../crates/segment/src/writer.rs) |
| Seal | `run_tiering` in [`tiering/scheduler.rs`](../crates/tiering/src/scheduler.rs) | [`tiering/flush/seal.rs`](../crates/tiering/src/flush/seal.rs) |
| Upload | `upload_backlog` in [`tiering/flush/upload.rs`](../crates/tiering/src/flush/upload.rs) | [`tiering/flush/encode.rs`](../crates/tiering/src/flush/encode.rs), [`tiering/transfer.rs`](../crates/tiering/src/transfer.rs) |
| Commit the object and trim | `commit_object` in [`streams/manifest.rs`](../crates/streams/src/manifest.rs) | [`replica-store/maintenance.rs`](../crates/replica-store/src/maintenance.rs) |
