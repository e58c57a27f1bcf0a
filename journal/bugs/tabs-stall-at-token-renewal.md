# Four or more tabs stalled at the renewal of their token

**Found by** an independent tester (a model), with the chat example in Chromium and Firefox.

**How it showed.** Behind one HTTP/1.1 endpoint, 2 of 4 and 6 of 8 tabs showed no word for 13 s, between a token's renewal and the old token's expiry. Separately, eight tabs that all
reported the focus, as under Playwright, sent 795 reads in 3 s.

**Cause.** Readers share a response only with an equal token, but a tab needed one Web Lock for all its responses. Four tabs then held eight responses, and a browser has six connections.
A focused tab that lost its lock took another by force at once.

**Fix.** Each response needs its own lock, and the others poll. A tab never takes its own locks by force, and none for a second after losing one. Moving all readers to the newest token
was the alternative, but the client cannot know that it covers their streams.

**Cost.** While two tokens are in use, only two tabs instead of four get all events without polling.

**Tests.** `tab-permits.test.js`.
