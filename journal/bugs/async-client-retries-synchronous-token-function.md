# `AsyncClient` retried a plain token function for 60 s

**Found by** an independent tester (a model), once.

**Cause.** Awaiting the function's string raised `TypeError`, which counted as a transient failure of the function.

**Fix.** The request fails at once with `invalid_token_function`, and the README states the rule. Calling such a function in the event loop would block every request while it fetches a token.

**Test.** `test_refuse_synchronous_token_function`.
