//! TLS on the client port, and mutual TLS between nodes.

use std::fs;
use std::time::{Duration, SystemTime};

use tailwater_testkit::{ClusterOptions, wait_until};

use crate::support::*;

#[test]
fn run_every_command_over_tls_and_replace_certificates() {
    let keys = KeyDirectory::generate();
    let mut options = keys.build_options(&["auth", "http", "peer"]);
    options.arguments.extend(["--ca-file".into(), keys.get_path("ca.pem")]);
    let cluster = start_cluster(options);
    let token = keys.sign_token("--all --allow read,write,close,delete,admin");
    let run_command = |keys: &KeyDirectory, node_index, command: &str, input: &[u8]| {
        let (url, ca_file) = (cluster.get_node_url(node_index), keys.get_path("ca.pem"));
        let mut arguments: Vec<_> = command.split(' ').collect();
        arguments.extend(["--endpoint", url, "--token", &token, "--ca-file", &ca_file]);
        run_tailwater(&arguments, input)
    };
    assert!(cluster.get_node_url(0).starts_with("https://"));
    let content = generate_bytes(1, 20 * MIB);
    run_command(&keys, 0, "create chat/1", b"").expect_success();
    run_command(&keys, 1, "append chat/1", &content).expect_success();
    assert_bytes_equal(&run_command(&keys, 2, "read chat/1", b"").expect_success(), &content, "chat/1");
    for version in ["1.1", "2"] {
        let command = format!("bench --rate 100 --duration 1s --read-back --http {version}");
        run_command(&keys, 0, &command, b"").expect_success();
    }

    let other_keys = KeyDirectory::generate();
    run_command(&other_keys, 0, "read chat/1", b"").assert_failure(&["certificate"]);
    other_keys.run_keys_command(&["renew"]);
    for name in ["http.pem", "http-key.pem"] {
        fs::copy(other_keys.get_path(name), keys.get_path(name)).unwrap();
    }
    wait_until("the new certificate is served", || {
        run_command(&other_keys, 0, "cluster status", b"").is_success()
    });
}

#[test]
fn resume_readers_with_their_own_tokens_and_the_sessions_of_other_nodes() {
    let keys = KeyDirectory::generate();
    let signing_key = keys.get_path("signing-key");
    let public_key = run_tailwater(&["bench", "signing-key", &signing_key], b"").expect_success();
    keys.add_public_key(serde_json::from_slice(&public_key).unwrap());
    let key = rcgen::KeyPair::from_pem(&fs::read_to_string(keys.get_path("http-key.pem")).unwrap()).unwrap();
    assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);

    let (mut options, ca_file) = (keys.build_options(&["auth", "http"]), keys.get_path("ca.pem"));
    options.arguments.extend(["--ca-file".into(), ca_file.clone()]);
    let (cluster, token) = (start_cluster(options), keys.sign_token("--all --allow read,write"));
    let endpoints = [0, 1, 2].map(|index| cluster.get_node_url(index)).join(",");
    for (options, expected_text) in [
        ("--connection-per-reader --resume-sessions", "200 resumed TLS sessions"),
        ("--connection-per-reader", "\n0 resumed TLS sessions"),
        ("--catch-up --gzip --initial-bytes 8KiB", "200 compressed responses"),
    ] {
        let command = format!("bench resume --reader-count 200 --streams 10 {options}");
        let mut arguments: Vec<_> = command.split(' ').collect();
        arguments.extend(["--signing-key", &signing_key, "--endpoint", &endpoints]);
        arguments.extend(["--token", &token, "--ca-file", &ca_file]);
        let report = String::from_utf8(run_tailwater(&arguments, b"").expect_success()).unwrap();
        assert!(report.starts_with("200 resumes") && report.contains(expected_text), "{options}: {report}");
    }
}

#[test]
fn admit_only_nodes_with_a_certificate_of_the_cluster() {
    let (keys, other_keys) = (KeyDirectory::generate(), KeyDirectory::generate());
    let mut cluster = start_cluster(keys.build_options(&["peer"]));
    let streams = create_stream_per_group(&cluster);
    // The node trusts both authorities, so only the other nodes' verification can keep it out.
    let authorities = [&keys, &other_keys].map(|keys| fs::read(keys.get_path("ca.pem")).unwrap()).concat();
    fs::write(other_keys.get_path("ca.pem"), authorities).unwrap();
    cluster.kill_node(2);
    cluster.erase_node_data(2);
    let files = [("tls_certificate", "peer.pem"), ("tls_key", "peer-key.pem"), ("tls_ca", "ca.pem")];
    for (key, name) in files {
        cluster.add_node_setting(2, &format!("peer.{key}"), &other_keys.get_path(name));
    }
    let get_rejected_count = |cluster: &tailwater_testkit::TestCluster| {
        cluster.get_metric(0, "tailwater_peer_rejected_connections_total")
    };
    let initial_count = get_rejected_count(&cluster);
    cluster.restart_node(2);
    wait_until("the control calls are rejected", || get_rejected_count(&cluster) >= initial_count + 3.0);
    assert_eq!(cluster.get_cluster_status(2)["initialized"], false);

    for (_, name) in files {
        fs::copy(keys.get_path(name), other_keys.get_path(name)).unwrap();
    }
    cluster.wait_until_ready();
    assert_streams_read_back(&streams, &[2]);
}

#[test]
fn refuse_unusable_credentials_at_startup() {
    let keys = KeyDirectory::generate();
    let data_directory = format!("node.data_dir={}", keys.get_path("data"));
    for (files, expected_text) in [
        ("auth.keys_file=missing.json", "missing.json"),
        ("auth.keys_file=ca.pem", "JWK Set"),
        ("http.tls_certificate=http.pem http.tls_key=peer-key.pem", "http.tls_*"),
        ("peer.tls_certificate=http.pem peer.tls_key=http-key.pem peer.tls_ca=ca.pem", "peer.tls_*"),
    ] {
        let assignments = files.replace('=', &format!("={}", keys.get_path("")));
        let mut arguments = vec!["server", "--set", &data_directory];
        arguments.extend(assignments.split(' ').flat_map(|assignment| ["--set", assignment]));
        run_tailwater(&arguments, b"").assert_failure(&[expected_text]);
    }
    run_tailwater(&["keys", "generate", "--directory", &keys.get_path("")], b"").assert_failure(&["exists"]);
}

#[test]
fn keep_host_names_in_renewed_certificate_unless_others_are_given() {
    let keys = KeyDirectory::generate();
    let is_valid_for = |host: &'static str| {
        let chain = tailwater_tls::parse_certificates(&fs::read(keys.get_path("http.pem")).unwrap()).unwrap();
        let (certificate, name) = ((&chain[0]).try_into().unwrap(), host.try_into().unwrap());
        tailwater_tls::rustls::client::verify_server_name(&certificate, &name).is_ok()
    };
    let hosts = ["a.example.com", "192.0.2.1", "2001:db8::1", "localhost"];
    keys.run_keys_command(&["renew", "--host", "*.example.com,192.0.2.1,2001:db8::1"]);
    keys.run_keys_command(&["renew"]);
    assert_eq!(hosts.map(is_valid_for), [true; 4]);
    keys.run_keys_command(&["renew", "--host", "192.0.2.1"]);
    assert_eq!(hosts.map(is_valid_for), [false, true, false, true]);
}

#[test]
fn refuse_renewal_with_key_of_another_authority() {
    let (keys, other_keys) = (KeyDirectory::generate(), KeyDirectory::generate());
    let read_files = || {
        ["http.pem", "http-key.pem", "peer.pem", "peer-key.pem"]
            .map(|name| fs::read(keys.get_path(name)).unwrap())
    };
    let initial_files = read_files();
    fs::copy(other_keys.get_path("ca-key.pem"), keys.get_path("ca-key.pem")).unwrap();
    run_tailwater(&["keys", "renew", "--directory", &keys.get_path("")], b"")
        .assert_failure(&["ca.pem", "ca-key.pem"]);
    assert_eq!(read_files(), initial_files);

    // During a change of the authority, the file has both certificates.
    let authorities = [&keys, &other_keys].map(|keys| fs::read(keys.get_path("ca.pem")).unwrap()).concat();
    fs::write(keys.get_path("ca.pem"), authorities).unwrap();
    keys.run_keys_command(&["renew"]);
    assert_ne!(read_files(), initial_files);
    fs::remove_file(keys.get_path("ca.pem")).unwrap();
    keys.run_keys_command(&["renew"]);
}

#[test]
fn keep_certificate_and_key_from_public_authority() {
    let keys = KeyDirectory::generate();
    let public = rcgen::generate_simple_self_signed(["chat.example.com".to_owned()]).unwrap();
    fs::write(keys.get_path("http.pem"), public.cert.pem()).unwrap();
    fs::write(keys.get_path("http-key.pem"), public.signing_key.serialize_pem()).unwrap();
    let read_files =
        |port| ["", "-key"].map(|suffix| fs::read(keys.get_path(&format!("{port}{suffix}.pem"))).unwrap());
    let run_command = |arguments: &[&str]| {
        run_tailwater(&[&["keys", "--directory", &keys.get_path("")], arguments].concat(), b"")
    };
    let (http_files, peer_files) = (read_files("http"), read_files("peer"));

    run_command(&["renew", "--host", "example.com"]).assert_failure(&["http.pem", "another authority"]);
    assert_eq!(read_files("peer"), peer_files);
    run_command(&["renew"]).expect_success();
    assert_ne!(read_files("peer"), peer_files);
    for name in ["ca.pem", "ca-key.pem", "token-keys.json", "peer.pem", "peer-key.pem"] {
        fs::remove_file(keys.get_path(name)).unwrap();
    }
    run_command(&["generate"]).assert_failure(&["http", "exists"]);
    assert_eq!(read_files("http"), http_files);
}

#[test]
fn keep_certificate_from_authority_of_another_cluster() {
    let (keys, other_keys) = (KeyDirectory::generate(), KeyDirectory::generate());
    for name in ["http.pem", "http-key.pem"] {
        fs::copy(other_keys.get_path(name), keys.get_path(name)).unwrap();
    }
    keys.run_keys_command(&["renew"]);
    let read_key = |keys: &KeyDirectory| fs::read(keys.get_path("http-key.pem")).unwrap();
    assert_eq!(read_key(&keys), read_key(&other_keys));
}

#[test]
fn keep_client_port_certificate_if_its_replacement_is_expired() {
    let keys = KeyDirectory::generate();
    let mut options = ClusterOptions { node_count: 1, ..keys.build_options(&["http"]) };
    let ca_file = keys.get_path("ca.pem");
    options.arguments.extend(["--ca-file".into(), ca_file.clone()]);
    let cluster = start_cluster(options);
    let key = rcgen::KeyPair::from_pem(&fs::read_to_string(keys.get_path("http-key.pem")).unwrap()).unwrap();
    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    parameters.not_after = rcgen::date_time_ymd(2000, 1, 1);
    fs::write(keys.get_path("new.pem"), parameters.self_signed(&key).unwrap().pem()).unwrap();
    fs::rename(keys.get_path("new.pem"), keys.get_path("http.pem")).unwrap();
    wait_until("the node has read the certificate", || {
        let log = cluster.read_node_log(0);
        log.contains("keeping the previous credentials") || log.contains("reloaded credentials")
    });
    let arguments = ["cluster", "status", "--endpoint", cluster.get_node_url(0), "--ca-file", &ca_file];
    run_tailwater(&arguments, b"").expect_success();
    assert!(cluster.read_node_log(0).contains("the certificate is valid only from"));
}

/// Established connections outlast their certificate, so the cluster serves while each new connection fails.
#[test]
fn name_expired_peer_certificate_in_status() {
    let keys = KeyDirectory::generate();
    let cluster = start_cluster(keys.build_options(&["peer"]));
    let streams = create_stream_per_group(&cluster);
    let has_reloaded = |index| cluster.read_node_log(index).contains("reloaded credentials");
    // A node ignores a certificate that expires before it is read.
    let mut expiry_time = SystemTime::UNIX_EPOCH;
    wait_until("every node has a short-lived certificate", || {
        if SystemTime::now() > expiry_time {
            expiry_time = SystemTime::now() + Duration::from_secs(8);
            keys.issue_peer_certificate(expiry_time);
        }
        (0..3).all(has_reloaded)
    });
    wait_until("the certificate has expired", || SystemTime::now() > expiry_time + Duration::from_secs(1));

    let status = cluster.get_cluster_status(0);
    assert_eq!(status["nodes"][0]["is_reachable"], true, "{status}");
    for index in [1, 2] {
        let error = status["nodes"][index]["connection_error"].as_str().unwrap_or_default();
        assert!(error.contains("certificate expired"), "{status}");
    }
    let output = run_tailwater(&["cluster", "status", "--endpoint", cluster.get_node_url(0)], b"");
    let text = output.expect_status_text();
    assert!(text.contains("certificate expired") && !text.contains("cluster recover"), "{text}");

    keys.run_keys_command(&["renew"]);
    wait_until("status has no remedy", || cluster.get_cluster_status(0)["remedies"] == serde_json::json!([]));
    assert_streams_read_back(&streams, &[0]);
}
