# With a zone down, the other two passed all leaderships back and forth

**Found by** the developers (models), in an [emulated rolling restart](../leadership-moves.md#a-zones-stop) of nine nodes.

**How it showed.** Within 6 s of a zone's stop, one remaining zone led about 180 of each 192 groups, and a few seconds later the other one did. All weights fell below 8 of 32. The overloaded zone refused appends, and the worst second had a p99 of 3.2 s.

**Cause.** While a zone is out, [nodes compared their long cycles](weights-invert-without-a-zone.md). A cycle of 5 ms beside one of 2 ms counted as slow, although both nodes had time left. Each shed group could only go to the other zone.
The cycle shows that after more than a second, in which the weight took up to four steps.

**Fix** (b2d51328, 60f5ab20). Cycles below 10 ms count as equal. While a zone is out, a node waits 2 s after each decrease, and its weight recovers without the ceiling.
Since 9e63a60c, nodes compare their queue delays above 4 ms instead, because the cycle does not show stolen time.

**Cost.** In that state, a saturated node needs about 24 s instead of 6 s to reach the lowest weight (calculated).

**Tests.** `shed_leaderships_only_for_own_cpu_time_while_a_zone_is_down` and `take_one_step_for_a_burst_and_recover_while_a_zone_is_down` in `crates/node` fail without the fix.
