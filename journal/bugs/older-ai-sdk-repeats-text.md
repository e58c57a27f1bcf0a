# With older versions of the AI SDK, a resumption showed the received text twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `ai` 6.0.200, a stop and a resumption gave `one two one two three`.

**Cause.** The transport replays a response from its first chunk, and relies on the SDK to empty the message first. The package accepted every version of 6 and 7, but was tested only with recent ones.

**Fix** (6321454). The peer range starts at 6.0.304 and 7.0.138. All tests of the transport passed once with those two.

**Cost.** npm refuses the package beside an older `ai`. A package manager that ignores peer ranges does not.

**Test.** `clients/typescript/test/package.test.js` fails without the fix.
