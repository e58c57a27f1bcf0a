//! The history file: zstd-compressed JSON lines, one for each request with its response.
//!
//! Times are microseconds on the recorder's monotonic clock. An operation's `start_us` is read before
//! its first byte is sent, and `end_us` after its last byte was received.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::Context;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub const HISTORY_VERSION: u32 = 2;
/// The number of a fork is that of its source plus this.
pub const FORK_NUMBER_BASE: u64 = 1_000_000_000;

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// The first entry. `run_id` is part of every stream name and payload.
    Start {
        version: u32,
        run_id: u64,
        unix_time_ms: u64,
        endpoints: Vec<String>,
    },
    Operation(Operation),
    /// The endpoint with index `node` did not answer `/healthz` in this interval.
    Unreachable {
        node: usize,
        start_us: u64,
        end_us: u64,
    },
    Recovery(Recovery),
    /// A feed reports the changes of all streams.
    FeedCreated {
        retention_us: u64,
    },
    FeedEvent(FeedEvent),
    FeedGap(FeedGap),
    /// A fault or phase, for diagnosis only.
    Note {
        time_us: u64,
        text: String,
    },
    /// The clients of a stream did not finish after the faults had stopped.
    Unfinished {
        stream: u64,
    },
    /// The last entry.
    End {
        time_us: u64,
    },
}

/// `cluster recover` has run in this interval. It may close the streams of earlier epochs, but must lose nothing.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Recovery {
    pub epoch: u64,
    pub start_us: u64,
    pub end_us: u64,
}

/// A message that a consumer has received at `time_us`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FeedEvent {
    pub stream: u64,
    pub partition: usize,
    pub partition_incarnation: u64,
    pub time_us: u64,
    pub kind: EventKind,
    pub offset: Offset,
    pub close_reason: String,
}

impl FeedEvent {
    /// The keys of one stream's changes ascend.
    pub fn get_key(&self) -> (u64, Stage) {
        (self.offset.incarnation, self.kind.get_stage())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Created,
    Closed,
    Deleted,
    Expired,
}

impl EventKind {
    pub fn get_stage(self) -> Stage {
        match self {
            Self::Created => Stage::Created,
            Self::Closed => Stage::Closed,
            Self::Deleted | Self::Expired => Stage::Removed,
        }
    }
}

/// The steps of an incarnation, in their order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Created,
    Closed,
    Removed,
}

/// At `time_us`, a consumer has learned that it may have missed events.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct FeedGap {
    pub partition: usize,
    pub time_us: u64,
    pub cause: GapCause,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapCause {
    /// The partition has a `gap` event.
    Reported,
    /// The partition has a new incarnation.
    Replaced,
    /// The partition has lost events that were appended after `read_us`.
    Trimmed { read_us: u64 },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Operation {
    pub stream: u64,
    /// Index of the endpoint.
    pub node: usize,
    pub start_us: u64,
    pub end_us: u64,
    pub request: Request,
    pub response: Response,
}

impl Operation {
    /// Whether the response says that the stream is absent. A deleted stream that has forks answers 410.
    pub fn is_stream_absent(&self) -> bool {
        let Response { status, code, .. } = &self.response;
        *status == 404 || (*status == 410 && (code == "stream_soft_deleted" || self.request == Request::Head))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Create {
        ttl_seconds: Option<u64>,
        writer_timeout_seconds: Option<u64>,
    },
    Append {
        payload: Option<Payload>,
        producer: Option<ProducerTuple>,
        closes: bool,
    },
    Delete,
    Head,
    /// Discards the bytes before `offset`.
    Trim {
        offset: Offset,
    },
    /// Creates this stream from the bytes of its source before `offset`.
    Fork {
        offset: Offset,
    },
    Read {
        cursor: Cursor,
        mode: ReadMode,
    },
}

/// Identifies an append's bytes within a stream; see [`crate::payload`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    pub id: u32,
    pub length: u64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_json: bool,
    /// The `Stream-Seq` of every request that carries these bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream_sequence: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProducerTuple {
    pub id: u32,
    pub epoch: u64,
    pub sequence: u64,
}

/// A decoded offset token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Offset {
    pub incarnation: u64,
    pub position: u64,
}

/// The ways to say where a read starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cursor {
    Start,
    Now,
    Position(u64),
    Token(Offset),
    LastEventId(Offset),
}

impl Cursor {
    /// Returns `None` for [`Cursor::Now`].
    pub fn get_position(self) -> Option<u64> {
        match self {
            Self::Start => Some(0),
            Self::Now => None,
            Self::Position(position) => Some(position),
            Self::Token(offset) | Self::LastEventId(offset) => Some(offset.position),
        }
    }

    pub fn get_incarnation(self) -> Option<u64> {
        match self {
            Self::Token(offset) | Self::LastEventId(offset) => Some(offset.incarnation),
            _ => None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadMode {
    CatchUp,
    /// One page of a catch-up read of the whole stream.
    ReadBack,
    LongPoll,
    /// With a tail length, the cursor is not sent. It is then `before`, or else [`Cursor::Now`].
    Bounded(Bounds),
    /// The client disconnects after `max_event_count` control events.
    Sse {
        is_base64: bool,
        max_event_count: u32,
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    pub tail_length: Option<TailLength>,
    pub before: Option<Offset>,
    pub max_bytes: Option<u64>,
    pub accepts_gzip: bool,
    /// Whether it is an SSE read, which ends after one control event.
    pub uses_sse: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TailLength {
    Bytes(u64),
    Messages(u64),
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Response {
    /// Zero if no complete response arrived. An SSE response keeps its status when it is cut.
    pub status: u16,
    /// The problem code, or the transport error.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub code: String,
    /// Set if the response breaks the protocol's syntax.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub syntax_error: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_offset: Option<Offset>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start_offset: Option<Offset>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_offset: Option<Offset>,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub close_reason: String,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_up_to_date: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_closed: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_batch_item: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub body: Option<BodySummary>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub events: Vec<TailEvent>,
}

impl Response {
    /// Returns the offset after the response's last byte, from its header or its last control event.
    pub fn get_end_offset(&self) -> Option<Offset> {
        self.next_offset.or(self.events.last().map(|event| event.next_offset))
    }

    pub fn is_success(&self) -> bool {
        (200..300).contains(&self.status)
    }

    /// Whether the server promises that the request had no effect.
    pub fn is_refusal(&self) -> bool {
        self.status == 503 || (400..500).contains(&self.status)
    }

    /// Whether a client would send the request again.
    pub fn is_retryable(&self) -> bool {
        self.status == 0 || self.status >= 500
    }
}

/// The stream bytes of a response.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct BodySummary {
    pub length: u64,
    pub hash: u64,
    /// The index in the body and the ID of each payload header. Only recorded where the stream's
    /// content must be learned from this response.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub headers: Vec<(u64, u32)>,
}

/// An SSE control event.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct TailEvent {
    pub time_us: u64,
    /// Stream bytes received since the previous control event.
    pub length: u64,
    pub next_offset: Offset,
    pub is_up_to_date: bool,
    pub is_closed: bool,
}

/// Writes entries from any thread, and owns the history's clock.
pub struct HistoryWriter {
    origin: Instant,
    /// An error is kept until [`Self::finish`], and so is the fact that it was called.
    encoder: Mutex<io::Result<zstd::Encoder<'static, File>>>,
}

impl HistoryWriter {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
        Ok(Self { origin: Instant::now(), encoder: Mutex::new(Ok(zstd::Encoder::new(file, 3)?)) })
    }

    pub fn get_time_us(&self) -> u64 {
        self.origin.elapsed().as_micros() as u64
    }

    pub fn write_entry(&self, entry: &Entry) {
        let mut line = serde_json::to_vec(entry).expect("every entry is valid JSON");
        line.push(b'\n');
        let mut encoder = self.encoder.lock();
        if let Ok(Err(error)) = encoder.as_mut().map(|encoder| encoder.write_all(&line)) {
            *encoder = Err(error);
        }
    }

    /// Adds a note to the history and to standard error.
    pub fn write_note(&self, text: impl Into<String>) {
        let (time_us, text) = (self.get_time_us(), text.into());
        eprintln!("{:9.3} {text}", time_us as f64 / 1e6);
        self.write_entry(&Entry::Note { time_us, text });
    }

    /// Writes [`Entry::End`]. Later entries are discarded.
    pub fn finish(&self) -> anyhow::Result<()> {
        self.write_entry(&Entry::End { time_us: self.get_time_us() });
        let encoder = std::mem::replace(&mut *self.encoder.lock(), Err(io::Error::other("already finished")));
        encoder.and_then(zstd::Encoder::finish).context("cannot write the history")?;
        Ok(())
    }
}

pub fn read_entries(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Entry>> + use<>> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    let lines = BufReader::new(zstd::Decoder::new(file)?).lines();
    Ok(lines.enumerate().map(|(index, line)| {
        let entry = line.and_then(|line| Ok(serde_json::from_str(&line)?));
        entry.with_context(|| format!("invalid or truncated history at line {}", index + 1))
    }))
}

pub fn print_stream_entries(path: &Path, stream: u64) -> anyhow::Result<()> {
    let mut entries = Vec::new();
    for entry in read_entries(path)? {
        let entry = entry?;
        let time_us = match &entry {
            Entry::Operation(operation) if operation.stream == stream => operation.start_us,
            Entry::FeedEvent(event) if event.stream == stream => event.time_us,
            Entry::Note { time_us, .. }
            | Entry::FeedGap(FeedGap { time_us, .. })
            | Entry::Unreachable { start_us: time_us, .. }
            | Entry::Recovery(Recovery { start_us: time_us, .. }) => *time_us,
            Entry::Start { .. } => 0,
            _ => continue,
        };
        entries.push((time_us, serde_json::to_string(&entry)?));
    }
    entries.sort_by_key(|(time_us, _)| *time_us);
    let mut output = io::stdout().lock();
    Ok(entries.iter().try_for_each(|(_, line)| writeln!(output, "{line}"))?)
}
