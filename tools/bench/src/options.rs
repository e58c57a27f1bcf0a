//! Command-line options.

use std::net::ToSocketAddrs;
use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use tailwater_text::parse_duration;
use tailwater_types::MediaType;

use crate::BenchError;
use crate::content::{ContentFormat, MESSAGE_OVERHEAD_BYTES};
use crate::http::{ClientConfig, Endpoint};

const MAX_APPEND_BYTES: u64 = 64 << 20;
const MAX_HEADER_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum HttpVersion {
    #[value(name = "1.1", alias = "1")]
    Http1,
    #[value(name = "2")]
    Http2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum OffsetFormat {
    /// The token's trailing digits must equal the byte position
    Bytes,
    /// Tokens must increase, and readers must see the tokens that were acknowledged
    Opaque,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Workload {
    /// Responses of 20-500 appends, 25-100 ms apart, in conversations of several turns
    Chat,
    /// Appends to --streams streams, chosen by Zipf's law
    Zipf,
    /// Appends spread evenly over --streams streams, without readers
    Spread,
    /// --writers producers append to one stream
    Shared,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ReaderKind {
    Sse,
    LongPoll,
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Routing {
    /// A random endpoint that accepts connections
    Random,
    /// A random endpoint that passes /readyz, which is polled each second as by a load balancer
    Ready,
    /// The stream's leader according to /v1/routes, if it is an --endpoint; otherwise like ready
    Leader,
}

#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub index: u16,
    pub count: u16,
}

/// How to reach the servers.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Connection")]
pub struct ClientOptions {
    /// Server URLs, separated by commas or repeated
    #[arg(long = "endpoint", env = "TAILWATER_ENDPOINT", value_name = "URL", value_delimiter = ',',
          default_value = "http://127.0.0.1:4437", value_parser = parse_endpoint)]
    pub(crate) endpoints: Vec<Endpoint>,
    /// Where each request is sent
    #[arg(long, default_value = "random")]
    pub(crate) routing: Routing,
    /// Send reads and writes over the same connections, as an edge proxy does
    #[arg(long)]
    pub(crate) share_connections: bool,
    /// HTTP version; without TLS, HTTP/2 uses prior knowledge
    #[arg(long, default_value = "2")]
    pub(crate) http: HttpVersion,
    /// Path that precedes stream names
    #[arg(long, default_value = "/v1/stream/")]
    pub(crate) path_prefix: String,
    /// Header to add to every request, as NAME:VALUE
    #[arg(long = "header", value_name = "HEADER", value_parser = parse_header)]
    pub(crate) headers: Vec<(String, String)>,
    /// How offset tokens are verified
    #[arg(long, default_value = "bytes")]
    pub(crate) offsets: OffsetFormat,
    /// After a 307 redirect, send all of that stream's requests to its target
    #[arg(long)]
    pub(crate) cache_redirects: bool,
    /// Concurrent requests per HTTP/2 connection, if the server allows as many
    #[arg(long, default_value = "1000")]
    pub(crate) streams_per_connection: NonZeroUsize,
    /// Time after which a write or a stalled read is retried on another endpoint; it doubles up to 30 s while
    /// a tail gets no response
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    pub(crate) request_timeout: Duration,
    /// When a failed request is sent again
    #[arg(long, value_enum, default_value = "retry-after")]
    pub(crate) retry_policy: crate::retry::RetryPolicy,
    /// Time allowed for outstanding work after the run, and for setup or read-back without progress
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub(crate) drain_timeout: Duration,
    /// Concurrent requests per thread during setup and read-back
    #[arg(long, default_value = "512")]
    pub(crate) concurrency: NonZeroUsize,
    /// Generator threads [default: from the load, at most one per core]
    #[arg(long)]
    pub(crate) threads: Option<NonZeroU16>,
    /// The access token for every request.
    #[arg(skip)]
    pub token: Option<String>,
    /// The certificate authorities to trust, as PEM. By default, the system's.
    #[arg(skip)]
    pub authorities: Option<Vec<u8>>,
}

/// What load to offer. Rates and counts are totals over all shards.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Workload")]
pub struct WorkloadOptions {
    /// Pattern of appends
    #[arg(long, default_value = "chat")]
    pub(crate) workload: Workload,
    /// Appends per second
    #[arg(long, default_value_t = 1000)]
    pub(crate) rate: u32,
    /// Length of the measured interval
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    pub(crate) duration: Duration,
    /// Load before the measured interval: verified and shown in the timeline, but not in the percentiles
    #[arg(long, default_value = "2s", value_parser = parse_duration)]
    pub(crate) warmup: Duration,
    /// How streams are tailed
    #[arg(long, default_value = "sse")]
    pub(crate) readers: ReaderKind,
    /// Mean append size
    #[arg(long, default_value = "300")]
    pub(crate) append_bytes: ByteSize,
    /// Make every append exactly --append-bytes long
    #[arg(long)]
    pub(crate) fixed_size: bool,
    /// Content type of the streams; application/json sends one string per append, and other types outside
    /// text/* make SSE use base64
    #[arg(long, default_value = "text/plain")]
    pub(crate) content_type: String,
    /// Separate words with underscores, for servers that drop leading spaces in SSE
    #[arg(long)]
    pub(crate) no_spaces: bool,
    /// Unacknowledged appends per producer [default: 64 for zipf and with --batch-interval, otherwise 1]
    #[arg(long)]
    pub(crate) max_in_flight: Option<NonZeroU32>,
    /// Send each thread's appends of this interval as one POST /v1/batch; the wait counts as latency
    #[arg(long, value_parser = parse_duration)]
    pub(crate) batch_interval: Option<Duration>,
    /// Longest time for which a batch below 8 KiB waits for the first result of the previous one to the same endpoint
    #[arg(long, default_value = "20ms", value_parser = parse_duration)]
    pub(crate) max_batch_delay: Duration,
    /// Give each reader an ES256 token of its own, signed with this key from `bench signing-key`
    #[arg(long, value_name = "FILE")]
    pub(crate) signing_key: Option<PathBuf>,
    /// Fraction of chat responses whose reader disconnects once and resumes 0.1-1 s later
    #[arg(long, default_value_t = 0.1, value_parser = parse_ratio)]
    pub(crate) drop_ratio: f64,
    /// Mean number of responses on a chat stream, which are at least 1-10 s apart
    #[arg(long, default_value = "3")]
    pub(crate) turns: NonZeroU32,
    /// Fraction of chat responses that begin in a burst of 100 ms, once in 5 s
    #[arg(long, default_value_t = 0.2, value_parser = parse_ratio)]
    pub(crate) burst_ratio: f64,
    /// With --routing leader, each thread names its new streams so that this many endpoints lead them
    #[arg(long, value_name = "COUNT")]
    pub(crate) leaders_per_thread: Option<NonZeroU16>,
    /// Fraction of chat streams that their last append closes; the others are abandoned
    #[arg(long, default_value_t = 0.0, value_parser = parse_ratio)]
    pub(crate) close_ratio: f64,
    /// Streams to create before the run, for zipf, spread and history reads, or just to exist
    #[arg(long, default_value_t = 0)]
    pub(crate) streams: u64,
    /// Initial length of each of those streams
    #[arg(long, default_value = "0")]
    pub(crate) initial_bytes: ByteSize,
    /// Exponent of the zipf workload
    #[arg(long, default_value_t = 0.99)]
    pub(crate) zipf_exponent: f64,
    /// Producers of the shared workload
    #[arg(long, default_value = "100")]
    pub(crate) writers: NonZeroU16,
    /// Complete reads per second of a random one of --streams
    #[arg(long, default_value_t = 0)]
    pub(crate) history_rate: u32,
    /// Tails to hold open on streams that receive no appends
    #[arg(long, default_value_t = 0)]
    pub(crate) idle_tails: u64,
    /// Readers of one viral stream, which is reported separately
    #[arg(long, default_value_t = 0)]
    pub(crate) viral_readers: u64,
    /// Appends per second to the viral stream
    #[arg(long, default_value = "12")]
    pub(crate) viral_rate: NonZeroU32,
    /// Fraction of the viral readers that never consume their response
    #[arg(long, default_value_t = 0.0, value_parser = parse_ratio)]
    pub(crate) viral_blocked_ratio: f64,
    /// Fraction of the viral readers that join at a random time and read from the start
    #[arg(long, default_value_t = 0.0, value_parser = parse_ratio)]
    pub(crate) viral_late_ratio: f64,
    /// Connect all viral readers to the endpoint with this index, from 0
    #[arg(long)]
    pub(crate) viral_endpoint: Option<usize>,
    /// Time in the timeline at which --resume-ratio of all readers resume at once, after 0.5 s offline
    #[arg(long, value_parser = parse_duration)]
    pub(crate) resume_at: Option<Duration>,
    /// Fraction of the readers that resume at --resume-at
    #[arg(long, default_value_t = 0.1, value_parser = parse_ratio)]
    pub(crate) resume_ratio: f64,
    /// Under load, each thread sends and receives once per this interval; the wait counts as latency
    #[arg(long, default_value = "200us", value_parser = parse_duration)]
    pub(crate) timer_resolution: Duration,
    /// Read every stream back after the run
    #[arg(long)]
    pub(crate) read_back: bool,
    /// Save the acknowledged length of every stream, for `bench verify` or --from-record
    #[arg(long, value_name = "FILE")]
    pub(crate) save_record: Option<PathBuf>,
    /// Use the --streams of an earlier run with the same --shard instead of creating them
    #[arg(long, value_name = "FILE")]
    pub(crate) from_record: Option<PathBuf>,
    /// This process's part of the load, as INDEX/COUNT with INDEX from 0
    #[arg(long, default_value = "0/1", value_parser = parse_shard)]
    pub(crate) shard: Shard,
    /// Unix time in seconds at which all shards start; setup must finish before it
    #[arg(long, value_name = "SECONDS")]
    pub(crate) start_at: Option<u64>,
    /// Seed of the schedule [default: different for each run]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
}

impl ClientOptions {
    /// Returns the index of the endpoint with the address of `url`.
    pub(crate) fn find_endpoint(&self, url: &str) -> Option<u16> {
        let address = parse_endpoint(url).ok()?.address;
        self.endpoints.iter().position(|endpoint| endpoint.address == address).map(|index| index as u16)
    }

    pub(crate) fn build_client_config(&self) -> Result<ClientConfig, BenchError> {
        let header_bytes: usize = self.headers.iter().map(|(name, value)| name.len() + value.len()).sum();
        require_condition(
            header_bytes + self.path_prefix.len() <= MAX_HEADER_BYTES,
            "--header and --path-prefix exceed 8 KiB",
        )?;
        require_condition(
            self.path_prefix.starts_with('/') && self.path_prefix.parse::<http::uri::PathAndQuery>().is_ok(),
            "--path-prefix must be a URL path that starts with /",
        )?;
        require_condition(!self.request_timeout.is_zero(), "--request-timeout must not be zero")?;
        let default_headers = [("user-agent", "tailwater-bench"), ("accept", "*/*")];
        let default_headers = default_headers.map(|(name, value)| (name.to_owned(), value.to_owned()));
        let authorization =
            self.token.iter().map(|token| ("authorization".to_owned(), format!("Bearer {token}")));
        require_condition(
            self.token.iter().all(|token| http::HeaderValue::from_str(token).is_ok()),
            "--token is not a JWT",
        )?;
        let mut tls = tailwater_tls::load_authorities(self.authorities.as_deref())
            .and_then(tailwater_tls::build_client_config)
            .map_err(|error| BenchError::InvalidOptions(format!("--ca-file: {error}")))?;
        tls.alpn_protocols = vec![if self.http == HttpVersion::Http2 { "h2" } else { "http/1.1" }.into()];
        Ok(ClientConfig {
            tls: tls.into(),
            endpoints: self.endpoints.clone(),
            is_http2: self.http == HttpVersion::Http2,
            streams_per_connection: self.streams_per_connection.get(),
            shares_connections: self.share_connections,
            common_headers: default_headers
                .into_iter()
                .chain(authorization)
                .chain(self.headers.iter().cloned())
                .collect(),
        })
    }
}

impl WorkloadOptions {
    /// Options that offer no load.
    pub(crate) fn create_idle() -> Self {
        let command = Self::augment_args(clap::Command::new("bench"));
        let matches = command.get_matches_from(["bench", "--rate=0", "--duration=0s", "--warmup=0s"]);
        clap::FromArgMatches::from_arg_matches(&matches).expect("default options are valid")
    }

    pub(crate) fn validate(&self, client: &ClientOptions) -> Result<(), BenchError> {
        let needs_streams =
            self.history_rate > 0 || matches!(self.workload, Workload::Zipf | Workload::Spread);
        let needs_readers =
            self.idle_tails > 0 || self.viral_readers > 0 || self.workload == Workload::Shared;
        require_condition(
            !needs_streams || self.streams > 0,
            "zipf, spread and --history-rate need --streams",
        )?;
        require_condition(
            !needs_readers || self.readers != ReaderKind::None,
            "--readers none conflicts with --idle-tails, --viral-readers and the shared workload",
        )?;
        require_condition(
            http::HeaderValue::from_str(&self.content_type).is_ok(),
            "--content-type must be a valid header value",
        )?;
        let is_valid_for_json = self.workload != Workload::Shared
            && !(1..MESSAGE_OVERHEAD_BYTES as u64).contains(&self.initial_bytes.0);
        require_condition(
            is_valid_for_json || self.get_content_format() != ContentFormat::Json,
            "application/json conflicts with the shared workload, and with --initial-bytes 1 or 2",
        )?;
        require_condition(
            (1..=MAX_APPEND_BYTES).contains(&self.append_bytes.0),
            "--append-bytes must be 1 B to 64 MiB",
        )?;
        require_condition(
            self.batch_interval.is_none() || !self.content_type.contains(['"', '\\', '\t']),
            "with --batch-interval, --content-type must not contain quotes, backslashes or tabs",
        )?;
        require_condition(
            self.initial_bytes.0 <= MAX_APPEND_BYTES,
            "--initial-bytes must be at most 64 MiB",
        )?;
        require_condition(
            self.leaders_per_thread.is_none() || client.routing == Routing::Leader,
            "--leaders-per-thread needs --routing leader",
        )?;
        require_condition((0.0..=4.0).contains(&self.zipf_exponent), "--zipf-exponent must be 0 to 4")?;
        let only_creates_streams = self.rate == 0 && self.history_rate == 0 && self.viral_readers == 0;
        require_condition(
            self.shard.count == 1 || self.start_at.is_some() || only_creates_streams,
            "--shard needs --start-at",
        )?;
        require_condition(
            self.viral_endpoint.is_none_or(|index| index < client.endpoints.len()),
            "--viral-endpoint must be less than the number of endpoints",
        )
    }

    pub(crate) fn get_content_format(&self) -> ContentFormat {
        match (MediaType::parse(&self.content_type), self.no_spaces) {
            (MediaType::Json, _) => ContentFormat::Json,
            (_, true) => ContentFormat::TextWithoutSpaces,
            (_, false) => ContentFormat::Text,
        }
    }

    pub(crate) fn get_max_in_flight(&self) -> u32 {
        match self.max_in_flight {
            Some(count) => count.get(),
            // Batches stand for the client libraries. This is the Rust producer's window; the others merge a backlog.
            None if self.workload == Workload::Zipf || self.batch_interval.is_some() => 64,
            None => 1,
        }
    }
}

pub fn require_condition(condition: bool, message: &str) -> Result<(), BenchError> {
    if condition { Ok(()) } else { Err(BenchError::InvalidOptions(message.to_owned())) }
}

fn parse_endpoint(url: &str) -> Result<Endpoint, String> {
    let uri: http::Uri = url.trim().parse().map_err(|error| format!("{error}"))?;
    let (Some(scheme @ ("http" | "https")), Some(authority), "/") =
        (uri.scheme_str(), uri.authority(), uri.path())
    else {
        return Err("expected http[s]://HOST[:PORT]; give a path with --path-prefix".to_owned());
    };
    let is_tls = scheme == "https";
    let host_and_port =
        format!("{}:{}", authority.host(), authority.port_u16().unwrap_or(if is_tls { 443 } else { 80 }));
    let addresses = host_and_port.to_socket_addrs().map_err(|error| error.to_string())?;
    let address = addresses.min_by_key(|address| address.is_ipv6()).ok_or("the host has no address")?;
    let tls_name = is_tls.then(|| authority.host().trim_matches(['[', ']']).to_owned().try_into());
    let tls_name = tls_name.transpose().map_err(|_| "the host is not a valid name")?;
    Ok(Endpoint { authority: authority.to_string(), address, tls_name })
}

fn parse_header(header: &str) -> Result<(String, String), String> {
    let (name, value) = header.split_once(':').ok_or("expected NAME:VALUE")?;
    let name: http::HeaderName = name.trim().parse().map_err(|error| format!("{error}"))?;
    http::HeaderValue::from_str(value).map_err(|error| error.to_string())?;
    Ok((name.to_string(), value.trim().to_owned()))
}

fn parse_ratio(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|ratio| (0.0..=1.0).contains(ratio)).ok_or("expected a number from 0 to 1")
}

fn parse_shard(text: &str) -> Result<Shard, &'static str> {
    text.split_once('/')
        .and_then(|(index, count)| Some(Shard { index: index.parse().ok()?, count: count.parse().ok()? }))
        .filter(|shard| shard.index < shard.count)
        .ok_or("expected INDEX/COUNT with 0 <= INDEX < COUNT")
}
