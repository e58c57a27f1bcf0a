# Panics that input or load can reach

A release build aborts on any panic, and a client that retries on another node aborts that one too. Testers had found
such panics in the WAL's batch limit and in [durations](bugs/duration-aborts-nodes.md), and a review found one in the gateway's
backlog. That review had only sampled index expressions. This is the rest of the search, done by a model at 30e85845.

## Result

| Reached by | Site | Builds | Found by |
|---|---|---|---|
| A `DeleteObjects` error for a key that was not requested | [`object_store`'s `unwrap`](bugs/store-response-aborts-node.md) | All | Reading |
| A `GET` with a huge `Content-Length` | `object_store`'s `Vec::with_capacity` | All | Reading |
| A `Content-Range` that ends at 2^64 - 1 | `object_store`'s `end + 1` | With overflow checks | Modified responses |
| A command whose standard error is a closed pipe | [`eprintln!`](bugs/closed-standard-error-ends-command.md), 12 calls | All | Reading |
| `node.memory_budget=16EiB` | [The gateway's percentages](bugs/huge-memory-budget-overflows.md) | With overflow checks | Extreme settings |

All five are fixed. The search found no panic that a client's request or token reaches. It is not a proof: see
[what was not reached](#not-reached).

## Inventory

The first four rows come from clippy's restriction lints. The others come from regular expressions, so they include
harmless lines and some tests, and miss operations whose operands have unusual names.

| Kind | Count |
|---|---|
| Index expressions | 568 |
| Slices of arrays, and of strings | 158, and 9 |
| `expect`, `expect_err` | 168 |
| `unreachable!`, `panic!` | 15 |
| Assertions | 127 |
| `split_at`, `slice`, `advance`, `drain` and the like | 165 |
| Division, remainder or chunks by a variable | 113 |
| Allocations of a variable size | 83 |
| Subtraction of times | 67 |
| `clamp` | 49 |
| `borrow_mut` | 34 |
| Durations from floating-point numbers | 28 |

The lists were skimmed line by line, except the router's and the cache's slab lookups. About 80 sites, whose operand
could come from outside or grow with load, were read with their surrounding code. Examples, and why each holds:

| Site | Guard |
|---|---|
| A router's slot must fit 20 bits of the request ID | Admission stops at 2^19 entries, whatever the memory budget |
| The router's drain rate divides by the elapsed milliseconds | The timer runs at most once in its interval, and passes at least that |
| `Duration - Duration` in `replication` and `placement`, which panics in release builds too | A worker passes one monotonic time to its whole turn. A stored read checks its deadline before it subtracts |
| `from_secs_f64` of a moving average, which a long window would make negative | Windows are capped at 200 ms, below every time constant |
| The backlog refuses an empty buffer | Each of its five callers checks for one |
| An archive filter needs distinct keys, and a client can choose names with equal hashes | The hashes are deduplicated |
| Formatting a time after the year 9999 | The gateway and feeds cap it, and the Rust client refuses it |
| A worker index in a peer's answer | `Message` validation |
| A connection's delay divides by the number of addresses | The resolver returns an error for none |

## Libraries

| Library | Method | Finding |
|---|---|---|
| `object_store` 0.14.3 | Listed its `unwrap` calls, and traced those of requests that a node sends | Three panics. Invalid keys, regions and endpoints give errors |
| `bytesize` 2.9 | Read the parser | Saturates at 2^64 - 1, which reached the gateway's budgets |
| `jsonwebtoken` 12 | Read the arithmetic on times; fuzzed with valid signatures | Its subtraction from `exp` is not reached, because the node checks `exp` itself |
| `chrono`, `serde_json`, `toml`, `url` | Fuzzed through our parsers | None |
| `humantime`'s timestamps | Eight extreme values of `--expires-at`, the only place that parses one | None |
| `x509-cert` | Read our calls only | A parsed chain is never empty, and errors are returned |

## Experiments

All ran on development builds, with assertions and overflow checks.

| Experiment | Size | Panics |
|---|---|---|
| [Random requests](../crates/cli/tests/cluster/random_requests.rs) on three nodes with tokens, tiering and archiving | 9 seeds of 40,000. About 38% succeeded, and 29% got 400 | 0 |
| Fuzz targets `request_head`, `text`, `settings` and `token`, 75 s each | 7.8 million, 2.9 million, 260,000 and 226,000 runs | 0 |
| One node with extreme settings or bodies of `init`, and with malformed settings of S3, Azure and GCS | 34, and 34 | 1 |
| Commands with extreme arguments | 113, and 87 of `bench` that ran for at most 2 s | 0 |
| A proxy that modifies the store's statuses, headers, listings and bodies, through load, a restart and a restore | 15,600 of 73,300 responses, in 10 runs | 1 site, twice |

The first five seeds of requests used only four streams, which were too busy to be archived. The last six runs of the proxy
left out the `Content-Range` that the first four had found, to look behind it.

The first two experiments are in CI, with 4,000 requests and small fixed numbers of runs. The others were temporary scripts. The
random requests take their routes from the flood test, which fails if a route is missing. They reuse offsets, incarnations
and tags from earlier responses, so that conditions can hold. The seed fixes each client's draws, but not the
interleaving of the eight clients.

## Wrong guesses

- The gateway's parsers looked the likeliest place, and had nothing: every number is checked against a limit when it
  is parsed. Three of the five finds are in a dependency, which no lint of this workspace covers.
- The first random runs stalled for up to a minute, which looked like a hang. They were waiting for `claim-bucket`: a
  coordinator takes one claim at a time, for 4 s each and in no order, so concurrent claims can wait for their whole 60 s.
  Each client now sends one claim, and abandons it.
- Denying index expressions with a lint was rejected. Most index a slab or a table by a key that the same module has
  issued, and `get` would only replace the assertion of an invariant with an error that nobody can handle.

## Not reached

- Indexes and assertions on internal state in `raft`, `placement`, `storage`, the streams' cache and the router's slabs
  were not traced one by one. They rely on the simulator, the model checker and the earlier fuzz targets.
- Re-entrant `RefCell` borrows were traced only in the backlog. Clippy rejects a borrow across an `await`.
- The random requests use HTTP/1.1, a valid token, a ready cluster and no faults. They never drain or remove a real member.
- The modified responses are S3's. Those of Azure, GCS and credential providers were not tested, nor were malformed certificates.
- Code that a release build wraps instead of checking was searched only by these experiments.
