# A token without `delete` could schedule the removal of a stream in use

**Found by** an independent tester (a model), from the code.

**How it showed.** A `PATCH` with only `write` replaced a TTL of an hour by `expires_at` in an hour. The stream was then removed at that time, although it was still in use.

**Cause.** The comparison of two expiries assumed that the stream's last activity was now. But a TTL and the retention move with each use, and a fixed time does not.

**Fix** (f0025df6). A change needs `delete` if any future use lets the new expiry remove the stream earlier. That adds a fixed time in place of a TTL or the retention. It also adds
the retention in place of a TTL, because reads postpone only the latter.

**Cost.** An application that sends `"ttl_seconds": null` or a first `expires_at` needs `delete` for it. With `write` alone, it can still set a longer TTL.

**Test.** `shorten_an_expiry_only_with_delete` in `crates/cli`. It had expected both changes to pass without `delete`.
