# TTL renewals kept idle tails from resubscribing

**Found by** an independent tester (a model).

**How it showed.** One worker served 12,000 idle tails with `Stream-TTL: 3`, and 30 without a TTL. After another node's clean stop, 11 of the 30 stayed open and lacked an acknowledged append 40 s later.

**Cause.** Renewals had strict priority over the resubscription of an idle stream, and could use the whole rate limit. [4606e64](ttl-shortened-by-crash-during-read.md) lowered the number of tails that this takes.

**Fix** (6ed9e1e). A refresh that has waited for 1 s gets the high priority. In the tester's script, all 30 tails now get their append.

**Cost.** Later renewals wait behind the promoted refreshes, and are [reported as delayed](queued-renewal-lets-tailed-stream-expire.md) meanwhile.

**Test.** `resubscribe_idle_stream_while_renewals_exceed_the_rate_limit` in `crates/router` fails without the fix.
