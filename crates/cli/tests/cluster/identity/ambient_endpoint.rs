//! A node that takes the endpoint of its object store from the environment.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tailwater_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::support::{PROGRAM, get_config_path, start_cluster};

/// Restarts the first node through a script that sets `AWS_ENDPOINT_URL` to `endpoint`.
fn restart_with_ambient_endpoint(cluster: &mut TestCluster, endpoint: &str) {
    cluster.kill_node(0);
    let path = cluster.get_directory().join("start-node.sh");
    let script = format!(
        "#!/bin/sh\nexport AWS_ENDPOINT_URL={endpoint} AWS_ALLOW_HTTP=true AWS_EC2_METADATA_DISABLED=true \
         AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test\nexec '{PROGRAM}' \"$@\"\n"
    );
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    cluster.set_node_program(0, path.to_str().unwrap());
    cluster.restart_node(0);
}

#[test]
fn wait_for_store_after_change_of_ambient_endpoint() {
    let mut cluster = start_cluster(ClusterOptions { group_count: 2, ..ClusterOptions::default() });
    let (config_path, endpoint) = (get_config_path(&cluster, 0), cluster.get_store_url().to_owned());
    let config = fs::read_to_string(&config_path).unwrap();
    let lines: Vec<_> = config.lines().filter(|line| !line.contains(&endpoint)).collect();
    fs::write(config_path, lines.join("\n")).unwrap();
    cluster.add_node_setting(0, "object_store.use_ambient_credentials", "true");
    restart_with_ambient_endpoint(&mut cluster, &endpoint);
    cluster.wait_until_ready();

    cluster.kill_store();
    restart_with_ambient_endpoint(&mut cluster, &endpoint);
    cluster.wait_until_ready();
    restart_with_ambient_endpoint(&mut cluster, &endpoint.replace("127.0.0.1", "localhost"));
    wait_until("the node waits for the store", || {
        cluster.read_node_log(0).contains("not starting: cannot find")
    });
    cluster.restart_store();
    cluster.wait_until_ready();
}
