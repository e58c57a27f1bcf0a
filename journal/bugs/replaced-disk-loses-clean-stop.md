# A replaced disk's position cost its replacement a clean stop

**Found by** an independent tester (a model), on real processes, in [bbd8e33](backup-wins-unclaimed-stop.md).

**How it showed.** A node rejoined on a new disk, another node died, and the first restarted after SIGTERM. It logged "the bucket has a WAL position that this directory
lacks", no append succeeded, and `cluster trust-disk` was refused.

**Cause.** The claim took every position that the directory lacked for a successor's. The lost disk's position stays in the bucket until the first publication of the new one.

**Fix** (053991e). The stop saves the replicas' generations. The claim ignores a position that has a lower generation in some group, and a higher one in none.
A successor of the stop cannot have a lower one.

**Cost.** `clean-stop` has format 2; format 1 is still read. A claim sends one GET for each position that the directory lacks.

**What remains.** By reading, not tested: a node that stops before all its replicas have rejoined can still fail its claim, and then rejoins again. After an unclean reboot
before the first publication, `cluster trust-disk` [refused the new directory](recovery-cuts-append-beside-rebuilt-voter.md) until f29c2fb5.

**Test.** `win_claim_despite_position_of_replaced_disk` fails without the fix. The tester's script passes with store latencies of 800 and 1,500 ms.
