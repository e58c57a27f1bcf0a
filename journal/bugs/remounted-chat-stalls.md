# A chat stalled or lost messages after repeated remounts

**Status: fixed** (9aa528cc, 711d0662).

**Found by** the AI SDK stress test, which failed in one of six CI runs, and then by the simulation that was written to reproduce it.

**How it showed.** A client tool had run, but its part stayed `input-available`. The next step was never sent.

**Cause.** State that belongs to the conversation lived in one chat object, and was passed on only at the moment of a change. A chat that was stopped
at that moment, or did not exist yet, got it only by replaying the response. If the response had been read to its end and the route answered 204,
there was no replay. The first row is the failure in CI.

| Sequence | Result | Fix |
|---|---|---|
| The tool's output reaches the first chat after the second is unmounted, and before the third resumes | The output is lost | Every resumption applies the saved results of its response |
| A chat defers its automatic request during a lookup, and is unmounted | Nothing is sent | The page's history records the due request, and any resumption sends it |
| An unmounted chat repeats its slow lookup after the next question, and takes the response for another device's | A second request, without the question | It takes the messages of the chat that has the question |
| A throttled view renders the messages that a resumption has briefly filtered, and is remounted | Earlier messages with an approval are lost | The replay names its message in the request, and filters nothing |
| A throttled view renders an intermediate state of an edit, and is remounted | The answer never appears | A snapshot that ends with the edited message is outdated |
| A partial snapshot has an approval that the earlier chat lacks | The snapshot stays partial | Saved results are ignored in the comparison |
| A lagging chat joins an old step, and a new chat continues from it | The edit is undone | Only a reader of the last request passes on its state |
| `stop` falls between the last chunk and the SDK's end of the response | Nothing is sent | The response counts as unread |

The last three came from reading the code, and their tests confirmed them.

**Cost.** The replay passes `messageId` and `trigger` in the options of `sendMessage`. All four tested SDK versions copy them into the request, but do not document it.

**A separate bug.** A reload while a request had no answer [could repeat that step](reload-repeats-or-misses-step.md). The stress test meant to exclude such
reloads, but its guard searched the saved request for the stream's name, which a default message ID also contains.

**Tests.** Each test in `clients/typescript/test/ai-sdk/shared-state.js` fails without the fixes, one of them only with `extendChat`.
[The design entry](../ai-sdk-resumption.md#state-that-one-chat-held-9aa528cc-711d0662) has the counts of the stress runs.
