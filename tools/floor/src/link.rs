//! TCP connections that carry frames. The connecting side first sends its process index: that of a node, or the number
//! of nodes plus that of a client.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, ensure};
use mio::{Events, Interest, Poll, Token};

use crate::RunOptions;
use crate::clock::get_time_until;
use crate::frame::Frame;

const READ_BUFFER_BYTES: usize = 256 << 10;

struct Link {
    socket: mio::net::TcpStream,
    input: Vec<u8>,
    output: Vec<u8>,
    /// The peer has sent something since the last write.
    has_turn: bool,
    write_time_us: u64,
}

impl Link {
    fn read_frames(&mut self, buffer: &mut [u8], frames: &mut Vec<Frame>) -> anyhow::Result<()> {
        while let Ok(length) = self.socket.read(buffer) {
            self.input.extend(&buffer[..length]);
            if length < buffer.len() {
                break;
            }
        }
        self.has_turn = true;
        let mut remaining = &self.input[..];
        while let Some(frame) = Frame::decode(&mut remaining)? {
            frames.push(frame);
        }
        self.input.drain(..self.input.len() - remaining.len());
        Ok(())
    }

    fn flush_output(&mut self, now_us: u64, max_wait_us: u64) {
        if !self.output.is_empty() && (self.has_turn || now_us >= self.write_time_us + max_wait_us) {
            match self.socket.write(&self.output) {
                Ok(length) => drop(self.output.drain(..length)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                // The peer has exited. The report shows the lost appends.
                Err(_) => self.output.clear(),
            }
            (self.has_turn, self.write_time_us) = (false, now_us);
        }
    }
}

/// The links of one process, by the peer's process index.
pub struct Links {
    links: BTreeMap<usize, Link>,
    poll: Poll,
    events: Events,
    read_buffer: Vec<u8>,
}

impl Links {
    /// Connects to each of `nodes`, and retries until the start of the run.
    pub fn connect_to_nodes(
        run: &RunOptions,
        own_index: usize,
        nodes: std::ops::Range<usize>,
    ) -> anyhow::Result<Self> {
        let mut links = Self {
            links: BTreeMap::new(),
            poll: Poll::new()?,
            events: Events::with_capacity(1024),
            read_buffer: vec![0; READ_BUFFER_BYTES],
        };
        for node in nodes {
            let address = &run.nodes[node];
            let mut socket = loop {
                match TcpStream::connect(address) {
                    Ok(socket) => break socket,
                    Err(error) => ensure!(
                        get_time_until(run.start_at).is_some(),
                        "cannot connect to {address} before --start-at: {error}"
                    ),
                }
                sleep(Duration::from_millis(100));
            };
            socket.write_all(&(own_index as u32).to_le_bytes())?;
            links.add_link(node, socket)?;
        }
        Ok(links)
    }

    pub fn accept_until(&mut self, listener: &TcpListener, unix_seconds: u64) -> anyhow::Result<()> {
        listener.set_nonblocking(true)?;
        while get_time_until(unix_seconds).is_some() {
            let Ok((mut socket, address)) = listener.accept() else {
                sleep(Duration::from_millis(5));
                continue;
            };
            let mut bytes = [0; 4];
            socket.read_exact(&mut bytes).with_context(|| format!("{address} has sent no process index"))?;
            self.add_link(u32::from_le_bytes(bytes) as usize, socket)?;
        }
        Ok(())
    }

    fn add_link(&mut self, peer: usize, socket: TcpStream) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
        socket.set_nonblocking(true)?;
        let mut socket = mio::net::TcpStream::from_std(socket);
        self.poll.registry().register(&mut socket, Token(peer), Interest::READABLE)?;
        let link = Link { socket, input: Vec::new(), output: Vec::new(), has_turn: true, write_time_us: 0 };
        ensure!(self.links.insert(peer, link).is_none(), "two peers have the process index {peer}");
        Ok(())
    }

    pub fn wait_for_input(&mut self, timeout: Duration) -> anyhow::Result<()> {
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Reads the sockets that [`Self::wait_for_input`] has found readable.
    pub fn read_frames(&mut self, frames: &mut Vec<Frame>) -> anyhow::Result<()> {
        self.events.iter().try_for_each(|event| {
            let link = self.links.get_mut(&event.token().0).expect("each token is a link's key");
            link.read_frames(&mut self.read_buffer, frames)
        })
    }

    pub fn queue_frame(&mut self, peer: usize, frame: Frame) -> anyhow::Result<()> {
        let link = self.links.get_mut(&peer);
        frame.encode(&mut link.with_context(|| format!("process {peer} has not connected in time"))?.output);
        Ok(())
    }

    /// Writes to each peer that has answered the last write, or has not within `get_max_wait_us(peer)`. Returns whether
    /// output remains.
    pub fn flush_output(&mut self, now_us: u64, get_max_wait_us: impl Fn(usize) -> u64) -> bool {
        self.links.iter_mut().fold(false, |has_output, (&peer, link)| {
            link.flush_output(now_us, get_max_wait_us(peer));
            has_output || !link.output.is_empty()
        })
    }
}
