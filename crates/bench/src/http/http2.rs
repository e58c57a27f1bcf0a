//! The client side of one HTTP/2 connection (RFC 9113), without I/O.

use rustc_hash::FxHashMap;

use super::hpack::{Decoder, Encoder};
use super::{Event, EventBatch, ReceiveMode, Request, RequestId, TransportError};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const MAX_FRAME_BYTES: usize = 16_384;
const MAX_HEADER_BLOCK_BYTES: usize = 1 << 20;
const MAX_STREAM_ID: u32 = (1 << 31) - 1;
const DEFAULT_WINDOW_BYTES: u32 = 65_535;
const BULK_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
const MALFORMED_FRAME: TransportError = TransportError::Protocol("malformed HTTP/2 frame");

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

const FLAG_END_STREAM: u8 = 0x1;
const FLAG_ACK: u8 = 0x1;
const FLAG_END_HEADERS: u8 = 0x4;
const FLAG_PADDED: u8 = 0x8;
const FLAG_PRIORITY: u8 = 0x20;

const SETTINGS_HEADER_TABLE_SIZE: u16 = 1;
const SETTINGS_ENABLE_PUSH: u8 = 2;
const SETTINGS_MAX_CONCURRENT_STREAMS: u16 = 3;
const SETTINGS_INITIAL_WINDOW_SIZE: u16 = 4;
const ERROR_CANCEL: u32 = 8;

struct OpenStream {
    request_id: RequestId,
    /// Bytes received since the last WINDOW_UPDATE.
    consumed_bytes: u32,
    is_blocked: bool,
}

/// The part of a request body that waits for flow-control credit.
struct Upload {
    stream_id: u32,
    window_bytes: i64,
    body: Vec<u8>,
    sent_bytes: usize,
}

struct Frame<'a> {
    kind: u8,
    flags: u8,
    stream_id: u32,
    payload: &'a [u8],
}

impl<'a> Frame<'a> {
    fn get_unpadded_payload(&self) -> Result<&'a [u8], TransportError> {
        if self.flags & FLAG_PADDED == 0 {
            return Ok(self.payload);
        }
        let (&padding_bytes, rest) = self.payload.split_first().ok_or(MALFORMED_FRAME)?;
        Ok(&rest[..rest.len().checked_sub(padding_bytes.into()).ok_or(MALFORMED_FRAME)?])
    }

    fn get_first_word(&self) -> Result<u32, TransportError> {
        Ok(u32::from_be_bytes(*self.payload.first_chunk().ok_or(MALFORMED_FRAME)?) & MAX_STREAM_ID)
    }
}

pub struct Http2Session {
    encoder: Encoder,
    decoder: Decoder,
    streams: FxHashMap<u32, OpenStream>,
    uploads: Vec<Upload>,
    next_stream_id: u32,
    send_window_bytes: i64,
    initial_stream_window_bytes: i64,
    consumed_bytes: u32,
    header_block: Vec<u8>,
    header_block_ends_stream: bool,
    is_going_away: bool,
    /// The server's limit, once its SETTINGS frame has arrived.
    pub max_concurrent_streams: Option<usize>,
}

impl Http2Session {
    pub fn new(output: &mut Vec<u8>) -> Self {
        output.extend_from_slice(PREFACE);
        write_frame(output, SETTINGS, 0, 0, &[0, SETTINGS_ENABLE_PUSH, 0, 0, 0, 0]);
        write_frame(output, WINDOW_UPDATE, 0, 0, &CONNECTION_WINDOW_BYTES.to_be_bytes());
        Self {
            encoder: Encoder::default(),
            decoder: Decoder::default(),
            streams: FxHashMap::default(),
            uploads: Vec::new(),
            next_stream_id: 1,
            send_window_bytes: DEFAULT_WINDOW_BYTES.into(),
            initial_stream_window_bytes: DEFAULT_WINDOW_BYTES.into(),
            consumed_bytes: 0,
            header_block: Vec::new(),
            header_block_ends_stream: false,
            is_going_away: false,
            max_concurrent_streams: None,
        }
    }

    pub fn has_capacity(&self, stream_limit: usize) -> bool {
        self.streams.len() < stream_limit && !self.is_going_away && self.next_stream_id < MAX_STREAM_ID
    }

    /// Encodes `request` and returns its stream ID. The header block must fit in one frame.
    pub fn send<'a>(
        &mut self,
        request: &Request,
        authority: &str,
        headers: impl Iterator<Item = (&'a str, &'a [u8])>,
        output: &mut Vec<u8>,
    ) -> u32 {
        let stream_id = self.next_stream_id;
        self.next_stream_id += 2;
        let frame_start = output.len();
        let flags = FLAG_END_HEADERS | if request.body.is_empty() { FLAG_END_STREAM } else { 0 };
        write_frame(output, HEADERS, flags, stream_id, &[]);
        self.encoder.encode_field(":method", request.method.as_bytes(), output);
        self.encoder.encode_field(":scheme", b"http", output);
        self.encoder.encode_field(":authority", authority.as_bytes(), output);
        self.encoder.encode_field(":path", request.path, output);
        headers.for_each(|(name, value)| self.encoder.encode_field(name, value, output));
        let block_length = (output.len() - frame_start - FRAME_HEADER_BYTES) as u32;
        output[frame_start..frame_start + 3].copy_from_slice(&block_length.to_be_bytes()[1..]);

        let mut window_bytes = self.initial_stream_window_bytes;
        let sent_bytes =
            write_data(output, stream_id, request.body, &mut window_bytes, &mut self.send_window_bytes);
        if sent_bytes < request.body.len() {
            let body = request.body[sent_bytes..].to_vec();
            self.uploads.push(Upload { stream_id, window_bytes, body, sent_bytes: 0 });
        }
        if request.receive_mode == ReceiveMode::Bulk {
            write_frame(output, WINDOW_UPDATE, 0, stream_id, &BULK_WINDOW_BYTES.to_be_bytes());
        }
        let is_blocked = request.receive_mode == ReceiveMode::Blocked;
        self.streams.insert(stream_id, OpenStream { request_id: request.id, consumed_bytes: 0, is_blocked });
        stream_id
    }

    pub fn cancel(&mut self, stream_id: u32, request_id: RequestId, output: &mut Vec<u8>) {
        if self.streams.get(&stream_id).is_some_and(|stream| stream.request_id == request_id) {
            self.streams.remove(&stream_id);
            self.remove_upload(stream_id);
            write_frame(output, RST_STREAM, 0, stream_id, &ERROR_CANCEL.to_be_bytes());
        }
    }

    pub fn get_request_ids(&self) -> impl Iterator<Item = RequestId> {
        self.streams.values().map(|stream| stream.request_id)
    }

    /// Consumes the complete frames at the start of `input`.
    pub fn receive(
        &mut self,
        input: &mut &[u8],
        output: &mut Vec<u8>,
        batch: &mut EventBatch,
    ) -> Result<(), TransportError> {
        while let Some((header, rest)) = input.split_first_chunk::<FRAME_HEADER_BYTES>() {
            let length = u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize;
            if length > MAX_FRAME_BYTES {
                return Err(TransportError::Protocol("not HTTP/2; try --http 1.1"));
            }
            let Some((payload, rest)) = rest.split_at_checked(length) else { break };
            let stream_id = u32::from_be_bytes([header[5], header[6], header[7], header[8]]) & MAX_STREAM_ID;
            self.handle_frame(
                &Frame { kind: header[3], flags: header[4], stream_id, payload },
                output,
                batch,
            )?;
            *input = rest;
        }
        self.continue_uploads(output);
        Ok(())
    }

    fn handle_frame(
        &mut self,
        frame: &Frame,
        output: &mut Vec<u8>,
        batch: &mut EventBatch,
    ) -> Result<(), TransportError> {
        match frame.kind {
            DATA => self.handle_data(frame, output, batch)?,
            HEADERS | CONTINUATION => self.handle_headers(frame, output, batch)?,
            RST_STREAM => self.fail_stream(frame.stream_id, TransportError::StreamReset, batch),
            SETTINGS if frame.flags & FLAG_ACK == 0 => self.handle_settings(frame, output),
            PING if frame.flags & FLAG_ACK == 0 => write_frame(output, PING, FLAG_ACK, 0, frame.payload),
            GOAWAY => self.handle_goaway(frame.get_first_word()?, batch),
            WINDOW_UPDATE if frame.stream_id == 0 => {
                self.send_window_bytes += i64::from(frame.get_first_word()?)
            }
            WINDOW_UPDATE => {
                if let Some(upload) =
                    self.uploads.iter_mut().find(|upload| upload.stream_id == frame.stream_id)
                {
                    upload.window_bytes += i64::from(frame.get_first_word()?);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_data(
        &mut self,
        frame: &Frame,
        output: &mut Vec<u8>,
        batch: &mut EventBatch,
    ) -> Result<(), TransportError> {
        let mut replenish_window = |stream_id, consumed_bytes: &mut u32, window_bytes: u32| {
            *consumed_bytes += frame.payload.len() as u32;
            if *consumed_bytes >= window_bytes / 2 {
                write_frame(
                    output,
                    WINDOW_UPDATE,
                    0,
                    stream_id,
                    &std::mem::take(consumed_bytes).to_be_bytes(),
                );
            }
        };
        replenish_window(0, &mut self.consumed_bytes, CONNECTION_WINDOW_BYTES);
        let is_last = frame.flags & FLAG_END_STREAM != 0;
        if let Some(stream) = self.streams.get_mut(&frame.stream_id).filter(|stream| !stream.is_blocked) {
            batch.push_data(stream.request_id, frame.get_unpadded_payload()?);
            if !is_last {
                replenish_window(frame.stream_id, &mut stream.consumed_bytes, DEFAULT_WINDOW_BYTES);
            }
        }
        if is_last {
            self.end_stream(frame.stream_id, output, batch);
        }
        Ok(())
    }

    fn handle_headers(
        &mut self,
        frame: &Frame,
        output: &mut Vec<u8>,
        batch: &mut EventBatch,
    ) -> Result<(), TransportError> {
        let mut fragment = frame.payload;
        if frame.kind == HEADERS {
            let priority_bytes = if frame.flags & FLAG_PRIORITY == 0 { 0 } else { 5 };
            fragment = frame.get_unpadded_payload()?.get(priority_bytes..).ok_or(MALFORMED_FRAME)?;
            self.header_block.clear();
            self.header_block_ends_stream = frame.flags & FLAG_END_STREAM != 0;
        }
        self.header_block.extend_from_slice(fragment);
        if self.header_block.len() > MAX_HEADER_BLOCK_BYTES {
            return Err(MALFORMED_FRAME);
        }
        if frame.flags & FLAG_END_HEADERS == 0 {
            return Ok(());
        }
        let head = self.decoder.decode_block(&self.header_block)?;
        // Trailers have no status, and informational responses have a status below 200.
        if let Some(stream) = self.streams.get(&frame.stream_id).filter(|_| head.status >= 200) {
            batch.push(stream.request_id, Event::Head(head));
        }
        if self.header_block_ends_stream {
            self.end_stream(frame.stream_id, output, batch);
        }
        Ok(())
    }

    fn handle_settings(&mut self, frame: &Frame, output: &mut Vec<u8>) {
        self.max_concurrent_streams.get_or_insert(usize::MAX);
        for setting in frame.payload.as_chunks::<6>().0 {
            let value = u32::from_be_bytes([setting[2], setting[3], setting[4], setting[5]]);
            match u16::from_be_bytes([setting[0], setting[1]]) {
                SETTINGS_HEADER_TABLE_SIZE => self.encoder.limit_table_size(value as usize),
                SETTINGS_MAX_CONCURRENT_STREAMS => self.max_concurrent_streams = Some(value as usize),
                SETTINGS_INITIAL_WINDOW_SIZE => {
                    let increase = i64::from(value) - self.initial_stream_window_bytes;
                    self.uploads.iter_mut().for_each(|upload| upload.window_bytes += increase);
                    self.initial_stream_window_bytes = value.into();
                }
                _ => {}
            }
        }
        write_frame(output, SETTINGS, FLAG_ACK, 0, &[]);
    }

    fn handle_goaway(&mut self, last_stream_id: u32, batch: &mut EventBatch) {
        self.is_going_away = true;
        let refused_ids: Vec<u32> = self.streams.keys().copied().filter(|&id| id > last_stream_id).collect();
        for stream_id in refused_ids {
            self.fail_stream(stream_id, TransportError::ConnectionClosed, batch);
        }
    }

    fn end_stream(&mut self, stream_id: u32, output: &mut Vec<u8>, batch: &mut EventBatch) {
        if let Some(stream) = self.streams.remove(&stream_id) {
            batch.push(stream.request_id, Event::End);
        }
        if self.remove_upload(stream_id) {
            write_frame(output, RST_STREAM, 0, stream_id, &ERROR_CANCEL.to_be_bytes());
        }
    }

    fn fail_stream(&mut self, stream_id: u32, error: TransportError, batch: &mut EventBatch) {
        if let Some(stream) = self.streams.remove(&stream_id) {
            batch.push(stream.request_id, Event::Failed(error));
            self.remove_upload(stream_id);
        }
    }

    fn remove_upload(&mut self, stream_id: u32) -> bool {
        let index = self.uploads.binary_search_by_key(&stream_id, |upload| upload.stream_id);
        index.map(|index| self.uploads.remove(index)).is_ok()
    }

    fn continue_uploads(&mut self, output: &mut Vec<u8>) {
        self.uploads.retain_mut(|Upload { stream_id, window_bytes, body, sent_bytes }| {
            let unsent = &body[*sent_bytes..];
            *sent_bytes += write_data(output, *stream_id, unsent, window_bytes, &mut self.send_window_bytes);
            *sent_bytes < body.len()
        });
    }
}

/// Writes as much of `body` as both windows allow, and returns that length.
fn write_data(
    output: &mut Vec<u8>,
    stream_id: u32,
    body: &[u8],
    stream_window_bytes: &mut i64,
    connection_window_bytes: &mut i64,
) -> usize {
    let length = (*stream_window_bytes).min(*connection_window_bytes).clamp(0, body.len() as i64);
    *stream_window_bytes -= length;
    *connection_window_bytes -= length;
    let mut sent_bytes = 0;
    for chunk in body[..length as usize].chunks(MAX_FRAME_BYTES) {
        sent_bytes += chunk.len();
        write_frame(
            output,
            DATA,
            if sent_bytes == body.len() { FLAG_END_STREAM } else { 0 },
            stream_id,
            chunk,
        );
    }
    sent_bytes
}

fn write_frame(output: &mut Vec<u8>, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
    output.extend_from_slice(&(payload.len() as u32).to_be_bytes()[1..]);
    output.extend_from_slice(&[kind, flags]);
    output.extend_from_slice(&stream_id.to_be_bytes());
    output.extend_from_slice(payload);
}
