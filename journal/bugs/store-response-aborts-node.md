# A response of the object store aborted the node

**Found by** a model that [searched for reachable panics](../reachable-panics.md), in the source of `object_store` 0.14.3 and with a proxy that modifies responses.

**How it showed.** Only against mocks; no real store is known to send these responses.

| Response | Panic |
|---|---|
| `DeleteObjects` reports an error for a key that differs from the request's, such as a percent-encoded or empty one | `unwrap` of the key's position |
| A `GET` announces 2^63 bytes | Capacity overflow |
| `Content-Range` ends at 2^64 - 1 | `end + 1`, only with overflow checks |

**Cause.** The library trusts the store. Every node that repeats the request would abort too.

**Fix** (952cd375). `crates/tiering/src/response_check.rs` wraps the library's HTTP client, and turns these responses into errors, which callers retry.
Sizes are limited to 5 GiB, the most that one `PUT` to S3 can store. Deleting keys one by one would also avoid the first panic, but takes up to 1,000 times the requests.

**Cost.** The response to `DeleteObjects` is parsed twice. Not measured.

**Tests.** The three in `response_check.rs`. The first two panic without the fix, and the third has the response that aborted a node behind the proxy.
