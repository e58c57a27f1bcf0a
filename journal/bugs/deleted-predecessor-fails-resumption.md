# The deletion of an unread response failed the resumption of a later one

**Found by** an independent tester (a model), from the code.

**How it showed.** A resumption was completing an earlier response when that stream was deleted. The chat ended in `error`, without the later response.

**Cause.** The transport checked that the earlier stream exists only before it started to read it.

**Fix** (a41ddc69). A deletion during that read ends only that read.

**Cost.** None.

**Test.** "the deletion of the unread response does not fail a later one" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
