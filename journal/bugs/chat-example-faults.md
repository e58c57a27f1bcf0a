# Faults of the chat example

**Found by** an independent tester (a model), with browsers and real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A visitor closed their own notices stream. The server exited at their next answer, and again at each restart | The page's token could close every stream of its user, and the notifier rethrew the refusal before its checkpoint | The token closes only responses. A refused notice is logged and skipped, which also revives a server that is already stuck |
| After a reload during an outage, Stop was disabled | The page learned of turns only from the cluster | `sessionStorage` has the last open turn |
| Opening one ready answer erased the mark of all others | The position in the notices was saved, but the marks were not | `localStorage` has a mark until its conversation is opened |
| On a phone, the input showed two to seven characters | The sidebar kept its column beside the form | Below 600 px, the form spans both columns |
| A second tab kept saying that the conversation was deleted | Only the tab's own message cleared the notice | Any turn clears it |
| Deleting a conversation did not stop its model | The server watched only the response | It also tails the conversation during a response, which costs one reader |
| A first message that failed left an empty conversation in the sidebar | The title is stored before the turn | The sidebar omits conversations without a turn. Deleting them could race with a repeated send |
| Another user's address showed an empty chat without an explanation | It looked like the address of a new conversation | A new conversation's ID starts with a hash of its user's ID |

Five smaller faults were fixed too: a message after the cookie's deletion never appeared, a late Stop got no notice, a blank message got no explanation, the focus left the
form after Send, and the error for a missing `KEYS_FILE` did not name it.

**Tests.** `chat-sidebar.test.js` for the first and third row, `main.test.js` for `KEYS_FILE`, and `chat-failures.test.js` for the others. The tests of the five smaller faults came after their fixes. With those fixes
removed, all five fail, and the page's four in both browsers.
