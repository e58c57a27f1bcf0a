# `claimResponse` ran a step twice once its failed attempt had expired

**Found by** an independent tester (a model), on real processes at 170e06f8, without a fault.

**How it showed.** With `ttlSeconds: 5`, attempt 0 failed and attempt 1 wrote for 15 s. An equal request then got a producer for attempt 0, so an approved tool ran again (2 of 2 runs).

**Cause.** The search started at attempt 0, and took a free name as the absence of all later attempts. Nothing renews a failed attempt, so it expires first. Retention and deletion also free its name.

**Fix** (411f8856). The search starts at the last attempt that exists. It reads the next eight names at once, and repeats that after each one found. A read renews the TTL, so concurrent requests find the same attempt.

| Alternative | Why not |
|---|---|
| List the attempts | Complete, but without a partition key each step would query every group, within the small share of cluster-wide listings |
| Lengthen the failed attempt's TTL | It keeps the content for longer than the application asked |
| Delete the failed attempt and reuse its name | The route's token would need `delete`, and readers of the failure would get 410 |

**Second fix.** That search still missed a running attempt after nine removed ones, and no fixed number of reads can cover every count. So each attempt from the tenth on is an empty fork of its predecessor.
A removed source stays soft-deleted exactly as long as it has a fork, and the search passes such names. The cluster thus keeps a chain from the ninth name to the last attempt, without any content.

A fork needs a token that can also read its source. With a token for each single name, the tenth attempt therefore failed, as an independent tester (a model) found. It is then created without a fork,
so such a route still misses a running attempt after nine removed ones. `a token that allows no fork still gets each attempt` fails without that.

**Cost.** A request that continues an assistant message takes one more round trip of eight reads, and waits for their groups. A question or regeneration is unchanged.
A purge of the ninth or a later attempt also deletes its successors, and they inherit its expiry unless the route sets `ttlSeconds`.

**Tests.** `a running response stays claimed after its failed attempts are removed` in `claims.test.js` fails without the first fix, and the one with nine or more attempts without the second. The tester's script passes.
With `ttlSeconds: 5` and 20 expired attempts on a real cluster, an equal request got a second producer before the second fix, and none after it.
