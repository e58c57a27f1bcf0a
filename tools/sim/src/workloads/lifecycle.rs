//! Closes, trims, deletes and re-creates streams while other clients use them.

use tailwater_types::{Bytes, CloseReason, Operation};

use super::reads::draw_token;
use crate::client::{Client, build_append, build_create};
use crate::random::{draw_chance, draw_range};

pub(crate) async fn run_lifecycle(client: Client) {
    while client.wait_for_turn().await {
        let stream = client.cluster.draw_stream();
        if !stream.is_mutable {
            continue;
        }
        let draw_data = || if draw_chance(0.5) { client.create_record(&stream, None) } else { Bytes::new() };
        let operation = match (draw_range(0..8), draw_token(&stream)) {
            (0 | 1, _) => Operation::Delete,
            (2, _) => build_append(draw_data(), None, Some(CloseReason::Completed)),
            (3 | 4, Some(token)) => Operation::Trim(token),
            _ => build_create(stream.expiry, draw_data()),
        };
        client.submit_write(&stream, operation).await.ok();
    }
}
