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

## Rules in detail

The [manual](../docs/security.md) leaves out these details.

### Tokens

With `auth.keys_file`, every request except `/healthz`, `/readyz` and `OPTIONS` needs a JWT of up to 8 KiB. Send it as
`Authorization: Bearer TOKEN`, or as `?token=` for an `EventSource`; a proxy may log the latter.

`exp` is required, `nbf` has 60 s of leeway, and any `aud` must include `tailwater`. Names are not percent-encoded. End
a prefix with `/`, because `user/7` also covers `user/70`. Set `sub` to the user or tenant: all tokens with the same `sub`
[share their turns](../docs/http-api.md#overload) when reads must wait, and one share of the limit on tails.

| Operation | Allows |
|---|---|
| `read` | Read, tail, `HEAD`, read attributes, list within the prefix, use as a fork's source |
| `write` | Create, append, fence, barrier, `HEAD`, `PATCH` |
| `close` | Close; with `write`, create a closed stream |
| `delete` | Delete, trim, purge if it also covers every fork, and list a [partition key](../docs/conversations.md#delete-a-user) for a purge; with `write`, make an expiry earlier |
| `routes` | `/v1/routes`, and node URLs in hints |
| `metrics` | On the empty prefix, `/metrics` |
| `admin` | Inspect; on the empty prefix, `/metrics`, [`/v1/feeds`](../docs/feeds.md) and `/v1/cluster/*`, including a recovery's exported bytes |

Each of the first four also allows the [lookup](../docs/http-api.md#incarnations) of an incarnation.

A token's denial is always 401, because producers take 403 for fencing. Only a wrong `Host` or `Origin` gets 403, on every request. A tail ends when its token expires, and resumes with a
new one.

The key file holds HS256 secrets of at least 32 bytes, or public keys: RSA from 2,048 bits (RS256, or any RS or PS algorithm in the key's `alg`),
ES256, ES384 and Ed25519. Other keys are ignored with a warning. Set `auth.issuer` if an identity provider shares keys
between issuers.

Each worker verifies a token once, and then keeps it in a cache. A public-key signature costs as much as several appends, so
a request with a new one waits in a queue that gets a limited share of the worker's time. Connections take turns in it, and
writes do not wait for reads. A request gets 503 if the queue is full, or after 1 to 2 s in it. A tail [waits longer](reader-admission.md). HS256 tokens never wait, nor do those with a [resume ticket](resume-tickets.md).

### Rotation and TLS

Nodes reload changed keys and certificates within about a second, and keep the previous ones if the new are invalid.
Removing a key revokes its tokens at once. Their SSE responses end at the next append or heartbeat, and those of other keys continue. A single token cannot be revoked, so keep lifetimes short.

- `tailwater keys rotate` adds a token key and keeps the previous one; `--keep 0` revokes all tokens but those of public keys. Update nodes
  before signers.
- `tailwater keys renew` renews the certificates, with the names in `http.pem` unless you pass `--host`. It fails if `ca.pem` lacks the authority of `ca-key.pem`. Certificates last 825
  days, and an [alert](../docs/runbooks.md#other-alerts) precedes their expiry. A reload refuses one that is expired or cannot authenticate a server.

The client port uses TLS 1.2 or 1.3. The peer port uses mutual TLS 1.3, and switching that needs a restart of all nodes.
A peer certificate has the name `peer.tailwater.internal` and allows server and client authentication. Any client
certificate from `peer.tls_ca` has full access, so use that authority for one cluster only. A handshake has 10 s, and at
most 1,024 peer handshakes run at once.

Generated certificates have P-256 keys, which make a handshake several times cheaper than P-384 or RSA keys do.

A client can resume its TLS 1.3 session at any node that has the same `http.tls_key`, also after that node's restart.
The keys of the session tickets derive from that private key. They change every six hours, and a ticket is accepted for at most twelve.
They cannot decrypt recorded traffic, because a resumed session has a new key exchange. Replacing the private key revokes all
tickets. A TLS 1.2 session resumes only at the process that began it, with random keys that change as often.

### Defaults

Without `--insecure`, a node needs `auth.keys_file` to serve clients beyond loopback or to allow the origin `*`, and
`peer.tls_certificate` to serve peers beyond loopback. Tokens without TLS only cause a warning.

Only the origins in `http.cors_origins` get CORS headers, and never with credentials. A node without keys answers 403 to
other origins. Unless `--insecure`, it also requires `Host` to be `localhost` or an IP address, which defeats DNS
rebinding. `nosniff` and a sandboxing `Content-Security-Policy` keep stream content from running as a page.
