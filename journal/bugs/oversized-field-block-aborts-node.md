# An oversized HTTP/2 field block aborted the node

**Found by** an independent tester (a model).

**How it showed.** About 230 KB on one connection, without a token, ended the process if the connection had unsent output.

**Cause.** After the connection error, the block stayed unparsed. The next turn sliced past the input buffer.

**Fix** (04b86ff). A session discards all input after an error, and the connection checks the slice. The fuzz target enlarges and repeats frames.

**Tests.** `close_connection_with_unsent_output_after_oversized_field_block` in `crates/gateway/tests/http/limits.rs` fails without it.
