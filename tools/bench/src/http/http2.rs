//! The client side of one HTTP/2 connection (RFC 9113), without I/O.

use rustc_hash::FxHashMap;
use tailwater_http::FieldList;
use tailwater_http::frame::*;
use tailwater_http::hpack::{Decoder, RequestEncoder};

use super::{Event, EventBatch, ReceiveMode, Request, RequestId, ResponseHead, TransportError};

const MAX_HEADER_BLOCK_BYTES: usize = 1 << 20;
const BULK_WINDOW_BYTES: u32 = 4 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;

struct OpenStream {
    request_id: RequestId,
    receive_window: ReceiveWindow,
    is_blocked: bool,
}

/// The part of a request body that waits for flow-control credit.
struct Upload {
    stream_id: u32,
    window_bytes: i64,
    body: Vec<u8>,
    sent_bytes: usize,
}

pub struct Http2Session {
    scheme: &'static [u8],
    encoder: RequestEncoder,
    decoder: Decoder,
    fields: FieldList,
    streams: FxHashMap<u32, OpenStream>,
    uploads: Vec<Upload>,
    next_stream_id: u32,
    send_window_bytes: i64,
    initial_stream_window_bytes: i64,
    receive_window: ReceiveWindow,
    header_block: Vec<u8>,
    header_block_ends_stream: bool,
    is_going_away: bool,
    /// The server's limit, once its SETTINGS frame has arrived.
    pub max_concurrent_streams: Option<usize>,
}

impl Http2Session {
    pub fn new(is_tls: bool, output: &mut Vec<u8>) -> Self {
        output.extend_from_slice(PREFACE);
        write_settings(output, &[(SETTINGS_ENABLE_PUSH, 0)]);
        write_window_update(output, 0, CONNECTION_WINDOW_BYTES);
        Self {
            scheme: if is_tls { b"https" } else { b"http" },
            encoder: RequestEncoder::default(),
            decoder: Decoder::default(),
            fields: FieldList::default(),
            streams: FxHashMap::default(),
            uploads: Vec::new(),
            next_stream_id: 1,
            send_window_bytes: DEFAULT_WINDOW_BYTES.into(),
            initial_stream_window_bytes: DEFAULT_WINDOW_BYTES.into(),
            receive_window: ReceiveWindow::default(),
            header_block: Vec::new(),
            header_block_ends_stream: false,
            is_going_away: false,
            max_concurrent_streams: None,
        }
    }

    pub fn has_capacity(&self, stream_limit: usize) -> bool {
        self.streams.len() < stream_limit && !self.is_going_away && self.next_stream_id < MAX_STREAM_ID
    }

    /// Encodes `request` and returns its stream ID.
    pub fn send_request<'a>(
        &mut self,
        request: &Request,
        authority: &str,
        headers: impl Iterator<Item = (&'a str, &'a [u8])>,
        output: &mut Vec<u8>,
    ) -> u32 {
        let stream_id = self.next_stream_id;
        self.next_stream_id += 2;
        write_headers(output, stream_id, request.body.is_empty(), |output| {
            self.encoder.encode_field(":method", request.method.as_bytes(), output);
            self.encoder.encode_field(":scheme", self.scheme, output);
            self.encoder.encode_field(":authority", authority.as_bytes(), output);
            self.encoder.encode_field(":path", request.path, output);
            headers.for_each(|(name, value)| self.encoder.encode_field(name, value, output));
        });
        let mut window_bytes = self.initial_stream_window_bytes;
        let sent_bytes =
            write_body(output, stream_id, request.body, &mut window_bytes, &mut self.send_window_bytes);
        if sent_bytes < request.body.len() {
            let body = request.body[sent_bytes..].to_vec();
            self.uploads.push(Upload { stream_id, window_bytes, body, sent_bytes: 0 });
        }
        if request.receive_mode == ReceiveMode::Bulk {
            write_window_update(output, stream_id, BULK_WINDOW_BYTES);
        }
        let is_blocked = request.receive_mode == ReceiveMode::Blocked;
        self.streams.insert(
            stream_id,
            OpenStream { request_id: request.id, receive_window: ReceiveWindow::default(), is_blocked },
        );
        stream_id
    }

    pub fn cancel_request(&mut self, stream_id: u32, request_id: RequestId, output: &mut Vec<u8>) {
        if self.streams.get(&stream_id).is_some_and(|stream| stream.request_id == request_id) {
            self.streams.remove(&stream_id);
            self.remove_upload(stream_id);
            write_reset(output, stream_id, CANCEL);
        }
    }

    pub fn get_request_ids(&self) -> impl Iterator<Item = RequestId> {
        self.streams.values().map(|stream| stream.request_id)
    }

    /// Consumes the complete frames at the start of `input`.
    pub fn receive_input(
        &mut self,
        input: &mut &[u8],
        output: &mut Vec<u8>,
        batch: &mut EventBatch,
    ) -> Result<(), TransportError> {
        let reject_frame = |_| TransportError::Protocol("not HTTP/2; try --http 1.1");
        while let Some(frame) = Frame::parse(input).map_err(reject_frame)? {
            self.handle_frame(&frame, output, batch)?;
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
        self.receive_window.consume_frame(frame, 0, CONNECTION_WINDOW_BYTES, output);
        let is_last = frame.flags & FLAG_END_STREAM != 0;
        if let Some(stream) = self.streams.get_mut(&frame.stream_id).filter(|stream| !stream.is_blocked) {
            batch.push_data(stream.request_id, frame.get_unpadded_payload()?);
            if !is_last {
                stream.receive_window.consume_frame(frame, frame.stream_id, DEFAULT_WINDOW_BYTES, output);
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
            fragment = frame.split_headers_payload()?.1;
            self.header_block.clear();
            self.header_block_ends_stream = frame.flags & FLAG_END_STREAM != 0;
        }
        self.header_block.extend_from_slice(fragment);
        if self.header_block.len() > MAX_HEADER_BLOCK_BYTES {
            return Err(TransportError::Protocol("response head exceeds 1 MiB"));
        }
        if frame.flags & FLAG_END_HEADERS == 0 {
            return Ok(());
        }
        self.decoder.decode_block(&self.header_block, &mut self.fields)?;
        let mut head = ResponseHead::default();
        self.fields.iter_fields().for_each(|(name, value)| head.set_header(name.as_bytes(), value));
        // Trailers have no status, and informational responses have a status below 200.
        if let Some(stream) = self.streams.get(&frame.stream_id).filter(|_| head.status >= 200) {
            batch.push_event(stream.request_id, Event::Head(head));
        }
        if self.header_block_ends_stream {
            self.end_stream(frame.stream_id, output, batch);
        }
        Ok(())
    }

    fn handle_settings(&mut self, frame: &Frame, output: &mut Vec<u8>) {
        self.max_concurrent_streams.get_or_insert(usize::MAX);
        for (identifier, value) in frame.iter_settings() {
            match identifier {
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
            batch.push_event(stream.request_id, Event::End);
        }
        if self.remove_upload(stream_id) {
            write_reset(output, stream_id, CANCEL);
        }
    }

    fn fail_stream(&mut self, stream_id: u32, error: TransportError, batch: &mut EventBatch) {
        if let Some(stream) = self.streams.remove(&stream_id) {
            batch.push_event(stream.request_id, Event::Failed(error));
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
            *sent_bytes += write_body(output, *stream_id, unsent, window_bytes, &mut self.send_window_bytes);
            *sent_bytes < body.len()
        });
    }
}

/// Writes as much of `body` as both windows allow, and returns that length.
fn write_body(
    output: &mut Vec<u8>,
    stream_id: u32,
    body: &[u8],
    stream_window_bytes: &mut i64,
    connection_window_bytes: &mut i64,
) -> usize {
    let length = (*stream_window_bytes).min(*connection_window_bytes).clamp(0, body.len() as i64);
    *stream_window_bytes -= length;
    *connection_window_bytes -= length;
    let length = length as usize;
    write_data(output, stream_id, &body[..length], length > 0 && length == body.len());
    length
}
