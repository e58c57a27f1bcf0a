# The Rust client retried only on its dead HTTP/2 connections

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `uses_http2`, the established connections went silent. All producers failed after 90 s, although new connections worked.

**Cause.** A timeout cancelled the HTTP/2 stream, and left its connection in the pool.

**Fix** (612bcf1). A connection with open requests is pinged after a third of `attempt_timeout`, and closed after the rest.

**Cost.** One ping every 10 s on a connection whose tails are idle.

**Test.** `replace_a_silent_http2_connection` in `crates/client/tests/connections.rs` fails without the fix. In the tester's script all producers continue after 30 s.
