//! Waits for the groups of `tailwater cluster restore`.

use anyhow::bail;
use tailwater_server::{ClusterStatus, MISSING_SEGMENTS_MESSAGE};

use super::table::format_restore_errors;
use super::{ClusterClient, POLL_INTERVAL};
use crate::progress::Progress;

impl ClusterClient {
    /// Fails once every group that is not available needs an operator.
    pub(super) fn wait_for_restore(&self, accepts_loss: bool) -> anyhow::Result<ClusterStatus> {
        let mut progress = Progress::start();
        loop {
            let mut status = self.get_status()?;
            status
                .restore_errors
                .retain(|_, cause| !(accepts_loss && cause.starts_with(MISSING_SEGMENTS_MESSAGE)));
            let (ClusterStatus { groups_available, groups_total, .. }, failed_count) =
                (&status, status.restore_errors.len());
            if status.initialized && groups_available == groups_total {
                return Ok(status);
            } else if failed_count > 0 && groups_available + failed_count >= *groups_total {
                bail!(
                    "the restore is incomplete, and {failed_count} of {groups_total} groups stay unavailable:\n{}\n\
                     They continue once the objects are intact. To restore without missing objects, which loses \
                     bytes and can bring deleted streams back, run `tailwater cluster restore --accept-loss`.",
                    format_restore_errors(&status).join("\n")
                );
            }
            progress.report_state(format!(
                "{groups_available} of {groups_total} groups are available, {failed_count} have failed"
            ));
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
