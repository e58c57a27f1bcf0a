//! Operations on one stream.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use http::Method;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tailwater_types::{CloseReason, Expiry, OffsetToken, ReadStart, StreamName, UnixMillis};

use crate::client::Client;
use crate::error::ClientError;
use crate::incarnation::Incarnation;
use crate::message::{Request, Response};
use crate::producer::Producer;
use crate::range::{RangeOptions, RangeStart};
use crate::reader::Reader;

const MIN_CREATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_CREATION_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) const NAME_SEGMENTS_HEADER: &str = "stream-name-segments";
const ESCAPED_PATH_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');
/// The first time that RFC 3339 cannot express: the start of the year 10000.
const END_OF_TIME_MS: u64 = 253_402_300_800_000;

/// The configuration of a new stream.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CreateOptions {
    /// Default: `application/octet-stream`.
    pub content_type: String,
    /// Default: the cluster's retention period.
    pub expiry: Expiry,
    /// Closes the stream as failed after this long without an append. Default: never.
    pub writer_timeout_seconds: Option<u32>,
}

/// The configuration of a new fork.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ForkOptions {
    /// The end of the inherited bytes. Default: the source's tail.
    pub offset: Option<OffsetToken>,
    /// Default: the source's.
    pub expiry: Expiry,
    /// See [`CreateOptions::writer_timeout_seconds`].
    pub writer_timeout_seconds: Option<u32>,
}

impl Default for CreateOptions {
    fn default() -> Self {
        Self {
            content_type: "application/octet-stream".to_owned(),
            expiry: Expiry::Retention,
            writer_timeout_seconds: None,
        }
    }
}

/// A stream's current state.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StreamMetadata {
    /// The `Content-Type` given at creation.
    pub content_type: String,
    /// The position after the last byte.
    pub tail: OffsetToken,
    /// Present if the stream is closed.
    pub close_reason: Option<CloseReason>,
}

/// A stream name on a cluster.
///
/// A write changes only a stream that has this name during the call, however late one of its attempts arrives.
/// For that, each write of a handle first looks up the name, which takes a round trip.
#[derive(Debug, Clone)]
pub struct Stream {
    pub(crate) client: Client,
    /// The stored name.
    pub(crate) name: StreamName,
    encoded_name: String,
    pub(crate) cached_incarnation: Arc<Mutex<Option<Incarnation>>>,
    /// The end of this handle's last finite read that reached the tail, until a producer takes it.
    pub(crate) read_tail: Arc<Mutex<Option<OffsetToken>>>,
}

impl Stream {
    pub(crate) fn new(client: Client, name: &StreamName) -> Self {
        let mut encoded_name = utf8_percent_encode(name.as_str(), ESCAPED_PATH_BYTES).to_string();
        // A proxy may merge adjacent slashes.
        if let Some(prefix) = encoded_name.strip_suffix("//") {
            encoded_name = format!("{prefix}%2F");
        }
        let stored_name = name.as_str().strip_suffix('/').and_then(|name| StreamName::parse(name).ok());
        let name = stored_name.unwrap_or_else(|| name.clone());
        Self { client, name, encoded_name, cached_incarnation: Arc::default(), read_tail: Arc::default() }
    }

    /// Creates the stream, or confirms that it is open and has `options`. Returns its tail.
    pub async fn create(&self, options: &CreateOptions) -> Result<OffsetToken, ClientError> {
        let mut request = self.build_request(Method::PUT);
        request.set_header("content-type", &options.content_type)?;
        set_lifetime(&mut request, options.expiry, options.writer_timeout_seconds)?;
        self.complete_barriers().await?;
        self.send_creation(&request, self.fetch_name_state().await?).await?.get_next_offset()
    }

    /// Creates the stream as a fork of `source`, or confirms that it is one. Returns its tail.
    pub async fn create_fork(
        &self,
        source: &StreamName,
        options: &ForkOptions,
    ) -> Result<OffsetToken, ClientError> {
        let mut request = self.build_request(Method::PUT);
        let source = self.client.get_stream(source);
        request.set_header("stream-forked-from", source.build_request(Method::GET).target)?;
        if let Some(offset) = options.offset {
            request.set_header("stream-fork-offset", offset)?;
        }
        set_lifetime(&mut request, options.expiry, options.writer_timeout_seconds)?;
        tokio::try_join!(source.complete_barriers(), self.complete_barriers())?;
        let (source_incarnation, name_state) =
            tokio::try_join!(source.fetch_incarnation(), self.fetch_name_state())?;
        let request = request.add_condition("stream-source-incarnation", source_incarnation.id.into());
        self.send_creation(&request, name_state).await?.get_next_offset()
    }

    /// Discards the bytes before `offset`. Returns the position of the first retained byte.
    pub async fn trim(&self, offset: OffsetToken) -> Result<OffsetToken, ClientError> {
        let mut request = self.build_resource_request(Method::POST, "trim");
        request.target += &format!("?offset={offset}");
        self.send_to_current_incarnation(&request).await?.get_offset("Stream-Start-Offset")
    }

    /// Returns the stream's group, leader, hot and cold ranges, producers and readers, for diagnosis.
    pub async fn inspect(&self) -> Result<serde_json::Value, ClientError> {
        let request = self.build_resource_request(Method::GET, "inspect");
        self.send_request(&request).await?.parse_json()
    }

    /// Returns the stream's current state, without renewing its `Stream-TTL`.
    pub async fn get_metadata(&self) -> Result<StreamMetadata, ClientError> {
        self.complete_barriers().await?;
        let response = self.send_head().await?;
        if response.get_close_reason().is_none() {
            self.record_finite_read(None);
        }
        Ok(StreamMetadata {
            content_type: response.get_content_type()?.to_owned(),
            tail: response.get_next_offset()?,
            close_reason: response.get_close_reason(),
        })
    }

    /// Returns once the stream exists, so that a reader can start before its producer. It checks at least once a
    /// second, and has no timeout of its own. The stream may have bytes by then, so read it from its start.
    pub async fn wait_for_creation(&self) -> Result<(), ClientError> {
        let mut interval = MIN_CREATION_POLL_INTERVAL;
        loop {
            match self.send_head().await {
                Err(error) if error.is_stream_absent() => tokio::time::sleep(interval).await,
                result => return result.map(drop),
            }
            interval = interval.mul_f32(1.5).min(MAX_CREATION_POLL_INTERVAL);
        }
    }

    pub(crate) async fn send_head(&self) -> Result<Response, ClientError> {
        let response = self.send_request(&self.build_request(Method::HEAD)).await?;
        self.record_incarnation(&response);
        Ok(response)
    }

    /// Closes the stream, unless it is closed. Returns its final position.
    pub async fn close(&self, reason: CloseReason) -> Result<OffsetToken, ClientError> {
        let mut request = self.build_request(Method::POST);
        request.set_close_reason(reason);
        self.send_to_current_incarnation(&request).await?.get_next_offset()
    }

    /// Deletes the stream. A 404 or 410 counts as success if an earlier attempt may have deleted it.
    pub async fn delete(&self) -> Result<(), ClientError> {
        self.send_deletion(&self.build_request(Method::DELETE)).await
    }

    /// Deletes the stream, which may be soft-deleted, with its forks and theirs.
    pub async fn purge(&self) -> Result<(), ClientError> {
        let mut request = self.build_request(Method::DELETE);
        request.target += "?purge=true";
        self.send_deletion(&request).await
    }

    async fn send_deletion(&self, request: &Request) -> Result<(), ClientError> {
        let result = self.send_to_current_incarnation(request).await;
        self.clear_cached_incarnation();
        match result {
            // The stream that the lookup found is gone.
            Err(error) if error.has_code("stream_recreated") => Ok(()),
            Err(error) if error.is_stream_absent() && request.may_have_executed() => Ok(()),
            result => result?.require_no_content(),
        }
    }

    /// Returns a producer with a random ID for the current incarnation, after reading its content type.
    pub async fn open_producer(&self) -> Result<Producer, ClientError> {
        let (response, incarnation) = tokio::try_join!(self.send_head(), self.fetch_incarnation())?;
        Ok(Producer::with_random_id(self.clone(), response.get_content_type()?.to_owned(), incarnation))
    }

    /// Returns a reader that ends at the tail.
    pub fn open_reader(&self, start: ReadStart) -> Reader {
        self.open_range(RangeOptions { start: RangeStart::Offset(start), ..Default::default() })
    }

    /// Returns a reader that waits for appends, and ends when the stream is closed.
    pub fn open_tail(&self, start: ReadStart) -> Reader {
        self.open_range(RangeOptions {
            start: RangeStart::Offset(start),
            is_live: true,
            ..Default::default()
        })
    }

    pub(crate) fn build_request(&self, method: Method) -> Request {
        Request { stream: Some(self.name.clone()), ..self.build_resource_request(method, "stream") }
    }

    pub(crate) fn build_resource_request(&self, method: Method, resource: &str) -> Request {
        let mut request = Request::new(method, &format!("/v1/{resource}/{}", self.encoded_name));
        // If a proxy removes such a segment, the node refuses the request.
        let segments = self.name.as_str().split('/');
        if segments.clone().any(|segment| matches!(segment, "" | "." | "..")) {
            request.headers.insert(NAME_SEGMENTS_HEADER, segments.count().into());
        }
        request
    }

    pub(crate) fn build_append(&self, data: Bytes) -> Request {
        Request { body: data, is_append: true, ..self.build_request(Method::POST) }
    }

    pub(crate) async fn send_request(&self, request: &Request) -> Result<Response, ClientError> {
        self.client.send_request(request).await?.require_success()
    }
}

pub(crate) fn format_expiry_time(time_ms: UnixMillis) -> Result<String, ClientError> {
    if time_ms.0 >= END_OF_TIME_MS {
        return Err(ClientError::InvalidArgument(format!("expiry time {time_ms} ms is after the year 9999")));
    }
    Ok(humantime::format_rfc3339_millis(UNIX_EPOCH + time_ms.to_duration()).to_string())
}

fn set_lifetime(
    request: &mut Request,
    expiry: Expiry,
    writer_timeout_seconds: Option<u32>,
) -> Result<(), ClientError> {
    match expiry {
        Expiry::Retention => {}
        Expiry::IdleSeconds(seconds) => request.set_header("stream-ttl", seconds)?,
        Expiry::At(time_ms) => request.set_header("stream-expires-at", format_expiry_time(time_ms)?)?,
    }
    writer_timeout_seconds.map_or(Ok(()), |seconds| request.set_header("stream-writer-timeout", seconds))
}
