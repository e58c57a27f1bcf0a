//! The objects in `<cluster ID>/kept-logs/`: the [`KeptLogs`] of each recovery. Release 0.3 neither writes nor lists them.

use futures::TryStreamExt;
use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tailwater_storage::FileFormat;
use tailwater_tiering::retry_with_limit;
use tailwater_types::Term;

use super::record::call_store;
use super::{RecoveryError, RecoveryRecords};
use crate::kept_log::{KeptLog, KeptLogs};
use crate::recovery_plan::{GroupRecovery, Reports};

const FORMAT: FileFormat = FileFormat { magic: *b"TWKL", version: 2, corruption_message: "it is damaged" };
/// Has only [`KeptLog::term_ends`]. Only builds before release 0.4 have written it.
const FORMAT_1: FileFormat = FileFormat { version: 1, ..FORMAT };

fn decode_kept_logs(content: &[u8]) -> Result<KeptLogs, String> {
    let Ok(logs) = FORMAT_1.decode::<Vec<_>>(content) else { return FORMAT.decode(content) };
    let build_log = |(group, term_ends)| {
        (group, KeptLog { term_ends, last_term: Term(u64::MAX), current_replicas: Default::default() })
    };
    Ok(logs.into_iter().map(build_log).collect())
}

impl RecoveryRecords {
    fn build_kept_logs_prefix(&self) -> Path {
        Path::from(format!("{}/kept-logs", self.cluster.descriptor.cluster_id))
    }

    fn build_kept_logs_path(&self, epoch: u32) -> Path {
        self.build_kept_logs_prefix().join(format!("{epoch:010}"))
    }

    /// Saves what `groups` keep. The caller has reserved `epoch`, and has not forced any replica into it.
    pub(super) async fn save_kept_logs(
        &self,
        epoch: u32,
        groups: &[GroupRecovery],
        reports: &Reports,
    ) -> Result<(), RecoveryError> {
        let build_log = |planned: &GroupRecovery| {
            let survivor = reports.get(&planned.survivor)?.get(&planned.group)?;
            let logs = reports
                .iter()
                .filter_map(|(node, replicas)| Some((*node, &replicas.get(&planned.group)?.evidence)));
            let logs: Vec<_> = logs.collect();
            Some((planned.group, KeptLog::new(&survivor.evidence, planned.committed_index, &logs)))
        };
        let content = FORMAT.encode(&groups.iter().filter_map(build_log).collect::<KeptLogs>());
        self.create_object_if_absent(&self.build_kept_logs_path(epoch), content.into()).await
    }

    /// Returns the logs of all earlier recoveries.
    pub(super) async fn load_kept_logs(&self) -> Result<Vec<KeptLogs>, RecoveryError> {
        let (store, prefix) = (&self.node.environment.object_store, self.build_kept_logs_prefix());
        let objects: Vec<_> =
            retry_with_limit(|| call_store(store.list(Some(&prefix)).try_collect())).await?;
        // Other programs may have written objects here.
        let is_own_path = |path: &&Path| {
            let epoch = path.filename().and_then(|name| name.parse().ok());
            epoch.is_some_and(|epoch| **path == self.build_kept_logs_path(epoch))
        };
        let paths = objects.iter().map(|object| &object.location).filter(is_own_path);
        try_join_all(paths.map(|path| async move {
            let content = retry_with_limit(|| call_store(async { store.get(path).await?.bytes().await }));
            decode_kept_logs(&content.await?)
                .map_err(|cause| RecoveryError::from_store(format!("cannot use {path}: {cause}")))
        }))
        .await
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::{GroupId, LogIndex, LogPosition};

    use super::*;

    #[test]
    fn decode_last_term_of_each_format() {
        let term_ends = vec![LogPosition { term: Term(2), index: LogIndex(5) }];
        let log = KeptLog {
            term_ends: term_ends.clone(),
            last_term: Term(3),
            current_replicas: Default::default(),
        };
        let content = FORMAT.encode(&KeptLogs::from([(GroupId(7), log)]));
        let earlier_content =
            FORMAT_1.encode(&std::collections::BTreeMap::from([(GroupId(7), (&term_ends,))]));
        for (content, expected_term) in [(earlier_content, u64::MAX), (content, 3)] {
            let log = &decode_kept_logs(&content).unwrap()[&GroupId(7)];
            assert_eq!((&log.term_ends, log.last_term), (&term_ends, Term(expected_term)));
        }
    }
}
