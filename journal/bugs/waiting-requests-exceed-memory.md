# Waiting requests took a node to nine times its memory budget

**Found by** an independent tester (a model), on real processes with a budget of 256 MiB. The last four causes were found in the code.

| Load, with one token | Before | After |
|---|---|---|
| 300,000 listings of one partition key | 2,400 MiB | 98 MiB |
| 300,000 `HEAD` requests beside a paused leader | 457-561 MiB | 100 MiB |
| 12,000 long-polls with 60 KB of `If-None-Match` | 265 MiB, and all other subjects' tails got 503 | 112 MiB, and none did |

**Causes.**

- Listings, inspections and `HEAD` requests waited without a charge, and long-polls paid a constant for any head.
- Near the memory limit, a budget shrinks to an eighth. A subject's share was still computed from the whole, so one subject could take all that remained.
- A purge continued after its deadline, without a limit on their number.
- A batch's results and a download's TTL renewal waited for their leader after their client had gone.
- The root budget omitted the reads that wait for their token. With every budget full, the backlog would have found nothing to evict, and aborted the node. No load was seen to do that.

**Fix** (3e35cd19, 1acd140f, b7342f20, fdc49418). [Every request has a permit](../request-permits.md). Shares follow the reduced limit. A worker continues eight purges. The top-level budgets have no common root,
and a backlog that cannot reserve evicts the new entry.

**Cost.** More kinds of request get 503 `overloaded` in a flood, and a live read with a large head counts as several.

**Tests.** `bound_memory_and_serve_other_clients_in_a_flood_of_every_route` in `crates/cli` floods every route beside a paused node, and `include_every_route_in_the_flood` fails if a route is missing.
In `crates/gateway`: `charge_each_waiting_request_its_real_memory`, `begin_few_requests_of_each_connection_in_one_turn`, `leave_other_clients_a_share_of_a_restricted_budget`,
`evict_new_entry_if_a_sibling_holds_the_memory`, `continue_only_few_purges_after_their_deadline`, and the other tests in `tests/http/permits.rs`.
