# Stalled downloads were in no budget

**Found by** an independent tester (a model).

**How it showed.** HTTP/2 clients that opened no window took a node to 271-695% of its memory budget in 30 s.

**Cause.** A catch-up response gave up its reservation with its head, and only its pages could be evicted.

**Fix** (8d4ed15). Each streamed response is charged 1 KiB and its name. When that budget is full, the longest stalled one is aborted. The same load
now peaks at 46%.

**Tests.** `abort_longest_stalled_download_when_downloads_exceed_their_budget` in `crates/gateway/tests/http/backpressure.rs` fails without it.
