//! `tailwater tail-many`.

use std::collections::HashMap;
use std::io::{self, BufWriter, Write};

use anyhow::{Context, ensure};
use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::json;
use tailwater_client::{MediaType, Page, ReadStart, StreamName, TailEvent, get_close_reason_name};

use super::ClusterArgs;
use super::read::parse_offset;
use crate::terminal::escape_control_characters;

/// Arguments of `tailwater tail-many`.
#[derive(clap::Args)]
pub struct Args {
    /// Streams to follow from --offset
    #[arg(value_name = "NAME", value_parser = StreamName::parse, required_unless_present = "resume")]
    names: Vec<StreamName>,
    /// Where each NAME starts: -1 for the first retained byte, now for the tail, or a byte position
    #[arg(long, default_value = "-1", allow_negative_numbers = true, value_parser = parse_offset)]
    offset: ReadStart,
    /// Also follow this stream from this offset, such as its last next_offset. Can be repeated
    #[arg(long, value_name = "NAME=OFFSET", value_parser = parse_position)]
    resume: Vec<(StreamName, ReadStart)>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

fn parse_position(text: &str) -> anyhow::Result<(StreamName, ReadStart)> {
    let (name, offset) = text.rsplit_once('=').context("expected NAME=OFFSET")?;
    Ok((StreamName::parse(name)?, parse_offset(offset)?))
}

pub fn print_tails(args: &Args) -> anyhow::Result<()> {
    args.cluster.run_with_client(async |client| {
        let mut tails = client.open_tails();
        args.names.iter().for_each(|name| tails.add_stream(name, args.offset));
        args.resume.iter().for_each(|(name, offset)| tails.add_stream(name, *offset));
        let (mut output, mut failure_count) = (BufWriter::new(io::stdout().lock()), 0);
        let mut joiner = CharacterJoiner::default();
        while let Some((mut name, event)) = tails.read_event().await? {
            tailwater_client::convert_to_addressable_name(&mut name);
            failure_count += usize::from(matches!(event, TailEvent::Failed(..)));
            match joiner
                .push_event(&name, event)
                .try_for_each(|event| write_event(&name, &event, &mut output))
            {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                result => result.context("cannot write standard output")?,
            }
        }
        ensure!(failure_count == 0, "{failure_count} of the streams could not be read to their end");
        Ok(())
    })
}

/// Holds a character that an append has split, so that valid text is never printed as base64.
#[derive(Default)]
struct CharacterJoiner {
    incomplete_characters: HashMap<StreamName, Page>,
}

impl CharacterJoiner {
    /// Returns the events to print in place of `event`.
    fn push_event(&mut self, name: &StreamName, event: TailEvent) -> impl Iterator<Item = TailEvent> {
        let held_page = self.incomplete_characters.remove(name);
        let (page, last_event) = match event {
            TailEvent::Page(mut page) => {
                if let Some(held_page) = held_page {
                    page.data = [held_page.data, page.data].concat().into();
                }
                if is_text(&page)
                    && let Err(error) = str::from_utf8(&page.data)
                    && error.error_len().is_none()
                {
                    let suffix = Page { data: page.data.split_off(error.valid_up_to()), ..page.clone() };
                    page.end.offset = page.end.offset - suffix.data.len() as u64;
                    self.incomplete_characters.insert(name.clone(), suffix);
                }
                (Some(page).filter(|page| !page.data.is_empty()), None)
            }
            TailEvent::Closed(_) | TailEvent::Failed(..) => (held_page, Some(event)),
        };
        page.map(TailEvent::Page).into_iter().chain(last_event)
    }
}

fn is_text(page: &Page) -> bool {
    page.media_type.as_str().starts_with("text/")
}

/// Writes one line of JSON.
fn write_event(name: &StreamName, event: &TailEvent, output: &mut impl Write) -> io::Result<()> {
    let fields = match event {
        TailEvent::Page(page) => format!("\"data\":{},\"next_offset\":\"{}\"", format_data(page), page.end),
        TailEvent::Closed(reason) => format!("\"close_reason\":\"{}\"", get_close_reason_name(*reason)),
        TailEvent::Failed(error, _) => format!("\"error\":{}", json!(error.to_string())),
    };
    let line = format!("{{\"stream\":{},{fields}}}\n", json!(name.as_str()));
    output.write_all(escape_control_characters(&line).as_bytes())?;
    output.flush()
}

fn format_data(page: &Page) -> String {
    match str::from_utf8(&page.data) {
        // In valid JSON, line breaks and tabs are only ever whitespace.
        Ok(array) if page.media_type == MediaType::Json => array.replace(['\r', '\n', '\t'], " "),
        Ok(text) if is_text(page) => json!(text).to_string(),
        _ => format!("\"{}\",\"encoding\":\"base64\"", BASE64.encode(&page.data)),
    }
}
