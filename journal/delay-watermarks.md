# Watermarks for reports of delayed requests

**Problem.** A leader took the absence of a report for proof that no node delayed a stream's request. But a report can
[wait as long as the requests](bugs/reports-wait-in-congested-socket.md): it overtakes the node's own queue, and not the bytes in the socket.

**Decision.** A report from a node, or a backlog on its link, makes a shard probe that node every 250 ms. Each of the node's workers answers, behind its earlier
reports. So an answer proves that every request that waited 600 ms before the probe has been reported. The lowest such time is the shard's *watermark*, and its
groups confirm no later [service time](service-clock.md). Their own count continues. A late report therefore still finds its stream alive and postpones it, and all
other timers catch up with the next answer.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| Stop the clock while any link has a backlog, as for voters | One congested node would stop all timers of the cluster for the whole congestion. And a link that moves no byte shows no backlog |
| A second connection for reports | Avoids the socket's buffer, and not the loss and backoff of TCP on a full uplink. Doubles the connections |
| Followers pass their copies to the leader | They did get copies during each of the 19 traced gaps. That makes a gap rarer, and bounds nothing |
| Postpone a reported stream by 25 s, until a release | Does not cover the first report of a stream |
| Probe every node that has sent a request | It would also cover a sudden cut. Among 1,000 nodes, a pair exchanges 0.4 appends a second, and would add 4 probes with their answers |
| **Probe only nodes that have shown congestion** | 0 of 60 timers fire in each of five runs, against 19 and 26 without it |

## Rules in detail

- Urgent messages keep their order on a link. Before, the newest went first, so an answer could have overtaken a report.
- A link reset may have lost reports, which the router repeats. Answers count again only for probes from 600 ms after the reset.
- A late report without names stops the clock, whose own count can be past a deadline by then. So no further time is confirmed until the clock runs again.
- At a lag of 8 s, the clock stops too. A spread of over 10 s would make each append rewrite its stream's expiry row.
- Probing ends when the watermark is 5 s past the last sign of congestion, or 25 s after that sign.
- A node that has answered no probe of the last 25 s [holds no timer](bugs/unanswered-probes-stop-all-timers.md), even if its reports keep arriving.
- A shard sends at most 200 probes a second, so the interval grows beyond 50 congested nodes.
- Probes need cluster version 7, because an older node would never answer.

## Costs and limits

While a node is probed, the shard's timers fire up to 0.9 s plus a round trip late. If that node crashes, they are up to 25 s late. An entry's time needs one more
comparison. A node that is cut off without any earlier sign of congestion is not probed: it [looks like a crashed one](bugs/undetectable-stream-use.md).
