# The rolling upgrade test

## Problem

The [version gate](version-gate.md) was tested with one build that stands in for two releases. Those differ only in their
range of versions, so the tests cover the protocol. They cannot show that a real change of a command or format is gated, or
that a message has kept its layout. Only the log had a golden file. And nobody had measured how long an upgrade pauses writes.

## Decisions

The scenarios are commit 213ebbe1. The baseline is BASELINE_HASH, the last commit with only cluster version 3. Feeds (version 4) and
the row archive (version 5) followed it, so the test crosses new commands, rows, header fields and objects.

| Question | Chosen | Rejected |
|---|---|---|
| Where does the old executable come from? | `git archive` of the baseline, built inside the CI job | A checked-in executable of 59 MB for one architecture. A build before all suites, which every other suite would wait for |
| How does that build share dependencies? | It copies them into a target directory of its own. It then compiles 27 crates in 7.5 CPU minutes | One target directory. Cargo identifies a workspace crate by its path inside the workspace, and `git archive` gives old file times, so it could take the new crates for the old ones. The test would then compare a build with itself. It would also hold the lock that `rust/tests` needs |
| How does a node stop? | By SIGTERM or SIGKILL, at random | Only SIGTERM, as the manual says. A rollback after a crash is the one that reads the other release's unapplied log |
| What measures the pause? | `tailwater bench --routing ready`, in a scenario without faults | The history's own figure. Its clients keep choosing the stopped node, with a growing backoff, so it measures them |
| How is a feed checked that starts late? | The history gets a gap at its creation. Separately, streams of the old release are archived and deleted, and each must have exactly its event | Only the gap, which excuses a missing first event of every older stream |
| What fixes the messages? | A deserializer that records each type's layout and visits every enum variant: LAYOUT_COUNT lines in five files | Handwritten samples, which miss new variants. `serde-reflection` 0.7, which needs every nested enum named, and many are private |

## Measurements

MEASUREMENTS

## Does the test find mistakes?

| Deliberate mistake in the new build | Result |
|---|---|
| Apply counts 9 bytes of overhead for an append instead of 8 | The state checksums differ, 4 s into the run |
| Reference lists get version 3 without a gate | **Passed at first.** The bucket was copied before the new release had written a list, which only erasure does. The restore now waits for a list and a merge, and fails |

I had expected the graceful stop to need work. It did not: the handover of leaderships already keeps the pause far below 0.5 s.

Release 0.2 (fe32525d) was started on a stopped and on a crashed directory of this release. It exits with "row store has format
version 3; this build supports version 1", and the SHA-256 of every file stays the same. CI does not build that commit.

## Next leads

- The layouts cover types. They do not cover a tuple that a call site encodes, a file's version number, the compression of links, or
  the meaning of a value. The upgrade test reaches the common ones, but a node ignores most small files that it cannot
  decode, so it would pass with an ungated version of those.
- The responses and files in the golden test are listed by hand. A trait that ties each control request to its response type would remove that list.
- The harness does not use TLS, zones, `cluster set` or more than 15 nodes, so forwarding between cells is not tested across releases.
