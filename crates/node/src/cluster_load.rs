//! Collects a sample of the clients' traffic from every member, for `cluster top`.

use tailwater_types::{LoadSample, NodeId};

use crate::Node;
use crate::control::ControlRequest;
use crate::local_node::SampleLoad;

impl Node {
    /// Makes the node answer other members with the results of `sample_load`. Only the first call has an effect.
    pub fn set_load_sampler(&self, sample_load: SampleLoad) {
        self.local.sample_load.get_or_init(|| sample_load);
    }

    /// Returns the sum of the members' samples, and the members that have not answered.
    pub async fn sample_cluster_load(&self) -> Option<(LoadSample, Vec<NodeId>)> {
        let cluster = self.get_joined()?.cluster.clone();
        let nodes: Vec<_> = cluster.get_map().iter_members().map(|(node, _)| node).collect();
        let request = ControlRequest::SampleLoad(cluster.descriptor.cluster_id);
        let (mut samples, mut silent_nodes) = (Vec::new(), Vec::new());
        for (node, result) in nodes.iter().zip(self.local.call_members(&nodes, &request).await) {
            match result {
                Ok(Some(sample)) => samples.push(sample),
                Ok(None) | Err(_) => silent_nodes.push(*node),
            }
        }
        Some((LoadSample::merge_samples(&samples), silent_nodes))
    }
}
