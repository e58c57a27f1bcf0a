# `cluster status` could describe another cluster

**Found by** a model, as a lead. A developer (a model) reproduced it on in-memory nodes.

**How it showed.** The address of a coordinator of 33 nodes led to that of another cluster. Status showed that cluster's ID and its three nodes.

**Cause.** Above 32 nodes, status asks the coordinator, and the request named no cluster. The address must change within two report intervals of the coordinator's last message.

**Fix** (602d7af). The request has the cluster ID. After a refusal, the node polls all members.

**Cost.** A changed peer message.

**Test.** `ignore_status_of_another_cluster_at_address_of_coordinator` in `crates/node/tests/lifecycle/membership.rs` fails without the fix.
