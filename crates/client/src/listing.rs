//! Lists streams by prefix.

use http::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tailwater_text::JsonText;
use tailwater_types::StreamName;

use crate::barrier::list_pending_names;
use crate::message::{Request, Response};
use crate::replacement::list_stopped_names;
use crate::running::{list_producer_names, wait_for_earlier_appends};
use crate::{Attributes, Client, ClientError};

/// One stream of a [`Listing`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedStream {
    /// The argument of [`Client::get_stream`], which ignores one trailing slash: the stored name `a/` is `a//`.
    pub name: StreamName,
    /// The `Content-Type` given at creation.
    pub content_type: String,
    /// The offset token of the first retained byte.
    pub start_offset: String,
    /// The offset token after the last byte.
    pub next_offset: String,
    /// `completed`, `cancelled` or `failed`, if the stream is closed.
    pub close_reason: Option<String>,
    /// `Stream-TTL`.
    pub ttl_seconds: Option<u64>,
    /// `Stream-Expires-At`, in RFC 3339 format.
    pub expires_at: Option<String>,
    /// The time of the creation, or of the last append, closure or patch, in RFC 3339 format.
    pub updated_at: String,
    /// An object, or `null` if the token may not read the stream.
    pub attributes: Attributes,
    /// An opaque value that differs between streams of one name.
    pub incarnation: String,
    /// An opaque value that each patch changes.
    pub metadata_version: String,
}

/// The most recently updated streams under a prefix.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct NewestStreams {
    /// Newest first.
    pub streams: Vec<ListedStream>,
    /// Whether the limit has excluded older ones.
    pub has_more: bool,
}

/// One page of streams.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub struct Listing {
    /// In bytewise order of the names. May be short, or empty, before the last page.
    pub streams: Vec<ListedStream>,
    /// The `after` of the next page. Absent on the last page.
    pub next_after: Option<StreamName>,
}

/// Parses a listing or a single entry. `get_entries` returns the entries of a `T`.
pub(crate) fn parse_entries<T: DeserializeOwned>(
    response: &Response,
    get_entries: fn(&mut T) -> &mut [ListedStream],
) -> Result<T, ClientError> {
    response.parse_json().or_else(|error| parse_with_any_attributes(&response.body, get_entries).ok_or(error))
}

/// Hides the attributes from `serde_json`, which refuses some valid ones. See [`JsonText`].
fn parse_with_any_attributes<T: DeserializeOwned>(
    body: &[u8],
    get_entries: fn(&mut T) -> &mut [ListedStream],
) -> Option<T> {
    let root = JsonText::parse_bytes(body).ok()?;
    let entries =
        root.find_member("streams").and_then(JsonText::iter_elements).map_or(vec![root], Vec::from_iter);
    let find_attributes = |entry: JsonText<'_>| {
        entry.find_member("attributes").map(|value| {
            (value.as_str().as_ptr().addr() - body.as_ptr().addr(), Attributes(value.as_str().into()))
        })
    };
    let attributes: Vec<_> = entries.into_iter().map(find_attributes).collect::<Option<_>>()?;
    let mut masked_body = body.to_vec();
    for (start, value) in &attributes {
        masked_body[*start..][..value.0.len()].fill(b'1');
    }
    let mut parsed = serde_json::from_slice(&masked_body).ok()?;
    get_entries(&mut parsed)
        .iter_mut()
        .zip(attributes)
        .for_each(|(entry, (_, value))| entry.attributes = value);
    Some(parsed)
}

/// Turns a stored name, as in the events of a tail set, into the argument of [`Client::get_stream`] for that stream.
pub fn convert_to_addressable_name(stored_name: &mut StreamName) {
    if stored_name.as_str().ends_with('/') {
        // `StreamName::parse` would refuse the additional byte of a name with the maximum length.
        *stored_name =
            serde_json::from_value(format!("{stored_name}/").into()).expect("any string is decoded");
    }
}

impl Listing {
    fn convert_to_addressable_names(mut self) -> Self {
        let names = self.streams.iter_mut().map(|stream| &mut stream.name);
        names.chain(&mut self.next_after).for_each(convert_to_addressable_name);
        self
    }
}

impl Client {
    /// Returns a page of the streams whose names start with `prefix` and are above `after`.
    pub async fn list_streams(
        &self,
        prefix: &str,
        after: Option<&StreamName>,
    ) -> Result<Listing, ClientError> {
        self.complete_prefix_barriers(prefix).await?;
        self.fetch_listing(prefix, after, "", |listing: &mut Listing| &mut listing.streams)
            .await
            .map(Listing::convert_to_addressable_names)
    }

    /// Returns up to `limit` (1 to 1,000) streams whose names start with `prefix`, which must have a partition key.
    pub async fn list_newest_streams(
        &self,
        prefix: &str,
        limit: usize,
    ) -> Result<NewestStreams, ClientError> {
        self.complete_prefix_barriers(prefix).await?;
        let query_suffix = format!("&order=-updated&limit={limit}");
        let mut listing = self
            .fetch_listing(prefix, None, &query_suffix, |listing: &mut NewestStreams| &mut listing.streams)
            .await?;
        listing.streams.iter_mut().for_each(|stream| convert_to_addressable_name(&mut stream.name));
        Ok(listing)
    }

    async fn complete_prefix_barriers(&self, prefix: &str) -> Result<(), ClientError> {
        wait_for_earlier_appends(&list_producer_names(prefix)).await;
        for mut name in list_pending_names(prefix).into_iter().chain(list_stopped_names(prefix)) {
            convert_to_addressable_name(&mut name);
            self.get_stream(&name).complete_pending_barriers().await?;
        }
        Ok(())
    }

    /// Like [`Self::list_streams`], with the deleted and expired streams whose forks may still hold their bytes.
    pub async fn list_purgeable_streams(
        &self,
        prefix: &str,
        after: Option<&StreamName>,
    ) -> Result<Listing, ClientError> {
        #[derive(Deserialize)]
        struct ConfirmedListing {
            /// Missing, and so an error, if the server has ignored the parameter.
            #[serde(rename = "includes_deleted")]
            _confirmation: bool,
            streams: Vec<ListedStream>,
            next_after: Option<StreamName>,
        }
        let ConfirmedListing { streams, next_after, .. } = self
            .fetch_listing(prefix, after, "&include_deleted=true", |listing: &mut ConfirmedListing| {
                &mut listing.streams
            })
            .await?;
        Ok(Listing { streams, next_after }.convert_to_addressable_names())
    }

    async fn fetch_listing<T: DeserializeOwned>(
        &self,
        prefix: &str,
        after: Option<&StreamName>,
        query_suffix: &str,
        get_entries: fn(&mut T) -> &mut [ListedStream],
    ) -> Result<T, ClientError> {
        let after = after.map_or("", StreamName::as_str);
        let stored_after = after.strip_suffix('/').filter(|name| name.ends_with('/')).unwrap_or(after);
        // The prefix has the group of its partition key. Without one, any node is as good.
        let stream = StreamName::parse(prefix).ok();
        let [prefix, after] = [prefix, stored_after].map(|text| utf8_percent_encode(text, NON_ALPHANUMERIC));
        let request =
            Request::new(Method::GET, &format!("/v1/streams?prefix={prefix}&after={after}{query_suffix}"));
        parse_entries(
            &self.send_request(&Request { stream, ..request }).await?.require_success()?,
            get_entries,
        )
    }
}
