# Nodes uploaded to a bucket that was rolled back at the same address

**Found by** the project's journal, as the remainder of [the outdated copy at a new address](outdated-bucket-accepted.md).

**How it showed.** On in-memory nodes, the cluster kept uploading and trimming. When the bucket's latest state returned, those uploads were gone, and their streams unreadable.
A running leader also deleted the inputs of a merge whose output the bucket had lost.

**Cause.** Only a changed `url` or `endpoint` made a node compare the bucket with its saved heartbeat. A leader checked its manifest once in each term.

**Fix** (f0f1394). The coordinator compares each listing with its saved heartbeat. If the bucket is behind, it announces `rolled_back` and writes no heartbeat, no node
uploads or deletes, and a restart inherits no permit. That ends by itself with the latest state, or with `cluster claim-bucket`. A leader checks its manifest before each batch of deletions.

Refusing to start was rejected: it would miss a running cluster, and stop reads of hot bytes without saving any.

**Failed attempt.** Nodes first saved every announced heartbeat. A coordinator with the old URL of a moved bucket then left the right bucket `rolled_back`, which two
existing tests showed. They now save one only after the other nodes have had time to report it as missing.

**Cost.** One LIST for each batch of deletions: at most six for each group and hour with the default settings. A rollback that keeps the last heartbeat is only reported as missing objects.

**Tests.** All four in `crates/node/tests/lifecycle/ownership/rollback.rs` fail without the fix.
