//! The file `owner-session`, which spares a cluster that restarts in place the takeover delay.
//!
//! It applies to one location. In a copy of the directory, and after a reboot, the location differs.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tailwater_storage::FileFormat;
use tailwater_tiering::OwnerSessionId;
use tailwater_types::Priority;

use super::BucketOwnership;

pub(crate) const PATH: &str = "owner-session";
const FORMAT: FileFormat = FileFormat { magic: *b"TWSE", version: 2, corruption_message: "it is damaged" };

/// What the data directory has been part of in its present location.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct LocalSessions {
    /// The newest is the first.
    pub sessions: VecDeque<OwnerSessionId>,
    /// Whether a run has been granted a serving permit, which nothing has put in doubt since.
    pub has_permit: bool,
}

impl BucketOwnership {
    /// Returns whether the file is absent, as in release 0.1. Must precede the WAL's recovery, whose freshness
    /// marker would make a copy look upgraded in place to the next run. Blocks on disk.
    pub(crate) fn load_local_sessions(&self) -> bool {
        let Ok(content) = self.node.environment.disk.read_file(PATH) else { return false };
        let Some(content) = content else {
            self.prepare_session_save()();
            return true;
        };
        if let Ok((location, local)) = FORMAT.decode::<(String, LocalSessions)>(&content)
            && location == self.node.environment.location
        {
            self.knowledge.lock().local = local;
        }
        false
    }

    /// Completes [`Self::load_local_sessions`], which returned `is_file_absent`. Blocks on disk.
    pub(crate) fn resume_local_sessions(&self, is_file_absent: bool, is_disk_verified: bool) {
        let knowledge = &self.knowledge;
        if !is_disk_verified {
            knowledge.lock().local.has_permit = false;
        } else if is_file_absent {
            // The cluster is new, or release 0.1 has used the directory on this machine since the last boot.
            knowledge.lock().local =
                LocalSessions { sessions: [OwnerSessionId::default()].into(), has_permit: true };
        }
        if self.node.is_initial_voter_of(&self.cluster.descriptor) {
            self.grant_permit();
        }
        self.prepare_session_save()();
    }

    pub(super) async fn save_local_sessions(&self) {
        loop {
            self.local_session_changed.notified().await;
            self.node.environment.executor.run(Priority::Background, self.prepare_session_save()).await;
        }
    }

    /// After a failure, the next run may need the bucket or a takeover delay.
    fn prepare_session_save(&self) -> impl FnOnce() + Send + 'static {
        let disk = self.node.environment.disk.clone();
        let content = FORMAT.encode(&(&self.node.environment.location, &self.knowledge.lock().local));
        move || {
            if let Err(error) = disk.replace_file(PATH, &content) {
                tracing::warn!(%error, "cannot save the file `{PATH}`");
            }
        }
    }
}
