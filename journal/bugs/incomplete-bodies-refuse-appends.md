# Incomplete bodies on many connections refused all appends

**Open** for clients without a token subject, and for large bodies. **Found by** a developer (a model), [by reading](../request-permits.md#open).

**How it showed.** In a test of the gateway with the budgets of 256 MiB, 700 connections each sent an append without its last byte. Another subject's appends then got 503.

**Cause.** Only a connection's 17th incomplete body counts as bulk, and the budget of appends has no shares.

**Fix** (41d15b04). Once that budget has no room for a body of 64 KiB, an append uses a spare budget, of which one subject gets seven eighths. It has 2.4 MiB with 256 MiB for each worker.

| Rejected without a trial | Why |
|---|---|
| Shares of the budget of appends itself | Each append would update a hash map. The credit of large bodies comes from the same budget, without a share |
| A smaller budget for all incomplete bodies | Many clients send a head and its body in separate packets, and would still be refused |

**Cost.** That memory, and one more read of a budget for each append. The main job was not timed.

**What remains.** Without a subject, as with `tailwater token` or without keys, each connection has a share, so enough of them fill the spare budget too. Bodies above 64 KiB have no spare budget. A stalled body ends after
`client_timeout`. Evicting the oldest incomplete body would cover both, and was not tried.

**Tests.** `store_appends_of_other_subjects_beside_incomplete_bodies_on_many_connections` in `crates/gateway` fails without the fix. `store_appends_beside_incomplete_bodies_without_a_subject` is expected to fail.
