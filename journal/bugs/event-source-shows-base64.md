# After invalid UTF-8, an `EventSource` showed all later text as Base64

**Found by** an independent tester (a model).

**How it showed.** A model's answer ended inside an emoji, and another answer followed. The page showed
`First answer 8J8KU2Vjb25k...`, without an error.

**Cause.** A response ended before invalid UTF-8, and the next one was in Base64. Only a header said so, which an `EventSource`
cannot read. An [earlier fix](text-sent-as-base64.md) had only moved the switch to the first invalid byte.

**Fix** (12d54b81). For an `EventSource`, the encoding depends only on the content type and the URL. Invalid UTF-8 becomes U+FFFD, as
in `readText`, and offsets still count stored bytes. Other clients keep the switch, which is exact: the official client reads the
header of each response. Tailwater's clients never depended on it.

**The other silent change was CR.** No safe default exists for it:

| Option | Why not |
|---|---|
| Send the CR | Every SSE parser takes it for the end of a line, so a stream's text could inject fields and events |
| Escape it | The protocol defines no escape, so every client would show it, and text that looks like one would change too |
| Switch to Base64 | That is this bug, for every text with Windows line endings |
| Always use Base64 | The protocol sends `text/*` as text, and every existing page would break |

So CR still becomes LF, but no longer silently: after any event whose text differs from the stored bytes, the `control` event has
`"dataAltered":true`. `POST /v1/read` and `tail-many` name the encoding in each event, and keep CR.

**Tests.** `keep_sending_text_to_event_source_after_invalid_text` in `crates/gateway/tests/http/live.rs`, and
`replace_invalid_text_as_one_decoder_would_in_any_chunks` and `report_altered_data_in_the_control_event` in
`crates/gateway/src/protocol/sse/tests.rs`.
