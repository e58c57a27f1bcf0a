//! Rust client with an idempotent producer and a resuming reader.
//!
//! A [`Client`] retries every request across its endpoints, so callers see a pause instead of an error
//! when a node fails. Concurrent appends, also to different streams, share requests. It needs a Tokio runtime.
//!
//! ```no_run
//! use tailwater_client::{Client, ClientConfig, CloseReason, CreateOptions, ReadStart, StreamName};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(["http://127.0.0.1:4437", "http://127.0.0.1:4438"], ClientConfig::default())?;
//! let stream = client.get_stream(&StreamName::parse("chat/42")?);
//! stream.create(&CreateOptions { content_type: "text/plain".into(), ..Default::default() }).await?;
//!
//! let mut producer = stream.open_producer().await?;
//! producer.append_bytes("Hello").await?;
//! producer.append_and_close(" world", CloseReason::Completed).await?;
//!
//! let mut reader = stream.open_tail(ReadStart::Beginning);
//! while let Some(page) = reader.read_page().await? {
//!     print!("{}", String::from_utf8_lossy(&page.data));
//! }
//! # Ok(())
//! # }
//! ```

mod activity;
mod attributes;
mod authorization;
mod barrier;
mod batch;
mod client;
mod continuation;
mod endpoint;
mod error;
mod feeds;
mod incarnation;
mod listing;
mod message;
mod metadata;
mod producer;
mod range;
mod reader;
mod replacement;
mod retry;
mod routes;
mod running;
mod sender;
mod stream;
mod tail_set;
mod upload;

pub use attributes::Attributes;
pub use client::{Client, ClientConfig, Credentials};
pub use error::ClientError;
pub use feeds::{Feed, FeedEvent, FeedOptions};
pub use listing::{ListedStream, Listing, NewestStreams, convert_to_addressable_name};
pub use message::get_close_reason_name;
pub use metadata::MetadataPatch;
pub use producer::Producer;
pub use range::{RangeOptions, RangeStart};
pub use reader::{Page, Reader};
pub use routes::RouteNode;
pub use stream::{CreateOptions, ForkOptions, Stream, StreamMetadata};
pub use tail_set::{TailEvent, TailSet};
pub use tailwater_types::{CloseReason, EventKind, Expiry, MediaType, OffsetToken, ReadStart, StreamName};
