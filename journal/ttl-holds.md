# TTL holds

**Problem.** A read counts toward `Stream-TTL` until it ends. A node that is cut off keeps its tails open for up to 21 s, and a paused one for as long as the pause,
but neither can renew them. The stream then [expired under an open tail](bugs/ttl-shortened-by-crash-during-read.md), or before its reader could reconnect.

**Decision** (3983a68f). A tail's renewal commits `HoldTtl`, with the time until which that tail may stay open: 25 s after its next renewal is due. The TTL counts from that
time at the earliest. When a worker unsubscribes, the leader commits a shorter hold, which still covers the other workers and whatever it found in the row. So the
safe state is the replicated one, and all that a leader forgets or misses delays an expiry by at most 25 s. A download of over 100 ms keeps a tail open.
It does so also on a stream without a TTL, because a `PATCH` can set one. Before that, a download of 48 MiB that paused for 12 s after a `PATCH` to 1 s was cut after
1 MiB. Checking the expiry of each page would not suffice, since a slow client can need longer than the TTL for one page.

## Options

Each measured row is one run: 30 streams with a TTL of 5 s were tailed through one of three nodes, which then got SIGSTOP. The times are those of the first 404.

| Option | Result |
|---|---|
| Only renew, as release 0.2 does | All expire after 8.1 to 9.1 s |
| End a tail whose renewal is late | It ended healthy tails, and a paused node ends nothing |
| The leader expects each renewal, and postpones the TTL when one is missed (a2d41260) | 23 streams last 33 to 34 s. The 7 that the paused node also leads last 9 s, because the expectation was in its memory |
| A new leader adds 25 s to every TTL | Not built. Each transfer of leadership would delay the expiry of streams that nobody has tailed |
| Put the hold into the TTL's own deadline | Not built. It needs no new field, but the later deadline hides the reads, appends and postponements that follow, so a release would undo them |
| Replicate the set of tailing workers | Not built. A stream with readers on 3,000 workers would have a large row, and 20 entries for each worker and TTL |
| **A hold in a field of its own** | All 30 last 32.8 to 34.2 s. Without a fault, they expire 5.5 to 5.6 s after their readers leave |

In the simulator's scenario `tail-ttl`, 21 of 48 seeds fail with the mechanism of a2d41260. With holds, 100 of 100 pass.

## Details that the first design missed

- An `Unsubscribe` also follows a tail that has failed, and so has sent no final renewal. A release therefore ends the hold at the present, and not before.
- That would have added the subscription's linger time of 2 s to a short TTL. A stream with a TTL lingers for at most 5% of it.
- An `Unsubscribe` can arrive after a later renewal of its worker. It carries the worker's last request ID, and releases no later hold.
- A renewal that arrives between the proposal of a release and its application sees the old hold in the row. So the leader decides by what it has proposed.

## Cost

A tail of a stream with a TTL below 1,250 s waits for one commit when it opens, unless another tail covers it, and its end costs one more entry. Its periodic
renewals cost what they did. From 1,250 s on, the 2% that each renewal leaves to spare exceeds 25 s, so such streams get no hold. After a crash of a reader's
node, or if a tail ends within 25 s of a leader change, the stream expires up to 25 s late.
