# After a trim, `If-Match` failed on a read but not on a write

**Found by** an independent tester (a model).

**How it showed.** `HEAD` with an earlier `ETag` got 412, while a `POST` with it got 204.

**Cause.** The tag contains the first retained offset. Reads compared its text, and writes its version.

**Fix** (d937f93). `If-Match` compares versions on reads too. `If-None-Match` still compares the text, because the body has changed.

**Tests.** `match_entity_tag_after_trim_but_send_changed_body` in `crates/gateway/tests/http/reads.rs` fails without it.
