//! The HTTP listener and the control endpoints.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpError};
use serde_json::json;
use tailwater_storage::LocalDisk;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::faults::Faults;
use crate::operations::Operations;
use crate::store::Store;

const MAX_FAULTS_BODY_BYTES: usize = 4096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// An S3-compatible server over one data directory.
#[derive(Clone)]
pub struct ObjectServer {
    operations: Operations,
    s3_service: S3Service,
}

impl ObjectServer {
    /// Creates or locks `data_directory` and indexes the objects in it.
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let operations = Operations::new(Store::open(Arc::new(LocalDisk::open(data_directory)?))?);
        let s3_service = S3ServiceBuilder::new(operations.clone()).build();
        Ok(Self { operations, s3_service })
    }

    /// Serves `listener` until the future is dropped, which closes all connections.
    pub async fn serve_listener(self, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((socket, _)) => drop(connections.spawn(self.clone().serve_connection(socket))),
                Err(error) => {
                    tracing::warn!(%error, "failed to accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn serve_connection(self, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let server = &self;
        let is_loopback = socket.local_addr()?.ip().to_canonical().is_loopback();
        let service = service_fn(|request| async move {
            match is_from_web_page(&request, is_loopback) {
                true => {
                    Ok(build_error_response(StatusCode::FORBIDDEN, "Origin is set, or Host is not local"))
                }
                false => server.handle_request(request).await,
            }
        });
        http1::Builder::new().serve_connection(TokioIo::new(socket), service).await.map_err(io::Error::other)
    }

    async fn handle_request(&self, mut request: Request<Incoming>) -> Result<Response<Body>, HttpError> {
        Ok(match (request.method(), request.uri().path()) {
            (&Method::PUT, "/_faults") => self.replace_faults(request.into_body()).await,
            (&Method::GET, "/_stats") => {
                build_json_response(StatusCode::OK, &self.get_stats(request.uri().query()))
            }
            (&Method::GET, "/_keys") => {
                build_json_response(StatusCode::OK, &self.operations.store.list_keys().into())
            }
            (_, "/_faults" | "/_stats" | "/_keys") => build_error_response(
                StatusCode::METHOD_NOT_ALLOWED,
                "use PUT /_faults, GET /_stats or GET /_keys",
            ),
            _ if is_chunk_encoded(&request) => {
                build_error_response(StatusCode::NOT_IMPLEMENTED, "aws-chunked uploads are not supported")
            }
            (&Method::PUT, _) if self.is_put_too_large(&request) => {
                build_error_response(StatusCode::BAD_GATEWAY, "injected by max_put_bytes")
            }
            _ => {
                // Without a signature, `s3s` treats the request as anonymous and allows it.
                request.headers_mut().remove(AUTHORIZATION);
                self.s3_service.call(request.map(Body::from)).await?
            }
        })
    }

    fn is_put_too_large(&self, request: &Request<Incoming>) -> bool {
        let authorization = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let byte_count = hyper::body::Body::size_hint(request.body()).lower();
        self.operations.faults.is_put_too_large(authorization.unwrap_or_default(), byte_count)
    }

    async fn replace_faults(&self, body: Incoming) -> Response<Body> {
        let body = Limited::new(body, MAX_FAULTS_BODY_BYTES).collect().await;
        match body.map_err(|error| error.to_string()).and_then(|body| Faults::parse_json(&body.to_bytes())) {
            Ok(faults) => {
                self.operations.faults.replace_faults(faults);
                build_json_response(StatusCode::OK, &json!({}))
            }
            Err(message) => build_error_response(StatusCode::BAD_REQUEST, &message),
        }
    }

    fn get_stats(&self, query: Option<&str>) -> serde_json::Value {
        let (object_count, stored_bytes) = match query.and_then(|query| query.strip_prefix("exclude=")) {
            Some(excluded_text) => self.operations.store.get_usage_without(excluded_text),
            None => self.operations.store.get_usage(),
        };
        let counts = &self.operations.counts;
        json!({
            "object_count": object_count,
            "stored_bytes": stored_bytes,
            "put_count": counts.put.load(Ordering::Relaxed),
            "get_count": counts.get.load(Ordering::Relaxed),
            "head_count": counts.head.load(Ordering::Relaxed),
            "list_count": counts.list.load(Ordering::Relaxed),
            "delete_count": counts.delete.load(Ordering::Relaxed),
        })
    }
}

/// The server has no authentication, so it must refuse cross-origin requests and DNS rebinding.
fn is_from_web_page(request: &Request<Incoming>, is_loopback: bool) -> bool {
    let has_foreign_host =
        request.headers().get("host").is_some_and(|host| !tailwater_access::is_local_host(host.as_bytes()));
    request.headers().contains_key("origin") || (is_loopback && has_foreign_host)
}

/// `s3s` decodes such bodies only while verifying a signature, so they would be stored undecoded.
fn is_chunk_encoded(request: &Request<Incoming>) -> bool {
    let payload_hash = request.headers().get("x-amz-content-sha256");
    payload_hash.is_some_and(|value| value.as_bytes().starts_with(b"STREAMING-"))
}

fn build_json_response(status: StatusCode, value: &serde_json::Value) -> Response<Body> {
    let mut response = Response::new(Body::from(format!("{value}\n")));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

fn build_error_response(status: StatusCode, message: &str) -> Response<Body> {
    build_json_response(status, &json!({ "error": message }))
}
