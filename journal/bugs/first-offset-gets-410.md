# A live read at `offset=-1` got 410

**Found by** an independent tester (a model).

**How it showed.** On a stream that was trimmed 20 times a second, about one in 250 long-polls got `offset_trimmed`.

**Cause.** The join resolved `-1` to a position, which a trim passed before the second read.

**Fix** (d937f93). The read opens again, up to eight times, and then gets 503.

**Tests.** `start_at_first_retained_byte_if_trim_commits_while_live_read_opens` in `crates/gateway/tests/http/positions.rs` fails without it.
