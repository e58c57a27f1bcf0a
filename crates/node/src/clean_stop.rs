//! Hands the trust of a cleanly stopped data directory to exactly one later process, on any machine.
//!
//! The stopping node saves its last WAL position in the file `clean-stop`. While that file exists, the
//! freshness marker can reveal a rollback but verifies nothing. Instead, the one process that creates the
//! position's object under `<cluster ID>/claims/` is verified. Any other rejoins as after a reboot.
//!
//! The object holds the ID of the freshness marker, so a later process with that marker resumes an interrupted
//! start. Once a start has written to the WAL, the marker shows every other copy of the directory as rolled back.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::io;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{Either, select, select_ok};
use futures::{FutureExt, TryFutureExt};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use tailwater_replication::encode_empty_batch;
use tailwater_storage::{Disk, WalPosition, WalQueue, WalWriter};
use tailwater_tiering::get_transfer_timeout;
use tailwater_trust::{ReplicaGenerations, StopClaim};
use tailwater_types::{Bytes, Priority, RunId};
use tokio::time::{sleep, timeout};

use crate::NodeError;
use crate::cluster::ClusterView;
use crate::control::ControlRequest;
use crate::fingerprint::{Fingerprints, load_fingerprint_record};
use crate::local_node::LocalNode;
use crate::ownership::service::DirectoryReport;
use crate::positions::PositionRecords;
use crate::retry::retry_request;
use crate::run_history::{OUTDATED_PATH, RunHistory};
use crate::stop_record::{FORMAT, Predecessors, StopRecord, decode_stop_record};
use crate::store_binding::StoreBinding;
use crate::wal::SharedWal;

const PATH: &str = "clean-stop";
/// Has a line with the name and the token of each attempt of this directory to claim its last stop.
const ATTEMPTS_PATH: &str = "claim-attempts";
/// The claim with which a stopping node checks the object store. Its content does not matter.
const PROBE_NAME: &str = "probe";
/// Limit on the check of the object store, and again on the disk writes, of a stopping node.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// Startup waits this long for the object store, and then continues unverified if it can rejoin.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_MESSAGE: &str =
    "not starting until the object store or every other voter answers, or `cluster resume` runs";

#[derive(Debug, thiserror::Error)]
enum CleanStopClaimError {
    #[error("{0}")]
    Unavailable(String),
    #[error("the object store does not enforce create-only PUTs")]
    NotEnforced,
    #[error("another process has created {0}")]
    Taken(Path, Bytes),
    #[error("the bucket has a WAL position that this directory lacks")]
    Outdated,
    #[error("the data directory is a copy, and the bucket may be one too")]
    CopiedBucket,
}

fn normalize_store_address(url: &str, endpoint: Option<&str>) -> (String, Option<String>) {
    let normalize = |text: &str| text.trim_end_matches('/').to_owned();
    (normalize(url), endpoint.map(normalize))
}

/// Returns whether `published` is of a directory that the one with `own` generations has replaced by a rejoin.
fn is_predecessor(published: &ReplicaGenerations, own: &ReplicaGenerations) -> bool {
    let orderings: BTreeSet<_> =
        published.iter().filter_map(|(group, generation)| Some(generation.cmp(own.get(group)?))).collect();
    orderings.contains(&Ordering::Less) && !orderings.contains(&Ordering::Greater)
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
    predecessors: &Predecessors,
) -> io::Result<()> {
    let mut record = StopRecord { position: WalPosition { sequence: 0, run_id }, store_address };
    disk.replace_file(PATH, &FORMAT.encode(&(&record, predecessors)))?;
    let sequence = queue.submit(&encode_empty_batch());
    while writer.get_synced_position().sequence < sequence {
        writer.write_pending()?;
    }
    record.position = writer.get_synced_position();
    disk.replace_file(PATH, &FORMAT.encode(&(record, predecessors)))
}

/// Tells the token of another claimant from a damaged response. A token has its ID twice, and once in earlier releases.
fn is_other_token(content: &[u8], own_token: &str) -> bool {
    let (id, remainder) = content.split_at_checked(2 * size_of::<RunId>()).unwrap_or_default();
    !own_token.as_bytes().starts_with(id)
        && (remainder.is_empty() || remainder.strip_prefix(b" ") == Some(id))
}

/// Returns the path of the empty file that records an attempt on a full disk. `token` may come from the bucket.
fn format_attempt_path(name: &str, token: &[u8]) -> String {
    let digits = token.iter().take(2 * size_of::<RunId>()).filter(|byte| byte.is_ascii_hexdigit());
    format!("{ATTEMPTS_PATH}-{name}-{}", digits.map(|&byte| char::from(byte)).collect::<String>())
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
    let result = disk.replace_file(ATTEMPTS_PATH, lines.as_bytes()).or_else(|error| match error.kind() {
        io::ErrorKind::StorageFull => disk.replace_file(&format_attempt_path(name, token.as_bytes()), &[]),
        _ => Err(error),
    });
    match result {
        // Without either file, the claim only counts as another directory's after a reboot during this start.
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
    fingerprints: Arc<Fingerprints>,
    /// Set by the first PUT of a claim or by [`Self::cancel_claim`], whichever is first.
    is_cancelled: OnceLock<bool>,
    /// Set by [`Self::end_store_wait`].
    is_resumed: OnceLock<()>,
    /// Why the last request to the object store has failed.
    last_error: Mutex<Option<String>>,
}

impl StopClaims {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        binding: &Arc<StoreBinding>,
        position_records: &Arc<PositionRecords>,
        fingerprints: &Arc<Fingerprints>,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            binding: binding.clone(),
            position_records: position_records.clone(),
            fingerprints: fingerprints.clone(),
            is_cancelled: OnceLock::new(),
            is_resumed: OnceLock::new(),
            last_error: Mutex::default(),
        }
    }

    /// For `cluster resume`: lets the node start unverified although neither the store nor every voter answers.
    pub(crate) fn end_store_wait(&self) {
        self.is_resumed.get_or_init(|| ());
    }

    /// Returns whether [`Self::end_store_wait`] was called.
    pub(crate) fn is_resumed(&self) -> bool {
        self.is_resumed.get().is_some()
    }

    /// Leaves the directory's clean stop to the next process. Returns false if there is none, or if this process has
    /// started to claim it.
    pub(crate) async fn cancel_claim(&self) -> bool {
        let record = self.access_disk("read the file `clean-stop`", |disk| disk.read_file(PATH)).await;
        !matches!(record, Ok(None)) && *self.is_cancelled.get_or_init(|| true)
    }

    /// Returns whether the store would accept a claim. After a timeout, also returns whether every other voter answers.
    async fn probe_store(&self) -> (Result<(), CleanStopClaimError>, bool) {
        // The store refuses at least one of two concurrent PUTs, so even the first probe takes one round trip.
        let probes = select_ok([(); 2].map(|()| Box::pin(self.create_claim(PROBE_NAME, ""))));
        let (probe, reports) = (pin!(timeout(STOP_TIMEOUT, probes)), pin!(self.collect_voter_reports()));
        let (result, do_voters_answer) = match select(probe, reports).await {
            Either::Left((result, _)) => (result, false),
            Either::Right((reports, probe)) => (probe.await, reports.iter().all(Option::is_some)),
        };
        let result = result.unwrap_or_else(|_| Err(self.build_timeout_error(STOP_TIMEOUT)));
        (result.map(drop), do_voters_answer)
    }

    /// A sole voter verifies itself, but it inherits its serving permit only if it wins the claim.
    /// Returns whether the object store has answered.
    pub(crate) async fn record_clean_stop(&self, wal: &SharedWal, url: &str, endpoint: Option<&str>) -> bool {
        // Without either list, every position that the directory lacks counts as a successor's.
        let generations = timeout(STOP_TIMEOUT, self.position_records.list_own_generations());
        let positions = timeout(STOP_TIMEOUT, self.position_records.list_own_positions());
        let stop_object = timeout(STOP_TIMEOUT, self.fingerprints.create_stop_object(&self.binding));
        let ((result, do_voters_answer), generations, positions, stop_object) =
            futures::join!(self.probe_store(), generations, positions, stop_object);
        let predecessors = Predecessors {
            generations: generations.unwrap_or_default(),
            positions: positions.ok().and_then(Result::ok).unwrap_or_default(),
        };
        match &result {
            Ok(()) => {}
            // The next run may lack the marker, and cannot rejoin beside a dead voter. It can wait for the store.
            Err(CleanStopClaimError::Unavailable(cause)) if !do_voters_answer => {
                tracing::warn!(
                    cause,
                    "another voter does not answer, so the next start needs the object store"
                );
            }
            Err(cause) => {
                tracing::warn!(%cause, "recording no clean stop; only the freshness marker can verify this disk");
                return false;
            }
        }
        let (disk, queue) = (self.node.environment.disk.clone(), wal.queue.clone());
        let (run_id, store_address) = (self.node.environment.run_id, normalize_store_address(url, endpoint));
        let (sender, receiver) = oneshot::channel();
        let fingerprints = self.fingerprints.clone();
        wal.close_writer(move |writer| {
            match save_stop_record(&*disk, &queue, writer, run_id, store_address, &predecessors) {
                Ok(()) => tracing::info!("recorded a clean stop"),
                Err(error) => tracing::warn!(%error, "cannot record a clean stop"),
            }
            fingerprints.save_record(|record| record.stop_object = stop_object.ok().flatten());
            sender.send(()).ok();
        });
        if timeout(STOP_TIMEOUT, receiver).await.is_err() {
            tracing::warn!("cannot record a clean stop: the WAL writer did not finish in {STOP_TIMEOUT:?}");
        }
        result.is_ok()
    }

    pub(crate) async fn claim_clean_stop(
        &self,
        url: &str,
        endpoint: Option<&str>,
        marker_id: RunId,
    ) -> Result<StopClaim, NodeError> {
        let Some(content) =
            self.access_disk("read the file `clean-stop`", |disk| disk.read_file(PATH)).await?
        else {
            return Ok(StopClaim::Absent);
        };
        let (fingerprint_record, is_copy) =
            self.access_disk("read the file `fingerprint`", load_fingerprint_record).await?;
        let (position, predecessors) = match decode_stop_record(&content) {
            Some((record, predecessors))
                if record.store_address == normalize_store_address(url, endpoint) =>
            {
                (record.position, predecessors)
            }
            result => {
                let record = result.map(|(record, _)| record);
                let cause = record.as_ref().map_or("the file `clean-stop` is unusable".into(), |record| {
                    format!(
                        "object_store.url and object_store.endpoint were {:?} at the stop",
                        record.store_address
                    )
                });
                // The settings may be mistyped, and a run with the right ones could still claim the stop.
                while !self.binding.verify_catalog(CLAIM_TIMEOUT).await && !self.can_rejoin(is_copy).await {
                    tracing::warn!(cause, "{WAIT_MESSAGE}");
                    sleep(STOP_TIMEOUT).await;
                }
                tracing::warn!(cause, "cannot claim the clean stop; replicas must rejoin");
                return Ok(
                    record.map_or(StopClaim::Failed, |record| StopClaim::Inconclusive(record.position))
                );
            }
        };
        let name = format!("{}-{}", self.node.config.node_id, position.run_id);
        let token = format!("{marker_id} {marker_id}");
        let attempt = (name.clone(), token.clone());
        let own_tokens = self
            .access_disk("update the file `claim-attempts`", move |disk| {
                record_attempt(disk, &attempt.0, &attempt.1)
            })
            .await?;
        let history = self.access_disk("read the file `runs`", RunHistory::load_earlier_runs).await?;
        // An original directory is the latest one whatever has happened to the bucket, unless a claim shows another.
        let check_bucket = async {
            let expected = fingerprint_record.stop_object;
            let is_exclusive = !is_copy
                || (expected.is_some()
                    && self.fingerprints.read_stop_object(position.run_id).await == expected);
            is_exclusive.then_some(()).ok_or(CleanStopClaimError::CopiedBucket)
        };
        // The requests continue while the node looks for voters, so that a slow store only delays the claim.
        // A lost claim takes precedence over the results of the checks.
        let claim = futures::future::try_join3(
            self.create_claim(&name, &token),
            self.check_positions(&history, position.run_id, &predecessors).map(Ok),
            check_bucket.map(Ok),
        );
        let result = tokio::select! {
            biased;
            result = claim => result.and_then(|((), position_result, bucket_result)| position_result.and(bucket_result)),
            cause = self.wait_for_claim_timeout(is_copy) => Err(cause),
        };
        let Err(cause) = result else { return Ok(StopClaim::Won(position)) };
        tracing::warn!(%cause, "cannot claim the clean stop; replicas must rejoin");
        Ok(match cause {
            CleanStopClaimError::Taken(_, content) if own_tokens.iter().all(|token| content != *token) => {
                let path = format_attempt_path(&name, &content);
                let attempt = self
                    .access_disk("read a file `claim-attempts-*`", move |disk| disk.read_file(&path))
                    .await?;
                if attempt.is_some() { StopClaim::Failed } else { StopClaim::Lost }
            }
            CleanStopClaimError::CopiedBucket | CleanStopClaimError::NotEnforced => {
                StopClaim::Inconclusive(position)
            }
            _ => StopClaim::Failed,
        })
    }

    /// Runs `access` on the executor. `operation` describes it in an error.
    async fn access_disk<T: Send + 'static>(
        &self,
        operation: &'static str,
        access: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> Result<T, NodeError> {
        let disk = self.node.environment.disk.clone();
        let result = self.node.environment.executor.run(Priority::Checkpoint, move || access(&*disk)).await;
        result.map_err(NodeError::wrap_io_error(operation))
    }

    fn build_timeout_error(&self, duration: Duration) -> CleanStopClaimError {
        let describe_timeout = || format!("the object store did not answer in {duration:?}");
        CleanStopClaimError::Unavailable(self.last_error.lock().take().unwrap_or_else(describe_timeout))
    }

    /// Returns after the first multiple of [`CLAIM_TIMEOUT`] at which the node can rejoin instead.
    async fn wait_for_claim_timeout(&self, is_copy: bool) -> CleanStopClaimError {
        loop {
            sleep(CLAIM_TIMEOUT).await;
            let cause = self.build_timeout_error(CLAIM_TIMEOUT);
            if self.can_rejoin(is_copy).await {
                return cause;
            }
            tracing::warn!(%cause, "{WAIT_MESSAGE}");
        }
    }

    /// A successor that could not reach the bucket has left the stop unclaimed. Its later positions reveal it.
    /// The bucket may also still have positions of a directory that this one has replaced. Waits until it answers.
    async fn check_positions(
        &self,
        history: &RunHistory,
        stopped_run_id: RunId,
        Predecessors { generations, positions }: &Predecessors,
    ) -> Result<(), CleanStopClaimError> {
        let (node_id, request_timeout) = (self.node.config.node_id, get_transfer_timeout(0));
        let find_successor = || async move {
            for record in self.position_records.list_published_positions(node_id, request_timeout).await? {
                if history.lacks_position(stopped_run_id, record.position) {
                    if !positions.contains(&record.position) {
                        return Ok(true);
                    }
                    let request = self.position_records.load_record_generations(&record);
                    let published =
                        timeout(request_timeout, request).await.map_err(|error| error.to_string())??;
                    if !published.is_some_and(|published| is_predecessor(&published, generations)) {
                        return Ok(true);
                    }
                }
            }
            Ok::<_, String>(false)
        };
        let save_error =
            |error: &String| *self.last_error.lock() = Some(format!("cannot check `positions/`: {error}"));
        match retry_request(|| find_successor().inspect_err(save_error)).await {
            true => Err(CleanStopClaimError::Outdated),
            false => Ok(()),
        }
    }

    /// Giving up a claim is final, and a rejoin may need every other voter. A copy is then lost, so it needs voters
    /// that have finished their own start.
    async fn can_rejoin(&self, is_copy: bool) -> bool {
        let reports = self.collect_voter_reports().await;
        match is_copy {
            true => !reports.is_empty() && reports.iter().all(|report| matches!(report, Some(Some(_)))),
            false => reports.iter().all(Option::is_some) || self.is_resumed(),
        }
    }

    /// Returns `None` for each other voter that does not answer, and `Some(None)` for one that is starting.
    async fn collect_voter_reports(&self) -> Vec<Option<Option<DirectoryReport>>> {
        let addresses = self.cluster.list_replication_peers();
        let request = ControlRequest::CheckOutdated(self.cluster.descriptor.cluster_id);
        self.node.call_nodes(&addresses, &request).await.into_iter().map(Result::ok).collect()
    }

    /// Succeeds once the store has refused to replace the claim `name`, and the claim holds `token`.
    ///
    /// That resolves an ambiguous PUT, and proves that the store enforces create-only PUTs. Waits until it answers.
    async fn create_claim(&self, name: &str, token: &str) -> Result<(), CleanStopClaimError> {
        let cluster_id = self.cluster.descriptor.cluster_id;
        let (store, path) =
            (&self.node.environment.object_store, Path::from(format!("{cluster_id}/claims/{name}")));
        let (mut is_created, request_timeout) = (false, get_transfer_timeout(0));
        while !self.binding.verify_catalog(request_timeout).await || *self.is_cancelled.get_or_init(|| false)
        {
            sleep(RETRY_INTERVAL).await;
        }
        loop {
            let put = store.put_opts(&path, token.to_owned().into(), PutMode::Create.into());
            let result = match timeout(request_timeout, put).await {
                Ok(Ok(_)) if std::mem::replace(&mut is_created, true) => {
                    return Err(CleanStopClaimError::NotEnforced);
                }
                Ok(Ok(_)) | Err(_) => continue,
                Ok(Err(object_store::Error::AlreadyExists { .. })) if name == PROBE_NAME => return Ok(()),
                Ok(Err(object_store::Error::AlreadyExists { .. })) => {
                    let get = async { store.get(&path).await?.bytes().await };
                    let Ok(result) = timeout(request_timeout, get).await else { continue };
                    result
                }
                Ok(Err(error)) => Err(error),
            };
            let cause = match result {
                Ok(content) if content == token => return Ok(()),
                Ok(content) if is_other_token(&content, token) => {
                    return Err(CleanStopClaimError::Taken(path, content));
                }
                Ok(_) => format!("{path} is damaged"),
                Err(error) => error.to_string(),
            };
            *self.last_error.lock() = Some(cause);
            sleep(RETRY_INTERVAL).await;
        }
    }
}

#[cfg(test)]
pub(crate) fn trace_layouts(tracer: &mut tailwater_layouts::LayoutTracer) {
    tracer.trace_type::<(StopRecord, Predecessors)>("file clean-stop");
}
