# One key made a stream's attributes unreadable

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a patch with the key `$serde_json::private::RawValue`, the attributes read as `null`, and every later patch got 500. A JSON message with that first key got 400.

**Cause.** `serde_json` 1.0.158 refuses a `RawValue` in which an object starts with that key. The patch passed with the key in second position, but the node stores keys sorted.

**Fix** (be655665). Users' JSON no longer passes through `RawValue`. `JsonText` in `crates/text` validates it as `IgnoredAny`, and finds the elements with the library's stream parser.
The gateway, the Rust client and the command line use it. The stored text was always intact, so damaged attributes read back.

| Option | Verdict |
|---|---|
| Refuse the key | Stored attributes would stay unreadable, and valid messages refused |
| Store another key first | Impossible if it is the only one |
| An earlier `serde_json` | The check may guard against nesting beyond the recursion limit, and the Rust client's users choose their own version |
| `JsonText` in `types` | Built first. `serde_json`'s `PartialEq` implementations then broke type inference in unrelated crates |

**Cost.** None was measured. `RawValue` scanned each message twice, and a single message is now scanned once.

**Test.** `keep_attributes_and_messages_with_key_that_serde_json_reserves` in `crates/cli/tests/cluster/user_text.rs` fails without the fix.
