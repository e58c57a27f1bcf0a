# A mass resume beside chat

## The problem

After a proxy restarts or a network returns, thousands of phones resume at once, each with its own token and often its own
TLS connection. An independent tester (a model) measured on fe32525d that 8,000 new ES256 tokens at one node raised chat's p99
to a second. The causes were in the code:

- A signature was verified while its request head was parsed. A connection's turn is bounded in bytes, and not in signatures.
- `jsonwebtoken` used the RustCrypto implementations.
- `keys generate` took rcgen's default curve, P-384.
- The server issued no session tickets, and rustls's cache of 256 sessions serves one client but not a thousand.
- Handshakes shared the smallest scheduler class with downloads.

## Decisions

| Subject | Chosen | Not chosen |
|---|---|---|
| Where signatures are verified | On the worker, in a scheduler class of their own | A thread pool. On a node with one core it competes with the worker outside the scheduler, and each token needs two wake-ups between threads |
| What waits | Only the request, with the part of its body that arrives uninvited | The connection's input. That is simpler, but one new token would stall every append on a proxy's connection |
| Fairness in the queue | Connections take turns, and reads and writes have a queue each | Subjects: anybody can write any `sub` into a token that is not verified yet |
| Library | `ring`, which TLS already links, as a provider for `jsonwebtoken` | Its `aws_lc_rs` feature, which adds a second cryptographic library in C |
| Ticket keys for TLS 1.3 | Derived from the certificate's private key and a period of six hours | Random keys in the metadata group. They would be on every disk and in backups, and a node could resume nothing before it has the map |
| Ticket keys for TLS 1.2 | Random, in one process | The derived keys. Such a ticket contains the session's secret, so a later theft of the private key would decrypt recorded traffic |
| Tails of one subject | At most seven times what is free (the dynamic threshold of switch buffers) | A fixed fraction, which limits a backend that has one token for all tails. Ending the largest subject's tails, which is fair at once, but needs a handle for every idle tail |
| gzip | One part of 32 KiB for each bulk turn. Beside live traffic, responses beyond an eighth of the worker's time are sent uncompressed | Only queueing them: a small read would then wait behind every large one for an optional gain |

The alternatives in the last column were rejected by these arguments, and were not built.

A first draft gave an unverified request an ordinary upload. Anybody could then have held the upload credit of authorized
clients with forged tokens. Its bytes now count against the queue's own budget. Signatures and handshakes are separate classes because a class
is first come, first served: the one waiting signature would have had one turn in 8,000.

The threshold does not take tails away. A subject that came first keeps its seven eighths until its responses end, which
`http.sse_rotation_interval` bounds. Many subjects can still fill the limit together.

## Measurements

`scripts/mass-resume.sh` runs three nodes with one core each, TLS and tokens, and 30,000 chat appends/s. The readers
resume at one node. These are three alternating runs of release builds on an otherwise idle AMD EPYC virtual machine, with three measured
seconds each. fe32525d had 1,500 readers instead of 4,000 in the two TLS rows, and it ignores `Accept-Encoding`.

| Readers | fe32525d: chat p99, ms | Resumes/s | d92c864a: chat p99, ms | Resumes/s |
|---|---|---|---|---|
| None | 14, 7, 7 | | 8, 8, 8 | |
| 8,000 ES256 tokens over HTTP/2 | 1,106, 864, 971 | 1,987, 2,318, 2,304 | 12, 8, 14 | 2,996, 4,099, 2,964 |
| Full handshakes | 15, 9, 10 | 842, 865, 776 | 14, 10, 14 | 1,732, 2,278, 1,619 |
| Handshakes that offer a ticket | 9, 11, 10 | 640, 513, 591; none resumed | 18, 14, 14 | 1,290, 1,847, 1,874; all resumed |
| A ticket and an ES256 token each | | | 11, 15, 12 | 1,518, 1,389, 1,382 |
| 400 connections that read 48 KiB with gzip | 229, 2,376, 2,056 | 5,103, 3,811, 4,006 | 21, 29, 21 | 5,541, 2,595, 4,708 |
| 200 connections that read 1 MiB with gzip | 158, 80, 46 | 176, 178, 177 | 38, 36, 44 | 129, 119, 122 |

The changes were measured only together, apart from what the rows separate. Two results were not expected:

- A resumed handshake is no faster than a full one with P-256. The gain over fe32525d comes from the curve and the larger share. Tickets help where
  the certificate is RSA or P-384, and they save the client its verification of the chain.
- Saturating downloads raise chat's p99 far more without gzip, on fe32525d, than with it now. They still raise it from 8 ms to 21-44 ms.

The resumed handshakes missed 1,500/s in one run, so the weight of handshakes went from 2 to 3. A second series on c576b3aa, which has other
changes too, added reads without gzip as a control:

| Readers | Chat p99, ms | Resumes/s |
|---|---|---|
| None | 7, 6, 7 | |
| 8,000 ES256 tokens | 10, 11, 10 | 4,539, 3,205, 4,345 |
| Resumed handshakes | 13, 12, 15 | 2,115, 2,386, 2,198 |
| 1,000 reads/s of 48 KiB, plain (fe32525d: 13, 8, 9) | 10, 6, 6 | 1,000 |
| The same with gzip, of which a third are compressed | 13, 11, 10 | 1,000 |
| 400 connections, 48 KiB, plain | 369, 182, 549 | 4,841, 5,051, 5,932 |
| The same with gzip | 24, 17, 25 | 3,444, 4,265, 3,817 |
| 200 connections, 1 MiB, plain | 160, 28, 31 | 193, 208, 193 |
| The same with gzip | 50, 41, 39 | 162, 161, 143 |

Below saturation, gzip adds 3-5 ms to chat's p99, and raises the readers' own p99 from 8-13 ms to 100-440 ms.

The control shows a problem that remains: plain reads of under 64 KiB that saturate a node raise chat's p99 to half a second. The probable cause, read
in the code and not measured, is that such a body needs no bulk turn and that each of these connections is too slow to be scheduled. Compressed
bodies always wait for a turn, which holds those readers back. Plain reads [now wait too](read-admission.md#a-flood-of-hot-reads).
