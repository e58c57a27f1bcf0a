# A stream with a TTL expired during a slow download

**Found by** an independent tester (a model).

**How it showed.** On three processes, a plain `GET` of 15 MiB with `Stream-TTL: 3` was read at 200 kB/s. It was aborted after 1 MiB, and the stream was gone.
A fast client, and a slow one without a TTL, got every byte.

**Cause.** Only the read of a page renewed the TTL, and the next page is read when the client has taken the previous one.

**Fix** (2265420). A streamed response, also of a long-poll, sends an empty read after each third of the TTL, as tails do.
The slow client gets every byte, and the stream expires afterwards. SSE responses were not affected.

**Second fix** (4bb09c0), by reading. The first page can take most of the TTL, so the first renewal follows it within 1 s. A download of over 100 ms also renews at its end.
Two attempts with a slow store did not show an early expiry on processes, with or without this.

**Cost.** Up to two more empty reads for each such download. A task and 1 KiB of budget for each such response. A stalled client keeps the stream until its connection is closed. Bytes that wait in a socket or proxy
after the end of the response renew nothing.

**Test.** `renew_ttl_until_slow_download_ends` in `crates/gateway` fails without the first fix, and `renew_long_ttl_soon_after_first_page_and_at_end_of_download` without the second.
