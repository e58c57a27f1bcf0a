# Client libraries

**Problem.** The official TypeScript producer does not retry a 503, and its `flush` reported success with one of five
batches stored. Its reader throws at a cut socket. The official Python package has no producer, closure or base64.
A chat product needs both to survive the loss of a node.

The choices below were reasoned about and tested for correctness. None was benchmarked.

| Question | Options | Choice |
|---|---|---|
| Base | Wrap the official clients; use `fetch` and httpx directly | Directly. Retries, sequencing and reconnection are the parts to replace, and little else would remain |
| Read protocol | Long-poll; catch-up and then SSE; SSE only | SSE only. Long-poll costs a round trip per chunk, and in a browser a preflight for each new URL. A cut catch-up page of 16 MiB makes no progress. Heartbeats reveal a silent connection |
| Text | Text events; base64 events | Base64, for a third more bytes. Text events turn CR into LF. The client holds back a split character and rewinds the offset that it reports |
| Blocking Python | A second implementation; the asyncio one in a thread | A thread. The logic exists once, and submitted values are sent while the caller waits for its model |
| Named producers | Replay from sequence 0; require a new epoch | A new epoch. Merging depends on timing, so a replayed sequence number can carry other bytes, which the server would acknowledge as a duplicate |

**Detecting a reused epoch.** A 204 for a first attempt looks like proof, but browsers and proxies resend requests too.
The producer instead sends one request with the largest sequence number, and reads the expected one from the refusal.
The server holds that request for 1 s, so only named producers send it.

**What failed.** The first version checked the epoch only before an append. A producer that reused an epoch and called
`close` at once received the duplicate's 204, and reported a closure that had not happened. `close` now requires
`Stream-Closed` in that answer.
