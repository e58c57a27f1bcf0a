# Paced uploads have no `User-Agent`, so behind a firewall rule a short outage stops tiering for good

**Found by** an independent tester (a model), on real processes at 61ca79ea.

**Trigger.** A gateway or bucket policy that requires a `User-Agent`, steady appends, and one store outage of 6 s. A proxy imitates that rule.

**Expected.** The backlog drains.

**Observed.** `cluster init` and punctual uploads succeed, so the deployment looks healthy. After the outage, every upload gets 403. The backlog never shrinks, and appends get 503
`hot_budget_exhausted` once the budget (32 MiB here) is full. Nothing had changed 110 s later. The status shows only a 403, which suggests wrong credentials.

**Frequency.** 3 of 3. Control without the rule: 0 of 3; it counts 12-14 PUTs without the header, and no other such request.

**Cause.** The second HTTP client, `crates/tiering/src/paced_put.rs`, sets no `user_agent`. `object_store` adds that header in its own client, not in the request.
`crates/tiering/src/flush/upload.rs` paces every upload of a group with a backlog, so the state sustains itself. The feature test in `store_features.rs` never uses that client.

**Elsewhere (from reading).** Merges use the same client. It also ignores `AWS_USER_AGENT` and the configured timeouts. It takes every value but `false` for true, so
`AWS_DISABLE_SYSTEM_CERTIFICATES=0` would leave only this client without certificate authorities.

**Fix** (2a2f2b4f). The second client takes its `User-Agent`, timeouts and flags from the options of the first. The feature test still uses only the first.

**Cost.** The `User-Agent` of all requests changes from `object_store/VERSION` to `tailwater/VERSION`.

**Test.** `send_one_user_agent_from_both_clients` in `crates/tiering/src/paced_put.rs` fails without the fix. In the tester's script, the backlog drained.
