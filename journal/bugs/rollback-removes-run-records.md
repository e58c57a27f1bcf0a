# A restore refused all uploads that followed a rollback of the bucket

**Found by** a model. The report is lost, so this entry rests on the commit and its test.

**How it showed.** After `cluster claim-bucket --accept-loss` and further uploads, a restore reported missing objects, "which another copy of the cluster may have written".

**Cause.** A run wrote its record in `runs/` once. The rollback removed it, so no later key of that run belonged to a branch.

**Fix** (3d9fc65). A node looks for its record at each new heartbeat, and writes it again. Before a leader repeats the upload of an ended run, it writes a substitute for that run's missing record.

**Cost.** One HEAD for each node and heartbeat, and a listing of `runs/` for each repeated upload.

**Test.** `restore_uploads_of_runs_whose_records_were_rolled_back` in `crates/node/tests/lifecycle/ownership/rollback.rs` fails without either part.
