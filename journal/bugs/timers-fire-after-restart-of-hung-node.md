# Timers fired when a hung node was killed and restarted

**Found by** an independent tester (a model), on real processes. A node was paused for 10 s, and then killed and restarted. 60 of 60 timers fired before their clients' retries, which came 1 s after the reset.

**Cause.** The new run's first answer to a probe moved the watermark over the whole hang, although it [proves nothing](timers-trust-missing-evidence.md) about the requests that the previous run held.

**Fix** (b1e531f8). The answers of a new run count only after 4 s.

**Cost.** Timers wait 4 s longer after a crash and a restart, within the same 25 s. After a hang of over 21 s, clients therefore get less than 4 s.

**Test.** `await_retries_of_the_clients_of_a_hung_node_after_its_restart` in `crates/replication`.
