# `#` silently ended the prefix of `object_store.url`

**Found by** an independent tester (a model).

**How it showed.** `s3://bucket/team#1` and `s3://bucket/team#2` both meant `s3://bucket/team`.

**Cause.** The URL's fragment and query were ignored.

**Fix** (37d78af). Both are refused.

**Cost.** An existing cluster with such a setting must shorten it.

**Tests.** `accept_static_keys_and_reject_malformed_addresses` in `crates/tiering/tests/tiering/backend.rs` fails without the fix.
