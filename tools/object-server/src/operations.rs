//! The S3 operations, on top of the store and the fault injector.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use s3s::dto::{
    CommonPrefix, CreateBucketInput, CreateBucketOutput, DeleteObjectInput, DeleteObjectOutput,
    DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, ETag, ETagCondition, GetObjectInput,
    GetObjectOutput, HeadBucketInput, HeadBucketOutput, HeadObjectInput, HeadObjectOutput,
    ListObjectsV2Input, ListObjectsV2Output, Object, PutObjectInput, PutObjectOutput,
};
use s3s::{Body, S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::faults::ActiveFaults;
use crate::listing::ListQuery;
use crate::object_file::{self, ObjectInfo, ObjectName};
use crate::store::Store;

const MAX_OBJECT_BYTES: u32 = 512 << 20;
/// Uploads beyond this total wait before their bodies are read.
const UPLOAD_BUDGET_BYTES: usize = 1 << 30;
/// Charged for each upload in addition to its body, which bounds the number of stalled uploads.
const UPLOAD_OVERHEAD_BYTES: u32 = 16 << 10;
/// Limit on that wait. A client's disconnect is invisible behind its unread body, so without a limit
/// a long stall would queue every abandoned attempt ahead of the live ones.
const UPLOAD_QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
/// Limit on a pause within a body. A client that vanished without a reset must not keep its budget.
const BODY_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit of S3 for both a listing page and a batch delete.
const MAX_KEYS_PER_REQUEST: i32 = 1000;

/// Received requests, including failed ones. A batch delete counts each key.
#[derive(Default)]
pub struct RequestCounts {
    pub put: AtomicU64,
    pub get: AtomicU64,
    pub head: AtomicU64,
    pub list: AtomicU64,
    pub delete: AtomicU64,
}

#[derive(Clone)]
pub struct Operations {
    pub store: Arc<Store>,
    pub faults: Arc<ActiveFaults>,
    pub counts: Arc<RequestCounts>,
    upload_budget: Arc<Semaphore>,
}

impl Operations {
    pub fn new(store: Store) -> Self {
        Self {
            store: Arc::new(store),
            faults: Arc::default(),
            counts: Arc::default(),
            upload_budget: Arc::new(Semaphore::new(UPLOAD_BUDGET_BYTES)),
        }
    }

    /// Runs `action` on the blocking pool, subject to the active faults.
    async fn access_store<T: Send + 'static>(
        &self,
        action: impl FnOnce(&Store) -> S3Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let store = Arc::clone(&self.store);
        let operation = async move {
            tokio::task::spawn_blocking(move || action(&store)).await.map_err(S3Error::internal_error)?
        };
        self.faults.run_operation(operation).await
    }

    async fn delete_names(&self, names: Vec<ObjectName>) -> S3Result<()> {
        self.counts.delete.fetch_add(names.len() as u64, Ordering::Relaxed);
        self.access_store(move |store| store.delete_objects(&names).map_err(convert_io_error)).await
    }
}

fn convert_io_error(error: io::Error) -> S3Error {
    s3_error!(InternalError, "{error}")
}

fn build_etag(info: &ObjectInfo) -> ETag {
    ETag::Strong(format!("{:032x}", info.content_hash))
}

fn is_match(condition: &ETagCondition, object: Option<ObjectInfo>) -> bool {
    object.is_some_and(|info| match condition {
        ETagCondition::Any => true,
        ETagCondition::ETag(etag) => etag.strong_cmp(&build_etag(&info)),
    })
}

fn check_read_conditions(
    if_match: Option<&ETagCondition>,
    if_none_match: Option<&ETagCondition>,
    info: ObjectInfo,
) -> S3Result<()> {
    if if_match.is_some_and(|condition| !is_match(condition, Some(info))) {
        return Err(s3_error!(PreconditionFailed));
    }
    if if_none_match.is_some_and(|condition| is_match(condition, Some(info))) {
        return Err(s3_error!(NotModified));
    }
    Ok(())
}

async fn read_body(body: Body, length: usize) -> S3Result<Vec<u8>> {
    let (mut body, mut content) = (Limited::new(body, length), Vec::with_capacity(length));
    while let Some(frame) = timeout(BODY_IDLE_TIMEOUT, body.frame())
        .await
        .map_err(|_| s3_error!(RequestTimeout, "no body bytes arrived for {BODY_IDLE_TIMEOUT:?}"))?
    {
        if let Some(data) = frame.map_err(|error| s3_error!(IncompleteBody, "{error}"))?.data_ref() {
            content.extend_from_slice(data);
        }
    }
    Ok(content)
}

fn write_object(store: &Store, input: PutObjectInput, content: &[u8]) -> S3Result<PutObjectOutput> {
    let is_allowed = |current| {
        input.if_match.as_ref().is_none_or(|condition| is_match(condition, current))
            && input.if_none_match.as_ref().is_none_or(|condition| !is_match(condition, current))
    };
    let info = store.put_object((input.bucket, input.key), content, is_allowed).map_err(convert_io_error)?;
    let info = info.ok_or_else(|| s3_error!(PreconditionFailed))?;
    Ok(PutObjectOutput { e_tag: Some(build_etag(&info)), ..Default::default() })
}

fn read_object(store: &Store, faults: &ActiveFaults, input: GetObjectInput) -> S3Result<GetObjectOutput> {
    let object = store.open_object(&(input.bucket, input.key)).map_err(convert_io_error)?;
    let (file, info) = object.ok_or_else(|| s3_error!(NoSuchKey))?;
    check_read_conditions(input.if_match.as_ref(), input.if_none_match.as_ref(), info)?;
    let range = input.range.map(|range| range.check(info.size)).transpose()?;
    // A suffix range of an empty object has no Content-Range representation.
    let range = range.filter(|range| !range.is_empty());
    let mut content = object_file::read_content(&*file, &info, range.clone().unwrap_or(0..info.size))
        .map_err(convert_io_error)?;
    faults.corrupt_read(&mut content);
    Ok(GetObjectOutput {
        content_length: Some(content.len() as i64),
        content_range: range.map(|range| format!("bytes {}-{}/{}", range.start, range.end - 1, info.size)),
        body: Some(Body::from(content).into()),
        e_tag: Some(build_etag(&info)),
        last_modified: Some(info.modification_time.into()),
        ..Default::default()
    })
}

fn list_objects(store: &Store, input: ListObjectsV2Input) -> ListObjectsV2Output {
    let max_keys = input.max_keys.unwrap_or(MAX_KEYS_PER_REQUEST).clamp(0, MAX_KEYS_PER_REQUEST);
    let page = store.list_objects(&ListQuery {
        bucket: input.bucket.clone(),
        prefix: input.prefix.clone().unwrap_or_default(),
        delimiter: input.delimiter.clone(),
        start_after: input.continuation_token.clone().or(input.start_after.clone()).unwrap_or_default(),
        max_entries: max_keys as usize,
    });
    let build_entry = |(key, info): (String, ObjectInfo)| Object {
        key: Some(key),
        size: Some(info.size as i64),
        e_tag: Some(build_etag(&info)),
        last_modified: Some(info.modification_time.into()),
        ..Default::default()
    };
    let build_prefix = |prefix| CommonPrefix { prefix: Some(prefix) };
    ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: input.prefix,
        delimiter: input.delimiter,
        start_after: input.start_after,
        continuation_token: input.continuation_token,
        max_keys: Some(max_keys),
        key_count: Some((page.objects.len() + page.common_prefixes.len()) as i32),
        is_truncated: Some(page.next_start_after.is_some()),
        next_continuation_token: page.next_start_after,
        contents: Some(page.objects.into_iter().map(build_entry).collect()),
        common_prefixes: Some(page.common_prefixes.into_iter().map(build_prefix).collect()),
        ..Default::default()
    }
}

#[async_trait::async_trait]
impl S3 for Operations {
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> S3Result<S3Response<PutObjectOutput>> {
        self.counts.put.fetch_add(1, Ordering::Relaxed);
        let mut input = request.input;
        let length = input.content_length.ok_or_else(|| s3_error!(MissingContentLength))?;
        let length = u32::try_from(length)
            .ok()
            .filter(|length| *length <= MAX_OBJECT_BYTES)
            .ok_or_else(|| s3_error!(EntityTooLarge, "Content-Length {length} exceeds {MAX_OBJECT_BYTES}"))?;
        let permit = Arc::clone(&self.upload_budget).acquire_many_owned(length + UPLOAD_OVERHEAD_BYTES);
        let permit = timeout(UPLOAD_QUEUE_TIMEOUT, permit).await.map_err(|_| {
            s3_error!(SlowDown, "other uploads used the whole budget for {UPLOAD_QUEUE_TIMEOUT:?}")
        })?;
        let content =
            read_body(input.body.take().map(Body::from).unwrap_or_default(), length as usize).await?;
        // As in S3, a fully received upload can take effect after its client has timed out.
        let operations = self.clone();
        let upload = tokio::spawn(async move {
            let _permit = permit;
            operations.access_store(move |store| write_object(store, input, &content)).await
        });
        upload.await.map_err(S3Error::internal_error)?.map(S3Response::new)
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> S3Result<S3Response<GetObjectOutput>> {
        self.counts.get.fetch_add(1, Ordering::Relaxed);
        let faults = Arc::clone(&self.faults);
        self.access_store(move |store| read_object(store, &faults, request.input)).await.map(S3Response::new)
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        self.counts.head.fetch_add(1, Ordering::Relaxed);
        let input = request.input;
        let name = (input.bucket, input.key);
        let object = self.access_store(move |store| store.describe_object(&name).map_err(convert_io_error));
        let (info, version_id) = object.await?.ok_or_else(|| s3_error!(NoSuchKey))?;
        check_read_conditions(input.if_match.as_ref(), input.if_none_match.as_ref(), info)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(info.size as i64),
            version_id: Some(version_id),
            e_tag: Some(build_etag(&info)),
            last_modified: Some(info.modification_time.into()),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        self.delete_names(vec![(request.input.bucket, request.input.key)]).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        if delete.objects.len() > MAX_KEYS_PER_REQUEST as usize {
            return Err(s3_error!(MalformedXML, "a batch has at most {MAX_KEYS_PER_REQUEST} keys"));
        }
        let keys = delete.objects.iter().map(|object| object.key.clone());
        self.delete_names(keys.clone().map(|key| (bucket.clone(), key)).collect()).await?;
        let results = keys.map(|key| DeletedObject { key: Some(key), ..Default::default() });
        let deleted = (delete.quiet != Some(true)).then(|| results.collect());
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        self.counts.list.fetch_add(1, Ordering::Relaxed);
        self.access_store(move |store| Ok(list_objects(store, request.input))).await.map(S3Response::new)
    }

    async fn create_bucket(
        &self,
        _request: S3Request<CreateBucketInput>,
    ) -> S3Result<S3Response<CreateBucketOutput>> {
        self.access_store(|_| Ok(S3Response::new(CreateBucketOutput::default()))).await
    }

    async fn head_bucket(
        &self,
        _request: S3Request<HeadBucketInput>,
    ) -> S3Result<S3Response<HeadBucketOutput>> {
        self.access_store(|_| Ok(S3Response::new(HeadBucketOutput::default()))).await
    }
}
