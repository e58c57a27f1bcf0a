# `claimResponse` mixed two answers below cluster version 7

**Found by** an independent tester (a model), with nodes of release 0.3.

**How it showed.** Two equal requests both got a producer with one ID and epoch. In 12 of 30 steps, the stream had chunks of both answers, and both producers reported success.

**Cause.** The function relied on the [claim of an epoch](../request-ids.md). Such a node ignores the claim, and its answer looks like a grant.

**Options.** None was measured.

| Option | Verdict |
|---|---|
| A node confirms the claim, and the client otherwise takes a random name | It changes the protocol, and the step still runs twice during an upgrade |
| The request whose `PUT` gets 201 wins | Nobody wins if that answer is lost |
| The first chunk holds a random ID | Existing pages expect the header there |
| A conditional patch stores a random ID | Chosen. Release 0.3 has it, and a read of the attribute settles a lost answer |

**Fix.** The request that stores the attribute `tailwaterClaim` gets a producer with a random ID. An [append has since replaced that patch](cleared-attributes-mix-answers.md).

**Cost.** One more round trip for each step after a tool, and the attribute shows in listings.

**Test.** `one request wins at nodes that ignore request IDs, and after lost answers` in `claims.test.js`.
