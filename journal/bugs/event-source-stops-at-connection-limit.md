# An `EventSource` stopped for good at the connection limit

**Found by** an independent tester (a model).

**How it showed.** By reading: it got a real 503, after which it never reconnects.

**Cause.** The refusal was sent without parsing the request.

**Fix** (8d4ed15). A connection beyond the limit has 1 s to send its request, and gets the refusal in the form that fits it. Above 95% of the
open-file limit it is closed, after which an `EventSource` reconnects too.

**Tests.** `let_event_source_reconnect_at_connection_limit` in `crates/gateway/tests/http/limits.rs` fails without it.
