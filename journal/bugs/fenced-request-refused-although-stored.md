# A request got 403 although it had stored its bytes

**Found by** the promise check, as a violation of `refusals`.

**How it showed.** An append waited through a failover, and a newer epoch began meanwhile. The router's retry was refused, and the client got 403 for
its only request, whose bytes were in the stream.

**Cause.** ea9a179 treated a refusal with the original offset as final after an ambiguous attempt.

**Fix** (c38379d). Such a request gets 504 again. The client's retry gets the 403 with the offset.

**Cost.** One more round trip in that case.

**Tests.** `report_unknown_instead_of_not_stored_after_ambiguous_attempt` in `crates/router/tests/router/routing.rs` fails without it.
