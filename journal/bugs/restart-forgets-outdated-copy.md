# After a restart, a copy that was known to be outdated gave an offset a second value

**Found by** an independent tester (a model), on real processes.

**How it showed.** Two voters replaced their crashed leader's last append, and lost their disks. One started on a copy, and a peer reported its later position, so the plan cut that append.
After a restart of that node, the recovery kept it.

**Cause.** The replicas of a copy are lost anyway, so their verdict was only in memory. The same run then saved the peer's position as obsolete, and told its observers to forget it.

**Fix** (f29c2fb5). The [verdict on each replica](../replica-verdicts.md) is saved first, and lasts until that replica has rejoined. Observers keep the earlier positions until then too.

**The same mistake elsewhere.** An observer that was silent in the first second of the run was never asked again, with the same result.

**Cost.** The file `outdated` exists for longer.

**Tests.** `cut_overwritten_append_after_restart_of_outdated_copy` and `cut_overwritten_append_beside_copy_whose_observer_was_silent_at_its_start` fail without the fix. The tester's script passes.
