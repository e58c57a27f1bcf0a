# One seed name for three nodes created a cluster with one replica

**Found by** an independent tester (a model), on real processes.

**How it showed.** `cluster restore` exited with 0, and the other two nodes joined a cluster with one replica. `cluster init` has the same code.

**Cause.** The command called each seed once, reached its own node, and chose the default for a single node.

**Fix** (e5d009a). It calls every address of a name. It fails instead of choosing that default while another address of the same IP family does not answer.

**What remains.** A name that has only one address when the command runs still gives one replica, unless `--replicas` is set.

**Test.** `initialize_all_nodes_behind_one_seed_name` fails without the fix. The tester's script passes.
