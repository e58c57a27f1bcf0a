//! A cluster grows, loses a node and a zone, restarts and shrinks, under verified chat traffic.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::Value;
use tailwater_placement::{BootstrapLayout, ClusterDescriptor, NodeDescriptor, Placement};
use tailwater_testkit::{ClusterOptions, TestCluster, send_request, wait_until};
use tailwater_types::{ClusterId, NodeId, RunId};

use crate::support::{PROGRAM, start_cluster};

const REPAIR_TIMEOUT: Duration = Duration::from_secs(5);

struct Scale {
    group_count: u32,
    append_rate: u32,
    /// The length of one run of the load generator. Runs follow each other until a step has finished.
    window_seconds: u64,
    /// Streams of 4 KiB that exist before the first step, so that moves have data to copy.
    stored_stream_count: u32,
}

struct Scenario {
    cluster: TestCluster,
    scale: Scale,
    /// The indexes of the nodes that receive requests.
    serving_nodes: Vec<usize>,
    record_paths: Vec<PathBuf>,
}

fn run_command(arguments: &[&str]) -> Result<String, String> {
    let output = Command::new(PROGRAM).args(arguments).output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    if output.status.success() { Ok(text) } else { Err(text) }
}

fn run_cluster_command(cluster: &TestCluster, arguments: &[&str]) -> Result<String, String> {
    run_command(&[&["cluster", "--endpoint", cluster.get_node_url(0)], arguments].concat())
}

fn get_readiness(cluster: &TestCluster, index: usize) -> u16 {
    send_request("GET", &format!("{}/readyz", cluster.get_node_url(index)), &[], &[]).unwrap().status
}

fn list_node_values(status: &Value, key: &str) -> Vec<Value> {
    status["nodes"].as_array().unwrap().iter().map(|node| node[key].clone()).collect()
}

/// Waits until every group has all its replicas where they belong, on `ready_count` nodes.
fn wait_until_settled(cluster: &TestCluster, ready_count: usize) -> Value {
    let mut status = Value::Null;
    wait_until("the cluster has settled", || {
        sleep(Duration::from_millis(100));
        status = cluster.get_cluster_status(0);
        list_node_values(&status, "is_ready").iter().filter(|is_ready| **is_ready == true).count()
            == ready_count
            && ["groups_unavailable", "groups_unknown", "groups_under_replicated", "groups_to_move"]
                .iter()
                .all(|key| status[key] == 0)
    });
    status
}

impl Scenario {
    fn format_endpoints(&self) -> String {
        self.serving_nodes.iter().map(|&index| self.cluster.get_node_url(index)).collect::<Vec<_>>().join(",")
    }

    /// Runs `step` under traffic, prints its figures, and returns the failed attempts by kind.
    fn run_step(&mut self, name: &str, step: impl FnOnce(&mut TestCluster)) -> BTreeMap<String, u64> {
        let (endpoints, is_finished) = (self.format_endpoints(), AtomicBool::new(false));
        let (directory, Self { cluster, scale, record_paths, .. }) =
            (self.cluster.get_directory().to_owned(), self);
        let run_windows = || {
            let mut reports = Vec::<Value>::new();
            while !is_finished.load(Ordering::Relaxed) {
                let record_path = directory.join(format!("record-{}.bin", record_paths.len()));
                let report_path = record_path.with_extension("json");
                let (rate, duration) = (scale.append_rate.to_string(), format!("{}s", scale.window_seconds));
                let arguments = [
                    "bench",
                    "--endpoint",
                    &endpoints,
                    "--rate",
                    &rate,
                    "--duration",
                    &duration,
                    "--warmup",
                    "0s",
                ];
                let outputs = [
                    "--threads",
                    "1",
                    "--save-record",
                    record_path.to_str().unwrap(),
                    "--json",
                    report_path.to_str().unwrap(),
                ];
                run_command(&[&arguments[..], &outputs].concat())
                    .unwrap_or_else(|text| panic!("{name}: {text}"));
                reports.push(serde_json::from_slice(&std::fs::read(report_path).unwrap()).unwrap());
                record_paths.push(record_path);
            }
            reports
        };
        let (duration, reports) = std::thread::scope(|scope| {
            let traffic = scope.spawn(run_windows);
            sleep(Duration::from_secs(1));
            let start_time = Instant::now();
            let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| step(cluster)));
            let duration = start_time.elapsed();
            is_finished.store(true, Ordering::Relaxed);
            result.unwrap();
            (duration, traffic.join().unwrap())
        });
        let mut errors = BTreeMap::new();
        for (kind, count) in reports.iter().flat_map(|report| report["errors"].as_object().unwrap()) {
            *errors.entry(kind.clone()).or_default() += count.as_u64().unwrap();
        }
        let find_worst = |pointer: &str| {
            reports
                .iter()
                .map(|report| report.pointer(pointer).and_then(Value::as_f64).expect(pointer))
                .fold(0.0, f64::max)
        };
        let (p99_ms, max_ms) =
            (find_worst("/main/delivery/p99_ms"), find_worst("/main/acknowledgement/max_ms"));
        println!(
            "| {name} | {duration:.1?} | p99 {p99_ms:.1} ms | slowest append {max_ms:.0} ms | {errors:?} |"
        );
        errors
    }

    fn store_streams(&mut self) {
        let path = self.cluster.get_directory().join("stored.bin");
        let (endpoints, count) = (self.format_endpoints(), self.scale.stored_stream_count.to_string());
        let arguments =
            ["bench", "--endpoint", &endpoints, "--rate", "0", "--duration", "0s", "--warmup", "0s"];
        let streams =
            ["--streams", &count, "--initial-bytes", "4KiB", "--save-record", path.to_str().unwrap()];
        run_command(&[&arguments[..], &streams].concat()).unwrap();
        self.record_paths.push(path);
    }
}

fn grow_to_twelve_nodes(cluster: &mut TestCluster) {
    for index in 3..12 {
        cluster.add_node(&format!("zone-{}", index % 3 + 1));
    }
    let status = wait_until_settled(cluster, 12);
    assert!(
        list_node_values(&status, "replica_count").iter().all(|count| count.as_u64() > Some(0)),
        "{status:#}"
    );
}

/// Node index 2 leaves its zone with three nodes.
fn lose_node(cluster: &mut TestCluster) {
    cluster.kill_node(2);
    wait_until("the node is dead", || cluster.get_cluster_status(0)["nodes"][2]["state"] == "dead");
    wait_until_settled(cluster, 11);
    run_cluster_command(cluster, &["remove", "3"]).unwrap();
}

fn lose_and_regain_zone(cluster: &mut TestCluster) {
    let zone_nodes = [1, 4, 7, 10];
    zone_nodes.iter().for_each(|&index| cluster.kill_node(index));
    sleep(2 * REPAIR_TIMEOUT);
    wait_until("every group is available", || {
        let status = cluster.get_cluster_status(0);
        status["groups_available"] == status["groups_total"]
    });
    let status = cluster.get_cluster_status(0);
    assert!(list_node_values(&status, "state").iter().all(|state| state == "active"), "{status:#}");
    // The second count includes the metadata group.
    assert_eq!(
        (&status["groups_moving"], &status["groups_under_replicated"]),
        (&0.into(), &(status["groups_total"].as_u64().unwrap() + 1).into())
    );
    zone_nodes.iter().for_each(|&index| cluster.restart_node(index));
    wait_until_settled(cluster, 11);
}

fn run_scenario(scale: Scale) {
    let arguments = ["--zones", "3"].map(String::from).into();
    let options = ClusterOptions { node_count: 3, group_count: scale.group_count, arguments }
        .with_setting("node.threads", "1")
        .with_setting("cluster.repair_timeout", &format!("{REPAIR_TIMEOUT:?}"));
    let mut scenario = Scenario {
        cluster: start_cluster(options),
        scale,
        serving_nodes: vec![0, 1, 2],
        record_paths: Vec::new(),
    };
    scenario.store_streams();
    scenario.run_step("3 nodes", |_| {});
    scenario.run_step("grow to 12", grow_to_twelve_nodes);
    scenario.serving_nodes = (0..12).collect();
    scenario.run_step("12 nodes", |_| {});
    scenario.run_step("lose a node", lose_node);
    scenario.serving_nodes.retain(|&index| index != 2);
    scenario.run_step("lose and regain a zone", lose_and_regain_zone);

    let nodes = scenario.serving_nodes.clone();
    let errors = scenario.run_step("restart each node", |cluster| {
        for index in nodes {
            cluster.terminate_node(index);
            cluster.restart_node(index);
            wait_until("the node is ready", || get_readiness(cluster, index) == 200);
        }
        wait_until_settled(cluster, 11);
    });
    // Without a load balancer, the generator also tries the node that is down or recovering.
    assert!(!errors.keys().any(|kind| kind.contains("http_") && !kind.contains("http_503")), "{errors:?}");

    scenario.serving_nodes = vec![0, 1, 3, 4, 5];
    scenario.run_step("shrink to 5", |cluster| {
        run_cluster_command(cluster, &["remove", "7", "8", "9", "10", "11", "12"]).unwrap();
        (6..12).for_each(|index| cluster.terminate_node(index));
        wait_until_settled(cluster, 5);
    });
    scenario.run_step("5 nodes", |_| {});
    for path in &scenario.record_paths {
        run_command(&["bench", "verify", path.to_str().unwrap(), "--endpoint", &scenario.format_endpoints()])
            .unwrap();
    }
}

#[test]
fn grow_heal_restart_and_shrink_under_traffic() {
    run_scenario(Scale { group_count: 48, append_rate: 300, window_seconds: 3, stored_stream_count: 200 });
}

#[test]
#[ignore = "a measurement: run it in the release profile, as in journal/membership-runs.md"]
fn measure_each_step_at_full_size() {
    run_scenario(Scale {
        group_count: 3072,
        append_rate: 10_000,
        window_seconds: 15,
        stored_stream_count: 100_000,
    });
}

#[test]
fn distinguish_unavailable_groups_from_unknown_ones() {
    let mut cluster = start_cluster(ClusterOptions { node_count: 6, ..ClusterOptions::default() });
    let describe_node =
        |id| NodeDescriptor { id: NodeId(id), run_id: RunId(0), zone: String::new(), address: String::new() };
    let placement = Placement::compute(&ClusterDescriptor {
        cluster_id: ClusterId(0),
        group_count: 24,
        replica_count: 3,
        nodes: (1..=6).map(describe_node).collect(),
        restore_source: None,
        partition_delimiter: None,
        bootstrap_layout: BootstrapLayout::Cells,
    });
    let groups: Vec<_> = placement.iter().map(|(_, voters)| voters).collect();
    let count_common =
        |first: &[NodeId], second: &[NodeId]| first.iter().filter(|node| second.contains(node)).count();
    // The first node survives, and so does a quorum of the metadata group, which has the voters of group 0.
    let killed_nodes = groups
        .iter()
        .find(|voters| !voters.contains(&NodeId(1)) && count_common(voters, groups[0]) <= 1)
        .unwrap();
    let expected_counts = [0..=1, 2..=2, 3..=3].map(|lost_counts| {
        groups.iter().filter(|voters| lost_counts.contains(&count_common(voters, killed_nodes))).count()
    });
    assert!(!expected_counts.contains(&0), "{expected_counts:?}");
    killed_nodes.iter().for_each(|node| cluster.kill_node(node.0 as usize - 1));
    wait_until("status tells the groups with one voter from those with none", || {
        let status = cluster.get_cluster_status(0);
        ["groups_available", "groups_unavailable", "groups_unknown"].map(|key| status[key].clone())
            == expected_counts
    });
}

#[test]
fn drain_node_and_undrain_it() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let refusal = run_cluster_command(&cluster, &["drain", "3"]).unwrap_err();
    assert!(refusal.contains("add a node first"), "{refusal}");
    let refusal = run_cluster_command(&cluster, &["remove", "9"]).unwrap_err();
    assert!(refusal.contains("node 9 is not a member"), "{refusal}");
    cluster.add_node("zone-1");
    wait_until_settled(&cluster, 4);

    let table = run_cluster_command(&cluster, &["drain", "3"]).unwrap();
    assert!(table.contains("drained"), "{table}");
    wait_until("the drained node is empty", || cluster.get_metric(2, "tailwater_replicas") == 0.0);
    assert_eq!(get_readiness(&cluster, 2), 503);

    run_cluster_command(&cluster, &["undrain", "3"]).unwrap();
    run_cluster_command(&cluster, &["undrain", "--no-wait", "3"]).unwrap();
    wait_until("the node holds replicas", || cluster.get_metric(2, "tailwater_replicas") > 0.0);
    let counts = list_node_values(&wait_until_settled(&cluster, 4), "replica_count");
    assert!(counts.iter().all(|count| count.as_u64() >= Some(17)), "{counts:?}");
}
