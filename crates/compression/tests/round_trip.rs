//! Real messages and arbitrary bytes through one compressor and its decompressor.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_compression::{Compressor, Decompressor, HistorySize, MAX_BLOCK_INPUT_BYTES};
use tailwater_streams::{Command, LogRecord};
use tailwater_types::*;

struct Connection(Compressor, Decompressor);

impl Connection {
    fn new(size: HistorySize) -> Self {
        Self(Compressor::new(size).unwrap(), Decompressor::new().unwrap())
    }

    /// Returns the size of the block.
    fn transfer_block(&mut self, messages: &[u8]) -> usize {
        let mut block = Vec::new();
        let checksum = self.0.compress_block(messages, &mut block).unwrap();
        assert!(self.1.decompress_block(&block, checksum).unwrap() == messages);
        block.len()
    }
}

/// Returns the request, the entry, the push and the forwarded request of an append.
fn build_messages(stream_number: u64, sequence: u64, data: Bytes) -> [Message; 4] {
    let mut random = StdRng::seed_from_u64(stream_number);
    let name = StreamName::parse(&format!("chat/{:032x}", random.random::<u128>())).unwrap();
    let id = format!("{:032x}", random.random::<u128>()).as_str().into();
    let (group, stream_id) = (GroupId(random.random_range(0..100)), StreamId(random.random()));
    let producer = Some(ProducerTuple { id, epoch: 0, sequence });
    let append =
        Append { media_type: None, data: data.clone(), producer, stream_sequence: None, close: None };
    let command =
        StreamCommand { name, session: None, condition: None, operation: Operation::Append(append) };
    let record = LogRecord { time: Default::default(), command: Command::Stream(command.clone()) };
    let index = LogIndex(1_000_000 + sequence);
    let body = RaftBody::Append {
        previous: LogPosition { term: Term(2), index },
        commit_index: index,
        replicated_index: index,
        round: 1,
        entries: [Entry { term: Term(2), payload: Payload::from_command(record.encode()) }].into(),
    };
    let request = Box::new(Request::Write(command));
    let event = TailEvent::Appended { offset: StreamOffset(100 * sequence), data, close_reason: None };
    let request =
        Message::Request { group, worker: 0, request_id: sequence, context: Default::default(), request };
    let position = SequencePosition { run_id: RunId(u64::MAX), session: 0, sequence };
    let content = ForwardedContent::Numbered(position, codec::encode(&request).into());
    [
        request,
        Message::Raft { group, message: RaftMessage { term: Term(2), body } },
        Message::Push { workers: WorkerSet(1), group, stream_id, event },
        Message::Forwarded(ForwardedMessage {
            source: NodeId(1),
            destination: NodeId(2),
            worker: 0,
            content,
        }),
    ]
}

fn draw_bytes(random: &mut StdRng, max_length: usize) -> Vec<u8> {
    (0..random.random_range(0..=max_length)).map(|_| random.random()).collect()
}

/// Fails if `records.rs` no longer knows an encoding. The incompressible data of one round exceeds the window.
#[test]
fn send_names_and_producer_ids_only_once() {
    const STREAM_COUNT: u64 = 500;
    const DATA_BYTES: usize = 300;
    for (message_index, max_overhead_bytes) in [(0, 12), (1, 20), (2, 10), (3, 16)] {
        let (mut connection, mut random) =
            (Connection::new(HistorySize::create_large(2000)), StdRng::seed_from_u64(1));
        let mut transfer_round = |sequence| {
            let mut messages = Vec::new();
            for stream_number in 0..STREAM_COUNT {
                let data: Bytes = (0..DATA_BYTES).map(|_| random.random::<u8>()).collect();
                codec::encode_into(
                    &build_messages(stream_number, sequence, data)[message_index],
                    &mut messages,
                );
            }
            connection.transfer_block(&messages) / STREAM_COUNT as usize - DATA_BYTES
        };
        let overhead_bytes = [1, 2, 3].map(&mut transfer_round)[2];
        assert!(overhead_bytes <= max_overhead_bytes, "{overhead_bytes} bytes for message {message_index}");
    }
}

#[test]
fn preserve_damaged_messages_while_templates_are_replaced_and_the_history_grows() {
    let (mut connection, mut random) = (Connection::new(HistorySize::SMALL), StdRng::seed_from_u64(2));
    for block_index in 0..4000 {
        if block_index == 3000 {
            connection.0.request_history(HistorySize::create_large(1000));
        }
        let mut messages = Vec::new();
        for _ in 0..random.random_range(0..8) {
            let stream_count = if random.random() { 5 } else { 600 };
            let (stream_number, sequence) =
                (random.random_range(0..stream_count), random.random::<u64>() >> random.random_range(8..64));
            let message = &build_messages(stream_number, sequence, draw_bytes(&mut random, 200).into());
            codec::encode_into(&message[random.random_range(0..4)], &mut messages);
        }
        if !messages.is_empty() && random.random_bool(0.5) {
            let index = random.random_range(0..messages.len());
            let replacement =
                [&[0x80, 0][..], &[0xff; 11], &[random.random()], &[]][block_index % 4].to_vec();
            messages.splice(index..=index, replacement);
        }
        connection.transfer_block(&messages);
    }
}

#[test]
fn preserve_largest_blocks() {
    let (mut connection, mut random) = (Connection::new(HistorySize::SMALL), StdRng::seed_from_u64(3));
    let tiny_messages = [Message::Ping { worker: 0 }, Message::Snapshot(Bytes::new())];
    let pattern = codec::encode(&tiny_messages);
    connection.transfer_block(&pattern.repeat(MAX_BLOCK_INPUT_BYTES / pattern.len()));
    connection.transfer_block(&(0..MAX_BLOCK_INPUT_BYTES).map(|_| random.random()).collect::<Vec<u8>>());
    connection.transfer_block(&vec![0; MAX_BLOCK_INPUT_BYTES]);
}

#[test]
fn refuse_block_after_a_lost_one() {
    let Connection(mut compressor, mut decompressor) = Connection::new(HistorySize::SMALL);
    for sequence in 1..=5 {
        let (messages, mut block) = (codec::encode(&build_messages(1, sequence, "text".into())), Vec::new());
        let checksum = compressor.compress_block(&messages, &mut block).unwrap();
        if sequence != 4 {
            assert_eq!(
                decompressor.decompress_block(&block, checksum).ok(),
                (sequence < 4).then_some(messages)
            );
        }
    }
}
