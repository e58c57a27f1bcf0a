# A cold JSON read sent nothing for 41 s

**Found by** an independent tester (a model).

**How it showed.** The store took 1.2 s for each request, and the 16 MiB limit of the response fell just inside a message of 8 MB.

**Cause.** The end of that message was searched with serial reads of 256 KiB, before the head.

**Fix** (2be3ed4). A plain read needs no search, and its head now arrives after 2.4 s. A paged one reads 1 MiB at a time, within the request's
deadline.

**Tests.** `find_end_of_large_cold_message_in_time` in `crates/gateway/tests/http/deadlines.rs` fails without it.
