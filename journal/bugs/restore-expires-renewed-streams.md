# A restore expired streams that were still alive

**Found by** two independent testers (models), on real processes.

**How it showed.** 24 of 24 streams that keep-alives had renewed answered 404 after a restore. Outages before the loss also counted toward
retention.

**Cause.** An object records only the wall time of a stream's last change. Neither a keep-alive nor a pause of the service clock reaches the
bucket.

**Fix** (d012c53). Retention starts again at a restore, as `Stream-TTL` does. The leader puts the time into the proposed run, so old log
entries apply as before.

**Cost.** A restored stream can live for up to one more retention period, and shows the restore as its last append.

**Tests.** `restart_retention_after_keep_alives_or_outage` in `crates/node/tests/lifecycle/restore.rs` fails on the parent commit. Both
testers' scripts pass.
