# A node whose worker for clients was starved stayed ready

**Found by** an independent tester (a model), on nine real nodes, in 4 of 4 runs. It was a regression of 0e34e6e4, which split the workers' roles.

**How it showed.** Another process took 98% of the core of one node's second worker. The node passed `/readyz` and kept its leaderships, and the cluster's p99 rose from 21 ms to 0.2-1.4 s. Release 0.3 ejected it within 5 s.

**Cause.** Peers judge a node by its acknowledgements, which a worker without groups does not send.

**Fix** (82d1686f). A heartbeat has the longest time for which input has waited for such a worker since the previous one, beyond a cycle. Peers add it to the acknowledgement delay. So the node is still compared with others, and a
uniform overload ejects nobody. The first version sent one sample, whose phase could miss periodic stalls in every other heartbeat.

**Test.** `eject_node_whose_worker_for_clients_is_starved` in `crates/node/tests/lifecycle/worker_roles.rs` fails without the fix.
