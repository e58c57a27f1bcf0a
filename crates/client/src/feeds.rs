//! Creates, describes and deletes feeds, which needs a token with `admin`. A consumer reads their streams like any other.

use http::Method;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};
use tailwater_types::{EventKind, StreamName};

use crate::message::Request;
use crate::{Client, ClientError};

const ESCAPED_ID_BYTES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

/// The settings of a new feed. An absent one has the server's default.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct FeedOptions {
    /// The feed's streams are `DESTINATION/0` and so on.
    pub destination: String,
    /// The start of the names of the source streams.
    pub prefix: String,
    /// By default, all kinds.
    pub events: Option<Vec<EventKind>>,
    /// The number of the feed's streams, by default one.
    pub partitions: Option<u16>,
    /// How long events are kept, such as `12h`.
    pub retention: Option<String>,
}

/// An existing feed. The fields are those of [`FeedOptions`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "see `FeedOptions`")]
pub struct Feed {
    pub id: String,
    pub destination: String,
    pub prefix: String,
    pub events: Vec<EventKind>,
    pub partitions: u16,
    pub retention: String,
}

/// A message in a feed's stream. A gap has only `event` and `time`.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct FeedEvent {
    /// What happened.
    pub event: EventKind,
    /// The stored name of the source stream.
    pub stream: Option<StreamName>,
    /// As in [`crate::ListedStream::incarnation`].
    pub incarnation: Option<String>,
    /// The offset token after the stream's last byte at the event.
    pub next_offset: Option<String>,
    /// `completed`, `cancelled` or `failed`, if the stream was closed.
    pub close_reason: Option<String>,
    /// In RFC 3339 format.
    pub time: String,
}

#[derive(Deserialize)]
struct FeedListing {
    feeds: Vec<Feed>,
    /// Absent before release 0.4.
    version: Option<String>,
}

fn build_feed_path(id: &str) -> String {
    format!("/v1/feeds/{}", utf8_percent_encode(id, ESCAPED_ID_BYTES))
}

impl Client {
    /// Creates the feed, or confirms that it exists with `options`. Every later change of a stream has its event.
    pub async fn create_feed(&self, id: &str, options: &FeedOptions) -> Result<Feed, ClientError> {
        loop {
            let body = serde_json::to_vec(options).expect("the options have no map").into();
            let mut request = Request { body, ..self.build_feed_change(Method::PUT, id).await? };
            request.set_header("content-type", "application/json")?;
            match self.send_request(&request).await?.require_success() {
                Err(error) if error.has_code("precondition_failed") => {
                    // That attempt may have created a feed which is deleted since.
                    if request.may_have_executed() {
                        return Err(ClientError::Unavailable {
                            cause: error.to_string(),
                            is_outcome_unknown: true,
                        });
                    }
                }
                result => return result?.parse_json(),
            }
        }
    }

    /// Fails with the code `feed_not_found` if the feed does not exist.
    pub async fn get_feed(&self, id: &str) -> Result<Feed, ClientError> {
        self.send_request(&Request::new(Method::GET, &build_feed_path(id)))
            .await?
            .require_success()?
            .parse_json()
    }

    /// Returns all feeds, in the order of their IDs.
    pub async fn list_feeds(&self) -> Result<Vec<Feed>, ClientError> {
        Ok(self.fetch_feed_listing().await?.feeds)
    }

    async fn fetch_feed_listing(&self) -> Result<FeedListing, ClientError> {
        self.send_request(&Request::new(Method::GET, "/v1/feeds")).await?.require_success()?.parse_json()
    }

    /// The version keeps an attempt that arrives late from undoing a later change.
    async fn build_feed_change(&self, method: Method, id: &str) -> Result<Request, ClientError> {
        let query = self.fetch_feed_listing().await?.version.map(|version| format!("?version={version}"));
        Ok(Request::new(method, &(build_feed_path(id) + &query.unwrap_or_default())))
    }

    /// Deletes the feed and its streams. Fails with the code `feed_not_found` if it did not exist.
    pub async fn delete_feed(&self, id: &str) -> Result<(), ClientError> {
        let request = self.build_feed_change(Method::DELETE, id).await?;
        match self.send_request(&request).await?.require_no_content() {
            Err(error) if error.has_code("feed_not_found") && request.may_have_executed() => Ok(()),
            result => result,
        }
    }
}
