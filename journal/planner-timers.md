# Handing the planner's timers to the next coordinator

## Problem

Each coordinator measured a node's silence, and the triples' wait for a departed node, from its own election. With a new coordinator every 10 s and a
`cluster.repair_timeout` of 15 s, a dead node was [never repaired](bugs/new-coordinator-restarts-repair-timeout.md).

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Flaw |
|---|---|
| The time of the last contact in the map | It compares the wall clocks of two nodes |
| The measured silence in the map | It has no age. A node that ran for an hour while there was no coordinator would be dead 3 s after its next stop. Each update also goes to every node |
| The peers report their own measurements | A rolling restart resets those too, and a peer may be the one that was cut off |
| **The replicas of the metadata group keep a copy in memory** | A full stop, or a long time without a coordinator, starts the timers again. That only delays a repair |

## Rules in detail

- From cluster version 10, each node with a replica of the metadata group asks for the timers with each report. They are durations, and no stored format changes.
- The copy expires eight report intervals after the *request*, on the requester's monotonic clock. The time between two coordinators does not count as silence.
- A new coordinator waits three report intervals before any node is down, as before. Any sign of life discards the inherited silence.
- That silence counts only once a group's leader has reported the node as an unhealthy voter, so not while the coordinator is cut off from the node and its peers.
- That report has the age of the node's last heartbeat, which limits the inherited silence. It reveals a run that no coordinator has heard.

## Limits

- A run goes unnoticed if it lies within the eight intervals before an election, is not in the copy, and no leader that reports the node remembers its heartbeats. The silences around it then count as one.
- A node that is dead is declared so only by a coordinator that lasts for three report intervals.
- The duration of a crash loop is not handed over.
