# An abandoned attempt deleted the feed that was created afterwards

**Found by** an independent tester (a model), on real processes, in 3 of 3 runs.

**How it showed.** One of three nodes was paused. `delete_feed` timed out there, and succeeded at another node. `create_feed` then created the same ID with new settings. When the node resumed, it executed the request
in its socket buffer. The new feed and its delivered events vanished, without a `gap` or a failed call. A late `PUT` could likewise bring a deleted feed back.

**Cause.** The requests had no condition, although the clients repeat them.

**Fix** (24bd5ad7). A listing has the version of the set of feeds, and `PUT` and `DELETE` take it as `?version=`. A feed's serial is the version that created it, so a deletion ignores later feeds. A creation needs the exact
version, and the clients list again after a 412. No format changes.

**Cost and limits.** Each call makes one more request. Nodes of release 0.3 ignore the parameter.

The clients then still [recreated a deleted feed after a lost answer](retried-creation-revives-deleted-feed.md).

**Tests.** `ignore_late_attempts_that_name_an_earlier_version` in `crates/cli/tests/cluster/feeds.rs` checks the server. `test_ignore_late_attempts_after_later_changes` and its TypeScript twin replay the
clients' own requests, and fail without the clients' change. No test replays the Rust client's requests.

**Open case.** It has no test that is expected to fail.
