# One failed first upload disabled create-only PUTs

**Found by** an independent tester (a model).

**How it showed.** After one 500, all 57 uploads of a run were unconditional. With a store that answers 403 for a missing key, nothing was uploaded.

**Cause.** The first PUT's result decided for the whole run whether the store supports the condition, and any error but a timeout meant no.
No other first answer of a store or a peer is kept in that way.

**Fix.** Only a 501, or a 400 that names `NotImplemented` or `If-None-Match`, turns the condition off, and only for a minute.

**Cost.** A store without the feature fails one upload a minute on each node.

**Test.** `omit_create_only_condition_only_after_recent_refusal_as_unsupported` in `crates/tiering/src/bucket.rs` sends seven answers through the S3 client.
