//! One non-blocking socket with its buffers and its HTTP session.

use std::io::ErrorKind;

use super::http1::Http1Session;
use super::http2::Http2Session;
use super::socket::Socket;
use super::{Event, EventBatch, TransportError};

const MAX_UNPARSED_BYTES: usize = 64 << 10;

pub enum Session {
    Http1(Http1Session),
    Http2(Box<Http2Session>),
}

pub struct Connection {
    pub socket: Socket,
    pub session: Session,
    pub endpoint_index: usize,
    pub pool_index: usize,
    pub output: Vec<u8>,
    pub is_flush_queued: bool,
    written_bytes: usize,
    unparsed_input: Vec<u8>,
}

impl Connection {
    pub fn new(socket: Socket, is_http2: bool, endpoint_index: usize, pool_index: usize) -> Self {
        let mut output = Vec::new();
        let session = if is_http2 {
            Session::Http2(Box::new(Http2Session::new(socket.tls.is_some(), &mut output)))
        } else {
            Session::Http1(Http1Session::default())
        };
        let unparsed_input = Vec::new();
        Self {
            socket,
            session,
            endpoint_index,
            pool_index,
            output,
            is_flush_queued: false,
            written_bytes: 0,
            unparsed_input,
        }
    }

    /// Makes one write. After a partial write, the socket reports when it is writable again.
    pub fn write_output(&mut self) -> Result<(), TransportError> {
        match self.socket.write_bytes(&self.output[self.written_bytes..]) {
            Ok(length) => self.written_bytes += length,
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => {}
            Err(error) => return Err(error.into()),
        }
        if self.written_bytes * 2 >= self.output.len() {
            self.output.drain(..std::mem::take(&mut self.written_bytes));
        }
        Ok(())
    }

    /// Reads and parses what has arrived. A short read proves that the socket is drained, unless the peer
    /// has closed it (`is_closed`) or it uses TLS.
    pub fn read_input(
        &mut self,
        buffer: &mut [u8],
        is_closed: bool,
        batch: &mut EventBatch,
    ) -> Result<(), TransportError> {
        while !matches!(&self.session, Session::Http1(session) if session.is_reading_suspended()) {
            let prefix_length = self.unparsed_input.len();
            let length = match self.socket.read_bytes(&mut buffer[prefix_length..]) {
                Ok(length) => length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error.into()),
            };
            if length == 0 {
                if let Session::Http1(session) = &mut self.session {
                    session.handle_end_of_input(batch);
                }
                return Err(TransportError::ConnectionClosed);
            }
            buffer[..prefix_length].copy_from_slice(&self.unparsed_input);
            self.parse_input(&buffer[..prefix_length + length], batch)?;
            if prefix_length + length < buffer.len() && !is_closed && self.socket.tls.is_none() {
                break;
            }
        }
        Ok(())
    }

    fn parse_input(&mut self, mut input: &[u8], batch: &mut EventBatch) -> Result<(), TransportError> {
        match &mut self.session {
            Session::Http1(session) => session.receive_input(&mut input, batch)?,
            Session::Http2(session) => session.receive_input(&mut input, &mut self.output, batch)?,
        }
        if input.len() > MAX_UNPARSED_BYTES {
            return Err(TransportError::Protocol("response head exceeds 64 KiB"));
        }
        input.clone_into(&mut self.unparsed_input);
        Ok(())
    }

    pub fn fail_requests(&self, error: TransportError, batch: &mut EventBatch) {
        let fail_request = |request_id| batch.push_event(request_id, Event::Failed(error));
        match &self.session {
            Session::Http1(session) => session.request_id.into_iter().for_each(fail_request),
            Session::Http2(session) => session.get_request_ids().for_each(fail_request),
        }
    }
}
