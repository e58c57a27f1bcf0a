# A short `AWS_TIMEOUT` made paced uploads fail

**Found by** an independent tester (a model), as a lead. It was shown on the HTTP client and a local store, not on a running node.

**Cause.** Since [2a2f2b4f](paced-uploads-lack-user-agent.md), the client of paced uploads has the configured total timeout. That includes the body, which the pacer stretches to up to 8 s. With ambient credentials
and a shorter `AWS_TIMEOUT`, such an upload failed although the store was healthy.

**Fix** (400fcc75). That client's timeout is 8 s longer than the configured one.

**Test.** `exclude_the_paced_body_from_the_configured_timeout` in `crates/tiering/src/paced_put.rs` fails without the fix.
