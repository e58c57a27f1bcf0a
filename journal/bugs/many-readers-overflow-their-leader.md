# Reads of one stream through many nodes overflowed its leader's links

**Found by** an independent tester (a model), on 60 processes with 256 MiB and 200 Mbit/s each.

**How it showed.** 354 clients read one stream of 2 MiB through 59 nodes. The leader reset its links about 2,000 times, sent every byte about twice, and reached 367-463 MiB. Over a hundred reads failed.

**Cause.** Each node could have 4 MiB of pages queued, but all links together are reset above 80 MiB. Pushes had no bound.

**Fix** (2833e672). A shard's pages and large pushes share a total of at least 24 MiB, and each node gets a share. Beyond that, pages shrink to 8 KiB. Above 32 MiB, reads wait for their link. A push that does
not fit has only the end of its append. Routers of every release treat that as a gap, and fetch the rest.

**A wrong guess.** The total alone ended the resets, but 6 and 15 responses were still aborted in two runs. A few nodes probably held most of the total, and their queues outlasted their routers' attempts.
With the share, three of three runs had no failed read and no reset. They took 32-38 s against the link's 28 s, sent 825-914 MiB for 708 MiB, and peaked at 182 MiB.

**Cost.** A tail on another node fetches the part of an append beyond 4 MiB, or beyond its share. Cold reads that wait for a stalled store count toward the total, and can make other nodes' pages small.

**What remains.** Small appends to that leader's other groups took up to 1.7-4.0 s in those runs, while its link was saturated. Pushes below 8 KiB are bounded only by the rate of appends.

**Tests.** `bound_the_pages_of_all_nodes_together` and `push_only_the_end_of_a_large_append_to_many_nodes` in `crates/replication/tests/scenarios/many_nodes.rs`.

**What remains.** In a later run of the tester's case at 58bd5afe, beside other load, one response to the 354 readers was aborted and repeated, without a link reset. The cause was not examined.
