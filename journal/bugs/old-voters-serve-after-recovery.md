# Old voters acknowledged appends after a recovery

**Found by** the project's journal; an independent tester (a model) reproduced it on real processes.

**How it showed.** With 1.5 s of store latency, two returning voters acknowledged 24 appends, of which none remained.

**Cause.** A start waited 1 s for the recovery's record and then served without it. A running node never read the record again.

**Fix** (37d78af). Each source of a serving permit fences first: the bucket's grants wait for the record, and a peer's permit carries the
epochs that it knows. A recovery tells the running nodes. A node without a coordinator reads the record every second, and a coordinator that
finds a heartbeat of a later epoch announces `superseded`. A first attempt asked the peers for 1 s at startup, which a slow peer defeats.

**Cost.** A changed peer message, and one LIST a second for each node without a coordinator. Old voters that never stopped still acknowledge
appends until they reach the bucket or the survivor: see [undetectable copies](undetectable-copies.md).

**Tests.** `answer_nothing_on_old_voters_before_they_have_read_the_record`, `fence_old_voters_through_permit_of_running_node_without_bucket`
and `stop_paused_old_voters_that_resume_after_recovery` in `crates/node/tests/lifecycle/forced_recovery/evidence.rs` fail on d012c53.
