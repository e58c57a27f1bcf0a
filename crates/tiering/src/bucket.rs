//! One cluster's objects: their paths, and single requests with deadlines.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutPayload, RetryError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tailwater_types::{ClusterId, GroupId, ObjectKey, Term};
use tokio::time::Instant;

use crate::AdjustableRate;
use crate::metrics::{RequestDurations, measure_request};

pub(crate) const BASE_TIMEOUT: Duration = Duration::from_secs(10);
/// For a listing, a batch DELETE, or a reference list.
pub(crate) const LIST_TIMEOUT: Duration = Duration::from_secs(30);
/// The transfer rate below which a request for a whole object times out.
const MIN_BYTES_PER_SECOND: u64 = 128 << 10;
/// S3's limit for one LIST response, and for one batch DELETE.
pub(crate) const MAX_KEYS_PER_REQUEST: usize = 1000;
/// A batch of deletions shrinks to this after timeouts. Without bulk deletions, the client sends 20 at once.
const MIN_DELETION_COUNT: usize = 16;
const MAX_PROBED_GET_BYTES: u64 = 256 << 10;
const MAX_ATTEMPT_COUNT: u32 = 5;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long uploads omit the create-only condition after the store has refused it as unsupported.
const CREATE_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Returns an object's path. Within a group and an epoch, paths sort like their keys.
pub fn format_object_path(cluster_id: ClusterId, group: GroupId, key: ObjectKey) -> Path {
    let ObjectKey { epoch, term, attempt } = key;
    Path::from(format!("{cluster_id}/{epoch}/{group}/{:016x}-{attempt:016x}", term.0))
}

/// Reverses [`format_object_path`]. Returns `None` for any path that it does not produce.
pub fn parse_object_path(path: &Path) -> Option<(ClusterId, GroupId, ObjectKey)> {
    let parse_hexadecimal = |text| u64::from_str_radix(text, 16).ok();
    let [cluster_id, epoch, group, name] = path.as_ref().split('/').collect::<Vec<_>>()[..] else {
        return None;
    };
    let (term, attempt) = name.split_once('-')?;
    let (term, attempt) = (parse_hexadecimal(term)?, parse_hexadecimal(attempt)?);
    let key = ObjectKey { epoch: epoch.parse().ok()?, term: Term(term), attempt };
    let (cluster_id, group) = (ClusterId(parse_hexadecimal(cluster_id)?), GroupId(group.parse().ok()?));
    (format_object_path(cluster_id, group, key) == *path).then_some((cluster_id, group, key))
}

/// Returns the path of the object that tests of the store write and delete.
pub(crate) fn build_probe_path(cluster_id: ClusterId) -> Path {
    Path::from(format!("{cluster_id}/probe"))
}

/// Returns the timeout of a request that transfers `byte_count` bytes.
pub fn get_transfer_timeout(byte_count: u64) -> Duration {
    BASE_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND)
}

/// Repeats a failed request a few times, so that a command with thousands of them survives a low error rate.
pub async fn retry_with_limit<T, E, F: Future<Output = Result<T, E>>>(
    send_request: impl Fn() -> F,
) -> Result<T, E> {
    for attempt in 1..MAX_ATTEMPT_COUNT {
        if let Ok(response) = send_request().await {
            return Ok(response);
        }
        tokio::time::sleep(RETRY_DELAY * attempt).await;
    }
    send_request().await
}

/// A request failed. A PUT or DELETE may have taken effect, or may take effect later.
#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// The timeout has passed.
    #[error("no response within {0:?}")]
    Timeout(Duration),
    /// No request was sent.
    #[error("the segments are already in a committed object, or the node may not upload")]
    Cancelled,
    /// The request has succeeded in a bucket that is rolled back.
    #[error("the bucket lacks the cluster's last heartbeat")]
    RolledBack,
    /// The store or its client returned an error.
    #[error("{}", describe_error(.0))]
    Store(#[from] object_store::Error),
}

impl RequestError {
    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Store(object_store::Error::NotFound { .. }))
    }

    /// Returns whether the store has answered that it does not implement create-only PUTs.
    fn is_create_unsupported(&self) -> bool {
        let Self::Store(error) = self else { return false };
        match find_http_response(error) {
            Some((501, _)) => true,
            Some((400, body)) => {
                let body = body.to_ascii_lowercase();
                body.contains("notimplemented") || body.contains("if-none-match")
            }
            _ => matches!(error, object_store::Error::NotImplemented { .. }),
        }
    }
}

/// Returns the message of `error` and its root cause, which the library omits for a failed connection.
pub(crate) fn describe_error(error: &object_store::Error) -> String {
    let message = error.to_string();
    let causes = std::iter::successors(std::error::Error::source(error), |cause| cause.source());
    match causes.last().map(ToString::to_string) {
        Some(root_cause) if !message.contains(&root_cause) => format!("{message}: {root_cause}"),
        _ => message,
    }
}

/// Returns the status and the body of the response that caused `error`.
pub(crate) fn find_http_response(error: &object_store::Error) -> Option<(u16, &str)> {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |cause| cause.source());
    let response = causes.find_map(|cause| cause.downcast_ref::<RetryError>())?;
    Some((response.status()?.as_u16(), response.body().unwrap_or_default()))
}

#[derive(Default)]
struct Attempts {
    /// Shared by all groups. A term of a group has one leader and one process run, so keys never repeat.
    /// A copy of the cluster uses the same terms, but its runs start at other random values.
    last_attempt: u64,
    live: BTreeSet<(GroupId, u64)>,
}

/// The key of an upload that may still be committed. The sweep keeps its fence below it until the drop.
pub(crate) struct LiveKey<'a> {
    pub key: ObjectKey,
    group: GroupId,
    bucket: &'a Bucket,
}

impl Drop for LiveKey<'_> {
    fn drop(&mut self) {
        self.bucket.attempts.lock().live.remove(&(self.group, self.key.attempt));
    }
}

/// Consecutive objects of one group and epoch, in ascending order of key.
pub(crate) struct ListPage {
    pub objects: Vec<(ObjectKey, u64)>,
    /// Where the next page starts. Absent at the end.
    pub next_offset: Option<Path>,
}

/// The target of a GET.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ObjectRange {
    path: String,
    range: Range<u64>,
}

/// The part of the object store that belongs to one cluster.
pub(crate) struct Bucket {
    pub store: Arc<dyn ObjectStore>,
    pub cluster_id: ClusterId,
    pub durations: RequestDurations,
    /// Below every attempt number of this process run.
    pub first_attempt: u64,
    attempts: Mutex<Attempts>,
    /// The size of the largest failed PUT, or zero once one of at least that size has succeeded.
    failed_put_bytes: AtomicU64,
    /// How many keys the store deletes well within [`LIST_TIMEOUT`].
    max_deletion_count: AtomicUsize,
    /// The start of the largest failed range, until one of at least that size has been answered.
    failed_get: Mutex<Option<(Path, Range<u64>)>>,
    /// When the store last refused a create-only PUT as unsupported.
    create_refusal_time: Mutex<Option<Instant>>,
}

impl Bucket {
    /// Attempt numbers start at a value derived from `seed`, which must be random in each process run.
    pub fn new(store: Arc<dyn ObjectStore>, cluster_id: ClusterId, seed: u64) -> Self {
        let first_attempt = seed >> 1;
        let attempts = Mutex::new(Attempts { last_attempt: first_attempt, live: BTreeSet::new() });
        Self {
            store,
            cluster_id,
            durations: RequestDurations::default(),
            first_attempt,
            attempts,
            failed_put_bytes: AtomicU64::new(0),
            max_deletion_count: AtomicUsize::new(MAX_KEYS_PER_REQUEST),
            failed_get: Mutex::default(),
            create_refusal_time: Mutex::default(),
        }
    }

    pub fn get_failed_put_bytes(&self) -> u64 {
        self.failed_put_bytes.load(Ordering::Relaxed)
    }

    async fn put_bytes(
        &self,
        path: &Path,
        payload: PutPayload,
        options: impl Into<PutOptions>,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        let byte_count = payload.content_length() as u64;
        let request = send_request(timeout, self.store.put_opts(path, payload, options.into()));
        let result = measure_request(&self.durations.put, request).await;
        if result.is_err() {
            self.failed_put_bytes.fetch_max(byte_count, Ordering::Relaxed);
        } else if byte_count >= self.get_failed_put_bytes() {
            self.failed_put_bytes.store(0, Ordering::Relaxed);
        }
        result.map(drop)
    }

    /// Writes and deletes the object `<cluster ID>/probe`, with `byte_count` zero bytes.
    pub async fn put_probe(&self, byte_count: u64, timeout: Duration) -> Result<(), RequestError> {
        let path = build_probe_path(self.cluster_id);
        let result =
            self.put_bytes(&path, vec![0; byte_count as usize].into(), PutMode::Overwrite, timeout).await;
        send_request(timeout, self.store.delete(&path)).await.ok();
        result
    }

    pub async fn put_metadata(&self, path: &Path, content: Vec<u8>) -> Result<(), RequestError> {
        let timeout = get_transfer_timeout(content.len() as u64);
        self.put_bytes(path, content.into(), PutMode::Overwrite, timeout).await
    }

    pub async fn get_object(&self, path: &Path) -> Result<(ObjectMeta, Bytes), RequestError> {
        let request = async {
            let response = self.store.get(path).await?;
            Ok((response.meta.clone(), response.bytes().await?))
        };
        measure_request(&self.durations.get, send_request(LIST_TIMEOUT, request)).await
    }

    /// Returns all objects below `prefix` in ascending order, whatever the order of the store's listing.
    pub async fn list_prefix(&self, prefix: &Path) -> Result<Vec<ObjectMeta>, RequestError> {
        let (mut listing, mut objects) = (self.store.list(Some(prefix)), Vec::new());
        let request = async {
            while let Some(object) = send_request(LIST_TIMEOUT, listing.try_next()).await? {
                objects.push(object);
            }
            Ok::<_, RequestError>(())
        };
        measure_request(&self.durations.list, request).await?;
        objects.sort_unstable_by(|left, right| left.location.cmp(&right.location));
        Ok(objects)
    }

    pub async fn get_size(&self, path: &Path) -> Result<u64, RequestError> {
        Ok(measure_request(&self.durations.head, send_request(BASE_TIMEOUT, self.store.head(path)))
            .await?
            .size)
    }

    /// Uploads `bytes` under a key that has never been used, and returns that key. The body leaves at `rate`.
    pub async fn put_object(
        &self,
        group: GroupId,
        epoch: u32,
        term: Term,
        bytes: Bytes,
        rate: Option<&AdjustableRate>,
    ) -> Result<LiveKey<'_>, RequestError> {
        let live_key = {
            let attempts = &mut *self.attempts.lock();
            attempts.last_attempt += 1;
            attempts.live.insert((group, attempts.last_attempt));
            LiveKey { key: ObjectKey { epoch, term, attempt: attempts.last_attempt }, group, bucket: self }
        };
        let path = format_object_path(self.cluster_id, group, live_key.key);
        self.create_object(&path, bytes, rate).await?;
        Ok(live_key)
    }

    /// Fails if `path` exists, because a snapshot of this process's memory allocates the same keys.
    /// A HEAD replaces the condition for a store that has recently refused it as unsupported.
    async fn create_object(
        &self,
        path: &Path,
        bytes: Bytes,
        rate: Option<&AdjustableRate>,
    ) -> Result<(), RequestError> {
        let refusal_time = *self.create_refusal_time.lock();
        let mode = if refusal_time.is_none_or(|time| time.elapsed() >= CREATE_RETRY_INTERVAL) {
            PutMode::Create
        } else if self.has_path(path).await? {
            let (path, source) = (path.to_string(), "another process has used the key".into());
            return Err(object_store::Error::AlreadyExists { path, source }.into());
        } else {
            PutMode::Overwrite
        };
        let timeout = get_transfer_timeout(bytes.len() as u64);
        let mut options = PutOptions::from(mode);
        if let Some(rate) = rate {
            options.extensions.insert(rate.pace_body(bytes.clone()));
        }
        let result = self.put_bytes(path, bytes.into(), options, timeout).await;
        if result.as_ref().is_err_and(RequestError::is_create_unsupported) {
            *self.create_refusal_time.lock() = Some(Instant::now());
        }
        result
    }

    pub async fn has_path(&self, path: &Path) -> Result<bool, RequestError> {
        match self.get_size(path).await {
            Err(error) if error.is_not_found() => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Returns an attempt number that is above all earlier ones, and that no upload will have.
    pub fn allocate_attempt(&self) -> u64 {
        let attempts = &mut *self.attempts.lock();
        attempts.last_attempt += 1;
        attempts.last_attempt
    }

    /// Returns the highest attempt number below all of the group's current and future uploads.
    pub fn get_last_finished_attempt(&self, group: GroupId) -> u64 {
        let attempts = self.attempts.lock();
        let oldest_live = attempts.live.range((group, 0)..=(group, u64::MAX)).next();
        oldest_live.map_or(attempts.last_attempt, |(_, attempt)| attempt - 1)
    }

    /// Returns unverified bytes of an object.
    pub async fn get_range(
        &self,
        group: GroupId,
        key: ObjectKey,
        byte_range: Range<u64>,
        timeout: Duration,
    ) -> Result<Bytes, RequestError> {
        let path = format_object_path(self.cluster_id, group, key);
        self.get_path_range(path, byte_range, timeout).await
    }

    async fn get_path_range(
        &self,
        path: Path,
        range: Range<u64>,
        timeout: Duration,
    ) -> Result<Bytes, RequestError> {
        let request = send_request(timeout, self.store.get_range(&path, range.clone()));
        let result = measure_request(&self.durations.get, request).await;
        let (byte_count, mut failed_get) =
            (MAX_PROBED_GET_BYTES.min(range.end - range.start), self.failed_get.lock());
        if failed_get.as_ref().is_none_or(|(_, failed)| byte_count >= failed.end - failed.start) {
            let has_failed = result.as_ref().is_err_and(|error| !error.is_not_found());
            *failed_get = has_failed.then_some((path, range.start..range.start + byte_count));
        }
        result
    }

    pub fn has_failed_get(&self) -> bool {
        self.failed_get.lock().is_some()
    }

    pub fn get_failed_range(&self) -> Option<ObjectRange> {
        self.failed_get.lock().clone().map(|(path, range)| ObjectRange { path: path.into(), range })
    }

    pub fn clear_failed_range(&self, failed: &ObjectRange) {
        self.failed_get
            .lock()
            .take_if(|(path, range)| path.as_ref() == failed.path && *range == failed.range);
    }

    /// Returns whether the store answers a GET of `target`. A failure is not recorded.
    pub async fn probe_range(&self, target: ObjectRange, timeout: Duration) -> bool {
        let result = send_request(timeout, self.store.get_range(&target.path.into(), target.range)).await;
        !result.is_err_and(|error| !error.is_not_found())
    }

    /// Returns whether the store now answers the failed GET, if any.
    pub async fn repeat_failed_get(&self, timeout: Duration) -> bool {
        let Some((path, range)) = self.failed_get.lock().clone() else { return true };
        let start = range.start;
        match self.get_path_range(path.clone(), range, timeout).await {
            // A range beyond the end of a truncated object fails on every node.
            Err(error) if !error.is_not_found() => {
                let is_truncated =
                    send_request(timeout, self.store.head(&path)).await.is_ok_and(|meta| meta.size <= start);
                self.failed_get.lock().take_if(|_| is_truncated);
                is_truncated
            }
            _ => true,
        }
    }

    /// Deletes as many leading `paths` as the store can in one request's time, and returns their number.
    /// Fails only if it is zero.
    pub async fn delete_leading_paths(&self, paths: &[Path]) -> Result<usize, RequestError> {
        let paths = &paths[..paths.len().min(self.max_deletion_count.load(Ordering::Relaxed))];
        let (mut deleted_paths, start_time) = (BTreeSet::new(), Instant::now());
        // Every result is consumed, so that one failing key does not keep the others.
        let results = self.store.delete_stream(stream::iter(paths.to_vec()).map(Ok).boxed());
        let request = results.fold(Ok(()), |outcome, result| {
            std::future::ready(match result.map(|path| deleted_paths.insert(path)) {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => outcome,
                Err(error) => Err(error),
            })
        });
        let result = measure_request(&self.durations.delete, send_request(LIST_TIMEOUT, request)).await;
        // A bulk deletion reports no progress before its end, and an absent key reports none at all.
        if start_time.elapsed() > LIST_TIMEOUT / 2 {
            self.max_deletion_count.fetch_min((paths.len() / 2).max(MIN_DELETION_COUNT), Ordering::Relaxed);
        } else if result.is_ok() && start_time.elapsed() < LIST_TIMEOUT / 4 {
            self.max_deletion_count.fetch_max((2 * paths.len()).min(MAX_KEYS_PER_REQUEST), Ordering::Relaxed);
        }
        match (result, paths.iter().take_while(|path| deleted_paths.contains(path)).count()) {
            (Ok(()), _) => Ok(paths.len()),
            (Err(error), 0) => Err(error),
            (Err(_), deleted_count) => Ok(deleted_count),
        }
    }

    /// Succeeds only if none of `paths` exists afterwards.
    pub async fn delete_paths(&self, paths: Vec<Path>) -> Result<(), RequestError> {
        let mut paths = &paths[..];
        while !paths.is_empty() {
            paths = &paths[self.delete_leading_paths(paths).await?..];
        }
        Ok(())
    }

    /// Lists about one response's worth of objects after `offset`. Foreign files are omitted.
    pub async fn list_objects(
        &self,
        group: GroupId,
        epoch: u32,
        offset: Option<&Path>,
    ) -> Result<ListPage, RequestError> {
        let prefix = self.build_group_prefix(group, epoch);
        let mut listing = match offset {
            Some(offset) => self.store.list_with_offset(Some(&prefix), offset),
            None => self.store.list(Some(&prefix)),
        };
        let request = async {
            let mut entries: Vec<ObjectMeta> =
                listing.by_ref().take(MAX_KEYS_PER_REQUEST).try_collect().await?;
            let is_full = entries.len() == MAX_KEYS_PER_REQUEST;
            // An S3 directory bucket lists in any order, so its first entries are not a page.
            if is_full && !entries.is_sorted_by_key(|entry| &entry.location) {
                entries.extend(listing.try_collect::<Vec<_>>().await?);
                return Ok((entries, None));
            }
            let next_offset = entries.last().filter(|_| is_full).map(|entry| entry.location.clone());
            Ok((entries, next_offset))
        };
        let (entries, next_offset) =
            measure_request(&self.durations.list, send_request(LIST_TIMEOUT, request)).await?;
        Ok(ListPage { objects: self.parse_entries(group, epoch, &entries), next_offset })
    }

    /// Lists a group's objects of `epoch` with their sizes. Unlike paging, it needs no ordered listing.
    pub async fn list_all_objects(
        &self,
        group: GroupId,
        epoch: u32,
    ) -> Result<Vec<(ObjectKey, u64)>, RequestError> {
        Ok(self.parse_entries(group, epoch, &self.list_prefix(&self.build_group_prefix(group, epoch)).await?))
    }

    /// Returns whether an object of `group` in `epoch` satisfies `predicate`. Keeps no listing in memory.
    pub async fn contains_object_matching(
        &self,
        group: GroupId,
        epoch: u32,
        predicate: impl Fn(&ObjectMeta) -> bool,
    ) -> Result<bool, RequestError> {
        let mut listing = self.store.list(Some(&self.build_group_prefix(group, epoch)));
        while let Some(object) = send_request(LIST_TIMEOUT, listing.try_next()).await? {
            if predicate(&object) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn build_group_prefix(&self, group: GroupId, epoch: u32) -> Path {
        Path::from(format!("{}/{epoch}/{group}", self.cluster_id))
    }

    fn parse_entries(&self, group: GroupId, epoch: u32, entries: &[ObjectMeta]) -> Vec<(ObjectKey, u64)> {
        let parse_entry = |entry: &ObjectMeta| {
            let (cluster_id, entry_group, key) = parse_object_path(&entry.location)?;
            ((cluster_id, entry_group, key.epoch) == (self.cluster_id, group, epoch))
                .then_some((key, entry.size))
        };
        let mut objects: Vec<_> = entries.iter().filter_map(parse_entry).collect();
        objects.sort_unstable();
        objects
    }
}

pub(crate) async fn send_request<T>(
    timeout: Duration,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, RequestError> {
    Ok(tokio::time::timeout(timeout, request).await.map_err(|_| RequestError::Timeout(timeout))??)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;
    use crate::{ObjectStoreConfig, build_object_store};

    /// Answers one request without a body, and returns its head.
    async fn answer_request(listener: &TcpListener, status: u16, code: &str) -> String {
        let (mut connection, mut head) = (BufReader::new(listener.accept().await.unwrap().0), String::new());
        while connection.read_line(&mut head).await.unwrap() > 2 {}
        let response = format!("HTTP/1.1 {status} Error\r\nconnection: close\r\n\r\n<Code>{code}</Code>");
        connection.write_all(response.as_bytes()).await.unwrap();
        head
    }

    #[tokio::test]
    async fn omit_create_only_condition_only_after_recent_refusal_as_unsupported() {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Some("test".to_owned()));
        let config = ObjectStoreConfig {
            url: "s3://bucket".into(),
            endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
            access_key_id: key.clone(),
            secret_access_key: key,
            ..Default::default()
        };
        for (status, code, expects_condition) in [
            (500, "InternalError", true),
            (503, "SlowDown", true),
            (400, "ExpiredToken", true),
            (403, "AccessDenied", true),
            (412, "PreconditionFailed", true),
            (501, "NotImplemented", false),
            (400, "NotImplemented", false),
        ] {
            let bucket = Bucket::new(build_object_store(&config).unwrap(), ClusterId(1), 0);
            let is_upload_conditional = async || {
                let upload = bucket.put_object(GroupId(0), 0, Term(1), Bytes::new(), None);
                tokio::join!(upload, answer_request(&listener, status, code)).1.contains("if-none-match: *")
            };
            assert!(is_upload_conditional().await);
            assert_eq!(is_upload_conditional().await, expects_condition, "{status} {code}");
            tokio::time::pause();
            tokio::time::advance(CREATE_RETRY_INTERVAL).await;
            tokio::time::resume();
            assert!(is_upload_conditional().await, "{status} {code}");
        }
    }
}
