# The clean stop of a hung node fired the timers whose appends waited in it

**Found by** an independent tester (a model), on real processes at ed7b4c5e.

**How it showed.** A node was paused for 10 s, and then got SIGTERM and SIGCONT, as from `systemctl restart`. It exited within 0.3 s without reading its sockets. The clients retried elsewhere after 0.5 s, and up to 151 of 300 streams had expired (3 of 3 runs).

**Cause.** Its [`StopNotice`](../delay-watermarks.md#the-end-of-a-process) released the whole pause at once.

**Fix** (1334e1ff, f886f3ca). The notice of an active member [releases nothing](timers-fire-behind-starting-node.md), and that of any other node counts after 4 s. The tester's script then lost 0 of 300 streams.

**Cost.** Timers wait for 4 s after the stop of a drained or removed node.

**Test.** `await_retries_of_the_clients_of_a_hung_node_after_its_clean_stop` in `crates/replication` fails without the fix.
