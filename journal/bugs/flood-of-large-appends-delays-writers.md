# A flood of appends of several kilobytes delays every other writer

**Found by** a developer (a model).

**How it showed.** Beside a flood of appends of 4 or 60 KB, another subject's p99 was 3-7 s.

**Cause.** The leader restored its credit between bursts, appends of 30 KB or more needed none, and the flood filled the budget for unsaved changes.

**Fix** (49385e2e). Beside low-rate clients, the credit [follows the flood's bytes](../writer-fairness.md#appends-of-several-kilobytes), and also limits bulk writes.

**Tests.** `keep_the_credit_low_between_bursts` and the two tests after it in `crates/replication/src/admission.rs`, and the router's `limit_bulk_writes_in_flight_by_the_credit`.
