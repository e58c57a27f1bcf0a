# `cluster trust-disk` refused a node's only directory

**Found by** reading, and by an independent tester (a model) on real processes.

**How it showed.** A node rebooted during its rejoin, and another voter died. Status advised the command, which answered that a peer knew a later generation. Only
`cluster recover` was left.

**Cause.** The entry that starts a generation had reached the peer but not the node. It did not say for which directory it was.

**Fix** (859eaef). Until it is confirmed, a generation names the run that it was started for. The command ignores it if that run is in the directory's `runs`. Ignoring every
unconfirmed generation would also have accepted a directory that another one has superseded.

**Cost.** Entries and Raft states of format 3 have that field. Those of format 2 are converted when they are read.

**Tests.** `trust_disk_after_its_own_interrupted_rejoin` fails without the fix. `read_generations_of_version_2` covers the conversion. In the tester's script, all 16 attempts succeed.
