//! Checks a refused append before another producer continues from a read that did not settle it.
//!
//! A proxy's copy of the append may be stored after that read. The read cannot fence the producer if no token
//! allows that, and does not fence an explicit ID that is still in use. The next producer's first append therefore
//! fences it. If the copy is stored, every new producer fails until the next read. So does the next producer of each
//! task whose own last read may have missed the copy.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tailwater_types::{OffsetToken, StreamName};

use crate::error::ClientError;
use crate::message::Request;
use crate::settlement::{OPTIONAL_FENCE_TIMEOUT, Settlement};
use crate::stream::Stream;

/// Its lock also orders the changes of each append's flags.
static REFUSED_APPENDS: Mutex<BTreeMap<StreamName, Vec<Arc<RefusedAppend>>>> = Mutex::new(BTreeMap::new());

/// The task of the application that makes a call, or its thread outside a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum CallerId {
    Task(tokio::task::Id),
    Thread(std::thread::ThreadId),
}

pub(crate) fn get_caller_id() -> CallerId {
    tokio::task::try_id().map_or_else(|| CallerId::Thread(std::thread::current().id()), CallerId::Task)
}

/// Whose new producers must check for the copy of a refused append.
#[derive(Debug, Default)]
struct StaleReaders {
    /// The callers whose last read may have missed the copy, until they get `stale_read`.
    caller_ids: HashSet<CallerId>,
    /// Whether a read has followed the last `stale_read`. Until then, every caller may depend on an earlier one.
    has_later_read: bool,
}

/// The first unacknowledged append of a failed producer, if every attempt of it was refused.
#[derive(Debug)]
pub(crate) struct RefusedAppend {
    settlement: Settlement,
    /// Has the append's producer headers. After the fence, its refusal has an offset if the append is stored.
    probe: Request,
    /// Whether the producer can continue under another ID after a fence.
    has_random_id: bool,
    precedes_read: AtomicBool,
    is_copy_stored: AtomicBool,
    is_fence_started: AtomicBool,
    is_fence_completed: AtomicBool,
    stale_readers: Mutex<StaleReaders>,
}

impl RefusedAppend {
    pub fn register_append(settlement: Settlement, probe: Request, has_random_id: bool) -> Arc<Self> {
        let append = Arc::new(Self {
            settlement,
            probe,
            has_random_id,
            precedes_read: false.into(),
            is_copy_stored: false.into(),
            is_fence_started: false.into(),
            is_fence_completed: false.into(),
            stale_readers: Mutex::default(),
        });
        REFUSED_APPENDS.lock().entry(append.settlement.stream.name.clone()).or_default().push(append.clone());
        append
    }

    /// Keeps the append registered if `is_needed` is set.
    fn remove_unless(&self, is_needed: &AtomicBool) {
        let (mut appends_by_name, name) = (REFUSED_APPENDS.lock(), &self.settlement.stream.name);
        if is_needed.load(Ordering::SeqCst) {
            return;
        }
        if let Some(appends) = appends_by_name.get_mut(name) {
            appends.retain(|other| !std::ptr::eq(&**other, self));
            if appends.is_empty() {
                appends_by_name.remove(name);
            }
        }
    }

    /// Records a completed fence of the producer.
    pub fn record_fence(&self) {
        self.is_fence_completed.store(true, Ordering::SeqCst);
        self.remove_unless(&self.precedes_read);
    }

    /// Keeps other producers from fencing the append, unless one has started to.
    pub fn withdraw_for_retry(&self) {
        self.remove_unless(&self.is_fence_started);
    }

    /// After a refused retry, the reads that followed the first refusal can still miss its copy.
    pub fn inherit_reads(&self, withdrawn: &Self) {
        // After the start of a fence, `withdrawn` has stayed registered.
        if withdrawn.precedes_read.load(Ordering::SeqCst)
            && !withdrawn.is_fence_started.load(Ordering::SeqCst)
        {
            let caller_ids = withdrawn.stale_readers.lock().caller_ids.clone();
            self.stale_readers.lock().caller_ids.extend(caller_ids);
            self.precedes_read.store(true, Ordering::SeqCst);
        }
    }

    fn may_have_stale_read(&self, caller_id: CallerId) -> bool {
        let readers = self.stale_readers.lock();
        self.precedes_read.load(Ordering::SeqCst)
            && (!readers.has_later_read || readers.caller_ids.contains(&caller_id))
    }

    /// Records that a producer of `caller_id` has completed the fence, and found the copy.
    fn record_stale_read(&self, caller_id: CallerId) {
        let mut readers = self.stale_readers.lock();
        readers.caller_ids.remove(&caller_id);
        readers.has_later_read = false;
        self.is_fence_completed.store(true, Ordering::SeqCst);
        self.is_copy_stored.store(true, Ordering::SeqCst);
    }

    /// Records that the caller starts a read that includes the copy.
    fn record_later_read(&self) {
        let mut readers = self.stale_readers.lock();
        readers.caller_ids.remove(&get_caller_id());
        readers.has_later_read = true;
        let is_needed = !readers.caller_ids.is_empty();
        // `REFUSED_APPENDS` is locked before `stale_readers`.
        drop(readers);
        self.remove_unless(&is_needed.into());
    }

    /// Fences the producer through the client of `stream`, and returns whether the append is stored.
    async fn fence_and_probe(&self, stream: &Stream) -> Result<bool, ClientError> {
        match stream.send_request(&self.settlement.fence).await {
            Ok(response) => response.require_no_content()?,
            Err(error) if error.is_final_refusal() => return Ok(false),
            Err(error) => return Err(error),
        }
        Ok(stream.probe_fenced_append(&self.probe).await?.is_some())
    }
}

impl Stream {
    /// Sends an append of a fenced epoch, which stores nothing. Returns its end if it was stored earlier.
    pub(crate) async fn probe_fenced_append(
        &self,
        probe: &Request,
    ) -> Result<Option<OffsetToken>, ClientError> {
        let response = self.client.send_request(probe).await?;
        let end = response.get_next_offset();
        match response.require_success() {
            Ok(_) => end.map(Some),
            Err(error) if error.is_final_refusal() => Ok(end.ok().filter(|_| error.has_code("stale_epoch"))),
            Err(error) => Err(error),
        }
    }

    /// Tries to fence the random IDs that have refused appends and no fence yet. After a failure, the read
    /// proceeds, and [`Self::detect_stale_read`] applies.
    pub(crate) async fn fence_refused_appends(&self) {
        for append in list_refused_appends(&self.name) {
            if !append.has_random_id || append.is_fence_completed.load(Ordering::SeqCst) {
                continue;
            }
            let send_fence = async {
                if append.settlement.is_in_cluster_of(self).await? {
                    self.send_request(&append.settlement.fence).await?.require_no_content()?;
                    append.record_fence();
                }
                Ok::<_, ClientError>(())
            };
            _ = tokio::time::timeout(OPTIONAL_FENCE_TIMEOUT, send_fence).await;
        }
    }

    /// Like [`Self::settle_producers`], for a read. That includes each copy that has caused a `stale_read`.
    pub(crate) async fn prepare_read(&self) -> Result<(), ClientError> {
        self.settle_producers().await?;
        for append in list_refused_appends(&self.name) {
            if append.is_copy_stored.load(Ordering::SeqCst)
                && append.settlement.is_in_cluster_of(self).await?
            {
                append.record_later_read();
            }
        }
        Ok(())
    }

    /// Records that a read follows the refused appends of this name.
    pub(crate) fn record_unsettled_read(&self) {
        for append in REFUSED_APPENDS.lock().get(&self.name).into_iter().flatten() {
            append.precedes_read.store(true, Ordering::SeqCst);
            if !append.is_fence_completed.load(Ordering::SeqCst) {
                append.stale_readers.lock().caller_ids.insert(get_caller_id());
            }
        }
    }

    /// For the first append of a producer that `creator_id` has created. Returns whether a read may have missed
    /// an append.
    pub(crate) async fn detect_stale_read(&self, creator_id: CallerId) -> Result<bool, ClientError> {
        for append in list_refused_appends(&self.name) {
            if !append.may_have_stale_read(creator_id)
                || !append.settlement.is_in_cluster_of(self).await?
                || !self.start_fence(&append)
            {
                continue;
            }
            if append.fence_and_probe(self).await? {
                append.record_stale_read(creator_id);
                return Ok(true);
            }
            append.remove_unless(&false.into());
        }
        Ok(false)
    }

    /// Returns false if `append` has been withdrawn.
    fn start_fence(&self, append: &Arc<RefusedAppend>) -> bool {
        let appends_by_name = REFUSED_APPENDS.lock();
        let mut appends = appends_by_name.get(&self.name).into_iter().flatten();
        let is_registered = appends.any(|other| Arc::ptr_eq(other, append));
        append.is_fence_started.fetch_or(is_registered, Ordering::SeqCst);
        is_registered
    }
}

fn list_refused_appends(name: &StreamName) -> Vec<Arc<RefusedAppend>> {
    REFUSED_APPENDS.lock().get(name).cloned().unwrap_or_default()
}

/// Returns the stored names that start with `prefix` and have refused appends.
pub(crate) fn list_refused_names(prefix: &str) -> Vec<StreamName> {
    REFUSED_APPENDS.lock().keys().filter(|name| name.as_str().starts_with(prefix)).cloned().collect()
}
