//! How far the reports of delayed requests have arrived from each congested node.
//!
//! A report can itself wait for seconds in a socket, so its absence does not prove that a stream is idle. A shard
//! therefore probes each node that shows congestion. An answer follows the node's earlier reports on their path, and
//! advances its *watermark*. No timer fires on the time after the lowest watermark. See `journal/delay-watermarks.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use tailwater_types::{ClusterVersion, DelayProbe, DelayProbeAnswer, Message, NodeId};

use crate::group::Context;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// All nodes together get one probe in this time, so the cost does not grow with the cluster.
const PROBE_SPACING: Duration = Duration::from_millis(5);
/// A router sends a report within this time after a request's arrival, or after a link reset that may have lost one.
const MAX_REPORT_WAIT: Duration = Duration::from_millis(600);
/// Probing ends once the watermark is this far past the last sign of congestion.
const RECOVERY_DURATION: Duration = Duration::from_secs(5);
/// It also ends this long after that sign, when the node's routers have timed out the requests of that time. A node that
/// has answered no probe of this time counts as cut off, and holds no timer until it answers again.
const PROBING_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Debug)]
struct CongestedNode {
    congested_at: Duration,
    /// An answer to an earlier probe may follow lost reports.
    min_probe_time: Duration,
    next_probe_at: Duration,
    /// Indexed by the node's worker. Never empty.
    watermarks: SmallVec<[Duration; 4]>,
}

impl CongestedNode {
    fn get_watermark(&self) -> Duration {
        self.watermarks.iter().copied().min().unwrap_or_default()
    }

    /// Returns the watermark, unless the node counts as cut off.
    fn find_holding_watermark(&self, now: Duration) -> Option<Duration> {
        Some(self.get_watermark()).filter(|&watermark| now < watermark + MAX_REPORT_WAIT + PROBING_TIMEOUT)
    }
}

#[derive(Debug, Default)]
pub(crate) struct DelayWatermarks {
    nodes: BTreeMap<NodeId, CongestedNode>,
    /// At most the watermark of each of `nodes` that is not cut off, and absent only if there is none.
    min_watermark: Option<Duration>,
}

impl DelayWatermarks {
    /// Returns how much of the time before `now` can have delayed requests whose reports have not arrived.
    #[inline]
    pub(crate) fn measure_lag(&self, now: Duration) -> Duration {
        self.min_watermark.map_or(Duration::ZERO, |watermark| now.saturating_sub(watermark))
    }

    pub(crate) fn record_link_reset(&mut self, node: NodeId, now: Duration) {
        if let Some(state) = self.nodes.get_mut(&node) {
            state.min_probe_time = now + MAX_REPORT_WAIT;
        }
    }
}

impl Context {
    /// Starts or extends the probing of `node`, whose requests or messages wait.
    pub(crate) fn record_congestion(&mut self, node: NodeId) {
        if node == self.config.node_id
            || self.proposals.accepted_versions.oldest < ClusterVersion::RELEASE_0_4
        {
            return;
        }
        let now = self.now;
        let state = self.delay_watermarks.nodes.entry(node).or_insert_with(|| CongestedNode {
            congested_at: now,
            min_probe_time: Duration::ZERO,
            next_probe_at: now,
            watermarks: [now.saturating_sub(MAX_REPORT_WAIT)].into_iter().collect(),
        });
        state.congested_at = now;
        if let Some(watermark) = state.find_holding_watermark(now) {
            let min_watermark = self.delay_watermarks.min_watermark.get_or_insert(watermark);
            *min_watermark = watermark.min(*min_watermark);
        }
    }

    /// Runs in each tick.
    pub(crate) fn probe_congested_nodes(&mut self) {
        let (now, DelayWatermarks { nodes, min_watermark }) = (self.now, &mut self.delay_watermarks);
        nodes.retain(|_, state| {
            state.get_watermark() < state.congested_at + RECOVERY_DURATION
                && now < state.congested_at + PROBING_TIMEOUT
        });
        *min_watermark = nodes.values().filter_map(|state| state.find_holding_watermark(now)).min();
        let interval = MIN_PROBE_INTERVAL.max(PROBE_SPACING * nodes.len() as u32);
        let probe = DelayProbe {
            run_id: self.config.run_id,
            worker: self.config.worker,
            time_ms: now.as_millis() as u64,
        };
        for (&node, state) in nodes.iter_mut().filter(|(_, state)| now >= state.next_probe_at) {
            state.next_probe_at = now + interval;
            self.output.send_message(node, Message::DelayProbe(probe));
        }
    }

    pub(crate) fn answer_delay_probe(&mut self, sender: NodeId, probe: DelayProbe) {
        let (worker, worker_count) = (self.config.worker, self.config.worker_count as u8);
        self.output.send_message(
            sender,
            Message::DelayProbeAnswer(DelayProbeAnswer { probe, worker, worker_count }),
        );
    }

    pub(crate) fn receive_delay_probe_answer(&mut self, sender: NodeId, answer: DelayProbeAnswer) {
        let Some(state) = self.delay_watermarks.nodes.get_mut(&sender) else { return };
        let probe_time = Duration::from_millis(answer.probe.time_ms);
        if answer.probe.run_id == self.config.run_id && probe_time >= state.min_probe_time {
            state.watermarks.resize(answer.worker_count.into(), state.get_watermark());
            let watermark = &mut state.watermarks[usize::from(answer.worker)];
            *watermark = probe_time.saturating_sub(MAX_REPORT_WAIT).max(*watermark);
        }
    }
}
