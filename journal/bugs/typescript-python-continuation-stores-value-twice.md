# The documented continuation after a failed producer stored a value twice

**Found by** independent testers (models), on real processes. It stayed open for a process that dies with a random producer ID, until [the barrier](dead-producer-cannot-be-fenced.md) (ab445e6d). The rest of this file predates that.

**How it showed.** A producer failed during a network outage. As the READMEs say, the application read `one ` and continued with a new producer. The
kernel then retransmitted the abandoned append: `one two three two `.

**Cause.** Nothing ended the failed producer's epoch, so a read did not settle the outcome of its appends.

**Fix** (0f9b386, c1778d0, 2276154).

- A producer that fails with an attempt of unknown outcome registers a `Producer-Fence` request for its process, and sends it in the background. Each
  read, metadata request, creation, fork and new producer for that name completes the fence first.
- For a successor in another process, `flush` before the first value fences the earlier epochs of its identity.

**Cost.** One more write after such a failure. Until it succeeds, the process's reads of that stream wait. A later fix [keeps the fence in its cluster](fence-reaches-wrong-cluster.md).

**Failed attempts.** A second tester broke 0f9b386 twice: a client with other endpoint URLs skipped the fence, and another process could only take
over by appending, which depends on the read. A process that dies with a random producer ID cannot be fenced; closing the stream settles it.

**Tests.** The cases about fences in `clients/typescript/test/incarnations.test.js` and `clients/python/tests/test_incarnations.py` fail without the
corresponding commit. The four testers' scripts pass.
"a continuation after a killed producer stores no value twice" in `clients/typescript/test/dead-producers.test.js` is expected to fail.
