//! The stream operations, each through a different node.

use tailwater_testkit::ClusterOptions;
use tailwater_types::StreamOffset;
use tailwater_types::limits::MAX_APPEND_BYTES;

use crate::support::{
    BINARY_TYPE, EventReader, MIB, RecordedStream, assert_problem, create_stream_per_group, get_next_offset,
    send_once, send_with_retries, start_cluster,
};

#[test]
fn create_append_close_delete_and_recreate() {
    let cluster = start_cluster(ClusterOptions::default());
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_bytes(1, b"Hello, ");
    stream.append_bytes(2, b"world");
    (0..=12).for_each(|offset| stream.assert_reads_from(offset % 3, offset));

    stream.close_stream(0);
    let metadata = send_with_retries("HEAD", stream.get_url(1), &[], &[]);
    let old_token = get_next_offset(&metadata);
    assert_eq!((old_token.offset, metadata.get_header("stream-closed")), (StreamOffset(12), Some("true")));
    assert_problem(&send_with_retries("POST", stream.get_url(2), &[BINARY_TYPE], b"!"), 409, "stream_closed");
    stream.assert_retries_deduplicated(0);

    assert_eq!(send_once("DELETE", stream.get_url(1), &[], &[]).status, 204);
    assert_problem(&send_with_retries("GET", stream.get_url(2), &[], &[]), 404, "stream_not_found");

    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_bytes(1, b"Another conversation");
    stream.assert_reads_back(2);
    let new_token = get_next_offset(&send_with_retries("HEAD", stream.get_url(0), &[], &[]));
    assert!(new_token.stream_id > old_token.stream_id);
    let url = format!("{}?offset={old_token}", stream.get_url(1));
    assert_problem(&send_with_retries("GET", &url, &[], &[]), 410, "stream_recreated");
}

#[test]
fn read_each_acknowledged_append_through_another_node() {
    let cluster = start_cluster(ClusterOptions::default());
    for stream in &mut create_stream_per_group(&cluster) {
        for (writer_index, reader_index) in [(0, 1), (1, 2), (2, 0), (0, 2), (1, 0), (2, 1)] {
            stream.append_generated_bytes(writer_index, 300);
            stream.assert_reads_back(reader_index);
        }
    }
}

#[test]
fn fence_producer_with_newer_epoch() {
    let cluster = start_cluster(ClusterOptions::default());
    let mut stream = RecordedStream::create(&cluster, 0, "chat");
    stream.append_bytes(0, b"first ");
    let send_append = |sequence| {
        let headers =
            [BINARY_TYPE, ("producer-id", "model"), ("producer-epoch", "1"), ("producer-seq", sequence)];
        send_with_retries("POST", stream.get_url(1), &headers, b"second")
    };
    assert_eq!(get_next_offset(&send_append("0")).offset, StreamOffset(12));
    assert_problem(&send_append("5"), 409, "producer_seq_gap");
    assert_problem(&stream.try_append_bytes(2, b"fenced").unwrap(), 403, "stale_epoch");
    assert_eq!(send_with_retries("GET", stream.get_url(0), &[], &[]).body, b"first second");
}

#[test]
fn store_largest_appends() {
    let cluster = start_cluster(ClusterOptions::default());
    let mut stream = RecordedStream::create(&cluster, 0, "large");
    let mut reader = EventReader::open(stream.get_url(1), 0);
    for (node_index, byte_count) in [4 * MIB, MAX_APPEND_BYTES, MAX_APPEND_BYTES].into_iter().enumerate() {
        stream.append_generated_bytes(node_index, byte_count);
        reader.assert_receives(stream.get_content());
    }
    (0..3).for_each(|node_index| stream.assert_reads_from(node_index, node_index * (3 * MIB + 1)));
}
