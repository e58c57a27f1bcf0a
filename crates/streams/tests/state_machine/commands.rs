//! Builders of commands and requests.

use tailwater_streams::Command;
use tailwater_types::*;

pub fn parse_name(name: &str) -> StreamName {
    StreamName::parse(name).unwrap()
}

pub fn build_command(name: &str, session: Option<SessionTag>, operation: Operation) -> Command {
    Command::Stream(StreamCommand { name: parse_name(name), session, condition: None, operation })
}

pub fn build_create(name: &str, expiry: Expiry) -> Command {
    let create = Create {
        writer_timeout_seconds: None,
        content_type: "text/plain".into(),
        expiry,
        data: Bytes::new(),
        close: None,
    };
    build_command(name, None, Operation::Create(create))
}

pub fn build_append(data: &[u8], producer: Option<(&str, u64, u64)>) -> Append {
    Append {
        media_type: Some(MediaType::PlainText),
        data: Bytes::copy_from_slice(data),
        producer: producer.map(|(id, epoch, sequence)| ProducerTuple { id: id.into(), epoch, sequence }),
        stream_sequence: None,
        close: None,
    }
}

pub fn build_read(name: &str, start: ReadStart, max_bytes: u32) -> ReadRequest {
    ReadRequest { name: parse_name(name), start, max_bytes, renews_ttl: false, subscribes: false }
}

pub fn build_update(expected_version: u64, attributes: &str, expiry: Expiry) -> Operation {
    let (expected_version, attributes) = (MetadataVersion(expected_version), Some(attributes.into()));
    Operation::UpdateMetadata(MetadataUpdate { expected_version, attributes, expiry })
}
