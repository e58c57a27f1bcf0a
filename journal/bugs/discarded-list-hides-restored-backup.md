# A restore omitted streams that a restored backup had brought back

**Found by** an independent tester (a model), on real processes.

**How it showed.** A stream was deleted and erased, and a backup of the node and the bucket brought it back through `cluster recover`. A later `cluster restore` exited with 0 without it, although its object was intact.

**Cause.** The discarded history's reference list called that object an orphan. [An earlier fix](lost-voters-list-hides-object.md) replaces such a list, but only with access for deletions, which a recovery
from copies withholds until the operator accepts it.

**Fix** (3d409b0c), in two parts.

1. A restore takes no orphans from a list that reaches beyond the segment at which a kept epoch started. It uses the last earlier list instead. That closes the window of the earlier fix too.
2. After its first upload, a recovered group raises its fence and publishes a list, which needs only access for uploads. It waits while an object of its manifest is missing, because a discarded merge may then be the only copy.

The first part alone turned the silent loss into the error "may lack bytes whose removal `cluster recover` discarded" in the tester's case: the backup's object and its erased rewrite were from different branches, and only
the kept history knows which it refers to. A first form of the second part never ran, because it took the fence for proof of an upload. Only sweeps raise the fence.

**Cost.** One LIST in each leadership of a recovered group, and one check of its manifest, commit and PUT after each recovery. Within `tiering.gc_interval` of the first upload, a restore can still give that error.

**Tests.** `restore_object_that_only_a_discarded_history_lists_as_orphan` and `restore_stream_that_an_unaccepted_backup_has_brought_back` in `crates/node/tests/lifecycle/restore/recoveries.rs` each fail without their part.
