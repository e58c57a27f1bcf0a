# Every checkpoint loaded up to 256 change records

**Found by** an independent tester (a model).

**How it showed.** A node with 256 MiB reached 584 MiB under appends with new producer IDs.

**Cause.** The expiry scanned a page of records, of megabytes each, to look at the first.

**Fix** (3cec8c2). It reads one at a time.

**Tests.** `load_no_page_of_change_records_in_a_checkpoint` in `crates/replica-store/tests/store/deltas.rs` fails without it.
