# Resuming an AI SDK response as a send

## Problem

The SDK's resume path gives a transport no messages, empties the continued message, repeats `onToolCall`, and runs beside an active request.
The transport repaired that from inside the running request, through seven private members and getters that counted reads. Its state belonged
to a transport and a chat ID, so it had to guess which chat was calling. Fixing one race at a time grew it from 484 to 1,660 lines, and twelve
bugs stayed open.

## Options

An independent tester (a model) built prototypes, and compared disturbed chats with `DefaultChatTransport` over an unbroken connection.

| Wrong chats of 100 | Resume while streaming | Stop, resume | Reload |
|---|---|---|---|
| `DefaultChatTransport` with a replaying route | 94 | 95 | 91 |
| The earlier transport, one copy of `ai` | 0 | 2-5 | 0 |
| The same with two copies, the default installation of SDK 6 | 29-48 | 11-31 | 0 |
| A thin, stateless transport | 91-93 | 36-47 | 0 (SDK 6: 39) |
| A controller for each chat that resumes as a send | 0 | 0 | 0 |

## Decision (d4eba46b)

The controller looks up the response before any SDK request exists. Without a further `await`, it checks the stream's header against the messages,
rewinds them, and calls `sendMessage`. That request is answered with the stored stream, so the SDK runs the code path of the original request.

`extendChat` installs the controller through public members. For `useChat({ transport })`, an adapter does so through private ones. With two copies
of `ai` the adapter finds no chat, and a resumption fails with `chat_not_found`. That breaks programs that were mostly right: the earlier transport
passed 74 of 100 such chats below. An unchecked replay can show an answer below the wrong question, so the error was preferred.

## Measurements

`clients/typescript/test/ai-sdk/differential.js` mixes stops, remounts, reloads and failed lookups, about 3.7 for each chat, with approvals,
denials and repeated call IDs. These are stress rates in virtual time.

| Wrong chats | Earlier transport, SDK 6.0.359 and 7.1.30 | Controller, SDK 6.0.304 and 7.1.30 |
|---|---|---|
| A `Chat` with only the transport | 20 and 20 of 100 | 0 of 400 each |
| Rendered `useChat({ transport })` | 15 and 12 of 100 | 0 of 400 each |
| Rendered, with two copies | 26 and 26 of 100, without `getMessages` | 0 of 400 each, with `extendChat` |

The source went from 1,660 lines and 74.6 KB to 1,186 lines and 52.9 KB. The estimate from the prototype was 550 lines. The prototype lacked
cancellation, lost answers, routes without a header, and the comparison of files.

## What failed, and what differs from the prototype

- **The prototype recorded outputs by replacing `addToolOutput`.** `useChat` hands out a chat's methods before the adapter sees the chat, and
  effects depend on their identity. The controller instead reads results from the messages. It fetches all stored chunks before it rewinds, so the
  calls return within the same task and no output finds its call missing. A data schema whose validation does I/O would break that assumption.
- **Only a stopped chat passed its calls on to its successor.** That passed with three SDK versions. `@ai-sdk/react` 3.0.307 does not stop a chat
  at its unmount, so the first seed ran tools twice. A remount is then the same as a second view. Now all chats of a transport and ID share their
  responses, and a chat joins a request that another has already posted.
- **Restoring every saved output** corrupted messages with repeated call IDs, because `addToolOutput` overwrites all parts with that ID. Outputs that
  the stream contains are no longer restored.
- **A flag for "read to the end" in each chat** missed a `stop` that preceded the route's answer, and the chat stalled. The differential test found these three faults.
- **A new ID for every edit** would have made the hashes of files unnecessary, but silently breaks unchanged routes that store messages by ID.
  Only `extendChat` does it, so the hashes stay.
- **A cache of chats by ID** was planned so that a chat outlives its component. Shared responses make it unnecessary.

## Remounts with outdated messages (e023b128)

An independent tester (a model) ran three-turn chats in rendered React, with `streamText` and a real cluster. 20 of 100 chats with remounts
or reloads differed from an unbroken connection. The differential test had missed that: its new chat always got the messages of the last
request, and its route named a finished response until the page had read it. There were four causes.

| Cause | Remedy |
|---|---|
| The new chat had a partial message, and its predecessor had read the end, so the response counted as read | A new chat takes its predecessor's messages and read position if its own messages are an earlier state of them |
| The rendered messages lacked the last question, edit or step | The same, with the order of the questions that the page has had |
| A reloaded page had only the question, and the route answered 204 | The tab completes the response that its `sessionStorage` names |
| The script took a regenerated tool call for one that a reload had repeated | It counts calls for each turn |

- **Counting complete parts** was the first fix. It covered only the first cause, and missed approvals, data parts and metadata.
- **Replaying whenever the messages differ** calls `onFinish` again, and an application that navigates in `onFinish` would loop. Copying calls nothing.
- **A missing question counted as outdated only while its response was unfinished.** One chat of some hundreds still failed, because React created
  the new chat 347 ms after the snapshot, when the response had ended. Those inputs equal those of a deliberate deletion, and only time separates
  them. The limit is now 2 s after the end. Always restoring the question would show deleted messages again, and send them to the model.
- **A tab forgot a response once it had read the end.** But the old page goes on reading while the new one loads, and three chats failed that way.
  The end is now compared with `performance.timeOrigin`.

Afterwards, 0 of 1,035 chats differed in the tester's script, with a `sessionStorage` added to it. Its workload is now `test/ai-sdk/stress.js`,
where 13 of 40 chats differed before the change. `AI_SDK_STRESS_SEED_COUNT` lengthens it.

A longer run of that test found a fifth cause (b3d01767). A tool's output arrived between the unmount and the next chat's resumption, and the
stopped chat sent its truncated message, as the manual then allowed. That was 11 of 200 chats with ten remounts each. Such a request now waits for a
resumption. Another 39 came from the test, which took an outdated snapshot for the end of a regeneration. The test also acted before the effects
of a mount had run, which no user can, and two single differences were not traced. Then 0 of those 200 differed, and 0 of 1,000 mixed chats with 3,290 remounts and 2,104 reloads.

Commit e023b128 also restores two behaviors of release 0.2 that the controller had dropped. A resumption during a read follows a later response once
the read has ended, and `cancelResponse` also closes a response that a resumption has found.

## State that one chat held (9aa528cc, 711d0662)

The stress test then failed in one of six CI runs. [The bug's file](bugs/remounted-chat-stalls.md) lists the eight sequences behind that and similar failures.

| Chats that differ | Before | After |
|---|---|---|
| A real cluster, all faults, 30 chats at once on each core | 0 of 3,000 | Not run |
| A real cluster, only remounts, 8 chats at once in each process | 3 of 1,600 | 0 of 1,600, on much busier cores |
| Virtual time, with stalls and slow reads | 56 of 4,800, some from the test's faulty reload guard | 0 of 4,800, with most of the first commit |
| The same with throttled rendering, awaited tools, failed lookups and more faults | 18 of 400 | 0 of those 400. Before the last fix, 1 of 9,000, whose seed now passes |

- **More load was the wrong way to reproduce it.** The loss needs a remount within milliseconds of a response's end, and on saturated cores it did not occur.
  The same conversations in virtual time (`simulated-conversations.js`) differed within a minute, and each seed repeats exactly.
- **The controller did not become a state machine.** The states of one chat were right. The faults were in state that several chats needed, which moved to
  the response and the history, where every resumption reads it.
- **Copying a snapshot's approvals into the earlier chat's messages** completed the message, but no chat then asked `sendAutomaticallyWhen`.
  Results are instead added through the SDK's methods, which do.
- **Registering the intermediate version of an edit** fixed one snapshot, and missed the one that the SDK creates when it truncates the messages.

One of 64 runs of an SDK version's tests passed but did not exit. It kept connecting to a closed port, most likely for the read of an unmounted chat.
The tests now abort their reads when they end.

Next leads: a route could recognize a step that a reload repeats, by the last message's ID and its number of parts. The simulation has no cancellations,
repeated call IDs or second devices.

## Rules in detail

The [manual](../docs/ai-sdk.md) leaves out these details.

### Setup

`includeContinuedMessage` starts the stream with a header. The header names the user message that the response answers, and holds the
assistant message that it continues after a tool approval or a client tool's output. Pass it the unchanged request.

`useChat({ id, transport, resume: true })` also works if the project has one copy of `ai`, which `npm ls ai` shows. The transport then
finds the chat through private members of the SDK. A default installation often has two copies, because `@ai-sdk/react` pins an exact
version. The transport alone then still sends and cancels, but resuming a response fails with `chat_not_found`.

### What a resumption does

After any sequence of connection faults, `resumeStream` calls, stops followed by a resumption, remounts and reloads during a response,
a chat has the same messages and has sent the same messages as with `DefaultChatTransport` over an unbroken connection.

| Situation | `resumeStream` |
|---|---|
| The chat is `submitted` or `streaming` | Leaves the read running, because it reconnects by itself. If the route names a later response, shows that once the read has ended or has had no chunk for 5 s |
| The route names a response to the chat's last user message | Rebuilds that response's message, keeps its tool outputs and approvals, and follows the stream. `onData` gets the data parts again |
| The route names a response to the message that follows the chat's last answer, sent by another device | Appends that response. The question appears only if a chat with the same transport has it, so load the messages first |
| The route names any other response, such as one from before an edit | Leaves the chat unchanged |
| The route answers 204 | Completes the last response if `stop`, a remount or a reload of this tab has interrupted it, and the chat still has its question or its message |
| The application has deleted or edited the answer since `stop` | Leaves the chat unchanged |
| The route fails | Calls `onError`, and sets the status `error`, unless the chat is reading a response |

An automatic request never carries a truncated message. If an output arrives after `stop` or an unmount has interrupted the response, the
request waits for the next resumption. That resumption also sends an automatic request that `stop` or an unmount has prevented.
`sendMessage()` sends the message as far as it is shown.

`onToolCall` runs once for each call, and again after a reload only if the call [had no output](safe-defaults-typescript.md). Chats with the same transport and ID, such as those before and after a remount,
share their calls: one runs the tool, all get its output, and the next request is sent once. A chat that is stopped or created later gets
the outputs and approvals at its next resumption. If the new chat's messages are an earlier state of the old chat's, its first resumption
brings them up to date. Messages with other text, metadata or IDs stay as you have passed them.

Save each message with its ID, its text, and all file names or none. You may add or omit files and data parts, and turn `data:` URLs
into links. In a chat from `extendChat`, `sendMessage({ messageId })` gives the edited message a new ID, and the request's `messageId`
is the old one. A route that stores single messages must delete that message and the later ones.

### Cancellation

The SDK's `stop` only disconnects one reader. `transport.cancelResponse(id)` closes the stream, which ends the response on every device and
aborts the model request and its tools. It closes the chat's current response or, if that has ended, the one that the `GET` route names.
It also closes a response that a resumption has found but not shown. It rejects if it has closed nothing and that route fails.

`onFinish` then gets `isAbort`, and nothing is sent automatically, not even the output of a tool that was still running. `sendMessage()`
continues the message. No further `onToolCall` starts, and the parts of those calls stay `input-streaming`.

### Remaining ambiguities

- **A reload can repeat a step whose request has no answer yet.** The new page cannot know whether that request has arrived. If the `GET`
  route still names the previous step, the page completes that step and sends the next one again. A route with `claimResponse` runs
  it once. Otherwise the page [repeats its lookup](bugs/reload-repeats-or-misses-step.md) for up to 60 s.
- **A remount without the last question is ambiguous.** During the response and for 2 s after it, the messages count as outdated, and the
  question returns. Later it counts as deleted. To delete it at any time, call `setMessages` or `cancelResponse` before the remount.
- **With two copies of `ai`, resuming needs `extendChat`.** The SDK passes no messages to a transport that resumes, so it could not
  tell which question a response answers.
- **Without `extendChat`, an edit keeps its message's ID.** Another tab cannot tell an edit that only changes a link, or adds or removes
  a file, from the way your application saves messages. It may show the response to the earlier version.
- **Without `includeContinuedMessage`, a stream does not say which message it answers.** Only the tab that sent the request knows.
  Other devices trust the `GET` route, and after a client tool's output they need the route to set the message ID.

Until the route sets a message ID, the ID is derived from the stream's name, so that it is the same on every device.
