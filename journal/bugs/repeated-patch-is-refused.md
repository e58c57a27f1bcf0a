# A repeated patch got 413 instead of its first answer

**Found by** an independent tester (a model), on real processes. It was in no release.

**How it showed.** A patch with a [request ID](../request-ids.md) was repeated after another patch had left no room for it. It got 413, although it had been applied.

**Cause.** The gateway merged and checked the patch against the current metadata, before the group saw its ID. A refusal for a token without `delete` came as early.

**Fix.** Before any such refusal, the gateway sends the ID with an update that cannot apply, as it already did for an outdated version.

**Cost.** A refused patch with an ID takes one log entry, if the stream has been patched before.

**Test.** `repeat_answer_of_patch_that_would_no_longer_fit` in `crates/cli/tests/cluster/metadata.rs` fails without the fix.
