# A cut-off node without replicas stayed ready

**Found by** a model, as a lead without a test. A developer (a model) showed it on processes.

**How it showed.** Seven processes had one group. A node without replicas lost its routes to all others, and passed `/readyz` for the whole 40 s.

**Cause.** Only the heartbeats between replicas showed a partition.

**Fix** (79b9d32). Such a node counts its reports since another node last answered a report or a request for its map. At seven, it is cut off. It became unready
after 12 s, and ready 1 s after the routes returned. A count, unlike a time, does not advance during a pause of the process.

The first version also counted the answers to polls for the map. Those go to a random member or seed, which can be the node itself.

**Second fix** (40d8626). An independent tester (a model) cut off two of eight nodes together, and the neighbor's answers kept the node ready in 60 of 60 polls. An answer now counts
only if it names a live coordinator, or while a third of the members answered their last request. The script gives 0 of 60, with either kind of neighbor. Requests go to eight members
in each round, so a large cluster needs more rounds to notice such a partition.

**Cost.** One counter, and a set of silent nodes. The node also ends its SSE responses, like any that is cut off. The return of one of its six peers no longer makes it ready.

**Tests.** `become_unready_without_replicas_only_while_cut_off` in `crates/node` fails without the first fix, and `become_unready_without_replicas_while_cut_off_with_a_neighbor`
without the second. Both also require that the node stays ready while all voters of the metadata group are down, and that it becomes ready again without a coordinator.
