# All nodes exited when another cluster reused their seed's address

**Found by** an independent tester (a model), on real processes.

**How it showed.** The only seed of three nodes was removed, and a new cluster started at its address. Within 2 s, all three exited with "the data
directory belongs to cluster ...", and again after each restart.

**Cause.** A node polls its unanswered seeds for its whole life. It took a majority of seeds in another cluster as proof of a wrong data directory.

**Fix** (12cf431). That is proof only if the other cluster's map lists this node's ID and address. Otherwise the node logs an error and goes on.

**Cost.** One control request in that case.

**Test.** `keep_serving_when_another_cluster_reuses_the_seed_addresses` fails without the fix. In the tester's script, no node exits.
