# Backups elected leaders although a peer had heard their nodes' later runs

**Found by** an independent tester (a model), on real processes. It is a regression of ba377b1.

**How it showed.** During an outage of the store, three voters were backed up, restarted and acknowledged appends. They then started on the backups beside a running peer, and 8 of 24 streams lost an append.

**Cause.** Since [b260f6d](elections-ignore-witnesses.md), any witnessed position that a directory lacked made it outdated. A copy that rebooted within a second of its rejoin therefore voted as lost.
ba377b1 fixed that by saving the generations in the file `outdated`, and by counting only positions of the directory's last run. That also excluded every later run.

**Fix** (8f6297c). Every lacked position counts again, except those in the new file `obsolete-positions`. A directory saves the witnessed positions there once each of its replicas is lost or has rejoined.

**Cost.** A silent witness delays the first publication of such a directory by a second.

**Tests.** In `crates/node/tests/lifecycle/outdated_directories.rs`, `elect_no_leader_on_backups_whose_later_runs_only_peers_have_heard` fails without the fix, and
`elect_leaders_with_refuted_copy_that_has_rejoined` without ba377b1. The tester's script passes in both variants.
