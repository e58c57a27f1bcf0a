# Small appends waited behind uploads, until their streams were closed

**Found by** an independent tester (a model), on real processes. It was a regression of [0d22800c](slow-uplink-fails-producers.md), and in no release.

**How it showed.** One client wrote ten chats beside uploads, over a slow link whose router queued 2 s. The chats had a writer timeout of 60 s.

| Client and load | Longest append of a chat, before | After, in two runs |
|---|---|---|
| TypeScript, 1 Mbit/s, eight uploads of 2 MB | 94 to 113 s. Seven and eight chats were closed | 10 and 11 s |
| Python, 400 kbit/s, one value of 4 MB | 65 to 80 s. In one of three runs, two chats failed | 15 and 20 s |

**Cause.** The appends that had timed out waited in one queue. One of 1 MB exceeds the window by itself, so one of 100 bytes waited for every earlier upload.

**Fix.** Appends below 4 KiB, those below 64 KiB, and larger ones each have their own window. With only two classes, a chat would still wait behind 200 appends of 25 KB. An order by size
would not free the window of an upload that is in flight, and could starve large appends. Since [a later fix](stalled-groups-hold-retry-window.md), appends below 1 KiB do not wait at all.

In Python, an append that had failed in a queue could also grow while it waited, so the window released more bytes than it had counted. Its size is now fixed when it starts to wait.

**Cost.** The three windows together can have three times the bytes in flight. The Rust client and the command line have no such window.

**Tests.** `a small append does not wait for the retries of …` in `retries.test.js` takes 89 and 140 s of virtual time without the fix, and may take 20 s.
`test_repeat_small_append_beside_stalled_large_ones` fails without it too.
