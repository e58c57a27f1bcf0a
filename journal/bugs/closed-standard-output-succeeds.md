# `tailwater read >&-` exited with status 0

**Found by** an independent tester (a model), as a lead.

**Cause.** Before `main`, the Rust runtime opens `/dev/null` for each closed standard descriptor. So `read` discarded the stream, and `append --close <&-` would have closed one as completed.

**Fix** (ffa7d28). On Linux, a constructor records which descriptors were closed. `read`, `tail`, `list` and `inspect` require the output, and `append` the input.

**Cost.** None.

**Test.** `refuse_closed_standard_input_and_output` in `crates/cli/tests/cluster/stream_commands.rs` fails without the fix.
