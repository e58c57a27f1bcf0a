# One failed GET cost a rebuilt directory its trust

**Found by** a model that read the code. It was reproduced on in-memory nodes.

**How it showed.** A rebuilt node crashed before its first publication, beside a dead voter. GETs failed for the first 500 ms of its next run, and no group had a leader afterwards.

**Cause.** An unreadable position counts against every replica, and a suspected replica of an outdated directory gives up its trust when it votes.

**Fix** (f9bdcb9). The GET has five attempts, like those of commands. A position that stays unreadable still counts against every replica.

**Test.** `vote_on_rebuilt_directory_after_failed_read_of_generations` in `crates/node/tests/lifecycle/outdated_directories.rs` fails without the fix.
