# The release queue fell behind its deletions

**Found by** an independent tester (a model), on real processes. It was a regression of [dafd222](ancestor-outlives-concurrent-release.md).

**How it showed.** With a round trip of 70 ms, three groups had 50 to 60 deletions of a source and its fork each second, for 20 s. Another source then answered 410 for up to 33 s after its last fork had expired.

**Cause.** The queue repeats each release, and searched for the release of each removed source one at a time.

**Fix** (2c9da1b). A pass runs 16 such searches at once, and only the cascades that they find in sequence. The tester's script now measures 0.9 s.

**Cost.** One more query for each cascade that is found. A group still completes at most 16 such releases in the time of one query, against 256 before dafd222.

**Test.** `search_releases_of_removed_sources_concurrently` in `crates/router` fails without the fix.
