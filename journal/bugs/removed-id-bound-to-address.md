# A removed node could not join again at another address

**Found by** an independent tester (a model).

**How it showed.** The empty node exited, because its ID belonged to a node that `cluster status` did not list.

**Cause.** The check of the address included removed members, because nothing tied a directory to one membership of its ID.

**Failed attempt.** b1bac30 only ignored them. A removed process that kept running then saw its ID become active, and took the replicas. 6460481 restored the refusal.

**Fix** (1008067). The member and the `identity` file record the map version of the admission. Peers ignore the address and the reports of an earlier admission,
and its process exits.

**Second fix** (737b342). Another independent tester (a model) found that the peers' connections stayed with a running removed process, so its successor heard nothing and exited as a
duplicate. In-memory nodes have no connections. A link is now reset when its node is admitted again, and a removed node keeps polling the map.

**Cost.** `identity` has format 3, and the cluster map format 2; earlier formats are read. Each connection checks the admission every 200 ms.

**Tests.** `admit_removed_id_at_another_address_and_stop_its_old_directory` fails without the first fix. `join_with_id_of_removed_node_that_still_runs`, on real processes, did not finish
in 100 s without the second. The testers' scripts pass, with one and three replicas. The second tester also saw the exit when a killed, removed node restarted together with
its successor, which passed 3 of 3 attempts with each replica count in a later run.
