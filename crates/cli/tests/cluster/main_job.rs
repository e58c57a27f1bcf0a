//! Append, tail, resume, tier and survive a node failure.

use std::process::Command;

use tailwater_testkit::{ClusterOptions, PortRange};

use crate::support::{
    EventReader, PROGRAM, RecordedStream, RunningCommand, build_tiering_options, start_cluster,
    wait_until_tiered,
};

const MODEL_OUTPUT: &str = "Die Brücke über den Fluss 🌉 wurde 1894 eröffnet.\r\n  它连接了两座城市。 ";

fn append_model_output(stream: &mut RecordedStream, node_index: usize) {
    MODEL_OUTPUT.split_inclusive(' ').for_each(|token| stream.append_bytes(node_index, token.as_bytes()));
}

#[test]
fn run_main_job_with_default_group_count() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 3072, ..build_tiering_options() });
    let status = cluster.get_cluster_status(2);
    assert_eq!(status["groups_total"], 3072);
    // `dev` has seen a leader in every group, but a later status omits those whose leadership is being transferred.
    let get_election_count = |index| cluster.get_metric(index, "tailwater_raft_elections_won_total");
    let election_count: f64 = (0..3).map(get_election_count).sum();
    assert!(election_count >= 3072.0, "dev was ready after {election_count} elections");
    let get_transfer_count = |index| cluster.get_metric(index, "tailwater_raft_transfers_total");
    let transfer_count: f64 = (0..3).map(get_transfer_count).sum();
    let omitted_count = 3072.0 - status["groups_available"].as_f64().unwrap();
    assert!(
        omitted_count <= transfer_count,
        "{omitted_count} groups lack a leader after {transfer_count} transfers"
    );
    cluster.wait_until_ready();

    let mut stream = RecordedStream::create(&cluster, 0, "chat/42");
    let mut reader = EventReader::open(stream.get_url(1), 0);
    append_model_output(&mut stream, 0);
    reader.assert_receives(stream.get_content());
    drop(reader);

    // The reader resumes inside a character, and the producer has continued meanwhile.
    let resume_offset = MODEL_OUTPUT.find('。').unwrap() + 1;
    append_model_output(&mut stream, 0);
    let mut reader = EventReader::open(stream.get_url(2), resume_offset);
    append_model_output(&mut stream, 0);
    reader.assert_receives(stream.get_content());
    drop(reader);

    wait_until_tiered(&cluster, &[0, 1, 2]);
    let stats = cluster.get_store_stats();
    assert!(cluster.count_objects().segment_object_count > 0);
    stream.assert_reads_back(1);
    assert!(cluster.get_store_stats().get_count > stats.get_count, "the read sent no GET to the store");

    // One of the three is the stream's leader.
    for killed_index in 0..3 {
        let (writer_index, reader_index) = ((killed_index + 1) % 3, (killed_index + 2) % 3);
        append_model_output(&mut stream, killed_index);
        cluster.kill_node(killed_index);
        stream.assert_reads_back(reader_index);
        append_model_output(&mut stream, writer_index);
        cluster.restart_node(killed_index);
        cluster.wait_until_ready();
        stream.assert_reads_back(killed_index);
    }
    stream.close_stream(0);
    EventReader::open(stream.get_url(1), 0).assert_receives_closure(stream.get_content());
}

#[test]
fn run_readme_example() {
    let ports = PortRange::reserve();
    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/main-job.sh"));
    command.env("MAIN_JOB_PROGRAM", PROGRAM).env("MAIN_JOB_PORT", ports.get_first_port().to_string());
    let output = RunningCommand::spawn(&mut command, b"").wait_for_exit().expect_success();
    assert!(String::from_utf8(output).unwrap().contains("Every byte matched."));
}
