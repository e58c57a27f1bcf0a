# `tailwater read 1</dev/null` exited with status 0

**Found by** an independent tester (a model), as a lead.

**How it showed.** `read` discarded the stream, and `append --close 0>/dev/null` succeeded without reading any input.

**Cause.** Rust's standard library treats `EBADF` as a complete write on standard output, and as the end of standard input. The
[earlier fix](closed-standard-output-succeeds.md) covered only closed descriptors, and not `cluster recover --export`.

**Fix** (24126c0f). The same check now includes the descriptor's access mode, and the export uses it. A tester then found that `O_PATH` passes for read-only, which f56ece37 refuses.

**Cost.** None.

**Test.** `refuse_closed_standard_input_and_output` and `refuse_path_descriptor_as_standard_input` in `crates/cli/tests/cluster/stream_commands.rs` fail without their fixes.
