//! The objects in `<cluster ID>/unconfirmed/`: the client operations that a recovery takes out of a log.
//!
//! The missing voters may have committed such an operation, or another one at its index. Applying it could
//! give an offset other bytes, and dropping it could destroy the last copy of acknowledged ones. So it is
//! saved here first, and a survivor refuses the recovery if its log has changed since.
//!
//! An object's name identifies its log entries, and so its content. A repeated run finds it present.

use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use serde_json::json;
use tailwater_replication::UncommittedPage;
use tailwater_storage::FileFormat;
use tailwater_tiering::{TieringContext, retry_with_limit};
use tailwater_types::{
    Append, CloseReason, Create, ForkStep, GroupId, IncarnationCondition, LogIndex, LogPosition, MediaType,
    Mutation, NodeId, Operation, StreamCommand,
};

use super::record::call_store;
use super::{ForcedRecovery, RecoveryError, RecoveryRecords};
use crate::control::{ControlRequest, UncommittedRequest};
use crate::recovery_plan::{GroupRecovery, Reports};
use crate::worker_request::WorkerRequest;

const FORMAT: FileFormat = FileFormat { magic: *b"TWUC", version: 1, corruption_message: "it is damaged" };
const MAX_CONCURRENT_GROUPS: usize = 16;

/// Returns the line that `cluster recover --export` prints for `command`.
fn format_operation(group: GroupId, position: LogPosition, command: &StreamCommand) -> String {
    let format_close = |close: &Option<CloseReason>| close.map(|reason| format!("{reason:?}").to_lowercase());
    let format_create = |create: &Create| {
        json!({
            "operation": "create",
            "content_type": create.content_type,
            "data": BASE64_STANDARD.encode(&create.data),
            "close": format_close(&create.close),
        })
    };
    let format_append = |append: &Append| {
        json!({
            "operation": "append",
            "content_type": append.media_type.as_ref().map(MediaType::as_str),
            "data": BASE64_STANDARD.encode(&append.data),
            "close": format_close(&append.close),
            "producer": append.producer,
        })
    };
    let mut line = match &command.operation {
        Operation::Create(create) => format_create(create),
        Operation::Append(append) => format_append(append),
        Operation::Conditional(_, mutation) => {
            let mut line = match &**mutation {
                Mutation::Create(create) => format_create(create),
                Mutation::Append(append) => format_append(append),
                Mutation::Delete => json!({ "operation": "delete" }),
            };
            line["conditional"] = true.into();
            line
        }
        Operation::Delete => json!({ "operation": "delete" }),
        Operation::Trim(offset) => json!({ "operation": "trim", "offset": offset.to_string() }),
        Operation::Fork(step) => match &**step {
            ForkStep::Copy { data, .. }
            | ForkStep::Complete { data, .. }
            | ForkStep::Publish { data, .. } => {
                json!({ "operation": "fork", "data": BASE64_STANDARD.encode(data) })
            }
            ForkStep::Remove(_) => json!({ "operation": "delete" }),
            _ => json!({ "operation": "fork" }),
        },
        Operation::CheckTimer => json!({ "operation": "timeout" }),
        Operation::Feed(_) => json!({ "operation": "feed" }),
        Operation::FenceProducer(fence) => json!({ "operation": "fence", "producer": fence }),
        Operation::Barrier(index) => json!({ "operation": "barrier", "barrier_index": index }),
        Operation::ProducerKeepAlive(identity) => json!({ "operation": "keep_alive", "producer": identity }),
        Operation::ClaimEpoch(identity, _) => json!({ "operation": "keep_alive", "producer": identity }),
        Operation::UpdateMetadata(update) | Operation::UpdateMetadataOnce(update, _) => {
            json!({ "operation": "patch", "metadata": update })
        }
    };
    let client_condition = match command.condition {
        Some(IncarnationCondition::Equals(id) | IncarnationCondition::AtBarrier(id, _)) => {
            Some(("incarnation", id))
        }
        Some(IncarnationCondition::CreationToken(id) | IncarnationCondition::ShortHistoryToken(id)) => {
            Some(("creation_token", id))
        }
        Some(IncarnationCondition::NotRemovedAfter(_)) | None => None,
    };
    if let Some((field, id)) = client_condition {
        (line[field], line["conditional"]) = (id.0.to_string().into(), true.into());
    }
    line["stream"] = command.name.as_str().into();
    line["entry"] = format!("{group}-{}-{}", position.term, position.index).into();
    line["request"] = command.session.map(|tag| format!("{:x}-{}", tag.session_id, tag.sequence)).into();
    line.as_object_mut().expect("the line is an object").retain(|_, value| !value.is_null());
    format!("{line}\n")
}

impl RecoveryRecords {
    fn build_unconfirmed_prefix(&self) -> Path {
        Path::from(format!("{}/unconfirmed", self.cluster.descriptor.cluster_id))
    }

    /// Returns the names of the objects with unconfirmed operations, ordered by group and log index.
    pub(crate) async fn list_unconfirmed_objects(&self) -> Result<Vec<String>, RecoveryError> {
        let (store, prefix) = (&self.node.environment.object_store, self.build_unconfirmed_prefix());
        let objects: Vec<_> =
            retry_with_limit(|| call_store(store.list(Some(&prefix)).try_collect())).await?;
        // Other programs may have written objects here.
        let is_own_name =
            |name: &&str| name.split('-').map(|text| u64::from_str_radix(text, 16).is_ok()).eq([true; 4]);
        let names = objects.iter().filter_map(|object| object.location.filename()).filter(is_own_name);
        let mut names: Vec<_> = names.map(String::from).collect();
        names.sort_unstable();
        Ok(names)
    }

    /// Returns the operations in the object `name`, as one JSON object for each line.
    pub(crate) async fn read_unconfirmed_object(&self, name: &str) -> Result<Option<String>, RecoveryError> {
        let path = self.build_unconfirmed_prefix().join(name);
        let content = retry_with_limit(|| {
            call_store(async {
                match self.node.environment.object_store.get(&path).await {
                    Err(object_store::Error::NotFound { .. }) => Ok(None),
                    result => result?.bytes().await.map(Some),
                }
            })
        });
        (content.await?.map(|content| FORMAT.decode(&content)).transpose())
            .map_err(|cause| RecoveryError::from_store(format!("cannot use {path}: {cause}")))
    }

    /// Applies `tiering.accepted_epoch` if a recovery of this cluster has printed it. Deletes all saved operations if
    /// that was the last recovery.
    pub(super) async fn apply_accepted_epoch(&self, tiering: &TieringContext) -> Result<(), RecoveryError> {
        let setting = self.node.config.lifecycle.accepted_epoch;
        let accepted_epoch = setting.saturating_sub(tiering.count_inherited_epochs());
        if accepted_epoch == 0 {
            return Ok(());
        }
        // A recovery reserves its epoch before it saves anything, so the record must be read second.
        let names = self.list_unconfirmed_objects().await?;
        let last_epoch = self.load_recovery_record().await?.last_epoch;
        if accepted_epoch > last_epoch {
            tracing::error!("ignoring tiering.accepted_epoch={setting}: no recovery has printed that epoch");
            return Ok(());
        }
        tiering.set_accepted_epoch(accepted_epoch);
        if accepted_epoch == last_epoch {
            for name in names {
                let path = self.build_unconfirmed_prefix().join(name);
                call_store(self.node.environment.object_store.delete(&path)).await?;
            }
        }
        Ok(())
    }
}

impl ForcedRecovery {
    /// Saves what forcing `groups` would drop, and moves each `last_entry` to the end of what is saved.
    pub(super) async fn save_unconfirmed_operations(
        &self,
        groups: Vec<&mut GroupRecovery>,
        reports: &Reports,
    ) -> Result<(), RecoveryError> {
        let saves: Vec<_> = groups.into_iter().map(|planned| self.save_group(planned, reports)).collect();
        stream::iter(saves).buffer_unordered(MAX_CONCURRENT_GROUPS).try_collect().await
    }

    async fn save_group(&self, planned: &mut GroupRecovery, reports: &Reports) -> Result<(), RecoveryError> {
        let Some(committed_index) = planned.committed_index else { return Ok(()) };
        for (node, replica) in planned.list_distinct_logs(reports) {
            let last_saved = match replica.uncommitted.operation_count {
                0 => replica.last,
                _ => self.save_log_suffix(node, planned.group, committed_index, replica.last).await?,
            };
            if node == planned.survivor {
                planned.last_entry = planned.last_entry.max(last_saved);
            }
        }
        Ok(())
    }

    /// Saves the log of `node_id` from `after_index` through at least `last`. Returns the last saved entry.
    async fn save_log_suffix(
        &self,
        node_id: NodeId,
        group: GroupId,
        mut after_index: LogIndex,
        last: LogPosition,
    ) -> Result<LogPosition, RecoveryError> {
        loop {
            let request = UncommittedRequest {
                cluster_id: self.cluster.descriptor.cluster_id,
                node_id,
                group,
                after_index,
            };
            // With another last term, a leader may have replaced the entries of earlier pages.
            let page =
                self.fetch_uncommitted_page(request).await.filter(|page| page.last_log_term == last.term);
            let page = page.ok_or(RecoveryError::LogUnavailable(node_id, group))?;
            if !page.operations.is_empty() {
                let lines: String = (page.operations.iter())
                    .map(|(position, command)| format_operation(group, *position, command))
                    .collect();
                let LogPosition { term, index } = page.end;
                let name = format!("{:010}-{:016x}-{:016x}-{:016x}", group.0, after_index.0, index.0, term.0);
                let path = self.recovery_records.build_unconfirmed_prefix().join(name);
                self.recovery_records.create_object_if_absent(&path, FORMAT.encode(&lines).into()).await?;
            }
            if page.end.index >= last.index || page.end.index <= after_index {
                return Ok(page.end);
            }
            after_index = page.end.index;
        }
    }

    async fn fetch_uncommitted_page(&self, request: UncommittedRequest) -> Option<UncommittedPage> {
        if request.node_id == self.node.config.node_id {
            return self.handle_uncommitted_request(request).await;
        }
        let address = self.node.addresses.find_address(request.node_id)?;
        self.node.call_node(&address, &ControlRequest::ReadUncommitted(request)).await.ok()?
    }

    pub(crate) async fn handle_uncommitted_request(
        &self,
        request: UncommittedRequest,
    ) -> Option<UncommittedPage> {
        let UncommittedRequest { group, after_index, .. } = request;
        self.node
            .workers
            .call_owner(group, |sender| WorkerRequest::ReadUncommittedPage(group, after_index, sender))
            .await
    }
}

#[cfg(test)]
mod tests {
    use tailwater_types::{StreamId, StreamName};

    use super::*;

    #[test]
    fn export_incarnation_conditions() {
        for (condition, field) in [
            (IncarnationCondition::Equals(StreamId(7)), "incarnation"),
            (IncarnationCondition::CreationToken(StreamId(7)), "creation_token"),
        ] {
            let (name, condition) = (StreamName::parse("chat").unwrap(), Some(condition));
            let command = StreamCommand { name, session: None, condition, operation: Operation::Delete };
            let line = format_operation(GroupId(0), LogPosition::default(), &command);
            let line: serde_json::Value = serde_json::from_str(&line).unwrap();
            assert_eq!((&line[field], &line["conditional"]), (&"7".into(), &true.into()));
        }
    }
}
