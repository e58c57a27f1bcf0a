# A recovery emptied all groups over one corrupt block, and deleted their last copy

**Status: fixed.**

**How it showed.** The last surviving node had one corrupt block in `rows/`. The check of `cluster recover` made it quarantine all its files. The next plan emptied all groups, and the node then deleted the quarantine.

**Cause.** The unit of repair was the node, and a quarantine was deleted once the node had verified replicas. The empty replicas of a new epoch are verified.

**Fix.** The node [keeps the groups whose rows are intact](../row-salvage.md), and keeps a quarantine through a recovery. A WAL with a corrupt frame is also copied into quarantine.

**Tests.** `crates/cli/tests/cluster/quarantine.rs` and `crates/replica-store/tests/store/salvage.rs`.
