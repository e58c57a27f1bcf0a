**Status: fixed.**

# In Next.js 14, the client returned stale metadata, pages and listings

**Found by** an independent tester (a model).

**How it showed.** Each call returned its first result, also after the stream's deletion.

**Cause.** Next.js 14 caches a `fetch` without the option `cache`, and ignores `Cache-Control`. The client set `no-store` only for some reads.

**Fix.** Every request outside a browser has `no-store`. In a browser that would bypass Chromium's cache of preflights, and the responses' `Cache-Control` suffices.
Next.js throws from such a `fetch` to end a prerendering, so the client passes those values on instead of retrying them for 60 s.

**Tests.** The first two of `test/environments.test.js`.
