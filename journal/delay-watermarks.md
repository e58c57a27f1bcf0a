# Watermarks for reports of delayed requests

**Problem.** A leader took the absence of a report for proof that no node delayed a stream's request. But a report can
[wait as long as the requests](bugs/reports-wait-in-congested-socket.md): it overtakes the node's own queue, and not the bytes in the socket.

**Decision.** A shard with a short timer probes all members every 100 ms. A node is *delayed* while an answer is 200 ms overdue, and for 5 s after a report or a backlog on its link. Each of the node's workers answers, behind its earlier
reports. So an answer proves that every request that waited 600 ms before the probe has been reported. The lowest such time of a delayed node is the shard's *watermark*, and its
groups confirm no later [service time](service-clock.md). Their own count continues. A late report therefore still finds its stream alive and postpones it, and all
other timers catch up with the next answer.

## Options

Only the last two were built.

| Option | Result |
|---|---|
| Stop the clock while any link has a backlog, as for voters | One congested node would stop all timers of the cluster for the whole congestion. And a link that moves no byte shows no backlog |
| A second connection for reports | Avoids the socket's buffer, and not the loss and backoff of TCP on a full uplink. Doubles the connections |
| Followers pass their copies to the leader | They did get copies during each of the 19 traced gaps. That makes a gap rarer, and bounds nothing |
| Postpone a reported stream by 25 s, until a release | Does not cover the first report of a stream |
| Probe only when a timer is due | It adds no load, but any entry fires the TTL of its stream, so each append would need a check on the leader |
| Wait for the watermarks of all nodes, always | Every timer would be 0.7 s late, which is too coarse for a TTL of 1 s |
| Use the age of heartbeats | Workers without groups send none, and their connections stall separately |
| Probe only nodes that have shown congestion | 0 of 60 timers fire in each of five runs, against 19 and 26 without it. But a [sudden congestion](bugs/sudden-congestion-fires-timers.md) fires 54 of 200 |
| **Probe all members, and wait only for delayed ones** | 0 of those 200 fire |

## Unnamed waits

Some requests wait without a name: a token before its verification, a batch before its body, and renewals that are too many. They either fired timers, or stopped the clock for as long as any
of them waited. But each single wait ends. So an answer also has the age of its worker's oldest such wait, which sets the watermark back to that request's arrival. A wait counts for 4 s more, while its request
completes or is reported by name. Timers are late by that age, however long the overload lasts, and a forged token keeps no stream alive.

A router announces such waits to all nodes every 2 s, so that large clusters and its own node start probing at once. Before cluster version 9, it stops the clocks instead.
A refusal is no such wait, because its client can retry without end.

A worker's own pause is such a wait too. It records an interval of 300 ms between two turns before it handles any probe, because its clients' sockets are still unread, and its responses unsent.
A pause also extends the 4 s of earlier waits, up to 25 s from their start. Without that, a request that spanned several pauses of a starved worker lost its hold, and 21 of 300 timers still fired.

## The end of a process

A link reset of a node that was not delayed counted as the end of its process. That was [wrong in both directions](bugs/timers-trust-missing-evidence.md). Now only the next run ends the wait before its 25 s, or the `StopNotice` of a node that is dead, drained, leaving or removed. Both count after 4 s, in which the ended run's clients retry.
An active member's notice counted too, until [timers fired behind its next run](bugs/timers-fire-behind-starting-node.md).

| Rejected evidence, none of it built | Why |
|---|---|
| A refused reconnection | A firewall with `reject` refuses it too |
| An orderly close, and then a refused reconnection | A proxy that stops does both. And a killed process with unread input sends a reset |

So after a stop without a restart, timers are up to 25 s late, instead of 5 s. The alternative was to delete streams behind a stopped proxy.

`fire_timer_in_time_after_the_crash_of_another_node` in `crates/replication/tests/scenarios/timers.rs` shows the lateness, and is expected to fail.

## Retention

Only a proposed `Expire` applies retention, and it carries the period. The leader adds the age of the lowest watermark to that period, or the age of the stream's first report plus 25 s. A later pass nominates a spared stream again.
Such a proposal also starts the probes for a minute, and counts 25 s for a node that has not answered yet. So the first expiries after a quiet minute can take one or two more passes.

Probing always would load clusters in which nothing is due for months. Letting `PostponeTimers` move retention would change apply, which does not know the period. Neither was built.

## Rules in detail

- Urgent messages keep their order on a link. Before, the newest went first, so an answer could have overtaken a report.
- A link reset may have lost reports, which the router repeats. Answers count again only for probes from 600 ms after the reset.
- An answer could [overtake the notice of a new path](bugs/congested-node-still-fires-timers.md), so a worker sends none for 400 ms after that change.
- A shard also probes a [removed node](bugs/removed-node-holds-no-timer.md) for as long as it hears from it.
- A first answer that takes over 1 s [counts as that of a new run](bugs/restarted-leader-skips-restart-grace.md).
- A late report without names stops the clock, whose own count can be past a deadline by then. So no further time is confirmed until the clock runs again.
- The clock gets at most 8 s ahead of the watermark, because a spread of over 10 s would make each append rewrite its stream's expiry row. With a constant lag of 16 s, it runs at half speed.
- A shard probes its own node too, whose other workers can stall alone.
- A new run treats a member that it has not heard as silent since its own start, unless that member is dead, drained or leaving.
- Pauses count from cluster version 9 on. Before, an unnamed wait stops the clocks, and pauses of 0.4 s, 7 s apart, stopped all timers.
- A router tells a group's replicas when a refused client will retry, and they repeat its report until then, for up to 512 KiB of names in each shard. A report without names is repeated too.
- A congestion ends when the watermark is 5 s past the last sign of congestion, or 25 s after that sign.
- A node that has answered no probe of the last 25 s [holds no timer](bugs/unanswered-probes-stop-all-timers.md), even if its reports keep arriving.
- A shard sends at most 200 probes a second to congested nodes, and as many to the others. Beyond 20 members, it therefore notices a congestion 5 ms later for each.
- Probes need cluster version 7, because an older node would never answer.

## Costs and limits

While a node is delayed, the shard's timers fire up to 0.7 s plus a round trip late. If it stays silent, they are up to 25 s late, because a paused or cut-off node
[looks like a crashed one](bugs/undetectable-stream-use.md). An entry's time needs two more comparisons.

Such a delay can outlast the hold. The clock does not count the part beyond 8 s, and a new leader continues from the confirmed time. So a leadership that returns to a restarted node during the hold loses up to 8 s more:
after a stop of 15 s, writer timeouts of 60 s were 12 s late, and 19 s in some groups. Continuing from the previous leader's own count was not built, because the new leader may not know the reason for its hold.

On four idle processes with two workers each, the probes raised a node's CPU use from 2.8% to 3.5% of a core. Their cost in a large cluster was not measured. TTLs of 4 s ended up to 0.8 s after those 4 s without a fault,
and 22 s after one node's SIGSTOP. [A restart](bugs/timers-fire-behind-starting-node.md) has its own table. Those are single runs of the dev profile on a busy machine.
