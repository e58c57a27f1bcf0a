# A closed standard error ended a command halfway

**Found by** a model that [searched for reachable panics](../reachable-panics.md).

**How it showed.** With standard error on a pipe without a reader, `tailwater keys generate` wrote its keys, and then panicked before it printed the settings.
The progress lines of `cluster` commands, the summary of `dev` and every error message used the same macro. A node's log did not.

**Cause.** `eprintln!` panics if the write fails.

**Fix** (9cb9bca5). The commands use `print_notice!`, which ignores the failure. Clippy's `print_stderr` and `print_stdout` now apply to the crate. It has no cost.

**Test.** `finish_command_whose_standard_error_has_no_reader` in `crates/cli/tests/cluster/commands.rs` fails without the fix.
