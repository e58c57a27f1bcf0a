# The official clients' `live: false` read ended at 16 MiB

**Found by** an independent tester (a model).

**How it showed.** `text()` returned 16 of 20 MiB without an error.

**Cause.** A response ended after 16 MiB, as the protocol allows, and those clients send only one request.

**Fix** (2be3ed4). A plain `GET` streams up to the tail. The limit applies to long-polls and with `paged=true`, which the Rust client sends. A higher
limit would only move the truncation, and nothing in a request identifies those clients.

**Cost.** A client that buffers a response without `paged=true` holds the whole backlog. That includes the official clients, and earlier Rust clients,
which fail above 64 MiB.

**Tests.** `end_large_json_responses_between_messages` in `crates/gateway/tests/http/reads.rs` fails without it.
