//! `tailwater read` and `tailwater tail`.

use std::io::{self, BufWriter, Write};

use anyhow::Context;
use serde_json::value::RawValue;
use tailwater_client::{CloseReason, MediaType, OffsetToken, Page, ReadStart, Reader, Stream};

use super::StreamArgs;

/// Arguments of `tailwater read` and `tailwater tail`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    stream: StreamArgs,
    /// Where to start: -1 for the first retained byte, now for the tail, a byte position or an offset token
    #[arg(long, default_value = "-1", allow_negative_numbers = true, value_parser = parse_offset)]
    offset: ReadStart,
    /// First exclude the unanswered appends of producers that have stopped, so that none follows the output. Needs a token that allows writing
    #[arg(long)]
    fence: bool,
}

fn parse_offset(text: &str) -> anyhow::Result<ReadStart> {
    match text {
        "-1" => Ok(ReadStart::Beginning),
        "now" => Ok(ReadStart::Tail),
        _ => OffsetToken::parse(text)
            .map(ReadStart::At)
            .context("expected -1, now, a byte position or an offset token"),
    }
}

pub fn print_stream(args: &Args, open_reader: fn(&Stream, ReadStart) -> Reader) -> anyhow::Result<()> {
    args.stream.run_operation(async |stream| {
        if args.fence {
            stream.fence_appends().await.context("cannot fence its appends")?;
        }
        let mut reader = open_reader(&stream, args.offset);
        let mut output = BufWriter::new(io::stdout().lock());
        loop {
            let page = match (reader.read_page().await, reader.get_position()) {
                (Ok(Some(page)), _) => page,
                (Ok(None), _) => return report_closure(reader.get_close_reason()),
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
    let name = match reason {
        None | Some(CloseReason::Completed) => return Ok(()),
        Some(CloseReason::Cancelled) => "cancelled",
        Some(CloseReason::Failed) => "failed",
    };
    Ok(writeln!(io::stderr(), "the stream was closed as {name}")?)
}

/// Writes bytes unchanged, and each JSON message followed by a newline.
fn write_page(page: &Page, output: &mut impl Write) -> io::Result<()> {
    if page.media_type == MediaType::Json {
        for message in serde_json::from_slice::<Vec<&RawValue>>(&page.data)? {
            writeln!(output, "{message}")?;
        }
    } else {
        output.write_all(&page.data)?;
    }
    output.flush()
}
