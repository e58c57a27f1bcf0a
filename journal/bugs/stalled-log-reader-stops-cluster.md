# A stalled reader of one node's log stopped the cluster

**Found by** an independent tester (a model).

**How it showed.** With one node's standard error on a full pipe, its uploads stopped, and all 24 streams got 503 while every node was ready.

**Cause.** Each thread wrote its own records, under one lock.

**Fix** (77892b4). One thread writes the records from a queue of 1 MiB. Further records are dropped and counted. An alarm ends a process whose last
message blocks. `tracing-appender` was not used: it bounds lines instead of bytes, and the flush is needed before an `exec` and in the panic hook too.

**Cost.** SIGKILL can lose the last records.

**Tests.** `serve_and_stop_while_nobody_reads_the_log` in `crates/cli` fails without it.
