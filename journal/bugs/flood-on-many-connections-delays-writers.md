# A flood on many connections delays every other writer

**Found by** an independent tester (a model).

**How it showed.** Beside a client with 5,000 connections of four appends each, another client's p99 was 7-9 s instead of 2 ms.

**Cause.** Each connection counted as a low-rate client, and all of them waited in the runtime's one run queue.

**Fix** (4bd4709b). Writes are [classified by source](../writer-fairness.md), and a busy source's connections wait outside that queue.

**Tests.** The gateway's `writer_fairness.rs` and the tests in `pool_turns.rs`, and the router's `give_a_busy_client_its_share_beside_one_with_many_more_streams`.
