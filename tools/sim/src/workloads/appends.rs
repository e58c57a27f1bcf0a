//! Appends without a producer, which only the router's session deduplicates.

use tailwater_router::RouteError;
use tailwater_types::{Outcome, StreamError};

use crate::client::{Client, build_append, build_create};
use crate::model::Stream;

pub(crate) async fn run_appender(client: Client) {
    while client.wait_for_turn().await {
        append_record(&client, &client.cluster.draw_stream()).await.ok();
    }
}

/// Appends a new record, or creates the stream with one.
pub(crate) async fn append_record(client: &Client, stream: &Stream) -> Result<Outcome, RouteError> {
    match client.submit_write(stream, build_append(client.create_record(stream, None), None, None)).await? {
        Outcome::Rejected(StreamError::NotFound) => {
            client.submit_write(stream, build_create(stream.expiry, client.create_record(stream, None))).await
        }
        outcome => Ok(outcome),
    }
}
