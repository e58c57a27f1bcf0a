# A removed node cannot join again at another address

**Found by** an independent tester (a model). **Open.**

**How it showed.** The empty node exits, because its ID belongs to a node that `cluster status` does not list. A new ID works.

**Cause.** The check of the address includes removed members.

**Failed attempt.** b1bac30 ignored them. Another independent tester (a model) then left the removed process running: it saw its ID become active,
registered its own address, and took the replicas. With one replica, the machine that the operator was about to destroy held the only copy of two
groups. 6460481 restored the refusal, whose message now says that the node may be a removed one.

**Left to try.** Record the map version of each admission in the member and in the data directory, and refuse a directory of an earlier admission.
Remembering only that a directory has seen its own removal misses a node that was down at the time.

**Test.** `tests/known-bugs/removed_id_at_another_address.py` is expected to fail.
