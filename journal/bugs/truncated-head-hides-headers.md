# In Chromium, a truncated response head made `delete()` skip the deletion

**Found by** an independent tester (a model), with real processes.

**How it showed.** A proxy closed a connection inside `Access-Control-Expose-Headers`, in the answer to a lookup. `delete()` resolved, and the stream still existed.

**Cause.** Over plain HTTP, Chromium accepts a head that ends early. The shortened list exposed `Stream-Creation-Token` but not `Stream-Incarnation`, which is how a free name looks.
A cut elsewhere in that list would hide `Stream-Closed` or `Stream-Error-Code`.

**Fix.** A node sends `Access-Control-Allow-Origin` after every header that a page reads. A truncated head then fails the browser's CORS check, and the client retries. That covers every
response and every client. Confirming an absence with a plain `HEAD` would have covered only lookups, and needs a permission that a token for `delete` lacks.

**Limits.** A page on the nodes' own origin has no CORS check. Its lookups are safe, because the token follows the incarnation in the head. Use TLS for the rest.

**Test.** `send_allowed_origin_after_all_headers_that_a_page_reads` in `crates/gateway/tests/http/limits.rs`.
