//! `tailwater cluster`: operations on a whole cluster.

mod members;
mod recover;
mod restore;
mod settings;
mod table;
mod top;
mod trust_disk;
mod wait;

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use serde_json::{Value, json};
use tailwater_server::{ClusterLayout, ClusterStatus, NodeState};
use tailwater_types::{DelimiterError, PartitionDelimiter};
use ureq::http::{Response, StatusCode};
use ureq::{Agent, Body};

use self::members::MemberArgs;
use self::table::format_status;
use crate::credentials::{CredentialArgs, build_agent};
use crate::progress::Progress;
use crate::terminal::print_notice;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// For a request that lists every object, or uploads the uncheckpointed part of every log.
const BULK_REQUEST_TIMEOUT: Duration = Duration::from_mins(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STATUS_RETRY_COUNT: usize = 3;
/// Outlasts a transfer of leadership and its report.
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(300);

/// Arguments of `tailwater cluster`.
#[derive(clap::Args)]
pub struct Args {
    /// URL of any node
    #[arg(long, global = true, env = "TAILWATER_ENDPOINT", default_value = "http://127.0.0.1:4437")]
    endpoint: String,
    #[command(flatten)]
    credentials: CredentialArgs,
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Create a cluster of the node and all its seeds, which must be empty
    Init {
        /// Number of Raft groups; fixed for the life of the cluster
        #[arg(long, default_value_t = 3072)]
        groups: u32,
        #[command(flatten)]
        partition: PartitionArgs,
        #[command(flatten)]
        replication: ReplicationArgs,
        /// How long to wait for the seeds to start and the groups to elect leaders
        #[arg(long, default_value = "30s", value_parser = tailwater_text::parse_duration)]
        timeout: Duration,
    },
    /// Create a cluster of the node and all its seeds, which must be empty, from a lost cluster's objects
    Restore {
        /// ID of the lost cluster [default: the only one in the bucket]
        #[arg(long, value_name = "CLUSTER_ID")]
        from: Option<String>,
        /// Which copy of the cluster to restore. The command lists the IDs if the bucket has several
        #[arg(long, value_name = "BRANCH_ID")]
        branch: Option<String>,
        /// Finish without missing objects, which loses their bytes and can bring deleted streams back. Also applies to a restore that has started
        #[arg(long)]
        accept_loss: bool,
        #[command(flatten)]
        replication: ReplicationArgs,
        /// How long to wait for the seeds to start. The restore itself has no time limit, and continues
        /// if this command is interrupted
        #[arg(long, default_value = "30s", value_parser = tailwater_text::parse_duration)]
        timeout: Duration,
    },
    /// Show the nodes, and the groups that are unavailable, under-replicated or moving. Exits with an error unless
    /// every group is available
    Status {
        /// Print JSON, and exit with 0 whatever it says
        #[arg(long)]
        json: bool,
    },
    /// Wait until the cluster has settled, as between the steps of a rolling restart
    Wait(wait::WaitArgs),
    /// Show the busiest streams, prefixes and token subjects of the next second
    Top(top::TopArgs),
    /// Change budgets, rates and intervals on all nodes without a restart, or list them
    Set(settings::SetArgs),
    /// Let this cluster merge and delete objects. Any other copy of it must be stopped, and what only that copy has
    /// acknowledged is lost. A superseded cluster needs `recover` instead
    ClaimBucket {
        /// Do not check that the bucket has this cluster's objects. The bytes of missing ones are lost, and so
        /// are the archived streams in missing tables
        #[arg(long)]
        accept_loss: bool,
    },
    /// Serve after a power loss although the bucket cannot be checked. If a copy of these disks has run
    /// elsewhere, what it has acknowledged is lost, and its offsets get other bytes
    Resume,
    /// Raise the cluster version once all nodes run the new release. The previous release is refused afterwards
    FinalizeUpgrade,
    /// Migrate to triples, which copies about 40% of the replicas and cannot be undone. In a cluster of triples, stop
    /// waiting for the return or replacement of the nodes that have left
    FormTriples,
    /// Move all replicas off nodes, which stay members
    Drain(MemberArgs),
    /// Let drained nodes hold replicas again
    Undrain(MemberArgs),
    /// Rebuild the replicas of running or dead nodes elsewhere, and take the nodes out of the cluster
    Remove(MemberArgs),
    /// Let a rebooted node vote although another voter is unreachable, or confirm that a directory was moved together
    /// with its bucket. On a backup, acknowledged appends are lost and their offsets get other bytes
    ///
    /// The command refuses a directory that is known to be outdated, and a copy of a node that was not stopped cleanly.
    /// It cannot detect every snapshot of a volume.
    TrustDisk {
        /// Node ID
        #[arg(required_unless_present = "all")]
        node: Option<u32>,
        /// Trust the disks of all reachable nodes, as after a power loss
        #[arg(long, conflicts_with = "node")]
        all: bool,
        /// Continue if the bucket, which can show that the directory is outdated, is unavailable
        #[arg(long)]
        skip_bucket_check: bool,
    },
    /// Accept a backup or a superseded cluster, or force a new quorum on groups that have permanently lost theirs.
    /// Closes their open streams, and may lose acknowledged data
    Recover(recover::RecoverArgs),
}

/// The arguments that `cluster init` and `cluster restore` share.
#[derive(clap::Args)]
struct ReplicationArgs {
    /// Replicas of each group: 1, 3 or 5 [default: 3, or 1 on a single node]
    #[arg(long)]
    replicas: Option<u8>,
    /// `triples`: a node shares groups only with one node for each further replica. `cells`: with about nine nodes
    /// [default: triples from 18 nodes]
    #[arg(long)]
    layout: Option<ClusterLayout>,
}

impl ReplicationArgs {
    fn extend_request(&self, mut request: Value) -> Value {
        request["replicas"] = json!(self.replicas);
        // Release 0.4 refuses this field, even if it is null.
        if let Some(layout) = self.layout {
            request["layout"] = json!(layout);
        }
        request
    }
}

/// The argument that `cluster init` and `dev` share.
#[derive(clap::Args)]
pub struct PartitionArgs {
    /// Names that are equal through their first delimiter share a group. '' hashes all names whole. Fixed for the life
    /// of a new cluster
    #[arg(long, value_name = "TEXT", default_value = PartitionDelimiter::DEFAULT_TEXT, value_parser = check_delimiter)]
    pub partition_delimiter: String,
}

fn check_delimiter(text: &str) -> Result<String, DelimiterError> {
    PartitionDelimiter::parse_optional(text).map(|_| text.into())
}

/// Runs the operation.
pub fn run_cluster_command(args: Args) -> anyhow::Result<()> {
    // Of a list of endpoints, as the stream commands accept, the first is used.
    let endpoint = args.endpoint.split(',').next().unwrap_or_default().trim_end_matches('/');
    let agent = build_agent(&args.credentials.load_credentials()?, REQUEST_TIMEOUT)?;
    let client = ClusterClient { agent, base_url: format!("{endpoint}/v1/cluster") };
    let output = match args.operation {
        Operation::Init { groups, partition, replication, timeout } => {
            let start_time = Instant::now();
            let is_expired = || start_time.elapsed() >= timeout;
            client.bootstrap_cluster(
                "init",
                replication.extend_request(
                    json!({ "groups": groups, "partition_delimiter": partition.partition_delimiter }),
                ),
                is_expired,
            )?;
            format_status(&client.wait_for_leaders(is_expired)?)
        }
        Operation::Restore { from, branch, accept_loss, replication, timeout } => {
            let start_time = Instant::now();
            let request = replication
                .extend_request(json!({ "from": from, "branch": branch, "accept_loss": accept_loss }));
            client.bootstrap_cluster("restore", request, || start_time.elapsed() >= timeout)?;
            print_notice!("Restoring. Each group becomes available when all of its objects are copied.");
            format_status(&client.wait_for_restore(accept_loss)?)
        }
        Operation::Status { json: true } => serde_json::to_string_pretty(&client.get_status()?)?,
        Operation::Status { json: false } => {
            let status = client.get_confirmed_status()?;
            writeln!(std::io::stdout(), "{}", format_status(&status))?;
            let (missing_count, total_count) =
                (status.groups_total - status.groups_available, status.groups_total);
            anyhow::ensure!(missing_count == 0, "{missing_count} of {total_count} groups are not available");
            return Ok(());
        }
        Operation::Wait(args) => client.wait_until_settled(args)?,
        Operation::Top(args) => client.describe_load(&args)?,
        Operation::Set(args) => client.change_settings(args)?,
        Operation::ClaimBucket { accept_loss } => {
            print_notice!("Checking the bucket, and that no other copy of the cluster is running.");
            client.post_operation(
                "claim-bucket",
                json!({ "accept_loss": accept_loss }),
                BULK_REQUEST_TIMEOUT,
            )?;
            format_status(&client.get_status()?)
        }
        Operation::Resume => {
            // A slow store extends its checks.
            client.post_operation("resume", json!({}), BULK_REQUEST_TIMEOUT)?;
            "Every group is available, even if the bucket could not be checked.".into()
        }
        Operation::FinalizeUpgrade => client.finalize_upgrade()?,
        Operation::FormTriples => {
            client.post_operation("form-triples", json!({}), REQUEST_TIMEOUT)?;
            "The groups move into triples. `tailwater cluster status` shows how many are left.".into()
        }
        Operation::Drain(args) => {
            format_status(&client.change_members("drain", &args, |state| state == NodeState::Drained)?)
        }
        Operation::Undrain(args) => format_status(&client.change_members("undrain", &args, |state| {
            !matches!(state, NodeState::Draining | NodeState::Drained)
        })?),
        Operation::TrustDisk { node: Some(node), skip_bucket_check, .. } => {
            client.trust_disk(node, skip_bucket_check)?
        }
        Operation::TrustDisk { node: None, skip_bucket_check, .. } => {
            client.trust_all_disks(skip_bucket_check)?
        }
        Operation::Recover(args) if args.export => return client.export_unconfirmed(),
        Operation::Recover(args) => client.recover_groups(args)?,
        Operation::Remove(args) => format_status(&client.change_members("remove", &args, |_| false)?),
    };
    Ok(writeln!(std::io::stdout(), "{output}")?)
}

struct ClusterClient {
    agent: Agent,
    base_url: String,
}

impl ClusterClient {
    /// Retries while the node or one of its seeds is not listening yet.
    fn bootstrap_cluster(
        &self,
        operation: &str,
        request: Value,
        is_expired: impl Fn() -> bool,
    ) -> anyhow::Result<()> {
        let url = format!("{}/{operation}", self.base_url);
        let body = request.to_string();
        let mut progress = Progress::start();
        loop {
            let result = self.agent.post(&url).content_type("application/json").send(&body);
            let is_retryable = match &result {
                Ok(response) => response.status() == StatusCode::SERVICE_UNAVAILABLE,
                Err(ureq::Error::Io(error)) => error.kind() == std::io::ErrorKind::ConnectionRefused,
                Err(_) => false,
            };
            if !is_retryable || is_expired() {
                return read_body(result).map(drop).with_context(|| format!("POST {url} failed"));
            }
            progress.report_state("waiting for the node and its seeds".into());
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn wait_for_leaders(&self, is_expired: impl Fn() -> bool) -> anyhow::Result<ClusterStatus> {
        let mut progress = Progress::start();
        loop {
            let status = self.get_status()?;
            if status.initialized && status.groups_available == status.groups_total {
                return Ok(status);
            }
            if is_expired() {
                bail!(
                    "the cluster was created, but not every group has a leader:\n{}",
                    format_status(&status)
                );
            }
            progress.report_state(format!(
                "{} of {} groups are available",
                status.groups_available, status.groups_total
            ));
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn post_operation(&self, operation: &str, request: Value, timeout: Duration) -> anyhow::Result<Value> {
        self.read_operation_result(operation, self.send_operation(operation, request, timeout))
    }

    fn send_operation(
        &self,
        operation: &str,
        request: Value,
        timeout: Duration,
    ) -> Result<Response<Body>, ureq::Error> {
        let url = format!("{}/{operation}", self.base_url);
        let builder = self.agent.post(&url).config().timeout_global(Some(timeout)).build();
        builder.content_type("application/json").send(request.to_string())
    }

    fn read_operation_result(
        &self,
        operation: &str,
        result: Result<Response<Body>, ureq::Error>,
    ) -> anyhow::Result<Value> {
        let body = read_body(result).with_context(|| format!("POST {}/{operation} failed", self.base_url))?;
        Ok(serde_json::from_str(&body)?)
    }

    fn finalize_upgrade(&self) -> anyhow::Result<String> {
        let response = self.post_operation("finalize-upgrade", json!({}), REQUEST_TIMEOUT)?;
        let (previous_version, version) = (&response["previous_version"], &response["cluster_version"]);
        Ok(match previous_version == version {
            true => format!("The cluster version is already {version}, the newest that its nodes support."),
            false => format!("Raised the cluster version from {previous_version} to {version}."),
        })
    }

    fn get_status(&self) -> anyhow::Result<ClusterStatus> {
        self.get_json("status")
    }

    /// Asks again if groups are not available, because a group whose leadership moves can be in no node's report.
    fn get_confirmed_status(&self) -> anyhow::Result<ClusterStatus> {
        let mut status = self.get_status()?;
        for _ in 0..STATUS_RETRY_COUNT {
            if status.groups_available == status.groups_total || !status.remedies.is_empty() {
                break;
            }
            std::thread::sleep(STATUS_RETRY_DELAY);
            status = self.get_status()?;
        }
        Ok(status)
    }

    fn get_json<T: serde::de::DeserializeOwned>(&self, resource: &str) -> anyhow::Result<T> {
        let url = format!("{}/{resource}", self.base_url);
        let body = read_body(self.agent.get(&url).call()).with_context(|| format!("GET {url} failed"))?;
        parse_json(&body, &url, resource)
    }
}

fn parse_json<T: serde::de::DeserializeOwned>(body: &str, url: &str, resource: &str) -> anyhow::Result<T> {
    serde_json::from_str(body).with_context(|| format!("{url} did not return a cluster {resource}"))
}

fn read_body(result: Result<Response<Body>, ureq::Error>) -> anyhow::Result<String> {
    let mut response = result?;
    let (status, body) = (response.status(), response.body_mut().with_config().read_to_string()?);
    if !status.is_success() {
        let problem: Value = serde_json::from_str(&body).unwrap_or_default();
        bail!("{} ({status})", problem["detail"].as_str().unwrap_or("unexpected response"));
    }
    Ok(body)
}
