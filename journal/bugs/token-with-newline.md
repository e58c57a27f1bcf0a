# A token with a final newline failed in Python, and in TypeScript once it was busy

**Found by** an independent tester (a model).

**How it showed.** A token read from a file worked until the TypeScript client had 8 concurrent requests. Every request then failed after the retry
timeout.

**Cause.** `fetch` trims header values, but `node:http` and aiohttp refuse them.

**Fix** (7986d0c). Both clients trim tokens and producer IDs. TypeScript refuses any other invalid value at once, with `invalid_header_value`.

**Tests.** "accept the same header values as fetch" in `clients/typescript/test/http.test.js` and `test_trim_header_values` in
`clients/python/tests/test_client.py` fail without it.
