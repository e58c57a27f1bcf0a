# After a reload, a question that was saved without its files got no answer

**Found by** an independent tester (a model).

**How it showed.** `resumeStream` ended without an answer or an error if the saved message lacked a file or its name, or the request had an additional data part.

**Cause.** a3042f94 compared a hash for every response that also covered file names and the types of all parts.

**Fix** (de056e13). The hash covers only the text. File names have their own, which is compared if both versions have any.

**Cost.** An edit that only adds the first file or removes the last is now a case of [an open bug](resumption-answers-replaced-file.md).

**Test.** "a resumption compares a question that is saved with ..." in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix in two of its three cases.
