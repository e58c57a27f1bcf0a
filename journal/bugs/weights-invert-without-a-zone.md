# With a zone down, fast nodes gave their groups to slow ones

**Found by** the developers (models), in the [peak with faults](../peak-with-faults.md).

**How it showed.** In one cell, four nodes that were nearly half idle led 3-12 groups each. Their four peers led 177-188, three of them without idle time, and acknowledgements had a p99 of 9 s.

**Cause.** [Leader weights](../leader-weights.md) follow the commit delay. With two replicas left, every commit needs the slower one, and takes longest when that is the follower: 104-236 ms, against 26-110 ms when it led.

**Fix** (4d593957). While a third of its peers are out of service, a node reports and compares its shortest commit plus twice its long cycle. Only its own lack of CPU time then lowers its weight.
The [queue delay](weights-oscillate-without-a-zone.md) has since replaced the cycle.

**Cost.** In that state, a moderately slow disk or link sheds no group. Most commits need that node anyway.

**Tests.** `shed_leaderships_only_for_own_cpu_time_while_a_zone_is_down` in `crates/node` fails without the fix. The simulator has no long cycles.
