# A deleted fork's token read and trimmed its successor

**Found by** an independent tester (a model).

**How it showed.** Two testers deleted a fork and forked the same source under the same name. The first fork's token got 200 and 204, not 410.

**Cause.** For inherited positions, a fork issued its source's tokens, which every fork of that source accepts.

**Fix** (7a39ffa). A fork issues only its own tokens, and still accepts its ancestors'. A lineage therefore keeps every ancestor, also one without bytes
of its own before the fork offset.

**Cost.** A fork's token no longer reads its source. Tokens that earlier releases issued for inherited positions keep their old meaning.
The `released_data` test expects the fork's own ID in `Stream-Start-Offset`.

**Tests.** `refuse_tokens_of_deleted_fork_in_its_successor` in `crates/cli` fails without it.
