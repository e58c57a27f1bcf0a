# The full stop of the upgrade from release 0.1 counted toward timers

**Found by** an independent tester (a model).

**How it showed.** Three nodes of release 0.1 stopped for 25 s. Two seconds after the new release had started, a stream with a TTL of 20 s was gone, and one with such a writer timeout was closed.

**Cause.** Release 0.1 stored wall-clock deadlines and no [service time](../service-clock.md). The first leader started the service clock at the present wall time, after the stop.

**Fix.** The first start saves the newest modification time of the WAL's files, before recovery writes to them. A leader starts the first clock of a group with streams at that time
[of a quorum](earlier-stop-delays-timers.md). Its entries carry the result, so the nodes need not agree on it. The group's own state would not do: after a clean stop, it can hold no recent time at all.

**Cost.** One small file. The idle time between the last write and the stop is not counted either, up to 30 days. A copy that resets the modification times counts the stop up to that copy.

**Tests.** `start_first_service_clock_at_the_stop_of_release_0_1` in `crates/replication`, and `keep_time_of_last_wal_write_before_the_upgrade` in `crates/node`.
