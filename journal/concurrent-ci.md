# Concurrent CI

## The problem

`.ci/run` ran 14 suites one after another, for about 30 minutes on 32 cores. Most of them mainly wait: on one core, the Python client's
tests used 74 s of CPU time in 390 s. The first failure hid all later results, and a hung test blocked the run.

## The design

Commit 30c2686a has two stages. The first installs, builds and lints on all cores. In the second, a scheduler gives each suite cores
of its own, and new network, mount and PID namespaces. With fewer cores it runs fewer suites at once, so a suite never competes with another
for a core. They still share the disk.

A fresh clone took 480 s on 32 cores, without debug information, while other builds and tests kept the load average at 30 to 50:

| Job | Cores | Start | Duration |
|---|---|---|---|
| Build | All | 1 s | 147 s |
| Clippy, in a target directory of its own | All | 1 s | 83 s |
| Rust tests | 16 | 148 s | 158 s |
| Browsers | 4 | 148 s | 332 s |
| TypeScript client | 4 | 148 s | 114 s |
| Promise check | 4 | 148 s | 97 s |
| Six fault runs | 4 each | 148 to 358 s | 11 to 100 s |
| Fuzzing | 4 | 245 s | 113 s |
| Conformance | 4 | 248 s | 121 s |
| Python client | 4 | 262 s | 117 s |

On two cores the test suites, without the build and fuzzing, took 45 minutes in all, of which the Rust tests took 19.

We considered these options, and did not measure them:

| Option | Why not |
|---|---|
| Reserve cores only for fault runs, and let the other suites share the rest | A burst of one suite could fail another, and the run is short enough without that risk |
| Fuzz beside the build | Cargo locks the target directory, and a second one would compile every dependency again. Beside the tests, fuzzing ends before the browsers do |
| Temporary directories in memory | `fsync` would cost nothing, so fewer races would occur |
| Browser test files side by side | It would save at most 90 s, because the other suites take until 393 s |

We had estimated 10 to 12 minutes, and expected the Rust tests to be the longest suite. Under nextest, which runs tests of all binaries at
once, the browser tests take twice as long as they do.

The browser suite's `npm test` began with `npm ci` in the TypeScript client, which would have deleted the packages under that client's
running tests. Both builds moved to `pretest`, which CI skips.

## Launchers

Eight programs started clusters with code of their own. Since 29ccd681, Python has `tests/launcher.py` and JavaScript has `dev-cluster.js`.
The history checkers stay independent.

Rust still has two. The test kit runs `tailwater dev`, and thereby tests it. The fault harness puts a proxy into every link and gives each node
a log pipe that it can stall, which `tailwater dev` cannot do. They share child processes, ports and, since 897bdc7f, all probes. One launcher
would need those faults in the product's binary.

## Rare paths of the simulator

The fixed seeds must reach a list of rare paths, but any change of the server changes every run. A path that n seeds reach on average is
then missed with a probability of about exp(-n). We counted the seeds that reach each required path, and d1a4cc24 gave those below 15 a
directed scenario:

| Path | Seeds before | Chance of a miss | Directed scenario | Seeds |
|---|---|---|---|---|
| An old directory of a survivor starts | 4 of 25 | 1.3% | `directed-survivor-copy` | 22 of 25 |
| Refusal with `storage_unavailable` | 5 of 400 | 0.7% | `failed-cold-reads` | 12 of 12 |
| A corrupt response of the store | 10 of 400 | 0.004% | `failed-cold-reads` | 12 of 12 |
| A read is planned again | 10 of 400 | 0.004% | `outdated-read-plans` | 11 of 16 |
| An append overtakes its predecessor | 11 of 400 | 0.001% | `reordered-appends` | 10 of 12 |

Two attempts failed. Disk reads of up to 4 s during constant compaction made no seed of 12 plan a read again; retried GETs did.
And starting the random faults only after the forced recovery raised the survivor's path to just 6 seeds of 20, because the moved survivor then
rarely returned before the faults ended. The directed scenario has no random faults, and `survivor-copy` still runs with them.

## Rules in detail

The [manual](../docs/testing.md) leaves out these details.

`.ci/run` first installs, builds and lints on all cores. Then it runs as many test suites at once as the cores allow. Each suite has cores to itself,
its own temporary directory and `/dev/shm`, and a network with only a loopback interface, so a test cannot download anything.
All processes of a suite end with it.

Nothing is retried, and a failure does not stop the other suites. The output has the last lines of each passed job, the whole log of each
failed one, and a table of durations. All logs are in `target/ci-logs`, and a failed job keeps its temporary directory.

These timeouts only detect hangs:

| Subject | Timeout | Set in |
|---|---|---|
| A Rust test | 10 minutes, or 30 for simulator seeds | `.config/nextest.toml` |
| A Python test | 5 minutes | `clients/python/pyproject.toml` |
| A JavaScript test with a cluster | 5 minutes, or 1 in the conformance suite | `TEST_OPTIONS`, `vitest.config.js` |
| A JavaScript test file | 15 minutes | `package.json` |
| A job | 60 minutes | `.ci/scheduler.py` |

To add a suite, add a line to `list_jobs` in `.ci/run`, with its name, its number of cores, the jobs that it needs and its command.

| Subject | Directory |
|---|---|
| A missing fsync in the row store | `crates/storage/tests/row_store_power_loss` |
| Whether a file system's [fingerprints](copied-directories.md#how-a-copy-is-recognized) reveal copies; needs root and loop devices | `tests/file-systems.sh` |

Cluster tests start their own processes, through `tools/testkit` in Rust, `tests/launcher.py` in Python and
`tests/official-client/dev-cluster.js` in JavaScript. They wait for conditions instead of sleeping. A failed Rust test
prints each process's log; `RUST_LOG=debug` adds detail. The Rust tools and tests share one fault injector for object stores
(`tools/faulty-store`), one SSE parser (`tools/sse`) and one in-memory host of a node (`tools/node-host`).

`tests/known-bugs/run.py target/debug/tailwater` runs a script for each of several open bugs, in a little over a minute. A script also runs alone,
with the same argument. It exits with 1 if its bug shows, with 0 if not, and with 2 if its setup fails. Several bugs depend on timing, so only
a failed setup fails the suite. The scripts need iproute2 and the right to create network and mount namespaces.
