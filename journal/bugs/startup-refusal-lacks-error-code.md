# A starting node's 503 lacked `Stream-Error-Code`

**Found by** an independent tester (a model), on real processes.

**How it showed.** Right after a restart, a `HEAD` got 503 without any code.

**Cause.** Until its workers run, a node builds its responses from administrative ones, which have the code only in the body.

**Fix** (6a538c5). The header repeats the body's code. The tester's script passes.

**Test.** `require_admin_token_before_a_node_has_a_cluster` in `crates/cli` fails without the fix.
