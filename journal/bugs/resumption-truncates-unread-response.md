# A resumption of a later response drops the rest of an unread one

**Status: open.**

**Found by** an independent tester (a model).

**How it showed.** A tab was behind in a resumed response, another device started the next, and the tab resumed again. The first message stayed truncated, without an error.

**Cause.** The SDK aborts the earlier resumption, and the transport continues its response only if the route names no other.

**No fix has been attempted.** A resumption reads one response, so finishing the unread one would omit the later one.

**Test.** "a resumption of a later response completes the unread one" in `clients/typescript/test/ai-sdk-races.test.js` is expected to fail.
