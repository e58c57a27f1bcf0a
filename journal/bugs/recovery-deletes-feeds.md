# A recovery that emptied one group deleted every feed

**Found by** an independent tester (a model), on real processes.

**How it showed.** The group of the feeds' registry lost its only replica. Within 10 s of `cluster recover`, no feed was left, and the partitions in intact groups
were deleted with their 60 unconsumed events.

**Cause.** A recovered registry group registered its own set again, with a version above all others. That set was empty.

**Fix** (e25a8d39). It now registers the newest set that any group has installed. Until then it refuses to list its feeds, because a client's creation or deletion would
otherwise register the outdated set first. A restore keeps the earlier rule, because no other group has a set then.

**Cost.** One query to each group. Requests for feeds, and the gaps of recovered groups, wait until every group answers.

**Test.** `keep_feeds_and_events_of_intact_groups_if_registry_group_starts_empty` in `crates/node/tests/lifecycle/forced_recovery/feeds.rs`.
