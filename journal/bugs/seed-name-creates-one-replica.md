# One seed name for three nodes created a cluster with one replica

**Found by** an independent tester (a model), on real processes.

**How it showed.** `cluster restore` exited with 0, and the other two nodes joined a cluster with one replica. `cluster init` has the same code.

**Cause.** The command called each seed once, reached its own node, and chose the default for a single node.

**Fix** (e5d009a). It calls every address of a name. It fails instead of choosing that default while another address of the same IP family does not answer.

**Second fix** (a9e984a). A name that had only one address at that time still gave one replica. The default of one now needs each seed to be the node's own address, an IP address or `localhost`.

**Cost.** A single node with another name of itself as its seed needs `--replicas 1`.

**Tests.** `initialize_all_nodes_behind_one_seed_name` and `require_replica_count_if_seed_name_leads_only_to_own_node` fail without their fixes. The tester's script passes.
