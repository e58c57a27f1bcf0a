# A busy HTTP/2 connection kept the table of its largest burst

**Found by** an independent tester (a model).

**How it showed.** After bursts on 150 connections with one tail each, an idle node held 123% of its budget and refused tails.

**Cause.** The tables were released only when a connection had no request at all.

**Fix** (8d4ed15). A table that is mostly vacant is compacted, which changes its requests' keys. The same node now holds 43%.

**Tests.** `release_slots_of_burst_while_one_request_continues` in `crates/gateway/src/transport/connection.rs` fails without it.
