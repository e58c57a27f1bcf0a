# A stream with a TTL expired while it was forked or trimmed

**Found by** an independent tester (a model).

**How it showed.** With `Stream-TTL: 2`, a stream expired 0.5 s after a successful fork or trim.

**Cause.** Only appends and clients' reads renewed the TTL.

**Fix** (7a39ffa). Pins, a fork's reads, trims, duplicates and equal creations renew it too, from a group's first entry with a condition.

**Cost.** Such a request can change the stream's row.

**Tests.** `renew_ttl_at_trim_fork_duplicate_and_repeated_creation` in `crates/replication` fails without it.
