//! Reads one partition from its saved offset, as an application would.

use std::cell::RefCell;

use serde_json::Value;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{JSON_SEPARATOR, ReadPage, ReadRequest, ReadStart, StreamError, StreamId, StreamName};

use super::events::Message;
use super::send_request;
use crate::client::Client;

/// What a consumer has read from the partition's current incarnation.
#[derive(Default)]
pub(super) struct Log {
    pub messages: Vec<Message>,
    /// The incarnations that the consumer has seen.
    pub stream_ids: Vec<StreamId>,
    /// The bytes of a message that continues in the next page.
    incomplete_text: Vec<u8>,
    end_offset: u64,
}

pub(super) struct Consumer {
    pub name: StreamName,
    pub log: RefCell<Log>,
}

pub(super) async fn read_page(
    client: &Client,
    name: &StreamName,
    start: ReadStart,
) -> Result<Result<ReadPage, StreamError>, String> {
    let max_bytes = MAX_READ_PAGE_BYTES as u32;
    let request = ReadRequest { name: name.clone(), start, max_bytes, renews_ttl: false, subscribes: false };
    match send_request(client, async |router| router.submit_read(request).await).await {
        Some(Ok(result)) => Ok(result),
        result => Err(format!("reading {name} gives {result:?}")),
    }
}

impl Consumer {
    /// Reads to the end of the open partition. Calls must not overlap.
    pub async fn catch_up(&self, client: &Client) -> Result<(), String> {
        let describe_error = |error| format!("reading {} gives {error:?}", self.name);
        loop {
            let info = read_page(client, &self.name, ReadStart::Tail).await?.map_err(describe_error)?.info;
            if info.close_reason.is_some() {
                return Err(format!("{} is closed", self.name));
            }
            let offset = self.log.borrow_mut().find_next_offset(info.stream_id, info.start_offset.0);
            if offset == info.tail_offset.0 {
                return Ok(());
            }
            let start = ReadStart::At(info.build_token(tailwater_types::StreamOffset(offset)));
            let page = read_page(client, &self.name, start).await?.map_err(describe_error)?;
            self.log.borrow_mut().add_bytes(&page.data);
        }
    }
}

impl Log {
    fn find_next_offset(&mut self, stream_id: StreamId, start_offset: u64) -> u64 {
        if self.stream_ids.last() != Some(&stream_id) {
            *self = Self { stream_ids: [&self.stream_ids[..], &[stream_id]].concat(), ..Self::default() };
        }
        if self.end_offset < start_offset {
            self.messages.push(Message::Trimmed);
            (self.end_offset, self.incomplete_text) = (start_offset, Vec::new());
        }
        self.end_offset
    }

    fn add_bytes(&mut self, data: &[u8]) {
        self.end_offset += data.len() as u64;
        let text = [&std::mem::take(&mut self.incomplete_text), data].concat();
        for part in text.split(|&byte| byte == JSON_SEPARATOR).filter(|part| !part.is_empty()) {
            assert!(self.incomplete_text.is_empty(), "{:?} is not JSON", self.incomplete_text);
            match serde_json::from_slice::<Value>(part) {
                Ok(message) => self.messages.push(Message::parse(&message)),
                Err(_) => self.incomplete_text = part.to_vec(),
            }
        }
    }
}
