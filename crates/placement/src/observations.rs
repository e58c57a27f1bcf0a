//! The planner's knowledge from reports. None of it is stored: a new leader collects it again, and inherits only the
//! durations of silences.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tailwater_types::{GroupId, NodeId, RunId};

use crate::{ClusterMap, GroupReport, MapVersion, MemberState, NodeReport, get_report_interval};

/// A node is down, and a report is outdated, after this many report intervals.
const MISSED_REPORT_COUNT: u32 = 3;
/// The time constant of the moving average of each group's load.
const LOAD_TIME_CONSTANT: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct NodeObservation {
    admission_version: MapVersion,
    /// The last sign of life, or else when the planner first saw the node in the map.
    last_contact_at: Duration,
    /// The silence that earlier planners have measured before `last_contact_at`. Zero after a sign of life.
    inherited_silence: Duration,
    /// Whether a leader has reported the node as an unhealthy voter. Until then, this planner may be the one that is cut off.
    is_reported_unhealthy: bool,
    /// The first sign of life since the node was last down.
    up_since: Option<Duration>,
    /// The node's last report without its groups, and the time of arrival.
    report: Option<(NodeReport, Duration)>,
    /// The first and the last restart since a run last reported for `stable_run_duration`.
    restart_times: Option<(Duration, Duration)>,
    /// The run that reported before the one in `report`.
    replaced_run_id: Option<RunId>,
}

/// The latest report about a group.
#[derive(Debug, Clone)]
pub(crate) struct GroupObservation {
    pub leader: NodeId,
    pub report: GroupReport,
    pub map_version: MapVersion,
    received_at: Duration,
    /// The moving average of `report.load`.
    pub average_load: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Observations {
    now: Duration,
    silence_timeout: Duration,
    nodes: BTreeMap<NodeId, NodeObservation>,
    /// They have no replicas, so only an old copy of their directory can report a group.
    removed_nodes: BTreeSet<NodeId>,
    /// Indexed by group ID.
    groups: Vec<Option<GroupObservation>>,
}

impl Observations {
    /// Advances the time, and makes the tables match `map`.
    pub fn synchronize_with_map(&mut self, map: &ClusterMap, now: Duration) {
        self.now = now;
        self.silence_timeout = MISSED_REPORT_COUNT * get_report_interval(map.iter_members().count());
        self.groups.resize(map.groups.len(), None);
        self.nodes.retain(|&node, known| {
            map.members.contains_key(&node) && !map.is_readmitted(node, known.admission_version)
        });
        let removed_members = map.members.iter().filter(|(_, member)| member.state == MemberState::Removed);
        self.removed_nodes = removed_members.map(|(&node, _)| node).collect();
        for (&node, member) in &map.members {
            let unobserved = NodeObservation {
                admission_version: member.admission_version,
                last_contact_at: now,
                inherited_silence: Duration::ZERO,
                is_reported_unhealthy: false,
                up_since: None,
                report: None,
                restart_times: None,
                replaced_run_id: None,
            };
            let observation = self.nodes.entry(node).or_insert(unobserved);
            if now > observation.last_contact_at + self.silence_timeout {
                observation.up_since = None;
            }
        }
    }

    /// A healthy follower counts as heard, so a node that only this one cannot reach is not replaced.
    pub fn add_report(
        &mut self,
        leader: NodeId,
        mut report: NodeReport,
        now: Duration,
        stable_run_duration: Duration,
    ) {
        self.now = now;
        self.note_contact(leader);
        if self.removed_nodes.contains(&leader) {
            report.groups.clear();
        }
        for group in std::mem::take(&mut report.groups) {
            for &node in group.voters.iter().filter(|node| !group.unhealthy_voters.contains(node)) {
                self.note_contact(node);
            }
            for node in &group.unhealthy_voters {
                self.note_unhealthy_voter(*node, report.heartbeat_ages.get(node).copied());
            }
            self.add_group_report(leader, group, report.map_version);
        }
        if let Some(observation) = self.nodes.get_mut(&leader) {
            if let Some((previous, _)) = &observation.report
                && previous.run_id != report.run_id
            {
                // A run that reports again has not crashed: a duplicate process has reported in between.
                let has_resumed = observation.replaced_run_id.replace(previous.run_id) == Some(report.run_id);
                let first_time = observation.restart_times.map_or(now, |(first, _)| first);
                observation.restart_times = (!has_resumed).then_some((first_time, now));
            }
            observation.restart_times.take_if(|(_, last)| now - *last > stable_run_duration);
            observation.report = Some((report, now));
        }
    }

    fn note_contact(&mut self, node: NodeId) {
        if let Some(observation) = self.nodes.get_mut(&node) {
            observation.last_contact_at = self.now;
            observation.inherited_silence = Duration::ZERO;
            observation.up_since.get_or_insert(self.now);
        }
    }

    /// The node may have run between two planners, so its inherited silence begins after its last heartbeat.
    fn note_unhealthy_voter(&mut self, node: NodeId, heartbeat_age: Option<Duration>) {
        let Some(observation) = self.nodes.get_mut(&node) else { return };
        observation.is_reported_unhealthy = true;
        if let Some(age) = heartbeat_age {
            let max_silence = age.saturating_sub(self.now.saturating_sub(observation.last_contact_at));
            observation.inherited_silence = observation.inherited_silence.min(max_silence);
        }
    }

    /// Call it before the first report.
    pub fn inherit_silences(&mut self, silences: &BTreeMap<NodeId, (MapVersion, Duration)>) {
        for (node, &(admission_version, silence)) in silences {
            if let Some(known) =
                self.nodes.get_mut(node).filter(|known| known.admission_version == admission_version)
            {
                known.inherited_silence = silence;
            }
        }
    }

    /// Returns the input of the next planner's [`Self::inherit_silences`].
    pub fn collect_silences(&self, map: &ClusterMap) -> BTreeMap<NodeId, (MapVersion, Duration)> {
        let silent_nodes = self.nodes.iter().filter(|&(&node, known)| {
            map.get_member_state(node) == MemberState::Active
                && (self.is_down(node) || !known.inherited_silence.is_zero())
        });
        let get_silence = |known: &NodeObservation| {
            known.inherited_silence.saturating_add(self.now.saturating_sub(known.last_contact_at))
        };
        silent_nodes.map(|(&node, known)| (node, (known.admission_version, get_silence(known)))).collect()
    }

    fn add_group_report(&mut self, leader: NodeId, report: GroupReport, map_version: MapVersion) {
        if self.find_group(report.group).is_some_and(|known| known.report.term > report.term) {
            return;
        }
        let Some(slot) = self.groups.get_mut(report.group.0 as usize) else { return };
        let average_load = slot.as_ref().map_or(0.0, |known| {
            let elapsed = self.now.saturating_sub(known.received_at);
            let weight = elapsed.div_duration_f64(elapsed + LOAD_TIME_CONSTANT);
            known.average_load + weight * (f64::from(report.load) - known.average_load)
        });
        *slot = Some(GroupObservation { leader, report, map_version, received_at: self.now, average_load });
    }

    fn is_recent(&self, time: Duration) -> bool {
        self.now <= time + self.silence_timeout
    }

    /// Returns the latest report about `group`, unless it is outdated.
    pub fn find_group(&self, group: GroupId) -> Option<&GroupObservation> {
        self.groups.get(group.0 as usize)?.as_ref().filter(|known| self.is_recent(known.received_at))
    }

    pub fn get_average_load(&self, group: GroupId) -> f64 {
        self.groups[group.0 as usize].as_ref().map_or(0.0, |known| known.average_load)
    }

    /// Returns the latest report of `node` without its groups, unless it is outdated.
    pub fn find_report(&self, node: NodeId) -> Option<&NodeReport> {
        let (report, received_at) = self.nodes.get(&node)?.report.as_ref()?;
        self.is_recent(*received_at).then_some(report)
    }

    /// Returns the number of workers in the latest report of `node`, however old, or else one.
    pub fn get_worker_count(&self, node: NodeId) -> usize {
        let report = self.nodes.get(&node).and_then(|known| known.report.as_ref());
        report.map_or(1, |(report, _)| report.usage.worker_count.max(1))
    }

    /// Returns how long `node` has been up, if it is.
    pub fn get_uptime(&self, node: NodeId) -> Option<Duration> {
        Some(self.now.saturating_sub(self.nodes.get(&node)?.up_since?))
    }

    /// Returns how long `node` has been silent, if it is down. A node that is new to the planner
    /// is neither up nor down, whatever its inherited silence.
    pub fn get_downtime(&self, node: NodeId) -> Option<Duration> {
        let known = self.nodes.get(&node);
        let last_contact_at = known.map_or(Duration::ZERO, |known| known.last_contact_at);
        let inherited_silence = known
            .filter(|known| known.is_reported_unhealthy)
            .map_or(Duration::ZERO, |known| known.inherited_silence);
        (!self.is_recent(last_contact_at))
            .then(|| inherited_silence.saturating_add(self.now - last_contact_at))
    }

    /// Returns for how long `node` has restarted without a stable run. Zero after a single restart.
    pub fn get_crash_loop_duration(&self, node: NodeId) -> Duration {
        let restart_times = self.nodes.get(&node).and_then(|known| known.restart_times);
        restart_times.map_or(Duration::ZERO, |(first, last)| last - first)
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.get_uptime(node).is_some()
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.get_downtime(node).is_some()
    }
}
