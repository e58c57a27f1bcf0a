# Bursts of requests for an archived stream aborted leaders

**Found by** an independent tester (a model), on real processes, as two bugs.

**How they showed.** 4,500 clients read one archived stream with a TTL and a record of 56 KB, while its table took 0.5 s to load. The leader built a WAL batch of 250 MB and aborted.
The routers repeated the reads, and the next leader aborted too. And 2,700 one-byte appends to three such streams gave a batch of 111 MB.

**Cause.** All requests that share a lookup continue in one turn, and each logged its own copy of the record. Reads and queries proposed without any check. Writes had one, but an
overloaded shard returned another refusal first, from which writes after a lookup are exempt.

**Fix** (d260dfb6). Every entry needs a [permit](../proposal-permits.md), and a name has at most one pending revival.

**Cost.** One more comparison and one more sum for each entry. In a burst, requests wait for one further commit.

**Tests.** The simulator's scenario `archive-bursts` failed 12 of 12 seeds with the permits' limits and the shared revival disabled, with batches of 1.4 to 2.9 MB against 256 KiB. It passes 100 of 100.
The four tests in `crates/replication/tests/scenarios/proposal_permits.rs` fail likewise. The swarm now scales the batch limit with the log budget. The tester's scripts abort no node. Of
the 4,500 reads, 2,228 got 200, and the others 503 from the budget of lookups.
