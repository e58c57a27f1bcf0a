# Two slow uploads blocked other large appends

**Found by** an independent tester (a model).

**How it showed.** Beside two uploads of 8 MiB at 80 KB/s, appends of 100 KB and 3 MiB waited for 42 s and got 503.

**Cause.** One upload doubled its credit to the whole budget after 2 MiB, and the other then took most of the queue's.

**Fix** (2be3ed4). Credit stays within 2 MiB of what has arrived, and bodies up to 1 MiB have a spare budget. Once slow uploads have really filled the
memory, a larger body still gets 503, after 15 s.

**Cost.** An HTTP/2 upload has at most 2 MiB in flight. The effect on its speed was not measured.

**Tests.** `accept_other_large_appends_beside_two_slow_uploads` in `crates/gateway/tests/http/backpressure.rs` fails without it.
