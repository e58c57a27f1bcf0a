# A resumption showed the answer to a replaced file

**Status: partly fixed.**

**Found by** an independent tester (a model).

**How it showed.** An edit replaced `image.png` with another `image.png`, and its request failed. A resumption showed the first image's answer.

**Cause.** Since bfa7771, the message's hash covered only a file's name.

**Fix** (a3042f94). A second hash covers URLs and data parts. It is compared with the transport's own unanswered edit.

**Cost.** If a route changes a file's URL, the lost answer to an edit is not resumed.

**Still open.** After a reload, only the text is compared, and the file names if both versions have any. Saved messages often have other URLs than their request, so the second hash would refuse right answers. The case `isReloaded = true` is expected to fail.

**Test.** "a resumption shows no answer to a replaced file" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix.
