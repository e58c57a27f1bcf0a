//! `tailwater read` and `tailwater tail`.

use std::io::{self, BufWriter, Write};

use anyhow::Context;
use tailwater_client::{
    ClientError, CloseReason, MediaType, OffsetToken, Page, RangeOptions, RangeStart, ReadStart, Stream,
};
use tailwater_text::JsonText;

use super::StreamArgs;

/// Arguments of `tailwater read` and `tailwater tail`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    stream: StreamArgs,
    /// Where to start: -1 for the first retained byte, now for the tail, a byte position or an offset token
    #[arg(long, default_value = "-1", allow_negative_numbers = true, value_parser = parse_offset)]
    offset: ReadStart,
    /// Start at most this many bytes before the end, at a whole JSON message, or a whole character of a text/* stream
    #[arg(long, value_name = "COUNT", conflicts_with = "offset")]
    tail_bytes: Option<u64>,
    /// Start this many messages before the end of a JSON stream
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["offset", "tail_bytes"])]
    tail_messages: Option<u64>,
    /// Receive the existing content compressed
    #[arg(long)]
    compressed: bool,
    /// First exclude the unanswered appends of producers that have stopped, so that none follows the output. Needs a token that allows writing
    #[arg(long)]
    fence: bool,
    /// If the stream does not exist, wait for its creation. The offset now then means its start
    #[arg(long)]
    wait: bool,
}

/// Arguments of `tailwater read`.
#[derive(clap::Args)]
pub struct RangeArgs {
    #[command(flatten)]
    common: Args,
    /// End at this byte position or offset token instead of the tail
    #[arg(long, value_name = "OFFSET", value_parser = parse_token)]
    before: Option<OffsetToken>,
    /// End after at most this many bytes, or after one larger JSON message; up to 32 MiB
    #[arg(long, value_name = "COUNT")]
    max_bytes: Option<u64>,
    /// Write next_offset to standard error, for a later --offset. A bounded read also has first_offset, for --before
    #[arg(long)]
    print_offsets: bool,
}

fn parse_token(text: &str) -> anyhow::Result<OffsetToken> {
    OffsetToken::parse(text).context("expected a byte position or an offset token")
}

pub fn parse_offset(text: &str) -> anyhow::Result<ReadStart> {
    match text {
        "-1" => Ok(ReadStart::Beginning),
        "now" => Ok(ReadStart::Tail),
        _ => OffsetToken::parse(text)
            .map(ReadStart::At)
            .context("expected -1, now, a byte position or an offset token"),
    }
}

pub fn print_range(args: &RangeArgs) -> anyhow::Result<()> {
    let options = RangeOptions { before: args.before, max_bytes: args.max_bytes, ..Default::default() };
    print_stream(&args.common, options, args.print_offsets)
}

pub fn print_tail(args: &Args) -> anyhow::Result<()> {
    print_stream(args, RangeOptions { is_live: true, ..Default::default() }, false)
}

/// Returns once `stream` exists, with whether it was absent at first.
async fn wait_if_absent(stream: &Stream) -> Result<bool, ClientError> {
    match stream.get_metadata().await {
        Err(ClientError::Rejected { status: 404 | 410, .. }) => {
            stream.wait_for_creation().await.map(|()| true)
        }
        result => result.map(|_| false),
    }
}

fn print_stream(args: &Args, options: RangeOptions, prints_offsets: bool) -> anyhow::Result<()> {
    let tail_start =
        args.tail_bytes.map(RangeStart::TailBytes).or(args.tail_messages.map(RangeStart::TailMessages));
    args.stream.run_operation(async |stream| {
        let has_waited = args.wait && wait_if_absent(&stream).await?;
        // The tail of a stream that did not exist yet is its start.
        let offset =
            if has_waited && args.offset == ReadStart::Tail { ReadStart::Beginning } else { args.offset };
        let start = tail_start.unwrap_or(RangeStart::Offset(offset));
        if args.fence {
            stream.fence_appends().await.context("cannot fence its appends")?;
        }
        let mut reader = stream.open_range(RangeOptions { start, is_compressed: args.compressed, ..options });
        let mut output = BufWriter::new(io::stdout().lock());
        loop {
            let page = match (reader.read_page().await, reader.get_position()) {
                (Ok(Some(page)), _) => page,
                (Ok(None), position) => {
                    if let (true, ReadStart::At(end)) = (prints_offsets, position) {
                        if let Some(first) = reader.get_first_offset() {
                            writeln!(io::stderr(), "first_offset {first}")?;
                        }
                        writeln!(io::stderr(), "next_offset {end}")?;
                    }
                    return report_closure(reader.get_close_reason());
                }
                (Err(error), ReadStart::At(offset)) => {
                    return Err(error).context(format!("at offset {offset}"));
                }
                (Err(error), _) => return Err(error.into()),
            };
            match write_page(&page, &mut output) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                result => result.context("cannot write standard output")?,
            }
        }
    })
}

/// Tells a person that the content is incomplete. The read itself has succeeded.
fn report_closure(reason: Option<CloseReason>) -> anyhow::Result<()> {
    let Some(reason) = reason.filter(|&reason| reason != CloseReason::Completed) else { return Ok(()) };
    let name = tailwater_client::get_close_reason_name(reason);
    Ok(writeln!(io::stderr(), "the stream was closed as {name}")?)
}

/// Writes bytes unchanged, and each JSON message followed by a newline.
fn write_page(page: &Page, output: &mut impl Write) -> io::Result<()> {
    if page.media_type == MediaType::Json {
        let messages = JsonText::parse_bytes(&page.data)?.iter_elements();
        for message in messages.ok_or_else(|| io::Error::other("the response is no JSON array"))? {
            writeln!(output, "{}", message.as_str())?;
        }
    } else {
        output.write_all(&page.data)?;
    }
    output.flush()
}
