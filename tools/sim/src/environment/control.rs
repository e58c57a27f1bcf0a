//! Control calls over the simulated network.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use tailwater_node::ControlTransport;
use tailwater_types::{Bytes, NodeId};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::network::Path;
use crate::cluster::Cluster;
use crate::machine::Machine;
use crate::process::Process;
use crate::run_state::extend_trace;

/// Longer than callers wait, so that a request can take effect after its caller has given up.
const CALL_TIMEOUT: Duration = Duration::from_secs(6);
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);

struct Call {
    address: String,
    request: Bytes,
    response: oneshot::Sender<io::Result<Bytes>>,
}

struct SimulatedControlTransport(UnboundedSender<Call>);

pub(crate) fn start_control_transport(
    cluster: &Rc<Cluster>,
    process: &Rc<Process>,
) -> Arc<dyn ControlTransport> {
    let (sender, mut calls) = unbounded::<Call>();
    let (cluster, source) = (cluster.clone(), process.node_id);
    process.spawn(async move {
        while let Some(Call { address, request, response }) = calls.next().await {
            let call = timeout(CALL_TIMEOUT, deliver_call(cluster.clone(), source, address, request));
            spawn_local(
                call.map(|result| drop(response.send(result.unwrap_or_else(|elapsed| Err(elapsed.into()))))),
            );
        }
    });
    Arc::new(SimulatedControlTransport(sender))
}

async fn deliver_call(
    cluster: Rc<Cluster>,
    source: NodeId,
    address: String,
    request: Bytes,
) -> io::Result<Bytes> {
    extend_trace(&request);
    let machine =
        cluster.list_machines().into_iter().find(|machine| Machine::format_address(machine.id) == address);
    let machine = machine.ok_or(io::ErrorKind::HostUnreachable)?;
    traverse_path(&cluster, (source, machine.id)).await;
    let process = machine.get_live_process().ok_or(io::ErrorKind::ConnectionRefused)?;
    let node = process.node.get().ok_or(io::ErrorKind::ConnectionRefused)?.clone();
    let response = process.run(async move { node.handle_control_request(&request).await }).await;
    traverse_path(&cluster, (machine.id, source)).await;
    response.ok_or(io::ErrorKind::ConnectionReset)?.map_err(io::Error::other)
}

async fn traverse_path(cluster: &Cluster, path: Path) {
    sleep(cluster.network.draw_delay(path)).await;
    while !cluster.network.is_open(path) {
        sleep(RETRANSMISSION_INTERVAL).await;
    }
}

impl ControlTransport for SimulatedControlTransport {
    fn call<'a>(&'a self, address: &'a str, request: Bytes) -> BoxFuture<'a, io::Result<Bytes>> {
        let (response, receiver) = oneshot::channel();
        self.0.unbounded_send(Call { address: address.to_owned(), request, response }).ok();
        receiver.map(|result| result.unwrap_or_else(|_| Err(io::ErrorKind::ConnectionAborted.into()))).boxed()
    }
}
