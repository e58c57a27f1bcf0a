# Text that ended inside a character arrived entirely as base64

**Found by** an independent tester (a model).

**How it showed.** An `EventSource` that reloaded a cancelled answer showed base64.

**Cause.** The framing was base64 if any byte of the first chunk was invalid UTF-8.

**Fix** (d937f93). Only an invalid first character selects base64.

**Tests.** `stop_before_invalid_text_and_withhold_closure` in `crates/gateway/src/protocol/sse/tests.rs` fails without it.
