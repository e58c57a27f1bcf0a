//! Hands the trust of a cleanly stopped data directory to exactly one later process, on any machine.
//!
//! The stopping node saves its last WAL position in the file `clean-stop`. While that file exists, the
//! freshness marker can reveal a rollback but verifies nothing. Instead, the one process that creates the
//! position's object under `<cluster ID>/claims/` is verified. Any other rejoins as after a reboot.
//!
//! The object holds the ID of the freshness marker, so a later process with that marker resumes an interrupted
//! start. Once a start has written to the WAL, the marker shows every other copy of the directory as rolled back.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::select_ok;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};
use tailwater_placement::ClusterDescriptor;
use tailwater_replication::encode_empty_batch;
use tailwater_storage::{Disk, FileFormat, WalPosition, WalQueue, WalRecovery, WalWriter};
use tailwater_types::{Bytes, Priority, RunId, Trust};
use tokio::time::{sleep, timeout};

use crate::NodeError;
use crate::cluster::{ClusterView, retry_request};
use crate::control::ControlRequest;
use crate::local_node::LocalNode;
use crate::run_history::{OUTDATED_PATH, PositionRecords, RunHistory};
use crate::store_binding::StoreBinding;
use crate::wal::SharedWal;

const PATH: &str = "clean-stop";
/// Has a line with the name and the token of each attempt of this directory to claim its last stop.
const ATTEMPTS_PATH: &str = "claim-attempts";
/// The claim with which a stopping node checks the object store. Its content does not matter.
const PROBE_NAME: &str = "probe";
const FORMAT: FileFormat = FileFormat { magic: *b"TWCS", version: 1, corruption_message: "it is damaged" };
/// Limit on the check of the object store, and again on the disk writes, of a stopping node.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// Startup waits this long for the object store, and then continues unverified if it can rejoin.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_MESSAGE: &str = "not starting until the object store or every other voter answers";

/// Until the last WAL frame is durable, `position.sequence` is zero. Earlier releases saved `None` instead.
#[derive(Debug, Serialize, Deserialize)]
struct StopRecord {
    position: WalPosition,
    /// A claim in any other store, such as a copy of the bucket, would not be exclusive.
    store_address: (String, Option<String>),
}

/// The result of [`crate::JoinedNode::run_startup_checks`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StopClaim {
    /// The data directory records no clean stop.
    Absent,
    /// This process is the only successor of the process that stopped at this position.
    Won(WalPosition),
    /// Another process has claimed the stop.
    Lost,
    /// Another process may still claim the stop.
    Failed,
}

impl StopClaim {
    /// Returns the trust of a data directory whose WAL recovery had `outcome`.
    pub(crate) fn decide_trust(self, outcome: &WalRecovery) -> Trust {
        match self {
            Self::Absent => outcome.trust,
            // An interrupted stop or start leaves a WAL that ends after `position`.
            Self::Won(_) if outcome.trust == Trust::Verified => Trust::Verified,
            Self::Won(position) if position == outcome.tip && outcome.trust != Trust::Lost => Trust::Verified,
            Self::Won(_) | Self::Lost | Self::Failed => outcome.trust.max(Trust::Unverified),
        }
    }
}

#[derive(Debug, thiserror::Error)]
enum ClaimError {
    #[error("{0}")]
    Unavailable(String),
    #[error("the object store does not enforce create-only PUTs")]
    NotEnforced,
    #[error("another process has created {0}")]
    Taken(Path, Bytes),
    #[error("the bucket has a WAL position that this directory lacks")]
    Outdated,
}

fn normalize_store_address(url: &str, endpoint: Option<&str>) -> (String, Option<String>) {
    let normalize = |text: &str| text.trim_end_matches('/').to_owned();
    (normalize(url), endpoint.map(normalize))
}

fn decode_stop_position(content: &[u8], url: &str, endpoint: Option<&str>) -> Result<WalPosition, String> {
    let record: Option<StopRecord> =
        FORMAT.decode(content).map_err(|cause| format!("cannot use the file `clean-stop`: {cause}"))?;
    let StopRecord { position, store_address } = record.ok_or("the stop was interrupted")?;
    if store_address != normalize_store_address(url, endpoint) {
        return Err(format!("object_store.url and object_store.endpoint were {store_address:?} at the stop"));
    }
    Ok(position)
}

/// Call it once a WAL frame of this run has recorded the trust. A rename saves a lost `claim` even on a full disk.
pub(crate) fn remove_stop_record(disk: &dyn Disk, claim: StopClaim) -> Result<(), NodeError> {
    let result = match claim {
        StopClaim::Lost => disk.rename_file(PATH, OUTDATED_PATH),
        _ => disk.remove_file(PATH),
    };
    let result = result.and_then(|()| disk.sync_directory(""));
    result.map_err(NodeError::wrap_io_error("remove the file `clean-stop`"))
}

/// The frame between the two writes moves the marker past every state of the directory that lacks the file.
/// The first record names no frame, so its claim verifies the directory only together with the marker.
fn save_stop_record(
    disk: &dyn Disk,
    queue: &WalQueue,
    writer: &mut WalWriter,
    run_id: RunId,
    store_address: (String, Option<String>),
) -> io::Result<()> {
    let mut record = StopRecord { position: WalPosition { sequence: 0, run_id }, store_address };
    disk.replace_file(PATH, &FORMAT.encode(&Some(&record)))?;
    let sequence = queue.submit(&encode_empty_batch());
    while writer.get_synced_position().sequence < sequence {
        writer.write_pending()?;
    }
    record.position = writer.get_synced_position();
    disk.replace_file(PATH, &FORMAT.encode(&Some(record)))
}

/// Tells the token of another claimant from a damaged response. A token has its ID twice, and once in earlier releases.
fn is_other_token(content: &[u8], own_token: &str) -> bool {
    let (id, remainder) = content.split_at_checked(2 * size_of::<RunId>()).unwrap_or_default();
    !own_token.as_bytes().starts_with(id)
        && (remainder.is_empty() || remainder.strip_prefix(b" ") == Some(id))
}

/// Saves an attempt to create the claim `name` with `token`, and returns the tokens of all such attempts.
fn record_attempt(disk: &dyn Disk, name: &str, token: &str) -> io::Result<BTreeSet<String>> {
    let (content, prefix) = (disk.read_file(ATTEMPTS_PATH)?.unwrap_or_default(), format!("{name} "));
    let mut tokens: BTreeSet<_> = String::from_utf8_lossy(&content)
        .lines()
        .filter_map(|line| line.strip_prefix(&prefix))
        .map(String::from)
        .collect();
    tokens.insert(token.into());
    let lines: String = tokens.iter().map(|token| format!("{prefix}{token}\n")).collect();
    match disk.replace_file(ATTEMPTS_PATH, lines.as_bytes()) {
        // Without the file, the claim only counts as another directory's after a reboot during this start.
        Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error),
        _ => Ok(tokens),
    }
}

/// Records and claims clean stops.
pub(crate) struct StopClaims {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    binding: Arc<StoreBinding>,
    position_records: Arc<PositionRecords>,
    /// Set by the first PUT of a claim or by [`Self::cancel_claim`], whichever is first.
    is_cancelled: OnceLock<bool>,
}

impl StopClaims {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        binding: &Arc<StoreBinding>,
        position_records: &Arc<PositionRecords>,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            binding: binding.clone(),
            position_records: position_records.clone(),
            is_cancelled: OnceLock::new(),
        }
    }

    /// Keeps this process from starting a claim. Returns false if it has started one.
    pub(crate) fn cancel_claim(&self) -> bool {
        *self.is_cancelled.get_or_init(|| true)
    }

    /// A sole voter verifies itself, but it inherits its serving permit only if it wins the claim.
    /// Returns whether the object store has answered.
    pub(crate) async fn record_clean_stop(&self, wal: &SharedWal, url: &str, endpoint: Option<&str>) -> bool {
        // The store refuses at least one of two concurrent PUTs, so even the first probe takes one round trip.
        let probes = [(); 2].map(|()| Box::pin(self.create_claim(PROBE_NAME, "", STOP_TIMEOUT)));
        if let Err(cause) = select_ok(probes).await {
            tracing::warn!(%cause, "recording no clean stop; only the freshness marker can verify this disk");
            return false;
        }
        let (disk, queue) = (self.node.environment.disk.clone(), wal.queue.clone());
        let (run_id, store_address) = (self.node.environment.run_id, normalize_store_address(url, endpoint));
        let (sender, receiver) = oneshot::channel();
        wal.close_writer(move |writer| {
            match save_stop_record(&*disk, &queue, writer, run_id, store_address) {
                Ok(()) => tracing::info!("recorded a clean stop"),
                Err(error) => tracing::warn!(%error, "cannot record a clean stop"),
            }
            sender.send(()).ok();
        });
        if timeout(STOP_TIMEOUT, receiver).await.is_err() {
            tracing::warn!("cannot record a clean stop: the WAL writer did not finish in {STOP_TIMEOUT:?}");
        }
        true
    }

    pub(crate) async fn claim_clean_stop(
        &self,
        url: &str,
        endpoint: Option<&str>,
        marker_id: RunId,
    ) -> Result<StopClaim, NodeError> {
        let disk = self.node.environment.disk.clone();
        let content =
            self.node.environment.executor.run(Priority::Checkpoint, move || disk.read_file(PATH)).await;
        let Some(content) = content.map_err(NodeError::wrap_io_error("read the file `clean-stop`"))? else {
            return Ok(StopClaim::Absent);
        };
        let position = match decode_stop_position(&content, url, endpoint) {
            Ok(position) => position,
            Err(cause) => {
                // The settings may be mistyped, and a run with the right ones could still claim the stop.
                while !self.binding.verify_catalog(CLAIM_TIMEOUT).await && !self.can_reach_all_voters().await
                {
                    tracing::warn!(cause, "{WAIT_MESSAGE}");
                    sleep(STOP_TIMEOUT).await;
                }
                tracing::warn!(cause, "cannot claim the clean stop; replicas must rejoin");
                return Ok(StopClaim::Failed);
            }
        };
        let name = format!("{}-{}", self.node.config.node_id, position.run_id);
        let (disk, token) = (self.node.environment.disk.clone(), format!("{marker_id} {marker_id}"));
        let attempt = (name.clone(), token.clone());
        let save_attempt = move || record_attempt(&*disk, &attempt.0, &attempt.1);
        let own_tokens = self.node.environment.executor.run(Priority::Checkpoint, save_attempt).await;
        let own_tokens = own_tokens.map_err(NodeError::wrap_io_error("update the file `claim-attempts`"))?;
        let disk = self.node.environment.disk.clone();
        let history = self
            .node
            .environment
            .executor
            .run(Priority::Checkpoint, move || RunHistory::load_earlier_runs(&*disk));
        let history = history.await.map_err(NodeError::wrap_io_error("read the file `runs`"))?;
        while let (Err(cause), _) | (_, Err(cause)) = futures::join!(
            self.create_claim(&name, &token, CLAIM_TIMEOUT),
            self.check_positions(&history, position.run_id)
        ) {
            if matches!(cause, ClaimError::Unavailable(_)) && !self.can_reach_all_voters().await {
                tracing::warn!(%cause, "{WAIT_MESSAGE}");
                continue;
            }
            tracing::warn!(%cause, "cannot claim the clean stop; replicas must rejoin");
            return Ok(match cause {
                ClaimError::Taken(_, content) if own_tokens.iter().all(|token| content != *token) => {
                    StopClaim::Lost
                }
                _ => StopClaim::Failed,
            });
        }
        Ok(StopClaim::Won(position))
    }

    /// A successor that could not reach the bucket has left the stop unclaimed. Its later positions reveal it.
    async fn check_positions(&self, history: &RunHistory, stopped_run_id: RunId) -> Result<(), ClaimError> {
        let listing = retry_request(|| {
            self.position_records.list_published_positions(self.node.config.node_id, CLAIM_TIMEOUT)
        });
        let records = (timeout(CLAIM_TIMEOUT, listing).await)
            .map_err(|_| ClaimError::Unavailable(format!("cannot list `positions/` in {CLAIM_TIMEOUT:?}")))?;
        match records.iter().any(|record| history.lacks_position(stopped_run_id, record.position)) {
            true => Err(ClaimError::Outdated),
            false => Ok(()),
        }
    }

    /// Giving up a claim is final, and a rejoin may need every other voter.
    async fn can_reach_all_voters(&self) -> bool {
        let addresses = self.cluster.list_replication_peers();
        let results = self
            .node
            .call_nodes::<Option<ClusterDescriptor>>(&addresses, &ControlRequest::GetDescriptor)
            .await;
        results.iter().all(Result::is_ok)
    }

    /// Succeeds once the store has refused to replace the claim `name`, and the claim holds `token`.
    ///
    /// That resolves an ambiguous PUT, and proves that the store enforces create-only PUTs.
    async fn create_claim(&self, name: &str, token: &str, max_duration: Duration) -> Result<(), ClaimError> {
        let cluster_id = self.cluster.descriptor.cluster_id;
        let (store, path) =
            (&self.node.environment.object_store, Path::from(format!("{cluster_id}/claims/{name}")));
        let mut cause = format!("the object store did not answer in {max_duration:?}");
        let create_and_read = async {
            let mut is_created = false;
            while !self.binding.verify_catalog(max_duration).await || *self.is_cancelled.get_or_init(|| false)
            {
                sleep(RETRY_INTERVAL).await;
            }
            loop {
                let result =
                    match store.put_opts(&path, token.to_owned().into(), PutMode::Create.into()).await {
                        Ok(_) if std::mem::replace(&mut is_created, true) => {
                            return Err(ClaimError::NotEnforced);
                        }
                        Ok(_) => continue,
                        Err(object_store::Error::AlreadyExists { .. }) if name == PROBE_NAME => return Ok(()),
                        Err(object_store::Error::AlreadyExists { .. }) => {
                            async { store.get(&path).await?.bytes().await }.await
                        }
                        Err(error) => Err(error),
                    };
                match result {
                    Ok(content) if content == token => return Ok(()),
                    Ok(content) if is_other_token(&content, token) => {
                        return Err(ClaimError::Taken(path, content));
                    }
                    Ok(_) => cause = format!("{path} is damaged"),
                    Err(error) => cause = error.to_string(),
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        timeout(max_duration, create_and_read).await.unwrap_or(Err(ClaimError::Unavailable(cause)))
    }
}
