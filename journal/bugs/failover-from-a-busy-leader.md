# Clients left leaders that were only busy

**Found by** the developers (models), in the [peak with faults](../peak-with-faults.md).

**How it showed.** A short overload lasted for the remaining 18 minutes, with 1.3 billion failovers and 1.2 billion moved tails.

**Cause.** A probe waits behind the other input of its connection. When it timed out, the Rust client and the generator suspended the node although it kept answering, and sent everything in flight again through its peers.
Those forwarded it to the same node. The generator also suspended a node after any one request's timeout. The Python and TypeScript clients move no request in flight, and forget a failure at the next success.

**Fix** (ea38c21c). For a node of the route map, a probe's timeout counts only silence, and the generator's other timeouts suspend nothing. The map names the nodes that are slow or cut off.

**Cost.** If only one of several connections to a node has failed, its requests wait for their own timeout.

**Tests.** `stay_with_leader_that_answers_while_its_probe_waits` in `crates/client` and `stay_with_busy_leader_after_request_timeouts` in `tools/bench` fail without the fix.

## TypeScript and Python

These clients marked an endpoint as failed after any one timeout, and sent that request and all later ones through its peers until a poll succeeded. Now a timeout is no failure of an endpoint
that has acknowledged an append within the last second. The request's first retry follows the route map again, and later retries go to other endpoints as before.

Only acknowledgements count, because a node without a quorum still answers polls and starts the responses to batches. A request that this one node cannot serve therefore waits for one more
timeout. The rule has not been measured at the peak.

**Tests.** `a timeout leaves an endpoint only if that is silent` in `retries.test.js`, and `test_leave_endpoint_after_timeout_only_if_silent`.
