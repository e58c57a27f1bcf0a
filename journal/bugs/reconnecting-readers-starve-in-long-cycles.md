# A zone's readers could not reconnect to busy nodes

**Found by** the developers (models), in the [peak with faults](../peak-with-faults.md).

**How it showed.** After a zone's restart, nine tenths of 2 million tails stayed disconnected, while each node refused about 4,500 requests a second.

**Cause.** Signatures got 0.5 ms of each cycle, also of a [long one](../small-machines.md) of 20 ms. A token waited for up to 10 s, which exceeds the clients' timeouts, and a refusal asked for a retry within 0.3 s.

**Fix** (2cbd8c84). Signatures, handshakes and connections that carry only reads get a quarter of a long cycle, as catch-up reads did. A token waits for 0.9 s in each of its two queues. A refused one gets a slot
at two thirds of the rate of verifications. The first version never lengthened the delay for readers that arrived together, because their slots expired while they waited. Its test found that.

**Cost.** A burst that takes over a second to verify now gets 503s. A refused reader waits for up to 20 s, plus its client's jitter.

**Tests.** `keep_the_share_of_connecting_readers_in_long_cycles` and `refuse_before_clients_time_out_and_bound_their_retries` in `crates/gateway` fail without the fix.
