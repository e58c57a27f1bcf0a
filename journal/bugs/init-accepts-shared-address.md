# `cluster init` accepted nodes with one advertised address

**Found by** an independent tester (a model).

**How it showed.** In a test, the command created a cluster in which two nodes had one address.

**Cause.** Only the node IDs were compared.

**Fix** (a39bf19). `cluster init` and `cluster restore` refuse it.

**Tests.** `refuse_to_initialize_nodes_with_one_address` in `crates/node/tests/lifecycle/main.rs` fails without the fix.
