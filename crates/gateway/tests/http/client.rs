//! HTTP clients for the tests.

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tailwater_gateway::Gateway;
use tailwater_types::OffsetToken;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;

use crate::server::TestServer;

pub const TEXT: (&str, &str) = ("content-type", "text/plain");
pub const JSON: (&str, &str) = ("content-type", "application/json");
pub const CLOSED: (&str, &str) = ("stream-closed", "TRUE");

/// The headers by which a node recognizes a browser's `EventSource`.
pub const EVENT_SOURCE: [(&str, &str); 2] = [("accept", "text/event-stream"), ("cache-control", "no-cache")];

pub type Headers<'a> = &'a [(&'a str, &'a str)];

/// Opens an HTTP/1.1 connection per request, or shares one HTTP/2 connection.
pub struct Client {
    address: std::net::SocketAddr,
    http2: Option<http2::SendRequest<Full<Bytes>>>,
    /// Present if the connections are in memory.
    gateway: Option<Gateway>,
}

/// Opens a connection without a socket. A paused clock would advance while the kernel delays a packet.
pub fn connect_in_memory(gateway: &Gateway) -> DuplexStream {
    let (client_end, server_end) = tokio::io::duplex(256 << 10);
    tokio::task::spawn_local(gateway.clone().serve_tls_connection(server_end, None));
    client_end
}

async fn start_http1(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> http1::SendRequest<Full<Bytes>> {
    let (sender, connection) = http1::handshake(TokioIo::new(socket)).await.unwrap();
    tokio::spawn(connection);
    sender
}

impl TestServer {
    pub fn create_http1_client(&self) -> Client {
        Client { address: self.address, http2: None, gateway: None }
    }

    pub fn create_memory_client(&self) -> Client {
        Client { gateway: Some(self.gateway.clone()), ..self.create_http1_client() }
    }

    pub async fn create_http2_client(&self) -> Client {
        let socket = TcpStream::connect(self.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let (sender, connection) =
            http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);
        Client { address: self.address, http2: Some(sender), gateway: None }
    }

    pub async fn send_raw(&self, bytes: impl AsRef<[u8]>) -> TcpStream {
        let mut socket = TcpStream::connect(self.address).await.unwrap();
        socket.write_all(bytes.as_ref()).await.unwrap();
        socket
    }
}

/// Returns what arrives until the server closes or resets the connection.
pub async fn read_until_closed(mut socket: TcpStream) -> String {
    let mut bytes = Vec::new();
    _ = socket.read_to_end(&mut bytes).await;
    String::from_utf8_lossy(&bytes).into_owned()
}

impl Client {
    /// `target` is a stream name with its query, or an absolute path.
    pub async fn send(
        &self,
        method: &str,
        target: &str,
        headers: Headers<'_>,
        body: impl AsRef<[u8]>,
    ) -> Reply {
        let path = if target.starts_with('/') { target.into() } else { format!("/v1/stream/{target}") };
        let mut builder = http::Request::builder().method(method);
        for (name, value) in headers {
            builder = builder.header(*name, *value);
        }
        let body = Full::new(Bytes::copy_from_slice(body.as_ref()));
        let response = if let Some(sender) = &self.http2 {
            sender.clone().send_request(builder.uri(format!("http://test{path}")).body(body).unwrap()).await
        } else {
            let mut sender = match &self.gateway {
                Some(gateway) => start_http1(connect_in_memory(gateway)).await,
                None => start_http1(TcpStream::connect(self.address).await.unwrap()).await,
            };
            sender.send_request(builder.uri(path).header("host", "test").body(body).unwrap()).await
        };
        Reply { response: response.unwrap(), unread_events: Vec::new() }
    }

    pub async fn send_get(&self, target: &str) -> Reply {
        self.send("GET", target, &[], "").await
    }

    pub async fn create_stream(&self, name: &str, headers: Headers<'_>, body: impl AsRef<[u8]>) {
        assert_eq!(self.send("PUT", name, headers, body).await.get_status(), 201);
    }

    pub async fn append_bytes(&self, name: &str, headers: Headers<'_>, body: impl AsRef<[u8]>) {
        assert_eq!(self.send("POST", name, headers, body).await.get_status(), 204);
    }
}

pub struct Reply {
    response: http::Response<Incoming>,
    unread_events: Vec<u8>,
}

impl Reply {
    pub fn get_status(&self) -> u16 {
        self.response.status().as_u16()
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.response.headers().get(name).map(|value| value.to_str().unwrap())
    }

    pub fn get_next_offset(&self) -> u64 {
        OffsetToken::parse(self.get_header("stream-next-offset").unwrap()).unwrap().offset.0
    }

    pub async fn try_read_body(self) -> hyper::Result<Bytes> {
        Ok(self.response.into_body().collect().await?.to_bytes())
    }

    pub async fn read_body(self) -> Bytes {
        self.try_read_body().await.unwrap()
    }

    pub async fn assert_problem(self, status: u16, code: &str) {
        assert_eq!(self.get_status(), status, "expected {code}");
        assert_eq!(self.get_header("content-type"), Some("application/problem+json"));
        let problem: serde_json::Value = serde_json::from_slice(&self.read_body().await).unwrap();
        assert_eq!(problem["code"], code, "{problem}");
    }

    /// Returns the lines of the next SSE event, or `None` after a clean end.
    pub async fn read_event(&mut self) -> Option<String> {
        loop {
            if let Some(index) = memchr::memmem::find(&self.unread_events, b"\n\n") {
                let event = str::from_utf8(&self.unread_events[..index]).unwrap().to_owned();
                self.unread_events.drain(..index + 2);
                return Some(event);
            }
            let data = self.response.body_mut().frame().await?.unwrap().into_data().unwrap();
            self.unread_events.extend_from_slice(&data);
        }
    }

    /// Returns the first line of the next event's data, and checks the event's type.
    pub async fn read_event_data(&mut self, event_type: &str) -> String {
        let event = self.read_event().await.expect("the response ended");
        let data =
            event.strip_prefix(&format!("event: {event_type}\ndata:")).unwrap_or_else(|| panic!("{event:?}"));
        data.strip_prefix(' ').unwrap_or(data).split('\n').next().unwrap().to_owned()
    }

    pub async fn read_control(&mut self) -> serde_json::Value {
        serde_json::from_str(&self.read_event_data("control").await).unwrap()
    }

    /// Returns the data of the next data event, and the offset in its control event.
    pub async fn read_frame(&mut self) -> (String, u64) {
        let data = self.read_event_data("data").await;
        let control = self.read_control().await;
        (data, OffsetToken::parse(control["streamNextOffset"].as_str().unwrap()).unwrap().offset.0)
    }
}
