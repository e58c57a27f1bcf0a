//! Answers each [`ControlRequest`] as the node's current phase allows.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tailwater_placement::MemberChangeError;
use tailwater_tiering::find_catalog;
use tailwater_types::{Bytes, codec};

use crate::Node;
use crate::cluster_status::StatusReport;
use crate::control::ControlRequest;
use crate::forced_recovery::RecoveryResponse;
use crate::ownership::ServingPermit;
use crate::worker_request::WorkerRequest;

/// Below the timeout of a control call.
const PEER_CATALOG_TIMEOUT: Duration = Duration::from_millis(1800);

impl Node {
    /// Answers a request that another node made through its [`crate::ControlTransport`].
    pub async fn handle_control_request(self: &Arc<Self>, request: &[u8]) -> Result<Bytes, String> {
        let (local, running, joined) = (&self.local, self.get_running(), self.get_joined());
        let (running, cluster) = (running.as_deref(), joined.as_ref().map(|joined| &*joined.cluster));
        let own_cluster_id = cluster.map(|cluster| cluster.descriptor.cluster_id);
        let find_cluster = |cluster_id| cluster.filter(|_| own_cluster_id == Some(cluster_id));
        let find_running = |cluster_id| running.filter(|_| own_cluster_id == Some(cluster_id));
        let find_addressee =
            |cluster_id, node| find_running(cluster_id).filter(|_| local.config.node_id == node);
        let response = match ControlRequest::decode(request, local.versions.get_accepted_range())? {
            ControlRequest::GetVersions => codec::encode(&local.build_version_report(own_cluster_id)),
            ControlRequest::CommitVersion(commit) => codec::encode(&match find_running(commit.cluster_id) {
                Some(running) => running.commit_version(commit).await,
                None => false,
            }),
            ControlRequest::Introduce(introduction) => {
                if own_cluster_id.is_none() && introduction.cluster_id.is_none() {
                    self.prepare_founding().await.map_err(|error| error.to_string())?;
                }
                let sender = &introduction.node;
                let is_duplicate = running.is_some_and(|running| {
                    running.shared.active_runs.has_other_active_run(sender.id, sender.run_id)
                });
                cluster.filter(|_| !is_duplicate).inspect(|cluster| cluster.record_address(&introduction));
                codec::encode(&local.build_introduction(own_cluster_id))
            }
            ControlRequest::GetDescriptor => codec::encode(&self.get_descriptor()),
            ControlRequest::Join { descriptor, requires_initial_voter, cluster_version } => {
                if requires_initial_voter && !local.is_initial_voter_of(&descriptor) {
                    return Err(format!("node {} restarted during initialization", local.config.node_id));
                }
                let result = self.join_cluster(descriptor, cluster_version, None).await;
                codec::encode(&result.map_err(|error| error.to_string())?)
            }
            ControlRequest::FindCatalog(cluster_id) => codec::encode(
                &find_catalog(&*local.environment.object_store, cluster_id, PEER_CATALOG_TIMEOUT).await,
            ),
            ControlRequest::FindObject { cluster_id, group, object } => {
                codec::encode(&match find_running(cluster_id) {
                    Some(running) => running.store_monitor.find_object_for_peer(group, object).await,
                    None => None,
                })
            }
            ControlRequest::FindCachedTable { cluster_id, group, key } => codec::encode(
                &find_running(cluster_id).map(|running| running.shared.tiering.has_cached_table(group, key)),
            ),
            ControlRequest::RepairObjects { cluster_id, group, objects } => {
                if let Some(running) = find_running(cluster_id) {
                    running.shared.tiering.queue_delegated_repairs(group, &objects);
                }
                codec::encode(&())
            }
            ControlRequest::ClaimBucket { cluster_id, node, request } => codec::encode(
                &find_addressee(cluster_id, node)
                    .and_then(|running| running.ownership_service.poll_claim(request)),
            ),
            ControlRequest::ProbeStore(failed_range) => codec::encode(&match running {
                Some(running) => running.store_monitor.probe_store_for_peer(failed_range).await,
                None => crate::store_access::ProbeResult::Failed,
            }),
            ControlRequest::Recover(request) => codec::encode(&match running {
                _ if request.node_id != local.config.node_id
                    || own_cluster_id.is_some_and(|id| id != request.cluster_id) =>
                {
                    RecoveryResponse::WrongNode
                }
                Some(running) => running.forced_recovery.handle_recovery_request(request).await,
                None => RecoveryResponse::Starting,
            }),
            ControlRequest::ReadUncommitted(request) => {
                codec::encode(&match find_addressee(request.cluster_id, request.node_id) {
                    Some(running) => running.forced_recovery.handle_uncommitted_request(request).await,
                    None => None,
                })
            }
            ControlRequest::ReadManifest(request) => {
                codec::encode(&match find_addressee(request.cluster_id, request.node_id) {
                    Some(running) => {
                        running.shared.tiering.read_manifest_page(request.group, request.first_segment).await
                    }
                    None => None,
                })
            }
            ControlRequest::ScrubReplicas { cluster_id, node, progress } => {
                codec::encode(&match find_addressee(cluster_id, node) {
                    Some(running) => running.disk_monitor.scrub_for_recovery(progress).await,
                    None => None,
                })
            }
            ControlRequest::CheckOutdated(cluster_id) => codec::encode(
                &find_running(cluster_id).map(|running| running.ownership_service.build_directory_report()),
            ),
            ControlRequest::CheckRemainingEvidence(cluster_id) => {
                codec::encode(&match find_running(cluster_id) {
                    Some(running) => Some(running.directory_check.has_remaining_evidence().await),
                    None => None,
                })
            }
            ControlRequest::GetRecoveryIds(cluster_id) => {
                let joined = find_running(cluster_id).and(joined.as_ref());
                codec::encode(&joined.map(|joined| joined.recovery_records.get_recovery_ids()))
            }
            ControlRequest::GetRetention { cluster_id, retention_ms } => {
                codec::encode(&find_running(cluster_id).map(|running| {
                    running.retention.record_peer_retention(retention_ms);
                    running.retention.build_report()
                }))
            }
            ControlRequest::GetActiveRun { cluster_id, node, state } => {
                let active_runs = find_running(cluster_id).map(|running| &running.shared.active_runs);
                codec::encode(&active_runs.and_then(|active_runs| active_runs.answer_request(node, state)))
            }
            ControlRequest::GetObservedPosition { cluster_id, node, admission_version } => codec::encode(
                &find_cluster(cluster_id)
                    .and_then(|cluster| cluster.find_observed_position(node, admission_version))
                    .unwrap_or_default(),
            ),
            ControlRequest::ListGenerations { cluster_id, node } => {
                codec::encode(&match find_running(cluster_id) {
                    Some(running) => {
                        let entries = running.disk_trust.list_generations(vec![node]).await;
                        entries.into_iter().flat_map(|(_, members)| members).collect()
                    }
                    None => Vec::new(),
                })
            }
            ControlRequest::ListPeerGenerations { cluster_id, mut nodes } => {
                nodes.retain(|&node| node != local.config.node_id);
                codec::encode(&match find_running(cluster_id) {
                    Some(running) => running.disk_trust.list_generations(nodes).await,
                    None => Vec::new(),
                })
            }
            ControlRequest::ListTermReports { cluster_id, node } => {
                let build_request = |sender| WorkerRequest::ListTermReports(node, sender);
                // A superseded copy of the cluster has leaders too.
                let permit = joined.as_ref().map(|joined| joined.ownership.get_serving_permit());
                codec::encode(&match find_running(cluster_id)
                    .filter(|_| permit == Some(ServingPermit::Granted))
                {
                    Some(_) => local.workers.call_all(build_request).await.concat(),
                    None => Vec::new(),
                })
            }
            ControlRequest::TrustDisk { cluster_id, node, evidence } => {
                codec::encode(&match find_addressee(cluster_id, node) {
                    Some(running) => Some(running.disk_trust.trust_own_disk(evidence).await),
                    None => None,
                })
            }
            ControlRequest::WaiveDirectoryCheck(cluster_id) => {
                if let Some(running) = find_running(cluster_id) {
                    running.directory_check.waive_check().await;
                }
                Vec::new()
            }
            ControlRequest::EndStoreWait(cluster_id) => {
                codec::encode(&(own_cluster_id == Some(cluster_id) && self.end_store_wait()))
            }
            ControlRequest::SampleLoad(cluster_id) => {
                codec::encode(&match find_cluster(cluster_id).and(local.sample_load.get()) {
                    Some(sample_load) => Some(sample_load().await),
                    None => None,
                })
            }
            ControlRequest::GetReport => {
                let reporter = running.map(|running| &*running.reporter);
                codec::encode(&StatusReport::collect_report(local, cluster, reporter).await)
            }
            ControlRequest::GetCachedStatus(cluster_id) => {
                let joined = joined.as_ref().filter(|_| own_cluster_id == Some(cluster_id));
                let status = joined.and_then(|joined| joined.status_collector.build_cached_status());
                codec::encode(&serde_json::to_string(&status).map_err(|error| error.to_string())?)
            }
            ControlRequest::GetMapUpdate { cluster_id, base_version } => {
                let may_share_map =
                    joined.as_ref().is_some_and(|joined| joined.may_share_map.load(Ordering::Relaxed));
                let cluster = find_cluster(cluster_id).filter(|_| may_share_map);
                codec::encode(&cluster.map(|cluster| cluster.build_map_update(base_version)))
            }
            ControlRequest::ChangeMembers { cluster_id, change, may_forward } => {
                codec::encode(&match find_cluster(cluster_id) {
                    Some(cluster) => cluster.submit_member_change(change, may_forward).await,
                    None => Err(MemberChangeError::Unavailable),
                })
            }
        };
        Ok(response.into())
    }
}
