# Two reads of one unreadable object put all leaders on one node

**Found by** an independent tester (a model). **Open; no fix has been tried.**

**How it showed.** The store refused GETs of one object on every node. After two reads, the leaders of 40 streams went from 13, 15 and 12 to 0, 40 and 0, and stayed there.

**Cause.** Since 5c622fc, a node repeats a failed GET to test its access to the store, but its peer tests only the catalog and a small PUT. So the node takes itself
for the only one that fails. The peer should try the same range.

**Test.** `tests/known-bugs/unreadable_object_moves_all_leaders.py` is expected to fail.
