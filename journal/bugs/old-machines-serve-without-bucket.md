# Old machines of a moved cluster served without the bucket

**Found by** an earlier review by a model, on real processes. The journal called it unavoidable.

**How it showed.** Killed machines that started again without a reboot and without the bucket acknowledged 72 of 72 appends at used offsets.

**Cause.** A restart in place inherited its permit after 2 s without a listing. That is unavoidable only if a crash of all processes must
not depend on the store, which is more than a failed minority.

**Fix** (37d78af). The permit is inherited only after a listing. A running peer still passes it on, so single restarts do not depend on the
store.

**Cost.** After a restart of all processes during an outage of the store, requests wait for the store or for `cluster resume`. That includes
every restart of a single-node cluster.

**Tests.** The new case of `answer_nothing_on_old_machines_after_move` in `crates/node/tests/lifecycle/ownership.rs` fails on d012c53.
