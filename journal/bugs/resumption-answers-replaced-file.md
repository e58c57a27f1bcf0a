# A resumption showed the answer to a replaced file

**Status: fixed** for `extendChat`, which gives an edit a new ID: see [the controller that resumes as a send](../ai-sdk-resumption.md) (d4eba46b). Without it, the open case is a limit. The rest of this file describes the earlier transport.

**Found by** an independent tester (a model).

**How it showed.** An edit replaced `image.png` with another `image.png`, and its request failed. A resumption showed the first image's answer.

**Cause.** Since bfa7771, the message's hash covered only a file's name.

**Fix** (a3042f94). A second hash covers URLs and data parts. It is compared with the transport's own unanswered edit.

**Cost.** If a route changes a file's URL, the lost answer to an edit is not resumed.

**Fix** (fa0392aa, 40d9e267). After a reload, only the text and the file names were compared. The tab now keeps the hashes of an unanswered edit in `sessionStorage`. For other tabs and devices,
the response has a hash of each `data:` URL of a file and each data part without a URL, and a replaced one counts as an edit. The first version [refused right answers](saved-link-counts-as-edit.md).

**Cost.** If an application saves such a part with other content, such as a thumbnail, only the transport that received the response's name resumes it.

**Still open.** Another tab cannot recognize an edit that only replaces a link, or adds or removes a part. Its inputs are then the same as for an application that saves a file under another
URL or not at all, whose answers [must be resumed](saved-text-is-not-resumed.md). The SDK keeps the message's ID, and the transport cannot add to what the application saves.
The editing tab is in that state too once a later request is answered.

**Tests.** "a resumption shows no answer to a replaced file", "a reloaded tab remembers its unanswered edit ..." and "a resumption compares data parts and embedded files" in
`clients/typescript/test/ai-sdk-races.test.js` fail without the fixes. The four cases of "another tab recognizes an edit ..." are expected to fail.
