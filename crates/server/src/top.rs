//! `GET /v1/cluster/top`: the busiest streams, prefixes and token subjects.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tailwater_gateway::AdminResponse;
use tailwater_types::{LoadSample, Ranking, Traffic};

use crate::admin::{build_json, build_problem, describe_startup};
use crate::process::Server;

/// The clients' traffic in one second. Each list begins with its most costly entry.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ClusterLoad {
    pub total: Traffic,
    pub streams: Vec<LoadEntry>,
    pub prefixes: Vec<LoadEntry>,
    pub subjects: Vec<LoadEntry>,
    /// The members whose clients are not counted.
    pub unreachable_nodes: Vec<u32>,
}

/// One stream, prefix or token subject.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct LoadEntry {
    pub name: String,
    #[serde(flatten)]
    pub traffic: Traffic,
}

/// Lets the node sample the gateways that `server` has at the time of each request.
pub(crate) fn register_load_sampler(server: &Arc<Server>) {
    let weak_server = Arc::downgrade(server);
    server.node.set_load_sampler(Box::new(move || {
        let server = weak_server.upgrade();
        async move {
            let workers = server.iter().flat_map(|server| server.get_workers());
            let samples: Vec<_> =
                workers.filter_map(|worker| Some(worker.get_gateway_metrics()?.sample_load())).collect();
            LoadSample::merge_samples(&join_all(samples).await)
        }
        .boxed()
    }));
}

pub(crate) async fn describe_cluster_load(server: &Server) -> AdminResponse {
    let Some((sample, silent_nodes)) = server.node.sample_cluster_load().await else {
        return build_problem(503, "not_ready", describe_startup(server));
    };
    let list_entries =
        |ranking: Ranking| ranking.into_iter().map(|(name, traffic)| LoadEntry { name, traffic }).collect();
    build_json(&ClusterLoad {
        total: sample.total,
        streams: list_entries(sample.streams),
        prefixes: list_entries(sample.prefixes),
        subjects: list_entries(sample.subjects),
        unreachable_nodes: silent_nodes.into_iter().map(|node| node.0).collect(),
    })
}
