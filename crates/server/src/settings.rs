//! Settings from a TOML file, `TAILWATER_*` variables and `--set`, in ascending order of precedence.

mod raw_values;
mod security;

use std::fmt::Display;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;
use tailwater_node::PlannerConfig;
use tailwater_tiering::{LifecycleConfig, ObjectStoreConfig};
use tailwater_types::NodeId;
use tailwater_types::limits::MAX_WORKER_COUNT;

use self::raw_values::RawValues;
pub(crate) use self::security::SecuritySettings;

/// The unit of all waits of the [`crate::batch_clock`].
const DEFAULT_BATCH_DELAY: Duration = Duration::from_millis(1);
/// A worker must still tick every 20 ms.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(10);
const MIN_ERASURE_DEADLINE: Duration = Duration::from_secs(30);
/// Longer lifecycle intervals would overflow timers.
const MAX_ERASURE_DEADLINE: Duration = Duration::from_hours(3650 * 24);
/// A worker's queues each have capacity for two largest appends, whatever their share of the budget.
const MIN_BUDGET_PER_WORKER: ByteSize = ByteSize::mib(256);
/// Percentages of a larger budget could overflow.
const MAX_MEMORY_BUDGET: ByteSize = ByteSize::pib(1);

/// Why the settings cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum SettingsError {
    /// The file cannot be read or is not TOML.
    #[error("cannot load {path}: {cause}")]
    File {
        /// The file.
        path: PathBuf,
        /// The I/O or syntax error.
        cause: String,
    },
    /// A `--set` argument has no `=`. This is only its leading key, because a secret can follow.
    #[error("--set {0:?}: expected KEY=VALUE")]
    Assignment(String),
    /// No setting has this name.
    #[error("unknown setting {name:?} in {origin}")]
    UnknownKey {
        /// The key or variable name.
        name: String,
        /// Where it was given.
        origin: String,
    },
    /// A value is malformed, out of range or missing.
    #[error("invalid setting {key}: {cause}")]
    Value {
        /// The key.
        key: &'static str,
        /// What is wrong.
        cause: String,
    },
}

/// How log records are written.
#[derive(Clone, Copy)]
pub(crate) enum LogFormat {
    Text,
    /// One object per line.
    Json,
}

impl FromStr for LogFormat {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.to_ascii_lowercase().as_str() {
            "text" => Ok(Self::Text),
            "json" => Ok(Self::Json),
            _ => Err("expected text or json"),
        }
    }
}

/// The settings of one node. `docs/configuration.md` describes each key.
#[derive(Clone)]
pub struct Settings {
    pub(crate) node_id: NodeId,
    pub(crate) data_directory: PathBuf,
    pub(crate) zone: String,
    pub(crate) worker_count: usize,
    /// The workers that own groups and read peer connections. If there are others, only those serve clients. With two
    /// workers in a large cluster, that lowers latency, because neither waits for the other in each step of a commit.
    /// But one role cannot use the other's idle time, which lowers the throughput of a node that is limited by CPU time.
    /// `None` lets the size of the cluster decide. See `journal/peer-turns.md`.
    pub(crate) shard_count: Option<usize>,
    pub(crate) memory_budget_bytes: u64,
    pub(crate) http_listen: SocketAddr,
    /// By default, derived from the bound address of the client listener.
    http_advertise: Option<url::Url>,
    pub(crate) shutdown_delay: Duration,
    pub(crate) drain_timeout: Duration,
    pub(crate) long_poll_timeout: Duration,
    /// Zero never ends an SSE response.
    pub(crate) sse_rotation_interval: Duration,
    pub(crate) max_batch_delay: Duration,
    /// Whether the workers of a busy node stay on their cores between cycles. That lowers the median by 1.5-2 ms on
    /// virtual machines, but needs a spare core for the other threads. See `journal/write-delay.md`.
    pub(crate) allows_polling: bool,
    /// `None` lets the size of the cluster decide.
    pub(crate) shares_connections: Option<bool>,
    pub(crate) max_mesh_node_count: Option<usize>,
    /// No key sets it. See [`Self::inject_apply_fault`].
    pub(crate) faulty_stream_name: Option<&'static str>,
    pub(crate) compression: crate::transport::CompressionScope,
    pub(crate) peer_listen: SocketAddr,
    /// By default, the bound address of the peer listener.
    pub(crate) peer_advertise: Option<String>,
    pub(crate) security: SecuritySettings,
    pub(crate) log_format: LogFormat,
    pub(crate) seeds: Vec<String>,
    pub(crate) planner: PlannerConfig,
    pub(crate) hot_budget_bytes: u64,
    pub(crate) catch_up_window: Duration,
    pub(crate) flush_interval: Duration,
    pub(crate) hot_retention: Duration,
    pub(crate) lifecycle: LifecycleConfig,
    /// Its `url` is empty only on a single node, which then stores objects in its data directory.
    pub(crate) object_store: ObjectStoreConfig,
}

/// Returns how many workers fit into `memory_budget_bytes`.
fn get_max_worker_count(memory_budget_bytes: u64) -> usize {
    (memory_budget_bytes / MIN_BUDGET_PER_WORKER.as_u64()).clamp(1, MAX_WORKER_COUNT as u64) as usize
}

impl Settings {
    /// For test executables: makes this node's apply close the stream `name` whenever it changes it.
    #[doc(hidden)]
    pub fn inject_apply_fault(&mut self, name: &'static str) {
        self.faulty_stream_name = Some(name);
    }

    /// Returns `node.threads`.
    pub fn get_worker_count(&self) -> usize {
        self.worker_count
    }

    /// Returns `http.advertise`, without a trailing slash. `http_address` is the bound `http.listen`.
    pub(crate) fn get_client_url(&self, http_address: SocketAddr) -> String {
        if let Some(url) = &self.http_advertise {
            return url.as_str().trim_end_matches('/').into();
        }
        let scheme = if self.security.http_tls_files.is_some() { "https" } else { "http" };
        let peer_address = self.peer_advertise.clone().unwrap_or_else(|| self.peer_listen.to_string());
        match peer_address.rsplit_once(':').filter(|_| http_address.ip().is_unspecified()) {
            Some((host, _)) => format!("{scheme}://{host}:{}", http_address.port()),
            None => format!("{scheme}://{http_address}"),
        }
    }

    /// Merges the file at `path`, the environment `variables` and the `KEY=VALUE` `assignments`.
    pub fn load(
        path: Option<&Path>,
        variables: impl IntoIterator<Item = (String, String)>,
        assignments: &[String],
    ) -> Result<Self, SettingsError> {
        let mut values = RawValues::default();
        if let Some(path) = path {
            let build_error =
                |cause: &dyn Display| SettingsError::File { path: path.into(), cause: cause.to_string() };
            let text = std::fs::read_to_string(path).map_err(|error| build_error(&error))?;
            let table = text.parse().map_err(|error| build_error(&describe_syntax_error(&error, &text)))?;
            values.add_table("", table, &path.display().to_string());
        }
        values.add_variables(variables);
        for assignment in assignments {
            let is_in_key = |character: &char| character.is_alphanumeric() || "._".contains(*character);
            let (key, value) = (assignment.split_once('=')).ok_or_else(|| {
                SettingsError::Assignment(assignment.chars().take_while(is_in_key).collect())
            })?;
            values.add_value(key.trim(), value.to_owned(), "--set");
        }
        let settings = Self::parse(&mut values)?;
        values.reject_remaining_keys()?;
        settings.validate()?;
        Ok(settings)
    }

    fn parse(values: &mut RawValues) -> Result<Self, SettingsError> {
        let compute_default = || ByteSize(crate::container_limit::compute_default_budget());
        let memory_budget_bytes =
            values.take_value("node.memory_budget")?.unwrap_or_else(compute_default).as_u64();
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let worker_count = values
            .take_value("node.threads")?
            .unwrap_or(core_count.min(get_max_worker_count(memory_budget_bytes)));
        let shares_connections = values.take_value("peer.share_connections")?;
        // Split roles need shared connections.
        let shard_count = values
            .take_value("node.replication_threads")?
            .or((shares_connections == Some(false)).then_some(worker_count));
        let planner = PlannerConfig::default();
        let loopback_address = |port| SocketAddr::from(([127, 0, 0, 1], port));
        Ok(Self {
            node_id: NodeId(values.take_value("node.id")?.unwrap_or(1)),
            data_directory: values.take_value("node.data_dir")?.unwrap_or_else(|| "tailwater-data".into()),
            zone: values.take_nonempty_text("node.zone")?.unwrap_or_else(|| "default".into()),
            worker_count,
            shard_count,
            allows_polling: values.take_value("node.busy_polling")?.unwrap_or(worker_count < core_count),
            memory_budget_bytes,
            http_listen: values.take_value("http.listen")?.unwrap_or(loopback_address(4437)),
            http_advertise: values.take_value("http.advertise")?,
            shutdown_delay: values.take_duration("http.shutdown_delay", 6)?,
            drain_timeout: values.take_duration("http.drain_timeout", 300)?,
            long_poll_timeout: values.take_duration("http.long_poll_timeout", 20)?,
            max_batch_delay: values
                .take_optional_duration("node.max_batch_delay")?
                .unwrap_or(DEFAULT_BATCH_DELAY),
            sse_rotation_interval: values.take_duration("http.sse_rotation_interval", 900)?,
            peer_listen: values.take_value("peer.listen")?.unwrap_or(loopback_address(4537)),
            shares_connections,
            max_mesh_node_count: values.take_value("peer.max_mesh_nodes")?,
            faulty_stream_name: None,
            compression: values.take_value("peer.compression")?.unwrap_or_default(),
            peer_advertise: values.take_value("peer.advertise")?,
            security: SecuritySettings::parse(values)?,
            log_format: values.take_value("log.format")?.unwrap_or(LogFormat::Text),
            seeds: split_list(&values.take_value::<String>("cluster.seeds")?.unwrap_or_default()),
            planner: PlannerConfig {
                repair_timeout: values
                    .take_duration("cluster.repair_timeout", planner.repair_timeout.as_secs())?,
                move_concurrency: values
                    .take_value("cluster.move_concurrency")?
                    .unwrap_or(planner.move_concurrency),
                move_timeout: values.take_duration("cluster.move_timeout", planner.move_timeout.as_secs())?,
                ..planner
            },
            hot_budget_bytes: values.take_value("storage.hot_budget")?.unwrap_or(ByteSize::gib(16)).as_u64(),
            catch_up_window: values.take_duration("storage.catch_up_window", 1800)?,
            flush_interval: values.take_duration("tiering.flush_interval", 60)?,
            hot_retention: values.take_duration("tiering.hot_retention", 600)?,
            lifecycle: parse_lifecycle(values)?,
            object_store: ObjectStoreConfig {
                url: values.take_value("object_store.url")?.unwrap_or_default(),
                endpoint: values.take_value("object_store.endpoint")?,
                region: values.take_value("object_store.region")?,
                access_key_id: values.take_value("object_store.access_key_id")?,
                secret_access_key: values.take_value("object_store.secret_access_key")?,
                use_ambient_credentials: values
                    .take_value("object_store.use_ambient_credentials")?
                    .unwrap_or(false),
            },
        })
    }

    fn validate(&self) -> Result<(), SettingsError> {
        let reject = |key, cause: String| Err(SettingsError::Value { key, cause });
        if self.max_batch_delay > MAX_BATCH_DELAY {
            return reject(
                "node.max_batch_delay",
                format!("{:?} is above {MAX_BATCH_DELAY:?}", self.max_batch_delay),
            );
        }
        if !(1..=MAX_WORKER_COUNT).contains(&self.worker_count) {
            return reject(
                "node.threads",
                format!("{} is not in 1 to {MAX_WORKER_COUNT}", self.worker_count),
            );
        }
        let (worker_count, shard_count) = (self.worker_count, self.shard_count.unwrap_or(self.worker_count));
        if !(1..=worker_count).contains(&shard_count) {
            let cause = format!("{shard_count} is not in 1 to node.threads={worker_count}");
            return reject("node.replication_threads", cause);
        }
        if shard_count < worker_count && self.shares_connections == Some(false) {
            let cause = format!(
                "{shard_count} is below node.threads={worker_count}, which requires peer.share_connections=true"
            );
            return reject("node.replication_threads", cause);
        }
        if self.memory_budget_bytes > MAX_MEMORY_BUDGET.as_u64() {
            let budget = ByteSize(self.memory_budget_bytes);
            return reject(
                "node.memory_budget",
                format!("{budget} is above the maximum of {MAX_MEMORY_BUDGET}"),
            );
        }
        let min_budget = MIN_BUDGET_PER_WORKER * self.worker_count as u64;
        if self.memory_budget_bytes < min_budget.as_u64() {
            let cause = format!(
                "{} is below the minimum of {min_budget}, which is {MIN_BUDGET_PER_WORKER} for each of node.threads={}; \
                 the default is at most 75% of the container's limit",
                ByteSize(self.memory_budget_bytes),
                self.worker_count
            );
            return reject("node.memory_budget", cause);
        }
        for (key, is_zero) in [
            ("storage.hot_budget", self.hot_budget_bytes == 0),
            ("cluster.move_concurrency", self.planner.move_concurrency == 0),
            ("cluster.move_timeout", self.planner.move_timeout.is_zero()),
            ("http.long_poll_timeout", self.long_poll_timeout.is_zero()),
            ("tiering.flush_interval", self.flush_interval.is_zero()),
            ("tiering.compaction_interval", self.lifecycle.compaction_interval.is_zero()),
            ("tiering.compaction_rate", self.lifecycle.compaction_bytes_per_second == 0),
            ("tiering.gc_interval", self.lifecycle.gc_interval.is_zero()),
            ("streams.retention", self.lifecycle.retention.is_zero()),
        ] {
            if is_zero {
                return reject(key, "expected a value above zero".into());
            }
        }
        if !(MIN_ERASURE_DEADLINE..=MAX_ERASURE_DEADLINE).contains(&self.lifecycle.erasure_deadline) {
            return reject("streams.erasure_deadline", "expected 30s to 3650d".into());
        }
        let seeds = self.seeds.iter().map(|seed| ("cluster.seeds", seed));
        for (key, address) in
            seeds.chain(self.peer_advertise.iter().map(|address| ("peer.advertise", address)))
        {
            if !is_host_and_port(address) {
                return reject(key, format!("{address:?} is not host:port"));
            }
        }
        if let Some(url) = &self.http_advertise
            && !(matches!(url.scheme(), "http" | "https")
                && url.username().is_empty()
                && url.password().is_none()
                && url.query().is_none()
                && url.fragment().is_none())
        {
            return reject(
                "http.advertise",
                "expected an http or https URL without credentials or a query".into(),
            );
        }
        if self.peer_listen.ip().is_unspecified() && self.peer_advertise.is_none() {
            return reject("peer.advertise", format!("required because peer.listen is {}", self.peer_listen));
        }
        if self.seeds.len() > 1 && self.object_store.url.is_empty() {
            return reject("object_store.url", "required because cluster.seeds names several nodes".into());
        }
        Ok(())
    }
}

/// The library's own text quotes the line, which can hold a secret.
fn describe_syntax_error(error: &toml::de::Error, text: &str) -> String {
    let prefix = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
    let column = prefix.chars().rev().take_while(|&character| character != '\n').count() + 1;
    format!("invalid TOML at line {}, column {column}: {}", prefix.split('\n').count(), error.message())
}

fn parse_lifecycle(values: &mut RawValues) -> Result<LifecycleConfig, SettingsError> {
    let defaults = LifecycleConfig::default();
    let compaction_rate = values.take_value::<ByteSize>("tiering.compaction_rate")?;
    let accepted_epoch = values.take_value("tiering.accepted_epoch")?.unwrap_or(defaults.accepted_epoch);
    let takeover_delay = values.take_optional_duration("tiering.takeover_delay")?;
    let archive_cache = values.take_value::<ByteSize>("storage.archive_cache")?;
    let mut take_duration = |key, default: Duration| values.take_duration(key, default.as_secs());
    Ok(LifecycleConfig {
        retention: take_duration("streams.retention", defaults.retention)?,
        erasure_deadline: take_duration("streams.erasure_deadline", defaults.erasure_deadline)?,
        compaction_interval: take_duration("tiering.compaction_interval", defaults.compaction_interval)?,
        compaction_bytes_per_second: compaction_rate
            .map_or(defaults.compaction_bytes_per_second, |rate| rate.as_u64()),
        gc_grace: take_duration("tiering.gc_grace", defaults.gc_grace)?,
        gc_interval: take_duration("tiering.gc_interval", defaults.gc_interval)?,
        accepted_epoch,
        takeover_delay,
        archive_delay: take_duration("tiering.archive_delay", defaults.archive_delay)?,
        archive_cache_bytes: archive_cache.map(|size| size.as_u64()),
    })
}

fn split_list(text: &str) -> Vec<String> {
    text.split(',').map(str::trim).filter(|item| !item.is_empty()).map(String::from).collect()
}

fn is_host_and_port(address: &str) -> bool {
    address
        .rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(file: &str, variables: &[(&str, &str)], assignments: &[&str]) -> Result<Settings, SettingsError> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        std::fs::write(&path, file).unwrap();
        let variables = variables.iter().map(|&(name, value)| (name.to_owned(), value.to_owned()));
        Settings::load(
            Some(&path),
            variables,
            &assignments.iter().map(|&text| text.into()).collect::<Vec<_>>(),
        )
    }

    #[test]
    fn prefer_assignments_to_variables_to_file() {
        let file = "\u{feff}[node]\r\nid = 7\r\nzone = 'a'\r\nthreads = 2\r\n[cluster]\r\nseeds = ['a:1', 'b:2']\r\n";
        let variables = [
            ("TAILWATER_NODE_ZONE", "b"),
            ("TAILWATER_NODE_THREADS", "3"),
            ("TAILWATER_OBJECT_STORE_URL", "s3://bucket"),
            ("TAILWATER_ENDPOINT", "ignored"),
            ("HOME", "ignored"),
        ];
        let assignments = ["node.threads=4", "storage.hot_budget=64MiB", "tiering.hot_retention=0s"];
        let settings = load(file, &variables, &assignments).unwrap();
        assert_eq!((settings.node_id, settings.zone.as_str(), settings.worker_count), (NodeId(7), "b", 4));
        assert_eq!(settings.seeds, ["a:1", "b:2"]);
        assert_eq!(load("", &[], &["node.memory_budget=300MiB"]).unwrap().worker_count, 1);
        assert_eq!(settings.object_store.url, "s3://bucket");
        assert_eq!((settings.hot_budget_bytes, settings.hot_retention), (64 << 20, Duration::ZERO));
        assert!(settings.http_listen.ip().is_loopback() && settings.peer_listen.ip().is_loopback());
    }

    #[test]
    fn limit_replication_threads_by_threads_and_shared_connections() {
        let load_shard_count = |assignments: &[&str]| {
            let result = load("[node]\nthreads = 2\nmemory_budget = '1GiB'", &[], assignments);
            result.map(|settings| settings.shard_count).map_err(|error| error.to_string())
        };
        assert_eq!(load_shard_count(&[]), Ok(None));
        assert_eq!(load_shard_count(&["node.replication_threads=1"]), Ok(Some(1)));
        assert_eq!(load_shard_count(&["peer.share_connections=false"]), Ok(Some(2)));
        for (assignments, expected_text) in [
            (&["node.replication_threads=0"][..], "0 is not in 1 to node.threads=2"),
            (&["node.replication_threads=3"], "3 is not in 1 to node.threads=2"),
            (&["node.replication_threads=1", "peer.share_connections=false"], "peer.share_connections=true"),
        ] {
            let message = load_shard_count(assignments).unwrap_err();
            assert!(
                message.contains("node.replication_threads") && message.contains(expected_text),
                "{message}"
            );
        }
    }

    #[test]
    fn derive_client_url_from_the_listeners() {
        for (assignments, address, expected_url) in [
            (&[][..], "127.0.0.1:80", "http://127.0.0.1:80"),
            (&["peer.advertise=[fd00::1]:9"], "[::]:80", "http://[fd00::1]:80"),
            (
                &["peer.advertise=a:9", "http.tls_certificate=c", "http.tls_key=k"],
                "0.0.0.0:80",
                "https://a:80",
            ),
            (&["http.advertise=HTTPS://Edge:8443/"], "0.0.0.0:80", "https://edge:8443"),
        ] {
            assert_eq!(
                load("", &[], assignments).unwrap().get_client_url(address.parse().unwrap()),
                expected_url
            );
        }
    }

    #[test]
    fn omit_secret_from_syntax_errors() {
        for (result, expected_text) in [
            (load("[object_store]\nsecret_access_key = hunter2", &[], &[]), "line 2, column 21"),
            (load("object_store.secret_access_key = 'hunter2", &[], &[]), "line 1"),
            (load("", &[], &["object_store.secret_access_key:hunter2"]), "object_store.secret_access_key"),
        ] {
            let message = result.err().expect(expected_text).to_string();
            assert!(message.contains(expected_text) && !message.contains("hunter2"), "{message}");
        }
    }

    #[test]
    fn compress_no_link_by_default() {
        use crate::transport::CompressionScope::*;
        assert_eq!(load("", &[], &[]).unwrap().compression, NoLinks);
        for (text, scope) in [("false", NoLinks), ("between-zones", LinksBetweenZones), ("true", AllLinks)] {
            assert_eq!(load("", &[], &[&format!("peer.compression={text}")]).unwrap().compression, scope);
        }
    }

    #[test]
    fn name_the_cause_of_each_error() {
        for (result, expected_text) in [
            (load("[node]\nthread = 2", &[], &[]), "unknown setting \"node.thread\""),
            (load("", &[("TAILWATER_NODE_THREAD", "2")], &[]), "unknown setting \"TAILWATER_NODE_THREAD\""),
            (load("", &[], &["fsync=false"]), "unknown setting \"fsync\""),
            (load("", &[], &["node.id"]), "expected KEY=VALUE"),
            (load("[node", &[], &[]), "node.toml"),
            (load("", &[], &["node.threads=0"]), "node.threads"),
            (load("", &[], &["node.memory_budget=255MiB"]), "minimum of 256.0 MiB"),
            (load("", &[], &["node.memory_budget=1GiB", "node.threads=6"]), "minimum of 1.5 GiB"),
            (load("", &[], &["tiering.flush_interval=soon"]), "tiering.flush_interval"),
            (load("", &[], &["cluster.seeds=http://a:1"]), "cluster.seeds"),
            (load("", &[], &["cluster.seeds=a:1,b:1"]), "object_store.url"),
            (load("", &[], &["http.advertise=node:4437"]), "http.advertise"),
            (load("", &[], &["peer.listen=0.0.0.0:1"]), "peer.advertise"),
        ] {
            let message = result.err().expect(expected_text).to_string();
            assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
        }
    }
}
