//! Activates the node's cluster version in the groups that a shard leads.

use tailwater_streams::{Command, LogRecord};
use tailwater_types::{ClusterVersion, VersionRange};

use crate::Shard;
use crate::group::{Context, Group};

impl Group {
    #[inline]
    pub(crate) fn needs_activation(&self, version: ClusterVersion, context: &Context) -> bool {
        !context.machines.get_header(self.id).is_active(version)
            && self.leader.last_activation < (self.get_led_term(), version)
    }
}

/// Decodes a committed entry. Fails if it, or the entries after it, need another binary.
pub(crate) fn decode_supported_record(encoded_record: &[u8], context: &Context) -> Result<LogRecord, String> {
    match LogRecord::decode(encoded_record).map_err(|error| error.to_string())? {
        LogRecord { command: Command::ActivateVersion(version), .. }
            if version > context.proposals.accepted_versions.newest =>
        {
            Err(format!("this binary does not support cluster version {version}"))
        }
        record => Ok(record),
    }
}

impl Shard {
    /// Sets the range from the cluster version to the newest one of this binary, and activates the former in all
    /// led groups. Call it periodically, because a new leader otherwise activates it only with its first write.
    pub fn set_accepted_versions(&mut self, versions: VersionRange) {
        self.context.proposals.accepted_versions = versions;
        let is_due = |group: &&Group| {
            group.get_applied_led_term().is_some()
                && group.replica.accepts_proposals()
                && group.needs_activation(versions.oldest, &self.context)
        };
        let due_groups: Vec<_> = self.groups.iter().filter(is_due).map(|group| group.id).collect();
        for id in due_groups {
            let group = self.groups.mark_ready(id).expect("the group was just listed");
            if let Some(mut permit) = group.acquire_permit(&self.context) {
                permit.activate_version(versions.oldest, &mut self.context);
            }
        }
    }
}
