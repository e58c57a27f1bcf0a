# An old copy of a removed node led, and overwrote live groups

**Found by** an independent tester (a model), on real processes.

**How it showed.** With one replica, a backup of a removed node started. It served 8 of 24 streams in their old state and accepted appends. After two restarts,
the planner moved its replicas over the true ones.

**Cause.** Other nodes deleted the positions of a removed node, which were the only evidence against its directories. The planner accepted its reports.

**Fix** (3e21e09). They replace those positions with one that no directory has, which also reveals a copy from after the last publication. A drained node keeps
publishing for the same reason. The planner ignores the groups that a removed node reports.

**Cost.** One empty object for each removed node, for good.

**Test.** `lead_no_group_on_old_directory_of_removed_node` fails without the fix. The tester's script passes, with and without restarts.
`ignore_groups_that_removed_node_reports` (3dc2622) fails without the planner's check.
