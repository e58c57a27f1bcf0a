# A contested heartbeat makes detected backups current (open)

**Found by** an independent tester (a model), on real processes. de4f570 has it too.

**How it shows.** The metadata group's voters are backed up, and restart while the remaining node is paused for 4 s. After further appends and their publication, they start on the backups beside that node.
With one replica, 13 of 24 streams lost an acknowledged append and reused its offset; with three, 7 of 24.

**Cause.** No peer answers the query after the restart, so `build_next_history` starts a branch. The paused node keeps the backup's session, and later gives its coordinator a permit and `Continuity::Running`.
That coordinator becomes `contested` and writes a heartbeat, because `check_bucket` skips `find_outdated_majority` beside a foreign heartbeat. Its history lacks the branch, so `DirectoryCheck::find_state` ignores the later positions.

**Not fixed.** No fix was attempted, and it has no expected-failure test yet.
