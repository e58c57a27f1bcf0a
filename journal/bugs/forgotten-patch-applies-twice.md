# A plain update repeated a patch that the stream had forgotten

**Found by** the review of [request IDs](../request-ids.md), which listed it as a limit.

**How it showed.** A patch was applied, its answer was lost, and 16 other patches or a restore preceded the retry. The retry got 412, so the client sent the patch again for the new version, over the later values.

**Cause.** The clients took every 412 for proof that none of their attempts had applied.

**Options.** None was measured.

| Option | Verdict |
|---|---|
| Remember more IDs | It moves the bound, and enlarges every patched stream's row |
| Fail at every 412 after a lost answer | It also covers old clusters, but fails ordinary updates that release 0.3 completes |
| Fail if the version has risen by more than 16 | Chosen. Each patch raises it by one, and a recovery or a restore by far more |

**Fix.** In all three clients, such an update fails with an unknown outcome.

**Cost.** It also fails if its attempt had not applied. The clients now compute with a version that is opaque to applications.

**What remains.** Before cluster version 7, a node remembers no ID, and its 412 looks like a later node's. A client also cannot know that a browser or a proxy has repeated its request, so 16 patches between those
two copies still cause the repetition. Failing in these cases would fail every contended update.

**Tests.** `applies no patch again that the stream may have forgotten` in `metadata.test.js`, `test_never_repeat_forgotten_patch` in `test_metadata.py`, and
`repeat_a_refused_patch_only_if_the_stream_would_remember_it` in `crates/client/tests/retries.rs`.

**Open case.** `recognize_repeated_update_after_sixteen_others` in `crates/streams` is expected to fail. It shows the 412 that makes a client repeat its patch. The case below version 7 has no such test.
