**Status: fixed.**

# The TypeScript client had three of the Python client's faults

**Found by** reading, after an independent tester (a model) had found them in Python.

**How they showed.** A cancelled `ReadableStream.from(reader)` kept its connection while the stream was idle, and a dropped reader kept it until the stream's end.
`process.exit`, or a failure after the last `submit`, lost values without a message. With `NODE_USE_ENV_PROXY=1`, the proxy got the requests and tokens for a range in `NO_PROXY`.

**Cause.** A generator queues `return` behind a pending `next`. Only a later call reported a producer's failure. The `fetch` of Node.js has no ranges.

**Fix.** A reader's `return`, `throw` and collection abort its request. The client logs unacknowledged values at the exit, and a failure that no call has reported within 10 s.
It sends the requests for a range with `node:http`, through its own agent, because the global one may have a proxy.

**Tests.** `test/lifetimes.test.js`, and `an address range in NO_PROXY bypasses the proxy of Node.js` in `test/environments.test.js`.
