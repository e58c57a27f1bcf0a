# Tokens and TLS

Every append carries a token, and a whole append costs a node a few microseconds. Verification had to cost well under one.

## Verification

| Distinct tokens in use on a thread | CPU time per request, in three runs |
|---|---|
| 1 | 0.11 to 0.13 µs |
| 1,000 | 0.20 to 0.26 µs |
| 20,000 | 1.7 to 2.1 µs |
| Not cached (HS256) | 4.5 to 4.7 µs |

Measured with the example `verification_cost` of `tailwater-access`, in a release build on a heavily loaded 32-core virtual machine.
The goal is missed with 20,000 tokens, although all are cached. The likely cause, not profiled, is CPU cache misses: an entry is
five allocations. Packing it into one is the next step.

| Option | Result |
|---|---|
| Verify each request | The last row above, with HS256, the cheapest algorithm |
| Cache for each connection | Reasoned about, not measured: a proxy multiplexes many users' tokens on one connection |
| Cache for each worker, keyed by a seeded hash of the token | Chosen. No lock; two generations bound it without LRU bookkeeping |

Only valid tokens are cached, so that invalid ones cannot evict them. An invalid token therefore costs a full verification each time.

Generated keys are HS256 because every JWT library has it, and a cache miss is cheap. A node that holds the secret can sign
tokens, but it holds the data too. Public keys are accepted for those who want the separation.

## Other choices, reasoned about and not measured

- **One name in all peer certificates**, instead of one certificate for each address. Addresses change in Kubernetes, and Raft
  trusts every member equally, so identifying the node would protect nothing.
- **Polling the files' content** each second, instead of SIGHUP or inotify. It works with the symbolic links of a mounted secret.
- **`Origin` and `Host` are refused only without keys.** With keys a foreign page has no token, and refusing would break
  same-origin proxies that rewrite `Host`.

## Fuzzing

Random bytes rarely pass a checksum or postcard's syntax, so the targets repair checksums, and build messages with a `serde`
deserializer that prefers small and boundary numbers.

| Target | Runs | Found |
|---|---|---|
| `wal` | 20,635; then 210,484 after the fix | A frame header with a valid checksum and impossible fields made recovery loop until memory ran out |
| `peer_message` | About 900 guided runs; 296 random inputs of 12 kB, then 400 after the fix | A committed entry that cannot be decoded stopped the whole node |
| `segment` | 359,042 | Nothing |
| `batch` | 3,862,311 | Nothing |
| `http_session` | 420,246 | Nothing |

Each ran for two or three minutes, without a sanitizer. `peer_message` starts a cluster for each input and reached only 4 to 24
runs a second, so it is the least explored. Its guided runs with short inputs missed what the long random inputs found.

Numeric ranges of peer messages are checked in one place, `Message::is_well_formed`, which was written before the first run.
The simulator asserts that correct nodes never send a message that it refuses.

An undecodable committed entry now stops one replica. Skipping it could make replicas diverge. Refusing it on arrival would
decode every entry twice.
