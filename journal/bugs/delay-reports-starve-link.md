# Reports of delayed requests starved slow links

**Found by** an independent tester (a model). A regression of be51a33 and e850d40.

**How it showed.** With 7,000 outstanding small appends at 20 Mbit/s, throughput fell from 5,958 to 478 a second, with 504s.

**Cause.** Each request older than 300 ms was named again four times a second, ahead of all other messages.

**Fix** (6883d80). A stream is reported once in 2 s, and a worker names at most 64 KiB in that time. The script's link of 5 Mbit/s then carried 1,398 appends a second. With four workers
and three times the clients it carried 516, and a batch took 20 s; that variant was not run on an earlier build.

**Cost.** Beyond that limit, groups are reported [without names](unnamed-delays-stop-timers.md).

**Test.** `repeat_reports_every_two_seconds_within_a_bounded_size` in `crates/router`.
