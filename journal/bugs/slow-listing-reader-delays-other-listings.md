# A slow reader of large listings delayed every listing of its connection

**Found by** an independent tester (a model), on real processes at 1f20a8b8, without a fault. It is a regression of the [pacing of listings](large-bursts-are-refused-or-reset.md) in d57b5299.

**How it showed.** One HTTP/2 connection read 30 concurrent pages of 1.2 MB at 3 MB/s. Its listings of one entry took 4 to 6.5 s in the median and up to 28 s, and some got 503 `no_leader`.
At 1.5 MB/s, nearly all large pages were still reset after status 200.

**Cause.** Each listing waited before its execution, whatever its size, in no order and without a limit of its own. Eight then started together, so at a low rate none ended within the 5 s that count as a stall.

**Fix** (b7ba8a5d). A listing executes first, and a page of up to 64 KiB is sent at once. If the connection has no capacity, a larger page is discarded. Its listing waits in a FIFO queue, reserves the page's size,
and executes again. A wait of 20 s ends in 503 `overloaded`.
In one run of the tester's script at each rate, small listings took 2 ms in the median and at most 57 ms, and no page was reset. At 1.5 MB/s, 10 of 70 large listings got that 503.

**Cost.** A listing that waits executes twice. Pages above 64 KiB still wait behind the connection's other large pages, and a connection that ends no page in 5 s still counts as stalled.

**Tests.** `answer_small_listing_while_large_pages_of_its_connection_wait` and `refuse_listings_as_overloaded_if_their_connection_reads_too_slowly` in `crates/gateway` fail without the fix.
