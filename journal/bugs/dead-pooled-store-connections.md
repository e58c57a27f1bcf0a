# Connections that a NAT had forgotten failed cold reads

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 170 dead idle connections, the first read got 503 after 17 s.

**Cause.** Each retry and hedge took another one from the pool, which kept them for 90 s.

**Fix** (5c622fc). Idle connections close after 2 s, before a read's first retry.

**Cost.** A node with little traffic opens more connections.

**Tests.** `close_idle_connection_before_a_read_would_be_retried` in `crates/tiering/tests/tiering/backend.rs` fails without the fix.
The tester's script now stops in its setup, because it finds only 2 idle connections.
