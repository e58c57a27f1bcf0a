# A corrupt row store that is the last copy

## Problem

All replicas of a node share one row store, and one corrupt block made the node move all its files to `quarantine/` and start empty. That is right while peers have the data.
After 95cf3aab, `cluster recover` reads all rows first, so it also happened on the last surviving node. The next plan emptied every group. The node then counted its new, empty replicas as
restored, and deleted the quarantine. b9ef084e only added advice to the plan.

A corrupt WAL had the same flaw without any quarantine: the node replayed the intact prefix, and removed the files with all later frames.

## Options for the intact groups

| Option | Verdict |
|---|---|
| Quarantine only if peers answer, and otherwise keep serving the intact rows | Not built. The next merge that reaches the block stops the node, and an entry whose row cannot be loaded stops its group |
| Rewrite the corrupt table without the block | Not built. It needs no space, but an older version of each lost row would reappear, also in the tables that all groups share |
| **Copy the intact groups into a new row store** | Chosen. It uses only ordinary reads, which verify every block, and leaves the old store whole for the quarantine |

A group is intact if its record and the whole key ranges of its rows and fragment rows are readable. It then has exactly its last checkpoint, so it keeps its WAL records and its trust.
The records of hot files are derived from the kept fragments. The change log and the trim queue start empty.

The WAL still has records of a discarded group, and they would extend an empty log. The salvage cannot open the WAL without side effects, so it saves an empty replica that covers all sequence numbers.
The next start replaces that number with the WAL's end. The WAL stays in place, because a moved or linked file has a new change time, which counts as a [restore](restores-in-place.md).

## When a quarantine is deleted

Every group must have a leader, and the bucket, read afterwards, must show no recovery beyond `tiering.accepted_epoch`. A leader without a recovery has all acknowledged data.
Comparing epochs from before and after the corruption was rejected: the earlier ones are in the corrupt rows, and a recovery can run while the node is down.

## Limits

A salvage runs only if the tables' [parity](row-table-parity.md) cannot repair them.

- A block of a small, recent table spans the key ranges of many groups. All of them are discarded, because nothing shows which had rows in it.
- If the manifest, a table's trailer or the block with the node's checkpoint record is corrupt, no group is kept. The same holds if the disk has no space for the copy. The quarantine stays.
- The node does not answer while it copies its rows.
- A cluster with one replica neither quarantines nor salvages its rows. It stops or fails the affected reads, and changes only the tables that their parity repairs.

No test that is expected to fail shows these limits.
