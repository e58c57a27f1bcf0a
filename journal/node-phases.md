# Phases of a node

## Problem

`Node` had over 100 methods in over 20 files, and each could reach all of its state. `OnceLock`s stood for its lifecycle,
so methods began with `expect("services run after recovery")` or a silent early return. Services changed shards through
closures, so no file listed what could happen to a shard.

## Decision

- `EmptyNode`, `JoinedNode` and `RunningNode` are the phases. A service is a struct of what it uses, built by the first
  phase that has all of that. The constructors show the dependency graph, which has no cycle.
- `WorkerRequest` and `JobResult` replace the closures. Both are boxed, as the closures were, so that mailbox events stay small.

Rejected without building it: a host that owns the phase by value, where each transition consumes the previous phase.
Control calls, metrics and operators' commands arrive in every phase and on other threads, so all three hosts (server,
simulator, tests) would need the same enum and the same answers for a node that is not ready. `Node` holds that once.

## Check

The simulator's path counters over 400 seeds (`0..400 --coverage`) were equal before and after. A first version
differed, because it saved the identity outside the `select!` that waits for a cluster.
