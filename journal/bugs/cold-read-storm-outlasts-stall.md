# After a long stall of the store, refused readers kept the nodes saturated

**Found by** an independent tester (a model), on three real nodes at 9521f151.

**How it showed.** The store stalled for 220 s beside 3,000 history reads a second. 130 s after its return, the nodes still refused 25,000-199,000 reads a second, and a commit took up to 141 ms instead of 7.
Stalls of 100 and 120 s caused storms of 65 s.

**Cause.** Only `storage_unavailable` gave a reader a slot in `Retry-After`. Once the store was back, the readers got `overloaded`, and returned after 100-300 ms however many they were. 9112343c had made all of them
return within 45 s, and so removed what had metered them.

**Fix** (cb5c0476, 6949437d). A catch-up read that an overload refuses gets the next slot of the rate at which its worker serves such reads, at most 30 s ahead. Writes already had that rule. Live readers get no slot, so they do not wait
behind a backlog of history.

The first version had separate slots for the two refusals. A delay is at most half of its backlog's age, so each change from one refusal to the other began with short delays, and 170,000 refusals a second. They now share one backlog.

**Test.** `spread_the_retries_of_history_readers_in_a_lasting_overload` in `crates/gateway/tests/http/overload.rs` fails without the fix.
