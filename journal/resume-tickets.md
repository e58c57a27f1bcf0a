# Resume tickets

## Problem

At the peak, a restart by zones cost each node 10 s of extra CPU time. An independent review (a model) attributed 4.3 s to
ES256 signatures that another node had already verified, 0.8 s to the token queue and its watches, and 0.6 s to parsing tokens.
Its prototype removed nearly all signatures, but **made a power loss worse:** the p99 rose from 1.4 to 3.0 s, because 21,000 tails
then opened at once, ahead of the appends in their connections.

## Decision

A node that has verified a public-key token returns a MAC of it, and any node accepts that in place of the signature (da2f1dca).
Idle readers wait a random 0-3 s after a failed connection (6f05548c for the Rust client). The two ship together.

### The key

**A ticket's key is a signing key:** whoever has it can make any text pass as a verified token.

| Source of the secret | Result |
|---|---|
| **The key file's HS256 secrets** | Chosen. Their holders can already sign any token, all nodes have them, and they have a rotation |
| A secret in the metadata group | It would put a signing key into every backup, also of an operator who has chosen public keys only |
| The peers' or the HTTP private key | They can differ between nodes, and a leak of the TLS key would become a leak of all streams |
| A random key for each process | Safe, but useless after the restart that it is for |

So a file with only public keys gives no tickets, and a warning.

The first secret issues, and every secret verifies, so a rotation causes no signatures. Two rules keep a removed secret from
living on. A ticket is never renewed under a newer secret, or a forged one could be carried through every rotation. And a tail
that a ticket has opened ends with that ticket's secret, and not only with the public key.

### `EventSource`

It returns only the ID of its last event (12d54b81).

| Option | Result |
|---|---|
| A suffix on the cursor, as in the prototype | An `EventSource` returns no cursor, and such a cursor is not monotonic |
| A suffix on every event's ID | Each of 50,000 readers needs a copy of each frame. Pages store `lastEventId` as an offset |
| An `id` line without data after each frame | Not built. It depends on parsers that keep an ID without dispatching an event |
| **A `resume` event after each frame** | Chosen. Frames stay shared, and other IDs stay offsets. It adds 85 bytes to a frame |

Chromium, Firefox and the npm package `eventsource` each reconnected with an accepted ticket and no signature. Safari was not run.

## Measurements

Three nodes with TLS and an ES256 token for each tail, whose appends share the tails' connections. One gets SIGKILL. Each survivor has
one core, of which a real-time process takes 40%. These are release builds without LTO, on a machine with a load average of 36-75 on
32 cores. The overload is metastable, so **differences below a factor of two mean nothing.** Latencies cover the 20 s after the kill.

### Tickets and the delay

With 20,000 appends/s and 125,000 idle tails:

| Server and generator | Delivery p99 | Slowest | Signatures at a survivor |
|---|---|---|---|
| Release 0.4, one run | 2.9 s | 3.9 s | One for each tail |
| New, four runs | 0.34, 1.16, 0.11 and 1.22 s | 0.5-2.3 s | 220-290, for new conversations |
| New server, generator of release 0.4, one run | 13.8 s | 18 s | One for each tail |

Neither the first nor the last row uses tickets, and both are single runs in an overload. The next section compares them at a lower load.

The extra CPU time of a survivor was 13-35 µs for each tail in the last three of those runs, and 76-174 µs for release 0.4 in two runs under the next section's load.
Those are differences of noisy rates. On nearly idle nodes, where each open also pays for its own wake-ups and packets, `perf`
gave about 54 µs. **The ticket's check, the claims and the cache took 2.7 µs of that.** The rest is flat: the largest function is HPACK's
Huffman decoder, with another 2.7 µs. Decoding the query four times took 1.5 µs, which 1b8c4c2d reduces.

### The watches stay

[Watches](reader-admission.md) find the active readers among those that wait for a signature. A reader with a ticket never gets there.
My plan was to delete them, but clients without tickets need them. With the generator of release 0.4, 12,000 appends/s and 62,500 idle tails:

| Server | Delivery p99, in three alternating runs | Slowest |
|---|---|---|
| Release 0.4 | 0.30, 0.36 and 0.63 s | 1.1-1.4 s |
| **New, with watches** | 0.50, 0.32 and 0.30 s | 1.1-2.4 s |
| New, without watches | 2.8, 1.3 and 0.68 s | 2.9-6.6 s |

A new conversation's reader cannot have a ticket yet, so it has its own turn among the watches (17717ac8). Only a unit test measures that.

### A gate for idle readers did not help

The client's delay spreads the opens, but a survivor without spare CPU time still falls behind for three or four seconds. In cec4b4cd,
an idle reader says so in its query, and its tail opens only within a scheduler class that has about a fifth of the worker's time.

| Load | Gate | Acknowledgement p99 | Slowest delivery to an idle stream that wakes |
|---|---|---|---|
| 20,000 appends/s, 125,000 tails | None | 1.16, 0.11 and 1.22 s | 2.7-3.0 s |
| | 100 µs for each tail | 11.5, 0.90 and 0.16 s | 7-13 s |
| 14,000 appends/s, 180,000 tails | None | 0.51, 0.47 and 2.0 s | 2.2-2.8 s |
| | 50 µs for each tail | 0.80 and 0.10 s; a third run missed its start time | 5.2-5.4 s |

Its cost is certain, and its gain is within the noise. A request's head must still be decoded in its connection's order, ahead of
the appends. Quiet machines may show a gain.

## What remains

- **Opening tails still delays appends on a saturated node,** by 0.1-2 s above. Appends on their own connections avoid the heads.
- An active reader that opens during those seconds shares one queue of first reads with the idle ones. In three of four runs with a timeline, one
  second's delivery p99 was 0.5-0.6 s above the acknowledgement p99. With the gate, it was not.
- Among readers without tickets, a resuming active one still waits for its watch behind idle ones. Only the client knows the difference.
- An idle stream that wakes just after a failure is up to 3 s late, or up to 10 s since the [power loss on 48 machines](restart-at-the-peak.md) lengthened the delay.

## Rules in detail

- A ticket is 24 characters of base64url: two bytes that select its key, and 16 bytes of HMAC-SHA256 over the whole token. So a wrong one
  costs one MAC. It is compared in constant time.
- Its key derives from the secret, a label with a version, the audience, `auth.issuer` and the public key's JWK. Changing any of them
  invalidates it. `exp` and `nbf` are checked by the clock of the node that gets it.
- The grant enters the token cache like any other, and takes the same permits. A ticket needs no state, queue or message.
- `GET`, `HEAD` and `POST /v1/read` return the ticket once they are authorized, also with a later 404 or 503.
- If either of a ticket's keys is removed, its SSE responses end, and a request in progress gets a retryable 503.
- A node of release 0.4 ignores the header, so it works during an upgrade and after a rollback. That release refuses a `Last-Event-ID`
  with a ticket, so the `resume` event needs cluster version 10. A request with an `Authorization` header never gets it.
- `retry` becomes short with the first bytes, and long at the first heartbeat after 10 s without bytes, and after the closure.
