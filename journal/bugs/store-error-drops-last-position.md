# One store error at a clean stop let a backup lose appends

**Found by** an independent tester (a model), on real processes.

**How it showed.** All nodes stopped cleanly, and the store refused one last position. That sole voter then started on a backup from 5 s earlier, and reused offsets.

**Cause.** The stop sent one PUT, with a limit of 2 s.

**Fix** (0aa363f). It repeats the PUT until the stop's limit of 6 s. Another tester (a model) showed that one unanswered PUT used all of it, so a further PUT starts each second, up to four (938fcc7).

**Cost.** A stop takes all of that time if the store fails just after its probe.

**Test.** `lead_no_group_on_backup_after_store_error_at_clean_stop` in `crates/node/tests/lifecycle/sole_voters.rs` fails without the first fix, and
`lead_no_group_on_backup_after_unanswered_put_at_clean_stop` without the second. Both testers' scripts pass.
