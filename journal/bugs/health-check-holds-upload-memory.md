# Requests without a token held upload memory

**Found by** an independent tester (a model).

**How it showed.** Beside 960 incomplete `POST /healthz` requests, appends with a valid token got 503.

**Cause.** The health checks need no token for any method, and their bodies were collected before the 405.

**Fix** (f0abcfb). Their bodies are never collected.

**Tests.** `collect_no_body_of_health_check_without_token` in `crates/gateway/tests/http/access.rs` fails without it.
