//! Requests to the operational endpoints of a node and of `tailwater object-store`.

use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::send_request;

/// Returns the body of the response if its status is 200.
pub fn fetch_text(base_url: &str, path: &str) -> Option<String> {
    let response = send_request("GET", &format!("{base_url}{path}"), &[], &[]).ok()?;
    (response.status == 200).then(|| response.get_text())
}

/// Like [`fetch_text`], but parses the body. Panics if it is not the JSON of a `T`.
pub fn fetch_json<T: DeserializeOwned>(base_url: &str, path: &str) -> Option<T> {
    Some(serde_json::from_str(&fetch_text(base_url, path)?).expect("unexpected JSON response"))
}

/// Returns the sum of all series of the metric `name`, or `None` if the node reports none.
pub fn fetch_metric(node_url: &str, name: &str) -> Option<f64> {
    let text = fetch_text(node_url, "/metrics")?;
    let series = text.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix([' ', '{']));
    series.map(|line| line.rsplit(' ').next()?.parse().ok()).reduce(|sum, value| Some(sum? + value?))?
}

/// Returns whether the node sees a leader for every group.
pub fn are_groups_available(node_url: &str) -> bool {
    fetch_json::<Value>(node_url, "/v1/cluster/status").is_some_and(|status| {
        status["initialized"] == true && status["groups_available"] == status["groups_total"]
    })
}

/// Replaces the object store's faults with the JSON object `faults`. `{}` clears them.
pub fn set_store_faults(store_url: &str, faults: &str) -> anyhow::Result<()> {
    let headers = [("content-type", "application/json")];
    let response = send_request("PUT", &format!("{store_url}/_faults"), &headers, faults.as_bytes())?;
    anyhow::ensure!(response.status < 300, "the object store refused {faults}: {}", response.get_text());
    Ok(())
}
