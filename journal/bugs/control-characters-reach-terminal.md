# Commands printed users' control characters

**Found by** an independent tester (a model), on real processes.

**How it showed.** `list`, `inspect` and `purge` printed U+009B, the one-character form of `ESC [`, from a name or a content type.

**Cause.** Names exclude only ASCII control characters, and the commands printed them unchanged.

**Fix** (be655665). Listings, reports, feeds, `tail-many` and error messages write each control character as a JSON escape, which keeps the value of JSON output. The names stay valid:
refusing them would make existing streams unreadable. `read` and `tail` print a stream's exact bytes, as before.

**Cost.** A script that passes the output of `list` to another command needs `--json` for such a name.

**Test.** `escape_control_characters_of_names_in_output_of_commands` in `crates/cli/tests/cluster/user_text.rs` fails without the fix.
