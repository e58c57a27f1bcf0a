//! A rolling upgrade between two real executables, with the steps and the refusals of `docs/upgrades.md`.

mod deletions;
mod features;
mod samples;

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use tailwater_testkit::fetch_json;

use self::samples::SampleStreams;
use super::check_state_checksums;
use super::cluster::{Cluster, ClusterConfig};
use super::disk::{copy_directory, hash_files};
use super::faults::Fault;
use super::process::Process;
use super::scenarios::{Scenario, ScenarioRun};

/// The load that precedes a measured restart.
const BENCH_LEAD_TIME: Duration = Duration::from_millis(500);
const MIN_BENCH_DURATION: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Release {
    Previous,
    Current,
}

struct UpgradeRun<'a> {
    run: ScenarioRun<'a>,
    samples: SampleStreams,
    /// The least duration of the faults or the measurement around each restart.
    step_duration: Duration,
    previous_version: u64,
    longest_pause_ms: f64,
}

pub fn run_upgrade(run: ScenarioRun) -> anyhow::Result<()> {
    let node_count = run.injector.cluster.nodes.len();
    let mut upgrade = UpgradeRun {
        samples: SampleStreams::default(),
        step_duration: run.options.duration / (3 * node_count as u32 + 5),
        previous_version: get_cluster_version(run.injector.cluster)?,
        longest_pause_ms: 0.0,
        run,
    };
    upgrade.add_samples()?;
    upgrade.switch_node(0, Release::Current)?;
    upgrade.switch_node(0, Release::Previous)?;
    (0..node_count).try_for_each(|node| upgrade.switch_node(node, Release::Current))?;
    if !upgrade.is_measuring() {
        upgrade.check_restore_by_previous_release()?;
    }
    (0..node_count).rev().try_for_each(|node| upgrade.switch_node(node, Release::Previous))?;
    upgrade.switch_node(0, Release::Current)?;
    upgrade.check_archived_samples()?;
    (1..node_count).try_for_each(|node| upgrade.switch_node(node, Release::Current))?;
    upgrade.finalize_upgrade()?;
    upgrade.check_archived_samples()?;
    if upgrade.run.options.form_triples {
        upgrade.migrate_to_triples()?;
    }
    upgrade.restart_node(0, Release::Current)?;
    upgrade.restart_node(1, Release::Current)?;
    upgrade.check_previous_release_is_refused()?;
    upgrade.samples.check_contents(upgrade.run.injector.cluster)?;
    if upgrade.is_measuring() {
        println!("Longest write pause of `tailwater bench`: {} ms", upgrade.longest_pause_ms);
    }
    Ok(())
}

fn get_cluster_version(cluster: &mut Cluster) -> anyhow::Result<u64> {
    cluster.wait_until_ready()?;
    let versions = (0..cluster.nodes.len()).map(|node| cluster.get_metric(node, "cluster_version"));
    versions.max().flatten().context("no node reports its cluster version")
}

/// Waits until the running nodes have written the objects that only merges and erasure write.
fn wait_for_maintenance(cluster: &mut Cluster) -> anyhow::Result<()> {
    let list_keys = |cluster: &Cluster| fetch_json::<HashSet<String>>(&cluster.get_store_url(), "/_keys");
    let earlier_keys = list_keys(cluster).context("cannot list the bucket")?;
    cluster.wait_until("the bucket has a new reference list", |cluster| {
        list_keys(cluster)
            .is_some_and(|keys| keys.difference(&earlier_keys).any(|key| key.contains("/references/")))
    })?;
    cluster.wait_until("objects are merged", |cluster| cluster.sum_metric("tiering_merges_total") > Some(0))
}

impl UpgradeRun<'_> {
    fn is_measuring(&self) -> bool {
        self.run.options.scenario == Scenario::UpgradePauses
    }

    fn get_program(&self, release: Release) -> PathBuf {
        match release {
            Release::Previous => self.run.options.previous_program.clone().expect("the scenario requires it"),
            Release::Current => self.run.injector.cluster.config.program.clone(),
        }
    }

    fn list_nodes(&self, release: Release) -> Vec<usize> {
        let programs = &self.run.injector.cluster.config.node_programs;
        (0..programs.len()).filter(|&node| programs[node] == self.get_program(release)).collect()
    }

    fn add_samples(&mut self) -> anyhow::Result<()> {
        self.samples.add_streams(self.run.injector.cluster)
    }

    fn check_archived_samples(&mut self) -> anyhow::Result<()> {
        self.samples.check_archived_contents(self.run.injector.cluster)?;
        deletions::check_sample_deletions(self.run.injector.cluster, &mut self.samples)
    }

    fn restart_node(&mut self, node: usize, release: Release) -> anyhow::Result<()> {
        let (program, is_graceful) = (self.get_program(release), self.is_measuring());
        self.run_step(&format!("node {node} restarts with the {release:?} release"), |run| {
            if is_graceful {
                run.injector.cluster.terminate_node(node)?
            } else {
                run.injector.stop_node(node)?
            }
            run.injector.cluster.config.node_programs[node] = program;
            run.injector.cluster.start_node(node)
        })?;
        check_state_checksums(self.run.injector.cluster)
    }

    /// Restarts `node` with `release`, and checks that the cluster keeps its version and its features.
    fn switch_node(&mut self, node: usize, release: Release) -> anyhow::Result<()> {
        self.restart_node(node, release)?;
        self.add_samples()?;
        self.check_finalization_is_refused()?;
        let version = get_cluster_version(self.run.injector.cluster)?;
        ensure!(
            version == self.previous_version,
            "the cluster has version {version} before the finalization"
        );
        let current_nodes = self.list_nodes(Release::Current);
        features::check_features_are_disabled(self.run.injector.cluster, &self.samples, &current_nodes)
    }

    /// Runs `change` during a measurement, or before random faults.
    fn run_step(
        &mut self,
        description: &str,
        change: impl FnOnce(&mut ScenarioRun) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run.recorder.history.write_note(description);
        let start_time = Instant::now();
        if self.is_measuring() {
            let duration = self.step_duration.max(MIN_BENCH_DURATION);
            let mut bench = self.run.start_bench(duration, "--routing ready --warmup 0s")?;
            sleep(BENCH_LEAD_TIME);
            change(&mut self.run)?;
            self.run.injector.cluster.wait_until_ready()?;
            let coverage = if bench.is_running() { "" } else { ", which the measurement did not cover" };
            self.run
                .recorder
                .history
                .write_note(format!("ready after {:.1?}{coverage}", start_time.elapsed()));
            let report = self.run.finish_bench(bench)?;
            let pause_ms =
                report["main"]["longest_write_pause_ms"].as_f64().context("no pause is reported")?;
            self.longest_pause_ms = self.longest_pause_ms.max(pause_ms);
        } else {
            change(&mut self.run)?;
            let faults = self.run.select_faults(Fault::value_variants());
            self.run.injector.run_round(&faults)?;
            while start_time.elapsed() < self.step_duration {
                self.run.injector.run_round(&faults)?;
            }
        }
        self.run.injector.cluster.wait_until_replicated()
    }

    /// Nodes of both releases must refuse, and name the outdated members.
    fn check_finalization_is_refused(&mut self) -> anyhow::Result<()> {
        let outdated_nodes = self.list_nodes(Release::Previous);
        let cluster = &mut *self.run.injector.cluster;
        if [0, cluster.nodes.len()].contains(&outdated_nodes.len()) {
            return Ok(());
        }
        let mut node_ids: Vec<_> = outdated_nodes.iter().map(|&node| cluster.node_ids[node]).collect();
        node_ids.sort_unstable();
        let expected_text = format!("the nodes {node_ids:?} do not support cluster version");
        for node in 0..cluster.nodes.len() {
            let mut result = Ok(());
            // Another refusal is temporary, such as that for a member that has answered late.
            let wait_result = cluster.wait_until("finalize-upgrade names the outdated nodes", |cluster| {
                result = cluster.run_cluster_command(node, &["finalize-upgrade"]);
                result.as_ref().err().is_none_or(|error| error.to_string().contains(&expected_text))
            });
            wait_result.with_context(|| format!("the last result is {result:?}"))?;
            ensure!(result.is_err(), "node {node} accepted finalize-upgrade; expected {expected_text:?}");
        }
        Ok(())
    }

    /// Restores a copy of the bucket, which by now has objects of both releases.
    fn check_restore_by_previous_release(&mut self) -> anyhow::Result<()> {
        self.run.recorder.history.write_note("the Previous release restores a copy of the bucket");
        let program = self.get_program(Release::Previous);
        let cluster = &mut *self.run.injector.cluster;
        wait_for_maintenance(cluster)?;
        self.samples.wait_until_uploaded(cluster)?;
        let config = ClusterConfig {
            node_programs: vec![program.clone(); cluster.config.replica_count.into()],
            program,
            directory: cluster.config.directory.join("restored"),
            node_settings: Vec::new(),
            ..cluster.config.clone()
        };
        fs::create_dir(&config.directory)?;
        cluster.object_store = None;
        copy_directory(&cluster.config.get_store_directory(), &config.get_store_directory())?;
        cluster.heal_faults()?;
        let mut restored_cluster = Cluster::start_empty_nodes(config, self.run.runtime)?;
        restored_cluster.run_cluster_command(0, &["restore", "--timeout", "3m"])?;
        self.samples.check_contents(&mut restored_cluster).context("after the restore")?;
        let directory = restored_cluster.config.directory.clone();
        drop(restored_cluster);
        Ok(fs::remove_dir_all(directory)?)
    }

    fn finalize_upgrade(&mut self) -> anyhow::Result<()> {
        let (previous_version, samples) = (self.previous_version, self.samples.clone());
        self.run_step("finalize-upgrade", |run| {
            run.injector.cluster.repeat_cluster_command(&["finalize-upgrade"])?;
            let version = get_cluster_version(run.injector.cluster)?;
            ensure!(version > previous_version, "--program has no newer cluster version than {version}");
            run.recorder.history.write_note(format!("cluster version {previous_version} is now {version}"));
            features::check_follower_reads(run.injector.cluster, &samples)
        })
    }

    /// The step's faults hit the moves.
    fn migrate_to_triples(&mut self) -> anyhow::Result<()> {
        self.run_step("form-triples", |run| features::start_migration_to_triples(run.injector.cluster))?;
        features::wait_for_triples(self.run.injector.cluster)?;
        self.run.recorder.history.write_note("every node has two peers");
        check_state_checksums(self.run.injector.cluster)?;
        self.samples.check_contents(self.run.injector.cluster)
    }

    /// After a graceful stop and after a crash, the previous executable must exit and change no file.
    fn check_previous_release_is_refused(&mut self) -> anyhow::Result<()> {
        let (previous_program, program) =
            (self.get_program(Release::Previous), self.get_program(Release::Current));
        for (node, fault) in [(0, Fault::Terminate), (1, Fault::Kill)] {
            self.run.injector.inject_fault(fault, node)?;
            let cluster = &mut *self.run.injector.cluster;
            let directory = cluster.get_data_directory(node);
            let expected_hashes = hash_files(&directory)?;
            cluster.config.node_programs[node] = previous_program.clone();
            let mut command = cluster.build_node_command(node);
            cluster.config.node_programs[node] = program.clone();
            let mut process = Process::start(&mut command, &directory.with_extension("refused.log"))?;
            cluster.wait_until("the previous release exits", |_| process.get_exit_status().is_some())?;
            let (status, message) = (process.wait_for_exit(), process.read_log_tail());
            if status.code() != Some(1) || !message.contains("the data directory has cluster version") {
                bail!("after the finalization, the previous release ended with {status}:\n{message}");
            }
            ensure!(
                hash_files(&directory)? == expected_hashes,
                "the refused release has changed {directory:?}"
            );
            self.run.recorder.history.write_note(message);
            cluster.start_node(node)?;
            cluster.wait_until_replicated()?;
        }
        Ok(())
    }
}
