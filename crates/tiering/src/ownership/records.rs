//! The objects in `<cluster ID>/owners/`. Ownership depends only on their names.

use std::sync::Arc;
use std::time::Duration;

use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore};
use serde::{Deserialize, Serialize};
use tailwater_storage::FileFormat;
use tailwater_types::ClusterId;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Arbiter, HeartbeatChain, OwnerSessionId};
use crate::bucket::{Bucket, RequestError, retry_with_limit};
use crate::{BranchId, CatalogError, TieringContext};

const FORMAT: FileFormat = FileFormat { magic: *b"TWHB", version: 1, corruption_message: "it is damaged" };
const OWNERSHIP_PROBE_PREFIX: &str = "challenge-";
const HEDGE_DELAY: Duration = Duration::from_secs(1);

/// The name of a heartbeat object. Those of one [`HeartbeatChain`] are ordered by age.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OwnerHeartbeat {
    /// The epoch of the metadata group.
    pub epoch: u32,
    /// Grows with each heartbeat of the heartbeat chain.
    pub sequence: u64,
    /// The writer's session.
    pub session_id: OwnerSessionId,
}

impl OwnerHeartbeat {
    /// Returns the last part of the object's key.
    pub fn format_name(self) -> String {
        format!("{:08x}-{:016x}-{:016x}", self.epoch, self.sequence, self.session_id.0)
    }

    fn parse_name(name: &str) -> Option<Self> {
        let numbers: Option<Vec<_>> =
            name.split('-').map(|text| u64::from_str_radix(text, 16).ok()).collect();
        let [epoch, sequence, session_id] = numbers?[..] else { return None };
        Some(Self { epoch: epoch.try_into().ok()?, sequence, session_id: OwnerSessionId(session_id) })
    }
}

/// The content of `<cluster ID>/owners/`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct OwnerListing {
    /// The heartbeats.
    pub heartbeats: Vec<OwnerHeartbeat>,
    /// The sessions that wait for a running cluster to write a heartbeat.
    pub ownership_probes: Vec<OwnerSessionId>,
}

/// Writes the default [`OwnerHeartbeat`], which every heartbeat chain contains. It distinguishes a new cluster from one of
/// release 0.1.
pub async fn create_initial_heartbeat(
    store: Arc<dyn ObjectStore>,
    cluster_id: ClusterId,
) -> Result<(), RequestError> {
    OwnerRecords(&Bucket::new(store, cluster_id, 0)).put_heartbeat(&HeartbeatChain::default()).await
}

/// Returns the latest heartbeat of `cluster_id` in `store`.
pub async fn find_last_heartbeat(
    store: Arc<dyn ObjectStore>,
    cluster_id: ClusterId,
) -> Result<Option<OwnerHeartbeat>, RequestError> {
    Ok(OwnerRecords(&Bucket::new(store, cluster_id, 0)).list_records().await?.heartbeats.into_iter().max())
}

/// Returns whether a heartbeat in `store` continues `branch_id`, or is corrupt and so may.
pub async fn has_branch(
    store: Arc<dyn ObjectStore>,
    cluster_id: ClusterId,
    branch_id: BranchId,
) -> Result<bool, CatalogError> {
    let records = OwnerRecords(&Bucket::new(store, cluster_id, 0));
    let listing =
        records.list_records().await.map_err(|error| CatalogError::Unavailable(error.to_string()))?;
    for heartbeat in listing.heartbeats {
        match records.load_heartbeat(heartbeat).await {
            Ok((heartbeat_chain, _)) if !heartbeat_chain.history.contains_branch(branch_id) => {}
            Ok(_) | Err(CatalogError::Invalid { .. }) => return Ok(true),
            Err(error) => return Err(error),
        }
    }
    Ok(false)
}

/// Returns how much later a running cluster answers an ownership probe if a listing takes `listing_duration`: it finishes
/// one listing, finds the ownership probe in the next, and writes a heartbeat.
pub fn get_answer_delay(listing_duration: Duration) -> Duration {
    3 * listing_duration
}

/// Reads and writes one cluster's `owners/` prefix.
pub struct OwnerRecords<'a>(pub(crate) &'a Bucket);

impl<'a> OwnerRecords<'a> {
    /// Returns the records of the cluster of `context`.
    pub fn new(context: &'a TieringContext) -> Self {
        Self(&context.bucket)
    }

    pub(crate) fn build_prefix(&self) -> Path {
        Path::from(format!("{}/owners", self.0.cluster_id))
    }

    fn build_heartbeat_path(&self, heartbeat: OwnerHeartbeat) -> Path {
        self.build_prefix().join(heartbeat.format_name())
    }

    fn build_ownership_probe_path(&self, session_id: OwnerSessionId) -> Path {
        self.build_prefix().join(format!("{OWNERSHIP_PROBE_PREFIX}{:016x}", session_id.0))
    }

    /// Lists the prefix.
    pub async fn list_records(&self) -> Result<OwnerListing, RequestError> {
        let objects = self.0.list_prefix(&self.build_prefix()).await?;
        let names = objects.iter().filter_map(|object| object.location.filename());
        let parse_ownership_probe =
            |name: &str| u64::from_str_radix(name.strip_prefix(OWNERSHIP_PROBE_PREFIX)?, 16).ok();
        Ok(OwnerListing {
            heartbeats: names.clone().filter_map(OwnerHeartbeat::parse_name).collect(),
            ownership_probes: names.filter_map(parse_ownership_probe).map(OwnerSessionId).collect(),
        })
    }

    /// Like [`Self::list_records`], with a second request if the first is slow. An ownership probe is then still answered.
    pub async fn list_records_with_hedge(&self) -> Result<OwnerListing, RequestError> {
        let hedge = async {
            sleep(HEDGE_DELAY).await;
            self.list_records().await
        };
        tokio::select! {
            biased;
            result = self.list_records() => result,
            Ok(listing) = hedge => Ok(listing),
        }
    }

    /// Returns `expected` if the bucket has it, and otherwise its last heartbeat.
    pub async fn find_heartbeat(
        &self,
        expected: OwnerHeartbeat,
    ) -> Result<Option<OwnerHeartbeat>, RequestError> {
        // The name suffices, so an unreadable object is left to the listing.
        if matches!(self.0.has_path(&self.build_heartbeat_path(expected)).await, Ok(true)) {
            return Ok(Some(expected));
        }
        let list_last = async || Ok(self.list_records().await?.heartbeats.into_iter().max());
        // The listing of a directory can miss both a heartbeat and its replacement.
        match list_last().await {
            Ok(last) if last < Some(expected) => list_last().await,
            result => result,
        }
    }

    /// Returns the heartbeat chain that ends with `heartbeat`.
    pub async fn load_heartbeat(
        &self,
        heartbeat: OwnerHeartbeat,
    ) -> Result<(HeartbeatChain, ObjectMeta), CatalogError> {
        let path = self.build_heartbeat_path(heartbeat);
        let (object, bytes) =
            self.0.get_object(&path).await.map_err(|error| CatalogError::Unavailable(error.to_string()))?;
        Ok((FORMAT.decode(&bytes).map_err(|cause| CatalogError::Invalid { path, cause })?, object))
    }

    /// Asks a running cluster to write a heartbeat.
    pub async fn put_ownership_probe(&self, session_id: OwnerSessionId) -> Result<(), RequestError> {
        self.0.put_metadata(&self.build_ownership_probe_path(session_id), Vec::new()).await
    }

    /// Writes an ownership probe, and returns whether a heartbeat that `earlier` lacks appears within `duration`. A slow
    /// store extends that time.
    pub async fn run_ownership_probe(
        &self,
        session_id: OwnerSessionId,
        earlier: &OwnerListing,
        duration: Duration,
    ) -> Result<bool, RequestError> {
        retry_with_limit(|| self.put_ownership_probe(session_id)).await?;
        let (start_time, mut listing_duration) = (Instant::now(), Duration::ZERO);
        loop {
            let listing_time = Instant::now();
            let later = retry_with_limit(|| self.list_records_with_hedge()).await?;
            if later.heartbeats.iter().any(|heartbeat| !earlier.heartbeats.contains(heartbeat)) {
                return Ok(true);
            }
            listing_duration = listing_duration.max(listing_time.elapsed());
            let end_time = start_time + duration + get_answer_delay(listing_duration);
            if listing_time >= end_time {
                return Ok(false);
            }
            sleep_until(end_time.min(listing_time + Arbiter::CHECK_INTERVAL)).await;
        }
    }

    /// Writes the last heartbeat of `heartbeat_chain`, which must be committed.
    pub async fn put_heartbeat(&self, heartbeat_chain: &HeartbeatChain) -> Result<(), RequestError> {
        let path = self.build_heartbeat_path(heartbeat_chain.get_last_heartbeat());
        self.0.put_metadata(&path, FORMAT.encode(heartbeat_chain)).await
    }

    /// Deletes the records of `listing` that the last heartbeat of `heartbeat_chain` has replaced or answered.
    pub async fn delete_outdated_records(
        &self,
        heartbeat_chain: &HeartbeatChain,
        listing: &OwnerListing,
    ) -> Result<(), RequestError> {
        let heartbeats = heartbeat_chain
            .iter_replaced_heartbeats(listing)
            .map(|heartbeat| self.build_heartbeat_path(heartbeat));
        let ownership_probes =
            listing.ownership_probes.iter().map(|&session_id| self.build_ownership_probe_path(session_id));
        self.0.delete_paths(heartbeats.chain(ownership_probes).collect()).await
    }
}
