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

- **Four `unreachable!` on the router's `Reply`.** Writes, reads and queries share one table, because they share retries
  and their order. Callers get a typed result, and `receive_reply` retries after a reply of another kind. Types inside the
  table would need a channel for each request or a result table for each kind, on the append path. Neither was built.
- **One on `ApplyResult`, and one on `Operation` in `streams/transition.rs`.** A log holds every kind of command, so some
  function must pair commands with results. Splitting the types would move these assertions.
- **Two in-memory hosts.** The lifecycle tests need fixed delays and scripted faults, so that a regression test does not
  depend on a seed. The simulator draws every delay, and checks invariants in its disk and network.
- **`#[path]` in two fuzz targets and one example.** It shares test code without a copy, and CI compiles each use. A crate
  for the node's test host would depend on the crate that it tests.
- **Faulty object stores.** `FaultyStore` fails exactly the requests that a test names. The simulator's bucket draws from
  the run's seed, applies requests late and checks keys. `object-server` injects faults over HTTP, under the real S3 client.
- **Two SSE parsers.** The load generator's is incremental and part of the binary. The one in `testkit` is short and
  strict, and keeps the history checkers independent of the binary's code.

## Weak points

- `Group` has methods in 23 files of `replication`. Its parts have private fields, but a method that takes `Context`
  can call any of that type's parts.
- `Shared` in `node/service.rs` gives several services all storage, queues and flags of a running node, although each
  uses only some.
- A host must still call `fence_outdated_replicas` before it starts the workers. All three do, but no type requires it.
