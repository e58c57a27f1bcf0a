# Review of the clients

**Problem.** The TypeScript and Python clients had tests for each known wrong result, but only their authors had read them. A second
model read both, used them as a new user would, and overloaded them.

| Finding | Cause | Fix |
|---|---|---|
| After an overload, responses were closed as `failed`, although the process had been idle for 15 s | A backlog filled batches of 900 KiB. Beside live traffic, three nodes admitted about four of those a second, as bulk work. The others timed out and were sent again | Batches of at most 512 KiB, in all three clients. With 7,000 conversations, the backlog then ended 10 s after the load |
| The blocking Python producer never renewed the writer timeout | Only the asyncio API was tested | `__enter__` starts the renewals. A test compares both APIs |
| TypeScript renewed a writer timeout of 1 s after 1 s | A fixed interval | A quarter of the timeout, if the handle has created the stream |
| TypeScript abandoned a `DELETE` after 2.5 s, which could then delete a later stream | The prompt failover covered every request | The long timeout, as in Python |
| Stop and resume lost a client tool's output, unless the page passed `getMessages` | See below | The transport finds the chat |
| The example's model received only the last prompt | | It receives the history |

The tests of release 0.1 pass unchanged with both clients (23 and 17). A third model later installed both packages from their archives
outside the checkout, and ran release 0.1's manual examples, tests and chat example with them. All passed. It added browser tests for three
AI SDK cases that had run only in Node.js, and for an `EventSource` at a running node without a quorum. They found no fault.

## Finding the chat's messages

The AI SDK passes no messages to `reconnectToStream`, and a replay replaces the message that holds the page's tool outputs.

| Option | Result |
|---|---|
| The option `getMessages` | Right, but programs for release 0.1 do not pass it. Their call then stayed without an output for ever |
| Deliver the call again | The tool runs twice |
| The `messages` of the last request | Current except in React, which replaces the array. Kept as a fallback |
| Wrap `AbstractChat.prototype.setStatus`, which the chat calls directly after `reconnectToStream` | Chosen. The wrapper first stayed for ever, and is now removed at that call or after the first read. It depends on a protected method, so the tests run on versions 6 and 7. It misses a chat from a second copy of `ai` |

With the chat's messages, another device can also resume without `includeContinuedMessage`. Treating every last message that ends with a
tool call as continued would be wrong, because many applications save messages only after a response. The stream must therefore have the
message's ID, or the output of one of its calls.

## The official proxy

`@durable-streams/proxy` has 110 tests. Of those, 17 check the proxy's own guards by naming foreign hosts or ports, and were not run.
Of the other 93, 92 pass. The last expects 400 for `offset=0`, which Tailwater documents as a byte position: a phone that has
counted no bytes must be able to resume, and release 0.1 accepts it. The test asserts the reference server's offset format, although section 8 of
the protocol leaves the format to each server, and the proxy passes the value on unchanged. The run also reports two unhandled rejections, as it does with the reference server.
