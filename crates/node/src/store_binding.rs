//! Keeps a node from using another object store than the rest of its cluster.
//!
//! Its uploads would be committed, every replica would drop its copy, and no other node could read them.
//! So only the first initial voter creates the catalog object, and any other data directory must find it once.

use std::time::Duration;

use tailwater_storage::FileFormat;
use tailwater_tiering::{find_catalog, write_catalog};
use tailwater_types::Priority;
use tokio::time::sleep;

use crate::{Node, NodeError};

const PATH: &str = "object-store";
const FORMAT: FileFormat = FileFormat { magic: *b"TWOS", version: 1, corruption_message: "it is damaged" };
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);

impl Node {
    /// Waits until the store is known to be the cluster's. Call it before [`Node::recover`].
    ///
    /// If the last run had the same `url` and `endpoint`, no request is sent.
    pub async fn wait_for_cluster_store(&self, url: &str, endpoint: Option<&str>) -> Result<(), NodeError> {
        let (disk, executor) = (self.environment.disk.clone(), &self.environment.executor);
        let read_file = move || (disk.read_file(PATH), disk);
        let (content, disk) = executor.run(Priority::Checkpoint, read_file).await;
        let saved_address = content
            .ok()
            .flatten()
            .and_then(|content| FORMAT.decode::<(String, Option<String>)>(&content).ok());
        let address = (url.to_owned(), endpoint.map(str::to_owned));
        if saved_address.as_ref() == Some(&address) {
            return Ok(());
        }
        let identity = self.identity.get().expect("the node has a cluster");
        let descriptor = &identity.descriptor;
        if identity.needs_bootstrap && descriptor.nodes[0].id == self.config.node_id {
            let (store, source) = (&*self.environment.object_store, descriptor.restore_source);
            // After a failure, the probes of the running node create it.
            write_catalog(store, descriptor.cluster_id, descriptor.group_count, source, REQUEST_TIMEOUT)
                .await;
        } else {
            let saved_url = saved_address.as_ref().map(|(saved_url, _)| saved_url.as_str());
            tokio::select! {
                biased;
                () = self.wait_for_catalog(url, saved_url) => {}
                // The store may be right, and the data directory wrong.
                Err(error) = self.introduce_to_seeds() => return Err(error),
            }
        }
        let content = FORMAT.encode(&address);
        let result = executor.run(Priority::Checkpoint, move || disk.replace_file(PATH, &content)).await;
        result.map_err(NodeError::wrap_io_error("save the address of the object store"))
    }

    /// An unreachable store ends the wait unless its URL has changed, so that an outage delays no repair.
    async fn wait_for_catalog(&self, url: &str, saved_url: Option<&str>) {
        let cluster_id = self.get_descriptor().expect("the node has a cluster").cluster_id;
        let mut poll_interval = MIN_POLL_INTERVAL;
        loop {
            let is_found = find_catalog(&*self.environment.object_store, cluster_id, REQUEST_TIMEOUT).await;
            if is_found.unwrap_or(saved_url.is_none_or(|saved_url| saved_url == url)) {
                return;
            }
            if poll_interval == MAX_POLL_INTERVAL {
                tracing::error!(
                    url,
                    saved_url,
                    "not starting: cannot find {cluster_id}/cluster.json; use the cluster's object_store.* settings"
                );
            }
            sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
    }
}
