# A refreshed token expired inside a paused node, and failed its producer

**Found by** an independent tester (a model), on real processes. Release 0.3 has it too.

**How it showed.** Two of three nodes were paused for 40 s. With tokens of 5 s, 14 of 30 Python producers failed with `token_expired`, although their function returned a new token at each call. After the fix, none did.

**Cause.** A second 401 in a row was permanent. The attempt with the new token had waited in a paused node until that token had expired too. TypeScript had the same rule. Rust has no token function.

**Fix.** A `token_expired` that comes more than 1 s after the refresh causes another one, until the retry timeout.

**Cost.** If a function returns only expired tokens, and each refresh with its attempt takes over 1 s, the error comes at the retry timeout. A reader without that timeout then keeps trying.

**Tests.** `test_refresh_token_that_has_expired_during_its_attempt`, and `a token that expires in an attempt of 20000 ms` in `retries.test.js`, fail without the fix.
