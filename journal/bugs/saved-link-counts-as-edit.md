# A reload showed no answer if a data part was saved with a link

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** An application replaced the `data:` URL in a data part when it saved the message, or added a part of that type. The resumption ignored the response.

**Cause.** Since fa0392aa, any other value of a data part counted as an edit.

**Fix** (40d9e267). Data parts with a URL are not compared, and a part counts only if it replaces one of its type.

**Cost.** Another tab does not recognize [such edits](resumption-answers-replaced-file.md).

**Test.** "a resumption compares data parts and embedded files" in `clients/typescript/test/ai-sdk-races.test.js` fails without the fix. The tester's script passes.
