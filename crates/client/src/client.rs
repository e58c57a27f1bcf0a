//! The client's settings and its connection pool.

use std::error::Error;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http::header::AUTHORIZATION;
use http::{HeaderValue, Uri};
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Incoming};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::{Mutex, RwLock};
use tailwater_types::StreamName;
use tokio::time::{Instant, timeout};

use crate::authorization::Authorization;
use crate::continuation::ReadNames;
use crate::endpoint::Endpoint;
use crate::error::ClientError;
use crate::message::{Request, Response};
use crate::retry::AttemptFailure;
use crate::routes::Routes;
use crate::stream::Stream;
use crate::upload::{MAX_UNSENT_BYTES, UploadBody, UploadConnector};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Keeps the deadlines of HTTP/2 pings representable with any `attempt_timeout`.
const MAX_CONNECTION_SILENCE: Duration = Duration::from_secs(3600);
/// Above a server's largest page: 16 MiB, extended to the end of a message of up to 8 MiB.
pub(crate) const MAX_RESPONSE_BYTES: usize = 64 << 20;

/// Settings of a [`Client`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClientConfig {
    /// Time without progress after which an attempt fails. For a tail, it must exceed one second, and the
    /// `http.long_poll_timeout` of a node before release 0.4. Default: 30 s.
    pub attempt_timeout: Duration,
    /// How long a request is retried after its first failure, apart from the time in which it receives a body. Default: 60 s.
    pub retry_timeout: Duration,
    /// Whether all requests to an endpoint share one HTTP/2 connection, which suits thousands of tails.
    /// Off by default, because a proxy may not accept HTTP/2 without negotiation.
    pub uses_http2: bool,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            attempt_timeout: Duration::from_secs(30),
            retry_timeout: Duration::from_secs(60),
            uses_http2: false,
        }
    }
}

/// How a [`Client`] and its cluster authenticate each other.
#[derive(Clone, Default)]
pub struct Credentials {
    /// The access token. See [`Client::set_token`].
    pub token: Option<String>,
    /// The certificate authorities to trust for `https://`, as PEM. Default: the operating system's.
    pub authorities: Option<Vec<u8>>,
}

/// A connection pool for one cluster. Clones share it.
///
/// A request goes to its stream's leader, if that node is one of the endpoints or [`Self::allow_host`] allows
/// it. Other requests go to one endpoint until it fails, then to the next. If the client has never reached any
/// endpoint and none accepts a connection, a request fails without waiting for `retry_timeout`.
#[derive(Debug, Clone)]
pub struct Client(pub(crate) Arc<ClientState>);

#[derive(Debug)]
pub(crate) struct ClientState {
    pool: legacy::Client<HttpsConnector<UploadConnector>, UploadBody>,
    authorization: Authorization,
    pub routes: Routes,
    pub has_connected: AtomicBool,
    pub config: ClientConfig,
    /// The last `Stream-Cluster` of a response.
    pub cluster_id: RwLock<Option<HeaderValue>>,
    pub background_barrier_lock: tokio::sync::Mutex<()>,
    pub read_names: Mutex<ReadNames>,
}

pub(crate) fn parse_endpoint(url: &str) -> Result<String, ClientError> {
    let is_valid = url.parse::<Uri>().is_ok_and(|uri| matches!(uri.scheme_str(), Some("http" | "https")))
        && !url.contains(['?', '#']);
    if !is_valid {
        return Err(ClientError::InvalidArgument(format!(
            "endpoint is {url:?}; expected http[s]://HOST[:PORT]"
        )));
    }
    Ok(url.trim_end_matches('/').to_owned())
}

impl Client {
    /// Creates a client for `endpoints`, such as `http://127.0.0.1:4437`. It connects on demand.
    pub fn new(
        endpoints: impl IntoIterator<Item = impl AsRef<str>>,
        config: ClientConfig,
    ) -> Result<Self, ClientError> {
        Self::with_credentials(endpoints, config, &Credentials::default())
    }

    /// Like [`Self::new`], for a cluster that requires tokens or has its own certificate authority.
    pub fn with_credentials(
        endpoints: impl IntoIterator<Item = impl AsRef<str>>,
        config: ClientConfig,
        credentials: &Credentials,
    ) -> Result<Self, ClientError> {
        let endpoints = endpoints
            .into_iter()
            .map(|url| parse_endpoint(url.as_ref().trim()))
            .collect::<Result<Vec<_>, _>>()?;
        if endpoints.is_empty() {
            return Err(ClientError::InvalidArgument("expected at least one endpoint".to_owned()));
        }
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        connector.enforce_http(false);
        let authorities = match endpoints.iter().any(|url| url.starts_with("https")) {
            true => tailwater_tls::load_authorities(credentials.authorities.as_deref()),
            false => Ok(Vec::new()),
        };
        let mut tls_config = authorities.and_then(tailwater_tls::build_client_config).map_err(|error| {
            ClientError::InvalidArgument(format!("invalid certificate authorities: {error}"))
        })?;
        tls_config.alpn_protocols = vec![if config.uses_http2 { "h2" } else { "http/1.1" }.into()];
        let connector = HttpsConnector::from((UploadConnector(connector), tls_config));
        // A timeout cancels only an HTTP/2 stream, so an unanswered ping must close a dead connection.
        let ping_interval = config.attempt_timeout.min(MAX_CONNECTION_SILENCE) / 3;
        let pool = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .timer(TokioTimer::new())
            .http2_keep_alive_interval(ping_interval)
            .http2_keep_alive_timeout(2 * ping_interval)
            .http2_max_send_buf_size(MAX_UNSENT_BYTES)
            .http2_only(config.uses_http2)
            .build(connector);
        let (authorization, has_connected, cluster_id, background_barrier_lock) = Default::default();
        let routes = Routes::new(endpoints);
        let client = Self(Arc::new(ClientState {
            pool,
            authorization,
            routes,
            has_connected,
            config,
            cluster_id,
            background_barrier_lock,
            read_names: Mutex::default(),
        }));
        credentials.token.iter().try_for_each(|token| client.set_token(token))?;
        Ok(client)
    }

    /// Replaces the token of all later attempts, also those of existing producers and readers.
    ///
    /// After an error with status 401, a reader continues with `read_page` and a producer with `retry_append`.
    pub fn set_token(&self, token: &str) -> Result<(), ClientError> {
        self.0.authorization.set_token(token)
    }

    /// Returns a handle for the stream `name`, which need not exist. One trailing slash of `name` is ignored.
    pub fn get_stream(&self, name: &StreamName) -> Stream {
        Stream::new(self.clone(), name)
    }
}

impl ClientState {
    pub fn build_http_request(
        &self,
        endpoint: &Endpoint,
        request: &Request,
    ) -> Result<http::Request<UploadBody>, ClientError> {
        let url = format!("{}{}", endpoint.url, request.target);
        let mut http_request = http::Request::new(UploadBody::new(request.body.clone()));
        *http_request.uri_mut() = url
            .parse()
            .map_err(|error| ClientError::InvalidArgument(format!("URL {url:?} is invalid: {error}")))?;
        *http_request.method_mut() = request.method.clone();
        *http_request.headers_mut() = request.headers.clone();
        self.authorization
            .add_headers(http_request.headers_mut(), request.method.is_safe() || request.is_live_read());
        Ok(http_request)
    }

    pub async fn send_alone(
        &self,
        endpoint: &Endpoint,
        request: http::Request<UploadBody>,
    ) -> Result<Response, AttemptFailure> {
        self.receive_response(endpoint, self.open_response(endpoint, request).await?).await
    }

    /// Sends `request` and waits for the response's head.
    pub async fn open_response(
        &self,
        endpoint: &Endpoint,
        request: http::Request<UploadBody>,
    ) -> Result<http::Response<Incoming>, AttemptFailure> {
        let (send_time, sent_authorization) = (Instant::now(), request.headers().get(AUTHORIZATION).cloned());
        let stall = request.body().wait_for_stall(self.config.attempt_timeout);
        let result = tokio::select! {
            biased;
            result = self.pool.request(request) => Ok(result),
            error = stall => Err(error),
        };
        if let Ok(Err(error)) = &result
            && error.is_connect()
        {
            return Err(AttemptFailure::from_error(error, false));
        }
        self.has_connected.store(true, Ordering::Relaxed);
        let response = result.map_err(|error| AttemptFailure::from_error(&error, true))?;
        let response = response.map_err(|error| AttemptFailure::from_error(&error, true))?;
        endpoint.record_response(send_time);
        sent_authorization.inspect(|value| self.authorization.record_ticket(value, response.headers()));
        Ok(response)
    }

    pub async fn receive_response(
        &self,
        endpoint: &Endpoint,
        response: http::Response<Incoming>,
    ) -> Result<Response, AttemptFailure> {
        let (head, body) = response.into_parts();
        let mut progress_times: Option<Range<Instant>> = None;
        let record_progress = || {
            let now = endpoint.record_body_bytes();
            progress_times.get_or_insert(now..now).end = now;
        };
        match self.receive_body(body, record_progress).await {
            Ok(body) => Ok(Response { status: head.status, headers: head.headers, body }),
            Err(error) => {
                let mut failure = AttemptFailure::from_error(&*error, true);
                failure.download_time =
                    progress_times.map_or(Duration::ZERO, |times| times.end - times.start);
                Err(failure)
            }
        }
    }

    async fn receive_body(
        &self,
        body: Incoming,
        mut record_progress: impl FnMut(),
    ) -> Result<Bytes, Box<dyn Error + Send + Sync>> {
        let mut body = Limited::new(body, MAX_RESPONSE_BYTES);
        let mut data = BytesMut::with_capacity(body.size_hint().lower() as usize);
        while let Some(frame) = timeout(self.config.attempt_timeout, body.frame()).await? {
            data.extend_from_slice(&frame?.into_data().unwrap_or_default());
            record_progress();
        }
        Ok(data.freeze())
    }
}
