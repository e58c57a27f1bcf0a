//! `tailwater append`.
//!
//! A thread reads standard input while an append is in flight, and the next append takes all that has
//! arrived. Slow input is thus sent at once, and fast input in large batches.

use std::cell::RefCell;
use std::io::{self, BufRead, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::executor::block_on;
use serde::de::IgnoredAny;
use tailwater_client::{ClientError, CloseReason, MediaType, OffsetToken, Producer, Stream};
use tailwater_types::limits::MAX_APPEND_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;

use super::termination::DeferredSignals;
use super::{StreamArgs, print_offset};

const READ_BYTES: usize = 64 << 10;
/// Limits the input that waits for the next append, and so the size of an append of several chunks.
const QUEUE_BYTES: usize = 1 << 20;
/// The queue capacity that a chunk takes beyond its length.
const CHUNK_OVERHEAD_BYTES: usize = 64;
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
/// How long the command tries to fence an unanswered append before it exits.
const FENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Arguments of `tailwater append`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    stream: StreamArgs,
    /// Close the stream at the end of the input
    #[arg(long)]
    close: bool,
    /// First exclude the unanswered appends of producers that have stopped. To continue after a read, pass it to the read instead
    #[arg(long)]
    fence: bool,
}

/// Input bytes or one JSON message, with its share of [`QUEUE_BYTES`].
type Chunk = (Vec<u8>, OwnedSemaphorePermit);

pub fn append_input(args: &Args) -> anyhow::Result<()> {
    args.stream.run_operation(async |stream| {
        if args.fence {
            stream.fence_appends().await.context("cannot fence its appends")?;
        }
        let producer = stream.open_producer().await?;
        let signals = DeferredSignals::install_handlers()?;
        let result = signals.run_until_signal(write_input(&stream, producer, args.close)).await;
        // A later read without `--fence` then shows all that this command has stored.
        if !matches!(timeout(FENCE_TIMEOUT, stream.fence_dropped_producers()).await, Ok(Ok(()))) {
            let warning = "the last append could not be cancelled, and may yet be stored";
            // After SIGHUP, standard error may be closed.
            _ = writeln!(io::stderr(), "warning: {warning}; read the stream with --fence");
        }
        signals.raise_deferred_signal()?;
        print_offset(result.context("interrupted by a signal")??)
    })
}

/// Returns the position after the input.
async fn write_input(
    stream: &Stream,
    mut producer: Producer,
    closes_stream: bool,
) -> anyhow::Result<OffsetToken> {
    let is_json = MediaType::parse(producer.get_content_type()) == MediaType::Json;
    let (sender, receiver) = mpsc::unbounded_channel();
    let input_thread = std::thread::spawn(move || read_input(is_json, &sender));
    let end = append_chunks(&mut producer, is_json, receiver).await?;
    input_thread.join().expect("the input thread does not panic").with_context(|| match end {
        Some(end) => format!("cannot read standard input after appending up to offset {end}"),
        None => "cannot read standard input".to_owned(),
    })?;
    Ok(match end {
        _ if closes_stream => close_stream(stream, &mut producer).await.with_context(|| match end {
            Some(end) => format!("cannot close after offset {end}"),
            None => "cannot close".to_owned(),
        })?,
        Some(end) => end,
        None => stream.get_metadata().await?.tail,
    })
}

/// Closes the incarnation of `producer` as completed, or confirms that it is. Returns the final position.
async fn close_stream(stream: &Stream, producer: &mut Producer) -> Result<OffsetToken, ClientError> {
    let result = producer.append_and_close("", CloseReason::Completed).await;
    if matches!(&result, Err(ClientError::Rejected { code, .. }) if code == "stream_closed") {
        let metadata = stream.get_metadata().await?;
        let is_same_incarnation =
            producer.get_acknowledged_end().is_none_or(|end| end.stream_id == metadata.tail.stream_id);
        if is_same_incarnation && metadata.close_reason == Some(CloseReason::Completed) {
            return Ok(metadata.tail);
        }
    }
    result
}

/// Returns the position after the last append, if there was any input.
async fn append_chunks(
    producer: &mut Producer,
    is_json: bool,
    mut receiver: mpsc::UnboundedReceiver<Chunk>,
) -> anyhow::Result<Option<OffsetToken>> {
    let (mut end, mut chunks) = (None, Vec::new());
    while receiver.recv_many(&mut chunks, usize::MAX).await > 0 {
        let parts: Vec<_> = chunks.drain(..).map(|(data, _permit)| data).collect();
        // The server flattens one level of arrays, so a message that is an array stays one message.
        let body = if is_json { [b"[", &parts.join(&b',')[..], b"]"].concat() } else { parts.concat() };
        end = Some(producer.append_bytes(body).await.with_context(|| match end {
            Some(end) => format!("cannot append after offset {end}"),
            None => "cannot append".to_owned(),
        })?);
    }
    Ok(end)
}

fn read_input(is_json: bool, sender: &mpsc::UnboundedSender<Chunk>) -> anyhow::Result<()> {
    let capacity = Arc::new(Semaphore::new(QUEUE_BYTES));
    let send_chunk = |data: Vec<u8>| {
        let permit_count = (data.len() + CHUNK_OVERHEAD_BYTES).min(QUEUE_BYTES) as u32;
        let permit = block_on(Arc::clone(&capacity).acquire_many_owned(permit_count))?;
        Ok(sender.send((data, permit))?)
    };
    let input = io::BufReader::with_capacity(READ_BYTES, io::stdin().lock());
    if is_json { split_messages(input, send_chunk) } else { split_bytes(input, send_chunk) }
}

fn split_bytes(
    mut input: impl BufRead,
    send_chunk: impl Fn(Vec<u8>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    loop {
        let data = input.fill_buf()?.to_vec();
        if data.is_empty() {
            return Ok(());
        }
        input.consume(data.len());
        send_chunk(data)?;
    }
}

/// Sends each top-level JSON value of `input` verbatim.
fn split_messages(
    mut input: impl BufRead,
    send_chunk: impl Fn(Vec<u8>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    if input.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        input.consume(BYTE_ORDER_MARK.len());
    }
    let unsent_bytes = RefCell::new(Vec::new());
    let input = MessageLimit { input, unsent_bytes: &unsent_bytes };
    let (mut messages, mut start) =
        (serde_json::Deserializer::from_reader(input).into_iter::<IgnoredAny>(), 0);
    while messages.next().transpose().context("invalid JSON")?.is_some() {
        // The parser has read one byte beyond a number.
        let (mut unsent_bytes, byte_count) = (unsent_bytes.borrow_mut(), messages.byte_offset() - start);
        send_chunk(str::from_utf8(unsent_bytes[..byte_count].trim_ascii()).context("invalid JSON")?.into())?;
        unsent_bytes.drain(..byte_count);
        start += byte_count;
    }
    Ok(())
}

/// Copies what is read to `unsent_bytes`, and fails once they exceed the size of one JSON message.
struct MessageLimit<'a, R> {
    input: R,
    unsent_bytes: &'a RefCell<Vec<u8>>,
}

impl<R: Read> Read for MessageLimit<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (byte_count, mut unsent_bytes) = (self.input.read(buffer)?, self.unsent_bytes.borrow_mut());
        unsent_bytes.extend_from_slice(&buffer[..byte_count]);
        if unsent_bytes.len() > MAX_APPEND_BYTES {
            return Err(io::Error::other(format!("a message exceeds {MAX_APPEND_BYTES} bytes")));
        }
        Ok(byte_count)
    }
}
