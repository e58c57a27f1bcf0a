//! `cluster wait`, and the exit status of `cluster status`.

use std::process::Command;

use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::support::{CommandOutput, PROGRAM, RunningCommand, run_tailwater, start_cluster};

fn run_cluster_command(cluster: &TestCluster, arguments: &[&str]) -> CommandOutput {
    run_tailwater(&[&["cluster", "--endpoint", cluster.get_node_url(0)], arguments].concat(), b"")
}

#[test]
fn wait_until_restarted_endpoint_leads_its_groups_again() {
    let mut cluster = start_cluster(ClusterOptions::default().with_setting("http.shutdown_delay", "0s"));
    run_cluster_command(&cluster, &["wait"]).expect_success();
    cluster.terminate_node(0);
    let arguments = ["cluster", "wait", "--endpoint", cluster.get_node_url(0)];
    let command = RunningCommand::spawn(Command::new(PROGRAM).args(arguments), b"");
    cluster.restart_node(0);
    command.wait_for_exit().expect_success();
    wait_until("the status is settled, and node 0 leads", || {
        let status = cluster.get_cluster_status(1);
        status["settled"] == true && status["nodes"][0]["leader_count"].as_u64() > Some(0)
    });
}

#[test]
fn fail_with_cause_beside_stopped_nodes() {
    let mut cluster = start_cluster(ClusterOptions::default());
    cluster.kill_node(2);
    wait_until("the other nodes lead all groups", || run_cluster_command(&cluster, &["status"]).is_success());
    run_cluster_command(&cluster, &["wait", "--timeout=1s"]).assert_failure(&["has not settled within 1s"]);
    wait_until("the status names the cause", || {
        cluster.get_cluster_status(0)["unsettled_cause"] == "the nodes [3] are unreachable"
    });

    cluster.kill_node(1);
    wait_until("the status fails", || !run_cluster_command(&cluster, &["status"]).is_success());
    run_cluster_command(&cluster, &["status"]).assert_failure(&["groups are not available"]);
    run_cluster_command(&cluster, &["status", "--json"]).expect_success();
    run_tailwater(&["cluster", "wait", "--endpoint", "ftp://127.0.0.1"], b"").assert_failure(&["ftp://"]);
}
