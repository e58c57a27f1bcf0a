//! Connection pools over one epoll instance.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;
use tailwater_tls::rustls;

use super::connection::{Connection, Session};
use super::socket::Socket;
use super::{Endpoint, Event, EventBatch, Request, RequestId, TransportError};

const READ_BUFFER_BYTES: usize = 256 << 10;
/// The limit that applies until a server's SETTINGS frame has arrived.
const INITIAL_STREAM_LIMIT: usize = 100;

#[derive(Clone, Debug)]
pub struct ClientConfig {
    pub endpoints: Vec<Endpoint>,
    pub is_http2: bool,
    pub tls: Arc<rustls::ClientConfig>,
    pub streams_per_connection: usize,
    /// Whether reads and writes use the same pool.
    pub shares_connections: bool,
    /// Sent with every request, but a request's own `authorization` wins. Names are in lower case.
    pub common_headers: Vec<(String, String)>,
}

/// Locates a request, in order to cancel it.
#[derive(Clone, Copy, Debug)]
pub struct RequestHandle {
    connection_index: u32,
    stream_id: u32,
}

/// The connections to one endpoint for either writes or reads. They are separate by default, because
/// producers and readers are separate programs in a real deployment.
struct Pool {
    /// With HTTP/2, every connection. With HTTP/1.1, the idle ones.
    connection_indexes: Vec<usize>,
    stream_limit: usize,
}

pub struct Client {
    config: ClientConfig,
    poll: Poll,
    readiness: Events,
    connections: Slab<Connection>,
    pools: Vec<Pool>,
    /// For each endpoint, the time of the first request since its last input.
    unanswered_since: Vec<Option<Instant>>,
    flush_queue: Vec<usize>,
    read_buffer: Vec<u8>,
    batch: EventBatch,
    /// The greatest number of connections that were open at once.
    pub peak_connection_count: usize,
    pub socket_write_count: u64,
}

impl Client {
    pub fn new(config: ClientConfig) -> io::Result<Self> {
        let stream_limit = config.streams_per_connection.min(INITIAL_STREAM_LIMIT);
        let create_pool = |_| Pool { connection_indexes: Vec::new(), stream_limit };
        Ok(Self {
            poll: Poll::new()?,
            readiness: Events::with_capacity(1024),
            connections: Slab::new(),
            pools: (0..config.endpoints.len() * 2).map(create_pool).collect(),
            flush_queue: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES],
            batch: EventBatch::default(),
            peak_connection_count: 0,
            socket_write_count: 0,
            unanswered_since: vec![None; config.endpoints.len()],
            config,
        })
    }

    /// Queues `request`. A failure to connect is reported as an event, like any other failure.
    pub fn send_request(&mut self, endpoint_index: usize, request: &Request) -> Option<RequestHandle> {
        self.unanswered_since[endpoint_index].get_or_insert_with(Instant::now);
        let pool_index =
            endpoint_index * 2 + usize::from(request.is_write() || self.config.shares_connections);
        let index = self
            .find_connection(pool_index)
            .map_or_else(|| self.open_connection(endpoint_index, pool_index), Ok);
        let index =
            index.map_err(|error| self.batch.push_event(request.id, Event::Failed(error.into()))).ok()?;

        let mut digits = itoa::Buffer::new();
        let content_length = ("content-length", digits.format(request.body.len()).as_bytes());
        let common_headers = (self.config.common_headers.iter())
            .filter(|(name, _)| name != "authorization" || request.headers.iter().all(|(own, _)| own != name))
            .map(|(name, value)| (&name[..], value.as_bytes()));
        let headers = common_headers
            .chain(request.headers.iter().copied())
            .chain(request.is_write().then_some(content_length));
        let authority = &self.config.endpoints[endpoint_index].authority;
        let Connection { session, output, .. } = &mut self.connections[index];
        let stream_id = match session {
            Session::Http2(session) => session.send_request(request, authority, headers, output),
            Session::Http1(session) => {
                session.send_request(request, authority, headers, output);
                0
            }
        };
        self.queue_flush(index);
        Some(RequestHandle { connection_index: index as u32, stream_id })
    }

    /// Returns whether the connection of a request in progress has resumed a TLS session.
    pub fn is_session_resumed(&self, handle: RequestHandle) -> bool {
        let connection = self.connections.get(handle.connection_index as usize);
        let kind = connection.and_then(|connection| connection.socket.tls.as_ref()?.handshake_kind());
        kind == Some(rustls::HandshakeKind::Resumed)
    }

    /// Returns how long an endpoint has sent nothing since it was sent a request.
    pub fn get_silence(&self, endpoint_index: usize) -> Duration {
        self.unanswered_since[endpoint_index].map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Abandons a request, unless it has ended. Events that were already produced are still reported.
    pub fn cancel_request(&mut self, handle: RequestHandle, request_id: RequestId) {
        let index = handle.connection_index as usize;
        let Some(Connection { session, output, .. }) = self.connections.get_mut(index) else { return };
        match session {
            Session::Http2(session) => {
                session.cancel_request(handle.stream_id, request_id, output);
                self.queue_flush(index);
            }
            Session::Http1(session) if session.request_id == Some(request_id) => {
                self.connections.remove(index);
            }
            Session::Http1(_) => {}
        }
    }

    /// Writes the queued output, with one system call per connection.
    pub fn flush_connections(&mut self) {
        self.socket_write_count += self.flush_queue.len() as u64;
        while let Some(index) = self.flush_queue.pop() {
            if let Some(connection) = self.connections.get_mut(index)
                && std::mem::take(&mut connection.is_flush_queued)
                && let Err(error) = connection.write_output()
            {
                self.close_connection(index, error);
            }
        }
    }

    /// Waits up to `timeout` for events, and replaces the content of `batch` with them.
    pub fn poll_events(&mut self, timeout: Duration, batch: &mut EventBatch) -> io::Result<()> {
        match self.wait_for_readiness(if self.batch.events.is_empty() { timeout } else { Duration::ZERO }) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let readiness = std::mem::replace(&mut self.readiness, Events::with_capacity(0));
        for event in &readiness {
            let Token(index) = event.token();
            let is_closed = event.is_read_closed() || event.is_error();
            if (event.is_readable() || is_closed)
                && let Err(error) = self.read_connection(index, is_closed)
            {
                self.close_connection(index, error);
            }
            self.queue_flush(index);
        }
        self.readiness = readiness;
        batch.events.clear();
        batch.data.clear();
        std::mem::swap(batch, &mut self.batch);
        Ok(())
    }

    /// `epoll_wait` rounds its timeout up to milliseconds, which would add to every measured latency, so
    /// this waits on the epoll descriptor with `ppoll`.
    #[cfg(target_os = "linux")]
    fn wait_for_readiness(&mut self, timeout: Duration) -> io::Result<()> {
        use rustix::event::{PollFd, PollFlags, Timespec, poll};
        if !timeout.is_zero() {
            let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
            if poll(&mut [PollFd::new(self.poll.registry(), PollFlags::IN)], Some(&timeout)) == Ok(0) {
                self.readiness.clear();
                return Ok(());
            }
        }
        self.poll.poll(&mut self.readiness, Some(Duration::ZERO))
    }

    #[cfg(not(target_os = "linux"))]
    fn wait_for_readiness(&mut self, timeout: Duration) -> io::Result<()> {
        self.poll.poll(&mut self.readiness, Some(timeout))
    }

    fn read_connection(&mut self, index: usize, is_closed: bool) -> Result<(), TransportError> {
        let Some(connection) = self.connections.get_mut(index) else { return Ok(()) };
        let was_busy = matches!(&connection.session, Session::Http1(session) if session.request_id.is_some());
        connection.read_input(&mut self.read_buffer, is_closed, &mut self.batch)?;
        self.unanswered_since[connection.endpoint_index] = None;
        let pool = &mut self.pools[connection.pool_index];
        match &connection.session {
            Session::Http2(session) => {
                if let Some(server_limit) = session.max_concurrent_streams {
                    pool.stream_limit = server_limit.clamp(1, self.config.streams_per_connection);
                }
            }
            Session::Http1(session) if was_busy && session.request_id.is_none() => {
                if session.is_closing || !connection.output.is_empty() {
                    return Err(TransportError::ConnectionClosed);
                }
                pool.connection_indexes.push(index);
            }
            Session::Http1(_) => {}
        }
        Ok(())
    }

    fn find_connection(&mut self, pool_index: usize) -> Option<usize> {
        let Pool { connection_indexes, stream_limit } = &mut self.pools[pool_index];
        if !self.config.is_http2 {
            return connection_indexes.pop();
        }
        // The connection that was used last is at the end, so the search is usually one step.
        let position = connection_indexes.iter().rposition(|&index| {
            matches!(&self.connections[index].session, Session::Http2(session) if session.has_capacity(*stream_limit))
        })?;
        connection_indexes[position..].rotate_left(1);
        connection_indexes.last().copied()
    }

    fn open_connection(&mut self, endpoint_index: usize, pool_index: usize) -> io::Result<usize> {
        let mut socket = TcpStream::connect(self.config.endpoints[endpoint_index].address)?;
        socket.set_nodelay(true)?;
        let index = self.connections.vacant_key();
        self.poll.registry().register(&mut socket, Token(index), Interest::READABLE | Interest::WRITABLE)?;
        let tls_name = self.config.endpoints[endpoint_index].tls_name.clone();
        let tls =
            tls_name.map(|name| rustls::ClientConnection::new(self.config.tls.clone(), name).map(Box::new));
        let socket = Socket { stream: socket, tls: tls.transpose().map_err(io::Error::other)? };
        self.connections.insert(Connection::new(socket, self.config.is_http2, endpoint_index, pool_index));
        self.peak_connection_count = self.peak_connection_count.max(self.connections.len());
        if self.config.is_http2 {
            self.pools[pool_index].connection_indexes.push(index);
        }
        Ok(index)
    }

    /// Closes every connection to an endpoint and fails their requests.
    pub fn disconnect_endpoint(&mut self, endpoint_index: usize) {
        let connections =
            self.connections.iter().filter(|(_, connection)| connection.endpoint_index == endpoint_index);
        for index in connections.map(|(index, _)| index).collect::<Vec<_>>() {
            self.close_connection(index, TransportError::Io(io::ErrorKind::TimedOut));
        }
    }

    fn close_connection(&mut self, index: usize, error: TransportError) {
        let connection = self.connections.remove(index);
        self.pools[connection.pool_index].connection_indexes.retain(|&other_index| other_index != index);
        connection.fail_requests(error, &mut self.batch);
    }

    fn queue_flush(&mut self, index: usize) {
        if let Some(connection) = self.connections.get_mut(index)
            && (!connection.output.is_empty() || connection.socket.has_buffered_output())
            && !std::mem::replace(&mut connection.is_flush_queued, true)
        {
            self.flush_queue.push(index);
        }
    }
}
