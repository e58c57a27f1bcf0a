//! A non-blocking socket, with or without TLS.

use std::io::{self, ErrorKind, Read, Write};

use mio::net::TcpStream;
use tailwater_tls::rustls::ClientConnection;

pub struct Socket {
    pub stream: TcpStream,
    pub tls: Option<Box<ClientConnection>>,
}

impl Socket {
    /// Returns whether TLS records wait for the socket to become writable.
    pub fn has_buffered_output(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.stream.write(bytes) };
        let mut byte_count = 0;
        loop {
            byte_count += tls.writer().write(&bytes[byte_count..])?;
            if !tls.wants_write() {
                return Ok(byte_count);
            }
            match tls.write_tls(&mut self.stream) {
                Ok(_) => {}
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => {
                    return Ok(byte_count);
                }
                Err(error) => return Err(error),
            }
        }
    }

    pub fn read_bytes(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.stream.read(buffer) };
        loop {
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return result,
            }
            tls.read_tls(&mut self.stream)?;
            tls.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        }
    }
}
