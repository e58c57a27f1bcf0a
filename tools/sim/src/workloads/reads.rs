//! Reads of any size from any byte.

use tailwater_types::{OffsetToken, ReadStart};

use crate::client::Client;
use crate::model::Stream;
use crate::random::{draw_chance, draw_magnitude, draw_range};

pub(crate) async fn run_reader(client: Client) {
    while client.wait_for_turn().await {
        let stream = client.cluster.draw_stream();
        let max_bytes = draw_magnitude(0, 64 * client.cluster.settings.max_record_bytes as u64);
        client.submit_read(&stream, draw_start(&stream), max_bytes as u32).await.ok();
    }
}

/// Returns a position that some client has seen, or `None` before the first creation.
pub(super) fn draw_token(stream: &Stream) -> Option<OffsetToken> {
    let version = stream.model.borrow().floor.version;
    let distance = if draw_chance(0.5) {
        draw_range(0..=version.tail_offset.0)
    } else {
        draw_magnitude(0, version.tail_offset.0)
    };
    let token = OffsetToken { stream_id: version.stream_id, offset: version.tail_offset - distance };
    (version.stream_id.0 > 0).then_some(token)
}

pub(super) fn draw_start(stream: &Stream) -> ReadStart {
    match (draw_range(0..5), draw_token(stream)) {
        (0, _) => ReadStart::Tail,
        (1, _) | (_, None) => ReadStart::Beginning,
        (_, Some(token)) => ReadStart::At(token),
    }
}
