# The old machines of two moved nodes elected a leader, although the bucket showed later positions

**Found by** an independent tester (a model), on real processes, in 3 of 3 runs.

**How it showed.** With five nodes, two crashed and moved. Their old machines later started without a reboot, got the permit from the others, and reused an offset.

**Cause.** The directory check covered only unverified replicas and sole voters. Two verified old replicas agree on their old generations.

**Fix** (d4985a0). Until it hears a leader, a verified replica depends on the check too. It does not campaign while the bucket is silent or shows its generation as outdated,
and votes as lost in the latter case. While the bucket is silent it votes after 2 s, because the candidate's log shows whether it is superseded.

**Failed attempt.** An outdated replica first did not vote at all, which blocked a unanimous election in seed 60 of `forks`.

**Cost.** A majority that crashes during an outage of the store can wait for it, or for `cluster resume`.

**What remained.** [A node without a permit still campaigned](old-machines-elect-before-bucket-answers.md), and old machines could
[vote for a node that had missed their moves](old-machine-of-trusted-disk-votes.md). The metadata group is exempt, as before.

**Tests.** `elect_no_leader_on_old_machines_of_moved_majority` fails without the fix. `serve_through_crashes_of_each_node_without_bucket` and
`elect_leaders_with_old_machine_of_one_moved_node` limit its cost. The tester's script passes.
