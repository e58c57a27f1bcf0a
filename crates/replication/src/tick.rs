//! A shard's periodic work.

use std::time::Duration;

use tailwater_types::{NodeId, UnixMillis};

use crate::Shard;

/// A longer interval between two ticks is a pause of this worker.
const MAX_RUNNING_INTERVAL: Duration = Duration::from_millis(250);

impl Shard {
    /// Advances the timers. Call it every [`crate::TICK_INTERVAL`]. Returns the replication peers that have just timed out.
    pub fn handle_tick(&mut self, now: Duration, wall_time: UnixMillis) -> Vec<NodeId> {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_tick_at, now));
        let context = &mut self.context;
        context.wall_clocks.add_report(
            context.config.node_id,
            wall_time,
            Some(0),
            context.condition.retention_ms,
            now,
        );
        context.now = now;
        context.running_time += elapsed.min(MAX_RUNNING_INTERVAL);
        context.transfer_budget.handle_tick();
        context.catch_up_budget.handle_tick(context.condition.limits.catch_up_bytes_per_second);
        context.parking_budget.handle_tick();
        context.query_limits.handle_tick();
        context.postponement_budget.handle_tick();
        context.probe_nodes();
        context
            .admission
            .handle_tick(context.condition.limits.cycle_length, context.memory.defers_bulk_writes());
        // The duration of a stored read proves nothing, because it may wait for the object store.
        if context.has_stored_reads() {
            self.wal.probe_disk(now);
        }
        self.oldest_hot_read = (context.condition.oldest_hot_read_id)
            .map(|id| self.oldest_hot_read.filter(|&(last_id, _)| last_id == id).unwrap_or((id, now)));
        let hot_read_start = self.oldest_hot_read.map_or(now, |(_, start_time)| start_time);
        context.health.note_hot_read_wait(now.saturating_sub(hot_read_start), &context.condition, now);
        let wait_starts = [self.wal.get_oldest_submit_time(), self.row_loads.get_wait_start()];
        let disk_wait = now.saturating_sub(wait_starts.into_iter().flatten().fold(now, Duration::min));
        let silent_peers = self.check_health(elapsed, disk_wait);
        self.check_reservation();
        self.redirect_waiting_writes();
        self.maintain_stream_backlogs();
        if self.is_heartbeat_due() {
            self.send_heartbeats(wall_time);
            self.plan_probes();
            self.report_awaited_retries();
            self.reduce_log_memory();
            for group in self.groups.iter().filter(|group| !group.is_frozen()) {
                self.wal.queue_commit(group.id, &group.replica);
            }
            if cfg!(debug_assertions) {
                self.assert_invariants();
            }
        }
        self.check_subscribers();
        self.context.send_due_reports();
        self.extend_stored_attempts();
        self.repeat_deferred_lookups();
        self.groups.visit_due(now, |group| {
            group.handle_timers(&mut self.context);
            true
        });
        silent_peers
    }
}
