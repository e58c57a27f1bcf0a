# Text pages divided characters unless the stream's type was `text/*`

**Found by** an independent tester (a model), with real processes.

**How it showed.** Backward pages of an `application/x-ndjson` stream had U+FFFD at their boundaries, in TypeScript and Python. With `maxBytes: 2`, forward paging never passed an emoji.

**Cause.** A node aligns a range with characters only for `text/*`, and the clients repaired only a page's end.

**Fix.** For other types, the clients leave leading continuation bytes to the earlier page, and widen a page that has no whole character. A query parameter would have put that logic
in one place, but the nodes of earlier releases ignore it. Rust and the command line return bytes, so only their descriptions changed.

**Cost.** Up to six more requests for a page of fewer than four bytes.

**Tests.** `text pages have whole characters` in `readers.test.js`, and `test_read_whole_characters_from_other_media_type`.
