# A repeated fork got 409 after a `PATCH` of its source's expiry

**Found by** an independent tester (a model).

**How it showed.** A fork inherited `Stream-TTL: 3600`, and its source was patched to 7200. The same request then got 409 instead of 200, and an unfinished copy could not be continued.

**Cause.** The router filled in the source's current expiry, and apply compared that with the fork's. Before `PATCH` existed, an expiry was constant. It is the mistake of
[the trimmed source](repeated-json-fork-refused.md) again. The other inherited value, the content type, cannot change.

**Fix.** A request without an expiry has a step of its own, and the fork's row records that its expiry is inherited. Such a request matches such a fork, until the fork's own expiry is patched.
Letting it match any expiry would have needed no stored bit, but would confirm a fork that another client has created with a much shorter TTL.

**Cost.** Cluster version 7. The bit shares a byte with another flag. A fork from an earlier version lacks it, and is still compared with the source's current expiry.
That cannot be fixed: its row equals that of a fork which another client has created with that expiry stated, beside a source that always had the current one, and the request must then get 409.

**Test.** `match_inherited_expiry_after_the_source_has_changed` in `crates/streams`.

**Open case.** `match_inherited_expiry_of_fork_from_before_cluster_version_7` in `crates/streams` is expected to fail.
