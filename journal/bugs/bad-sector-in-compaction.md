# A bad sector that a compaction reads first stops the node

**Found by** an independent tester (a model). **Open; no fix has been tried.**

**How it showed.** With EIO on the files of `rows/`, the node exited without a quarantine in 3 of 10 such faults. No byte was lost.

**Cause.** Only [reads of a snapshot](unreadable-row-block.md) take a repeated EIO for corruption. A compaction returns the raw error.

**Test.** `tests/known-bugs/bad_sector_in_compaction_stops_node.py` is expected to fail, but shows the bug only in some runs.
