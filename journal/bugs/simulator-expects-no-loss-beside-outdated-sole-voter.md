# The simulator expected no loss if another replica outlived an outdated sole voter (a wrong test)

**Found by** `survivor-copy` at seed 1, once a further request of each recovery had altered its run.

**How it showed.** The last acknowledged append of a stream was missing after a second recovery.

**Cause.** The first survivor moved to a copy, acknowledged appends there as the only voter, and began to fill other replicas. It then returned to its old disk. One of those replicas was more
complete than that disk, and became the survivor. The append was only on the discarded disk, and the plan named its node as the missing voter. The simulator allowed that loss only if
the sole voter itself was the survivor.

**Fix.** It also allows it if the survivor's log has that node as its only voter. The node must still have had another disk. The seeds and limits are unchanged.

**Narrowed.** Both forms of the exception allowed any loss in the group's earlier streams, also beside a disk that was only corrupt. It now needs a move, and covers only the bytes that clients first saw after it.
