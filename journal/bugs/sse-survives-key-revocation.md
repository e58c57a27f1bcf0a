# An SSE response that opened during a key rotation never ended

**Found by** an independent tester (a model).

**How it showed.** A revoked token received a new append 74 s after `keys rotate --keep 0`.

**Cause.** The response recorded the keys' version after it had opened, not when its token was verified.

**Fix** (f0abcfb). The version is read before the verification. A response whose version is outdated when it opens ends at once.

**Tests.** `end_sse_response_whose_key_is_revoked_while_it_opens` in `crates/gateway/tests/http/access.rs` fails without it.
