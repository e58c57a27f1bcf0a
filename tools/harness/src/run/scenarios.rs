//! What happens to the cluster while the recorder runs.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use serde_json::json;
use tailwater_testkit::send_request;
use tokio::runtime::Handle;

use super::RunOptions;
use super::bench::{Bench, summarize_report};
use super::cluster::Cluster;
use super::faults::{Fault, FaultInjector};
use super::network::{Host, LinkFault};
use super::process::Process;
use super::upgrade::run_upgrade;
use crate::record::Recorder;

/// Time for `tailwater bench` to create its streams.
const SETUP_SECONDS: u64 = 10;
const MIB: u64 = 1 << 20;
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const HOT_BYTES: &[u8] = b"written during the stall";

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// Random faults, one or two at a time
    Random,
    /// Leaders move during uploads: 3,072 groups flush every few seconds to a slow object store
    UploadFailover,
    /// The object store slows and then stalls for --duration, while a node lags
    StoreStall,
    /// Each append to one stream wakes --readers readers, of which some have stopped reading
    FanOut,
    /// Measures the longest write pause after each of --faults
    Failover,
    /// Upgrades from --previous-program, with rollbacks and random faults, and finalizes
    Upgrade,
    /// The same steps without faults. Measures the longest write pause during each restart
    UpgradePauses,
}

impl Scenario {
    pub fn get_default_group_count(self) -> u32 {
        if matches!(self, Self::Random | Self::Upgrade) { 48 } else { 3_072 }
    }

    /// Whether garbage collection is frequent enough to empty the bucket at the end.
    pub fn has_frequent_collection(self) -> bool {
        matches!(self, Self::Random | Self::UploadFailover | Self::Upgrade)
    }

    pub fn list_settings(self) -> Vec<&'static str> {
        // Without rotation, an SSE response that stops delivering never reaches the closure.
        let common = ["node.threads=2", "node.memory_budget=1GiB", "http.sse_rotation_interval=0s"];
        let eager_tiering = [
            "tiering.flush_interval=1s",
            "tiering.hot_retention=0s",
            "tiering.compaction_interval=2s",
            "tiering.gc_grace=0s",
            "tiering.gc_interval=2s",
            "streams.erasure_deadline=30s",
        ];
        let slower_intervals =
            ["tiering.flush_interval=3s", "tiering.compaction_interval=10s", "tiering.gc_interval=10s"];
        let eager_archive = ["tiering.archive_delay=1s", "storage.archive_cache=0B"];
        match self {
            Self::Upgrade => {
                [&Self::Random.list_settings()[..], &eager_archive, &["http.shutdown_delay=0s"]].concat()
            }
            // `tailwater bench` polls `/readyz` once a second.
            Self::UpgradePauses => {
                [&common[..], &slower_intervals, &eager_archive, &["http.shutdown_delay=1500ms"]].concat()
            }
            Self::Random => [&common[..], &eager_tiering, &["cluster.repair_timeout=10s"]].concat(),
            Self::UploadFailover => [&common[..], &eager_tiering, &slower_intervals].concat(),
            Self::StoreStall => [
                &common[..],
                &["tiering.flush_interval=5s", "node.memory_budget=512MiB", "storage.hot_budget=32MiB"],
            ]
            .concat(),
            Self::FanOut | Self::Failover => common.to_vec(),
        }
    }

    pub fn run(
        self,
        cluster: &mut Cluster,
        recorder: &Arc<Recorder>,
        options: &RunOptions,
        runtime: &Handle,
    ) -> anyhow::Result<()> {
        let mut run = ScenarioRun {
            injector: FaultInjector::new(cluster, &recorder.history, options.workload.seed),
            recorder,
            options,
            runtime,
        };
        match self {
            Self::Random => run.inject_random_faults(),
            Self::UploadFailover => run.move_leaders_during_uploads(),
            Self::StoreStall => run.stall_object_store(),
            Self::FanOut => run.wake_many_readers(),
            Self::Failover => run.measure_failover(),
            Self::Upgrade | Self::UpgradePauses => run_upgrade(run),
        }
    }
}

pub struct ScenarioRun<'a> {
    pub injector: FaultInjector<'a>,
    pub recorder: &'a Arc<Recorder>,
    pub options: &'a RunOptions,
    pub runtime: &'a Handle,
}

impl ScenarioRun<'_> {
    pub fn select_faults(&self, default_faults: &[Fault]) -> Vec<Fault> {
        if self.options.faults.is_empty() { default_faults.to_vec() } else { self.options.faults.clone() }
    }

    pub fn start_bench(&self, duration: Duration, arguments: &str) -> anyhow::Result<Bench> {
        let (cluster, rate, seconds) = (&self.injector.cluster, self.options.rate, duration.as_secs());
        let arguments = format!("--rate {rate} --duration {seconds}s --drain-timeout 3m {arguments}");
        Bench::start(cluster, &cluster.list_urls(), &arguments)
    }

    pub fn finish_bench(&self, bench: Bench) -> anyhow::Result<serde_json::Value> {
        let report = bench.wait_for_report()?;
        self.recorder.history.write_note(summarize_report(&report));
        Ok(report)
    }

    pub fn sum_metric(&self, name: &str) -> anyhow::Result<u64> {
        self.injector.cluster.sum_metric(name).with_context(|| format!("cannot read the metric {name}"))
    }

    fn inject_random_faults(&mut self) -> anyhow::Result<()> {
        let (faults, start_time) = (self.select_faults(Fault::value_variants()), Instant::now());
        while start_time.elapsed() < self.options.duration {
            self.injector.run_round(&faults)?;
        }
        Ok(())
    }

    fn move_leaders_during_uploads(&mut self) -> anyhow::Result<()> {
        let faults = self.select_faults(&[Fault::Kill, Fault::Terminate, Fault::Pause, Fault::Isolate]);
        let bench =
            self.start_bench(self.options.duration, "--workload spread --streams 15000 --history-rate 50")?;
        let start_time = Instant::now();
        while start_time.elapsed() < self.options.duration {
            self.injector
                .cluster
                .set_store_faults(&json!({"latency_p50_ms": 200, "latency_p99_ms": 2_000}))?;
            self.injector.run_round(&faults)?;
        }
        self.finish_bench(bench)?;
        ensure!(self.sum_metric("tiering_cold_reads_total")? > 0, "no read reached the object store");
        Ok(())
    }

    fn stall_object_store(&mut self) -> anyhow::Result<()> {
        let (history, duration) = (&self.recorder.history, self.options.duration);
        let slow_duration = duration / 10;
        let bench = self.start_bench(slow_duration + duration, "--drop-ratio 0.1")?;
        history.write_note("the object store slows");
        self.injector.cluster.set_store_faults(&json!({"latency_p50_ms": 1_000, "latency_p99_ms": 5_000}))?;
        sleep(slow_duration);

        history.write_note("the object store stalls, and node 2 lags");
        self.injector.cluster.set_store_faults(&json!({"stall": true}))?;
        let hot_stream_path = "/v1/stream/harness/hot";
        send_request("PUT", &(self.injector.cluster.get_url(0) + hot_stream_path), &[], HOT_BYTES)?;
        let network = self.injector.cluster.network.clone();
        for peer in [0, 1] {
            network.set_two_way_fault(
                Host::Node(peer),
                Host::Node(2),
                LinkFault::Delay(Duration::from_secs(1)),
            );
        }
        let start_time = Instant::now();
        let has_refusals = || self.recorder.hot_budget_refusal_count.load(Ordering::Relaxed) > 0;
        // A slow machine needs longer to fill the budget.
        while start_time.elapsed() < duration || (!has_refusals() && start_time.elapsed() < 10 * duration) {
            sleep((duration / 20).max(Duration::from_secs(2)));
            // The node must catch up without the object store.
            network.heal_links(|_, _| start_time.elapsed() > duration * 2 / 3);
            self.injector.cluster.check_processes()?;
            self.record_resource_use();
            let url =
                format!("{}{hot_stream_path}?offset=-1&live=long-poll", self.injector.cluster.get_url(1));
            let response = send_request("GET", &url, &[], &[])?;
            ensure!(response.body == HOT_BYTES, "a hot read during the stall got {response:?}");
        }
        ensure!(has_refusals(), "no append was refused: raise --rate, or lower storage.hot_budget");
        let cluster = &mut *self.injector.cluster;
        let budget_bytes = cluster.get_metric(0, "hot_budget_bytes").context("no hot budget metric")?;
        let untiered_bytes =
            (0..2).filter_map(|node| cluster.get_metric(node, "untiered_bytes")).max().unwrap_or(0);
        ensure!(
            untiered_bytes >= budget_bytes / 2,
            "appends were refused at {untiered_bytes} of {budget_bytes} bytes"
        );

        history.write_note("heal");
        cluster.heal_faults()?;
        cluster.wait_until("the backlog has drained", |cluster| {
            cluster.sum_metric("untiered_bytes").is_some_and(|bytes| bytes < budget_bytes)
        })?;
        history.write_note("the backlog is below a third of the budget");
        self.record_resource_use();
        self.finish_bench(bench).map(drop)
    }

    fn record_resource_use(&self) {
        let cluster = &self.injector.cluster;
        let list_mebibytes = |name| -> Vec<_> {
            (0..cluster.nodes.len()).map(|node| cluster.get_metric(node, name).unwrap_or(0) / MIB).collect()
        };
        self.recorder.history.write_note(format!(
            "resident MiB {:?}, untiered MiB {:?}, WAL MiB {:?}, elections {}, recorded appends {} and refusals {}",
            list_mebibytes("resident_memory_bytes"),
            list_mebibytes("untiered_bytes"),
            list_mebibytes("wal_bytes"),
            cluster.sum_metric("raft_elections_won_total").unwrap_or(0),
            self.recorder.acknowledged_count.load(Ordering::Relaxed),
            self.recorder.hot_budget_refusal_count.load(Ordering::Relaxed),
        ));
    }

    fn wake_many_readers(&mut self) -> anyhow::Result<()> {
        let RunOptions { duration, readers, .. } = *self.options;
        let earlier_campaign_count = self.sum_metric("raft_campaigns_total")?;
        let arguments =
            format!("--viral-readers {readers} --viral-blocked-ratio 0.05 --viral-late-ratio 0.1");
        let mut bench = self.start_bench(duration, &arguments)?;
        let mut longest_wait = Duration::ZERO;
        while bench.is_running() {
            longest_wait = longest_wait.max(self.measure_cpu_wait());
        }
        self.record_resource_use();
        let viral = &self.finish_bench(bench)?["viral"];
        let (delivery_count, p99_ms) = (&viral["delivered_appends"], &viral["delivery"]["p99_ms"]);
        self.recorder
            .history
            .write_note(format!("{delivery_count} deliveries to the readers, p99 {p99_ms} ms"));
        let campaign_count = self.sum_metric("raft_campaigns_total")? - earlier_campaign_count;
        let longest_wait = longest_wait.max(self.measure_cpu_wait());
        let summary =
            format!("{campaign_count} campaigns; a worker waited up to {longest_wait:.0?} for a CPU");
        ensure!(campaign_count == 0, "the fan-out triggered {summary}");
        self.recorder.history.write_note(summary);
        Ok(())
    }

    /// Sleeps for one sample. Returns the longest time for which a worker, or this thread, was kept from running.
    /// It only helps to diagnose a failure: a worker without a CPU misses its peers' timeout like a paused one.
    fn measure_cpu_wait(&self) -> Duration {
        let list_wait_times = || -> Vec<_> {
            self.injector.cluster.nodes.iter().flatten().flat_map(Process::list_worker_wait_times).collect()
        };
        let (earlier_times, start_time) = (list_wait_times(), Instant::now());
        sleep(CPU_SAMPLE_INTERVAL);
        let own_wait = start_time.elapsed() - CPU_SAMPLE_INTERVAL;
        let waits = list_wait_times()
            .into_iter()
            .zip(earlier_times)
            .map(|(time, earlier)| time.saturating_sub(earlier));
        waits.fold(own_wait, Duration::max)
    }

    fn measure_failover(&mut self) -> anyhow::Result<()> {
        let faults =
            [Fault::Kill, Fault::Pause, Fault::Isolate, Fault::HungDisk, Fault::OneWay, Fault::Partial];
        for (index, fault) in self.select_faults(&faults).into_iter().enumerate() {
            let cluster = &mut *self.injector.cluster;
            let node = index % cluster.nodes.len();
            let min_leader_count = u64::from(cluster.config.group_count) / cluster.nodes.len() as u64 * 3 / 4;
            cluster.wait_until_ready()?;
            cluster.wait_until("the node leads its share of the groups", |cluster| {
                cluster.get_metric(node, "leaders") >= Some(min_leader_count)
            })?;
            // Requests to the failed node itself would measure the client's timeout.
            let mut urls = cluster.list_urls();
            urls.remove(node);
            let (start_seconds, rate) =
                (SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + SETUP_SECONDS, self.options.rate);
            let arguments =
                format!("--rate {rate} --duration 8s --request-timeout 30s --start-at {start_seconds}");
            let bench = Bench::start(cluster, &urls, &arguments)?;
            sleep(Duration::from_secs(SETUP_SECONDS + 4));
            self.injector.inject_fault(fault, node)?;
            self.finish_bench(bench)
                .with_context(|| format!("the cluster did not fail over after {fault:?}"))?;
            self.injector.cluster.heal_faults()?;
        }
        Ok(())
    }
}
