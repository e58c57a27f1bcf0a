//! The version gate of real processes. The lifecycle tests and the simulator run mixed versions.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use tailwater_testkit::ClusterOptions;
use tailwater_types::VersionRange;

use crate::released_data::{extract_archive, is_ungated, list_archives};
use crate::support::{run_tailwater, start_cluster};

/// Answers each handshake at `address` with the preamble of release 0.2. Returns the bound address.
fn start_ungated_peer(address: &str) -> String {
    let listener = TcpListener::bind(address).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            stream.write_all(b"TWPR\x07\0\0\0").and_then(|()| stream.read_to_end(&mut Vec::new())).ok();
        }
    });
    address
}

/// Returns the content of each file below `directory`, except the process lock.
fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read_path = |path: PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => BTreeMap::from([(path.clone(), fs::read(path).unwrap())]),
    };
    paths.filter(|path| !path.ends_with("LOCK")).flat_map(read_path).collect()
}

fn assert_refused_unchanged(directory: &Path, seed: &str, expected_texts: &[&str]) {
    let initial_files = read_files(directory);
    let settings = [
        format!("node.data_dir={}", directory.display()),
        format!("cluster.seeds={seed}"),
        format!("object_store.url=file://{}", directory.join("objects").display()),
    ];
    let mut arguments = vec![
        "server",
        "--set",
        "node.id=1",
        "--set",
        "http.listen=127.0.0.1:0",
        "--set",
        "peer.listen=127.0.0.1:0",
    ];
    arguments.extend(settings.iter().flat_map(|setting| ["--set", setting]));
    run_tailwater(&arguments, b"").assert_failure(expected_texts);
    assert!(read_files(directory) == initial_files, "{directory:?} has changed");
}

#[test]
fn exit_with_unchanged_directory_beside_peer_of_release_0_2() {
    let seed = start_ungated_peer("127.0.0.1:0");
    for path in list_archives().into_iter().filter(|path| is_ungated(path)) {
        let archive = extract_archive(&path);
        assert_refused_unchanged(
            &archive.path().join("node-1"),
            &seed,
            &["release 0.2 or earlier", "stop all nodes"],
        );
    }
}

#[test]
fn name_peer_of_release_0_2_in_status_and_still_restart_upgraded_node() {
    let mut cluster = start_cluster(ClusterOptions::default());
    let status = cluster.get_cluster_status(0);
    cluster.kill_all_nodes();
    for index in [1, 2] {
        start_ungated_peer(status["nodes"][index]["address"].as_str().unwrap());
    }
    cluster.restart_node(0);
    let run_command =
        |operation| run_tailwater(&["cluster", operation, "--endpoint", cluster.get_node_url(0)], b"");
    let text = run_command("status").expect_status_text();
    assert!(text.contains("release 0.2 or earlier") && !text.contains("cluster recover"), "{text}");
}

#[test]
fn report_versions_and_refuse_directory_of_later_version() {
    let (mut cluster, version) = (start_cluster(ClusterOptions::default()), VersionRange::SUPPORTED.newest.0);
    let (status, url) = (cluster.get_cluster_status(0), cluster.get_node_url(1).to_owned());
    assert!(status["cluster_version"] == version && status["nodes"][0]["version"] == version, "{status}");
    assert_eq!(cluster.get_metric(0, "tailwater_cluster_version"), f64::from(version));
    let finalize_upgrade = || run_tailwater(&["cluster", "finalize-upgrade", "--endpoint", &url], b"");
    let text = String::from_utf8(finalize_upgrade().expect_success()).unwrap();
    assert!(text.contains(&format!("already {version}")), "{text}");

    cluster.kill_node(0);
    finalize_upgrade().assert_failure(&["node 1", "start or remove it"]);
    let directory = cluster.get_data_directory(0);
    fs::write(directory.join(format!("cluster-versions/{}", version + 1)), "").unwrap();
    let seed = status["nodes"][1]["address"].as_str().unwrap();
    assert_refused_unchanged(&directory, seed, &["the data directory has cluster version", "newer release"]);
}
