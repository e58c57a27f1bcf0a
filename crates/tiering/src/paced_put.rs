//! Sends the body of a background PUT at the pacer's rate. See `journal/background-pacing.md`.
//!
//! At the link's speed, one object fills the link's queue, and live traffic loses packets. `object_store` cannot
//! stream a body, so a second HTTP client sends these requests after they are signed.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::Stream;
use object_store::client::{
    DnsResolver, HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::ClientBuilder;
use tailwater_text::parse_duration;
use tokio::time::{Instant, sleep_until};

use crate::pacing::TIMER_TOLERANCE;
use crate::response_check::check_responses;

const CHUNK_BYTES: usize = 16 << 10;
/// A body is sent faster if it would take longer. Its PUT must not time out, and it holds memory that others need.
const MAX_BODY_DURATION: Duration = Duration::from_secs(8);
const _: () = assert!(MAX_BODY_DURATION.as_secs() < crate::bucket::BASE_TIMEOUT.as_secs());
/// The values that `object_store` parses as false, in any case.
const FALSE_VALUES: [&str; 5] = ["0", "false", "off", "no", "n"];

/// The extension of a PUT whose body is `bytes`. A store without a [`PacingConnector`] ignores it.
#[derive(Clone)]
pub(crate) struct PacedBody {
    pub bytes: Bytes,
    /// May change while the body is sent.
    pub bytes_per_second: Arc<AtomicU64>,
}

impl PacedBody {
    fn into_chunks(self) -> impl Stream<Item = Result<Bytes, Infallible>> {
        let min_rate = self.bytes.len() as f64 / MAX_BODY_DURATION.as_secs_f64();
        futures::stream::unfold((self, Instant::now()), move |(mut body, due_time)| async move {
            if body.bytes.is_empty() {
                return None;
            } else if due_time > Instant::now() + TIMER_TOLERANCE {
                sleep_until(due_time - TIMER_TOLERANCE).await;
            }
            let chunk = body.bytes.split_to(CHUNK_BYTES.min(body.bytes.len()));
            let rate = min_rate.max(body.bytes_per_second.load(Ordering::Relaxed) as f64);
            let due_time = due_time.max(Instant::now()) + Duration::from_secs_f64(chunk.len() as f64 / rate);
            Some((Ok(chunk), (body, due_time)))
        })
    }
}

#[derive(Debug, Clone)]
pub(crate) struct PacingConnector {
    pub resolver: Option<Arc<dyn DnsResolver>>,
}

impl HttpConnector for PacingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let standard_client = check_responses(ReqwestConnector::default().connect(options)?);
        let is_set = |key| {
            options
                .get_config_value(&key)
                .is_some_and(|value| !FALSE_VALUES.contains(&&*value.to_ascii_lowercase()))
        };
        // The second client would not reach the store.
        if [ClientConfigKey::ProxyUrl, ClientConfigKey::AllowInvalidCertificates, ClientConfigKey::Http2Only]
            .into_iter()
            .any(is_set)
        {
            return Ok(standard_client);
        }
        let mut builder = reqwest::Client::builder().http1_only();
        if let Some(user_agent) = options.get_config_value(&ClientConfigKey::UserAgent) {
            builder = builder.user_agent(user_agent);
        }
        // The read timeout is left out, and the total one is extended, because they include the paced body.
        let set_total_timeout = |builder: ClientBuilder, timeout: Duration| {
            builder.timeout(timeout.saturating_add(MAX_BODY_DURATION))
        };
        for (key, set_timeout) in [
            (ClientConfigKey::Timeout, set_total_timeout as fn(_, _) -> _),
            (ClientConfigKey::ConnectTimeout, ClientBuilder::connect_timeout),
            (ClientConfigKey::PoolIdleTimeout, ClientBuilder::pool_idle_timeout::<Duration>),
        ] {
            if let Some(timeout) = options.get_config_value(&key).and_then(|text| parse_duration(&text).ok())
            {
                builder = set_timeout(builder, timeout);
            }
        }
        if is_set(ClientConfigKey::NoSystemCertificates) {
            builder = builder.tls_certs_only([]);
        }
        if let Some(resolver) = &self.resolver {
            builder = builder.dns_resolver(Arc::new(ResolverAdapter(resolver.clone())));
        }
        let pacing_client = builder
            .https_only(!is_set(ClientConfigKey::AllowHttp))
            .build()
            .map_err(|error| object_store::Error::Generic { store: "HTTP client", source: error.into() })?;
        Ok(HttpClient::new(PacingService { standard_client, pacing_client }))
    }
}

struct ResolverAdapter(Arc<dyn DnsResolver>);

impl reqwest::dns::Resolve for ResolverAdapter {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        let resolution = self.0.resolve(name.as_str());
        Box::pin(async { Ok(Box::new(resolution.await?.into_iter().map(|ip| SocketAddr::new(ip, 0))) as _) })
    }
}

#[derive(Debug)]
struct PacingService {
    standard_client: HttpClient,
    pacing_client: reqwest::Client,
}

#[async_trait]
impl HttpService for PacingService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let Some(body) = request.extensions_mut().remove::<PacedBody>() else {
            return self.standard_client.execute(request).await;
        };
        let convert_error =
            |error: reqwest::Error| HttpError::new(HttpErrorKind::Unknown, error.without_url());
        let (head, _) = request.into_parts();
        let request = self.pacing_client.request(head.method, head.uri.to_string()).headers(head.headers);
        let request = request.body(reqwest::Body::wrap_stream(body.into_chunks()));
        let mut answer = request.send().await.map_err(convert_error)?;
        let (status, headers) = (answer.status(), std::mem::take(answer.headers_mut()));
        let mut response = HttpResponse::new(answer.bytes().await.map_err(convert_error)?.into());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use object_store::{ObjectStoreExt, PutMode, PutOptions};
    use tailwater_object_server::ObjectServer;
    use tokio::io::{AsyncBufReadExt, BufReader};

    use super::*;
    use crate::{AdjustableRate, ObjectStoreConfig, build_object_store};

    fn build_config(listener: &tokio::net::TcpListener) -> ObjectStoreConfig {
        ObjectStoreConfig {
            url: "s3://bucket/prefix".into(),
            endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
            access_key_id: Some("test".into()),
            secret_access_key: Some("test".into()),
            ..Default::default()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn follow_the_current_rate_but_finish_in_time() {
        let rate = AdjustableRate::default();
        for (first_rate, second_rate, expected_ms) in [(1 << 20, 4 << 20, 1200..1300), (1, 1, 7900..8100)] {
            let (start_time, chunks) =
                (Instant::now(), rate.pace_body(vec![0; 2 << 20].into()).into_chunks());
            let mut chunks = std::pin::pin!(chunks);
            for bytes_per_second in [first_rate, second_rate] {
                rate.set_bytes_per_second(bytes_per_second);
                chunks.as_mut().take((1 << 20) / CHUNK_BYTES).count().await;
            }
            assert!(expected_ms.contains(&start_time.elapsed().as_millis()), "{:?}", start_time.elapsed());
        }
    }

    #[tokio::test]
    async fn send_one_user_agent_from_both_clients() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = build_object_store(&build_config(&listener)).unwrap();
        let (path, mut user_agents) = ("object".into(), Vec::new());
        for is_paced in [false, true] {
            let mut options = PutOptions::default();
            if is_paced {
                options.extensions.insert(AdjustableRate::default().pace_body(Bytes::new()));
            }
            let read_head = async {
                let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
                while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
                    user_agents.extend(line.strip_prefix("user-agent: ").map(String::from));
                }
            };
            futures::join!(store.put_opts(&path, Bytes::new().into(), options), read_head).0.unwrap_err();
        }
        assert!(matches!(&user_agents[..], [standard, paced] if standard == paced), "{user_agents:?}");
    }

    #[tokio::test]
    async fn exclude_the_paced_body_from_the_configured_timeout() {
        let directory = tempfile::tempdir().unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        // This installs the TLS provider.
        let config = build_config(&listener);
        build_object_store(&config).unwrap();
        tokio::spawn(ObjectServer::open(directory.path()).unwrap().serve_listener(listener));
        let client_options = ClientOptions::new().with_allow_http(true).with_no_system_certificates(true);
        let store = object_store::aws::AmazonS3Builder::new()
            .with_bucket_name("bucket")
            .with_endpoint(config.endpoint.unwrap())
            .with_access_key_id("test")
            .with_secret_access_key("test")
            .with_client_options(client_options.with_timeout(Duration::from_millis(100)))
            .with_http_connector(PacingConnector { resolver: None })
            .with_retry(object_store::RetryConfig { max_retries: 0, ..Default::default() })
            .build()
            .unwrap();
        let (bytes, rate) = (Bytes::from(vec![0; 400_000]), AdjustableRate::default());
        rate.set_bytes_per_second(1_000_000);
        let mut options = PutOptions::default();
        options.extensions.insert(rate.pace_body(bytes.clone()));
        object_store::ObjectStore::put_opts(&store, &"object".into(), bytes.into(), options).await.unwrap();
    }

    #[tokio::test]
    async fn create_an_object_once_with_a_paced_body() {
        let directory = tempfile::tempdir().unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = build_config(&listener);
        tokio::spawn(ObjectServer::open(directory.path()).unwrap().serve_listener(listener));
        let (store, path, rate) =
            (build_object_store(&config).unwrap(), "object".into(), AdjustableRate::default());
        let bytes: Bytes = (0..100_000_u32).flat_map(u32::to_le_bytes).collect();
        rate.set_bytes_per_second(1_000_000);
        let mut options = PutOptions::from(PutMode::Create);
        options.extensions.insert(rate.pace_body(bytes.clone()));
        let start_time = Instant::now();
        store.put_opts(&path, bytes.clone().into(), options.clone()).await.unwrap();
        assert!(start_time.elapsed() > Duration::from_millis(300), "{:?}", start_time.elapsed());
        assert!(store.get(&path).await.unwrap().bytes().await.unwrap() == bytes);
        let result = store.put_opts(&path, bytes.into(), options).await;
        assert!(matches!(result, Err(object_store::Error::AlreadyExists { .. })), "{result:?}");
    }
}
