# The rolling upgrade test

## Problem

The [version gate](version-gate.md) was tested with one build that stands in for two releases. Those differ only in their
range of versions, so the tests cover the protocol. They cannot show that a real change of a command or format is gated, or
that a message has kept its layout. Only the log had a golden file. And nobody had measured how long an upgrade pauses writes.

## Decisions

The scenarios are commits 213ebbe1 and 53ad2242, the CI job is a7d27771, and the golden layouts are 1023cab0. The baseline is b857c2cf, which has cluster version 3. Feeds (version 4) and
the row archive (version 5) followed it, so the test crosses new commands, rows, header fields and objects.

| Question | Chosen | Rejected |
|---|---|---|
| Where does the old executable come from? | `git archive` of the baseline, built inside the CI job | A checked-in executable of 59 MB for one architecture. A build before all suites, which every other suite would wait for |
| How does that build share dependencies? | It copies them into a target directory of its own. It then compiles 27 crates in 7.5 CPU minutes | One target directory. Cargo identifies a workspace crate by its path inside the workspace, and `git archive` gives old file times, so it could take the new crates for the old ones. The test would then compare a build with itself. It would also hold the lock that `rust/tests` needs |
| How does a node stop? | By SIGTERM or SIGKILL, at random | Only SIGTERM, as the manual says. A rollback after a crash is the one that reads the other release's unapplied log |
| What measures the pause? | `tailwater bench --routing ready`, in a scenario without faults | The history's own figure. Its clients keep choosing the stopped node, with a growing backoff, so it measures them |
| How is a feed checked that starts late? | The history gets a gap at its creation. Separately, streams of the old release are archived and deleted, and each must have exactly its event | Only the gap, which excuses a missing first event of every older stream |
| What fixes the messages? | A deserializer that records each type's layout and visits every enum variant: 530 lines in five files | Handwritten samples, which miss new variants. `serde-reflection` 0.7, which needs every nested enum named, and many are private |

## Measurements

All runs used development builds, on cores of an AMD EPYC machine whose other work kept its load at 50 to 100. The runs of
`upgrade-pauses` had three nodes and 13 restarts each, and the history's clients ran beside `tailwater bench`.

| `upgrade-pauses` | Longest pause of each run | Failed attempts |
|---|---|---|
| From the baseline, 3,072 groups, 2,000 appends/s, four cores | 110, 199 and 181 ms | None |
| From the baseline, CI's 48 groups and 500 appends/s, two cores | 82 and 109 ms | None |
| The same, as five clusters at once on four cores | 294 to 652 ms in 15 runs, and above 500 ms in three | Two responses 504, each stored by its retry |
| From an earlier commit, 3,072 groups, `http.shutdown_delay=0s`, four shared cores | 258 ms | Up to five refused connections for each restart |

The pause therefore stays below 0.5 s unless the cores are saturated. I did not find the cause of the two 504s. The router gives one when
a leader has stepped down with an open proposal and the next attempt is refused, which would fit.

A later attempt on release 0.4 logged every 504 with its cause, and got none. It had 58 graceful restarts at 1,500 appends/s with pauses of about 150 ms, and 28 at 8,000/s with four clusters on
two cores and pauses of up to 3.3 s. By the code, a 504 within a second needs an attempt with an unknown outcome, followed by a refusal such as `overloaded`, or by a producer's rejection such as `producer_seq_gap`.
A leader that steps down answers its open proposals in that way. The 504 is then the right answer, because the first attempt may be stored.

`upgrade` passed 17 runs with all faults, from commits shortly before the baseline. With CI's faults it passed 25 runs, 17 of them from the baseline
itself, and 23 with four or five clusters on four cores. No state checksum differed. CI's two scenarios take 184 s on two cores.

## Does the test find mistakes?

| Deliberate mistake in the new build | Result |
|---|---|
| Apply counts 9 bytes of overhead for an append instead of 8 | The state checksums differ, 4 s into the run |
| Reference lists get version 3 without a gate | **Passed at first.** The bucket was copied before the new release had written a list, which only erasure does. The restore now waits for a list and a merge, and fails |

I had expected the graceful stop to need work. It did not: the handover of leaderships already keeps the pause short.

Release 0.2 (fe32525d) was started on a stopped and on a crashed directory of this release. It exits with "row store has format
version 3; this build supports version 1", and the SHA-256 of every file stays the same. CI does not build that commit.

## Next leads

- Trace a 504 during a graceful stop on saturated cores: five copies of CI's `upgrade-pauses` on four cores give one in about eight runs.
- The layouts cover types. They do not cover a tuple that a call site encodes, a file's version number, the compression of links, or
  the meaning of a value. The upgrade test reaches the common ones, but a node ignores most small files that it cannot
  decode, so it would pass with an ungated version of those.
- The responses and files in the golden test are listed by hand. A trait that ties each control request to its response type would remove that list.
- The harness does not use TLS, zones, `cluster set` or more than 15 nodes, so forwarding between cells is not tested across releases.

## Rules in detail

The [manual](../docs/upgrades.md) leaves out these details.

### The pause of an upgrade

With a client that polls `/readyz`, an upgrade and its rollback paused a stream's writes for at most 110 to 199 ms, and no attempt
failed. That is from three runs of [`tailwater-harness run upgrade-pauses --streams 8 --duration 84s`](../docs/testing.md#the-upgrade-test), with three nodes,
3,072 groups and 2,000 appends a second on four AMD EPYC cores. On saturated cores, the pause reached 650 ms, and two of about 200 restarts caused a 504.

### What the upgrade test checks

The script builds the *baseline*, an earlier commit with cluster version 3, whose hash is in the script. It needs a clone with
that commit, and reuses the compiled dependencies in `target/debug`. The scenario starts a cluster of that executable. Under
the same checked load as `run`, it upgrades one node, rolls it back, upgrades all, rolls all back, upgrades again and finalizes.
Each restart follows SIGTERM or SIGKILL, and is followed by random faults. The scenario also checks these promises:

| When | Check |
|---|---|
| While both releases run | Every node refuses `finalize-upgrade`, and names the outdated members |
| Before the finalization | Feeds are refused, nothing is archived, and the baseline restores a copy of the bucket |
| After each restart | No replica's [state checksum](../docs/runbooks.md#a-replica-has-diverged) has differed |
| After the finalization | Streams that the baseline wrote are archived and read, and a feed reports their deletion |
| At the end | The baseline refuses a stopped and a crashed node's directory, and changes no byte of it |

`upgrade-pauses` takes the same steps with SIGTERM, and without faults or the restore. During each step, `tailwater bench` must have all its writes
acknowledged, and reports the [longest pause](../docs/upgrades.md#upgrade-a-running-cluster), on which the test sets no limit.
