# The service clock

## Problem

Release 0.1 measured every timer on the wall clock. With `Stream-TTL: 10` and a producer that kept retrying, 20 s without a quorum
deleted 30 of 30 streams. It also took the median of the clocks that answered, so two wrong clocks of five decided once two nodes were
down. The simulator found a third case: after a forced recovery the sole voter trusts its own clock, and streams created while that is
90 days behind expire when it is corrected.

## Options

None but the last was built; they were compared on paper.

| Option | Result |
|---|---|
| Restart all timers at each election | Retention never fires if terms are shorter than 90 days |
| A grace period after an outage | A stream that is written every hour and misses its turn is still lost |
| Wall time minus the committed outages | Needs the start of an outage, which nobody knows after a power cut, and a separate rule for clock steps |
| Count available time on the leader's monotonic clock, and put it into each entry | Chosen. Whatever is not known to be available time is not counted |

The clock starts at the wall time ([of the stop](bugs/upgrade-stop-fires-timers.md), after an upgrade), so the rows of release 0.1 need no rewriting. Its entries have no service time and apply as
before, because replicas replay them from different checkpoints. `Stream-TTL` has an index of its own: in the wall-clock index, every
such stream would be due on each pass once the total downtime exceeded its TTL.

On three local processes with two of them paused for 20 s, 0 of 30 streams with `Stream-TTL: 10` survive on release 0.1. Now all 30 do,
and all have expired 15 s after the pause.

## Costs and limits

- An entry grows by the clock's lag as a varint: 2 bytes up to 8 s, 4 up to 37 hours.
- An idle group must save its time, or each election would lose all of it. A fixed interval is either too long for a TTL of seconds or
  keeps 3,072 idle groups writing. The interval is therefore a third of the idle time, from 2 s to 10 minutes. A transfer saves it too.
  That alone failed `write_nothing_while_idle` with 9 checkpoints in 20 s, so a group without a TTL or timeout waits the full 10 minutes
  at the default retention.
- Availability is checked every 500 ms, and entries between checks assume it, so up to 1 s of an outage counts. Counting only confirmed
  time would make every timer up to a second late, which is too coarse for a TTL of 1 s.
- The leader does not see writes that a router sheds, or clients that cannot reach the cluster. This and the previous limit
  [fired timers early](bugs/timer-fires-while-appends-wait.md).
- Segments carry wall times, so the time between a cluster's loss and its restore counts toward retention.

## Rules in detail

The [manual](../docs/tiering.md#retention) leaves out these details.

A changed `streams.retention` applies to existing streams. A shorter value takes effect once every member runs with it,
so a mistyped setting removes nothing early unless all nodes have it. A starting node expires nothing by retention until a majority of the live members has reported its values. After an upgrade from a release without the file `retention`, nothing
expires by retention until every member that is not drained, also a dead one, has started or been removed. `cluster status` names the stopped members
that a value waits for. A backlog is removed as bulk work, at 500 to 1,000 streams a second for each
worker thread, and faster while streams are created faster.

The TTL, retention and the writer timeout pause while the stream's group cannot accept appends, and for up to 3 s a minute while a
replica is silent. They ignore wall-clock steps and a minority of fast clocks, and fire about 0.1 s late, once a majority confirms the time.
A stall that only one of the leader's checks finds, which run every 500 ms, delays them by about a second and is then counted.
They count the time in which clients cannot reach any node.

While a node delays or refuses a request that would restart a stream's timer, that timer does not fire, nor until its `Retry-After` and for 4 to 7 s afterwards. Other streams' timers
pause only if the delayed ones cannot be named: when a worker has over 64 KiB of such names, or refuses a batch or a shared read without its body.
Timers also [wait for the reports](delay-watermarks.md) of a congested or silent node, and for requests that wait without a name. Retention waits for the same reports, [without an entry](delay-watermarks.md#retention).

A tail renews its stream's TTL, and so does a download. If its node crashes, pauses or is cut off, it counts for another 25 s, even if the stream's
leader fails too. That is longer than a cut-off node keeps a tail open. The cluster cannot tell a paused node from a crashed one, so a longer pause does
not count, and neither does a slow client that still receives buffered bytes after that time. In return, a stream can expire up to 25 s late after such a
fault, or if its tail ends soon after a change of its leader.

A leader's crash delays retention by up to 10 minutes, and the others by up to 2 s or a third of the group's idle
time.
