//! Nodes that work, but slowly.

use std::rc::Rc;
use std::time::Duration;

use tailwater_types::{Operation, ReadStart};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::{draw_victim, hold_fault, pause_process};
use crate::client::Client;
use crate::cluster::Cluster;
use crate::machine::Machine;
use crate::random::{draw_duration, draw_option};
use crate::signal::FaultGuard;

/// The part of a machine that is slow.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Resource {
    Cpu,
    Disk,
    Network,
}

/// Delays each use of `resource` by up to `delay`, until the guard is dropped.
pub(crate) fn slow_down_resource(
    cluster: &Rc<Cluster>,
    machine: Rc<Machine>,
    resource: Resource,
    delay: Duration,
) -> FaultGuard {
    tracing::info!(node = %machine.id, ?resource, ?delay, "slowing down");
    match resource {
        Resource::Cpu => {
            let task = spawn_local(throttle_cpu(cluster.clone(), machine, delay));
            FaultGuard::new(move || task.abort())
        }
        Resource::Disk => {
            let normal_delay = cluster.settings.max_disk_delay;
            machine.max_disk_delay.set(delay);
            FaultGuard::new(move || machine.max_disk_delay.set(normal_delay))
        }
        Resource::Network => cluster.delay_paths(cluster.list_paths(|source, _| source == machine.id), delay),
    }
}

/// Lets the processes of `machine` run a quarter of the time, as a CPU quota does.
async fn throttle_cpu(cluster: Rc<Cluster>, machine: Rc<Machine>, pause_duration: Duration) {
    loop {
        let process = machine.get_live_process().filter(|process| !process.is_paused());
        let pause = process.map(|process| pause_process(&cluster, process));
        sleep(pause_duration).await;
        drop(pause);
        sleep(pause_duration / 3).await;
    }
}

pub(super) async fn slow_down_disk(cluster: Rc<Cluster>) {
    let _slowness =
        slow_down_resource(&cluster, draw_victim(&cluster), Resource::Disk, draw_duration(30, 1500));
    hold_fault(&cluster).await;
}

pub(super) async fn slow_down_node(cluster: Rc<Cluster>) {
    let resource = draw_option(&[Resource::Cpu, Resource::Network]);
    let _slowness = slow_down_resource(&cluster, draw_victim(&cluster), resource, draw_duration(10, 600));
    hold_fault(&cluster).await;
}

/// Lets checkpoints overtake reads from the disk, and deletes streams during such reads.
pub(super) async fn slow_down_reads(cluster: Rc<Cluster>) {
    let (machine, client) = (draw_victim(&cluster), Client::new(&cluster));
    machine.max_read_delay.set(draw_duration(500, 4000));
    for stream in cluster.streams.borrow().iter().filter(|stream| stream.is_mutable) {
        let (client, stream) = (client.clone(), stream.clone());
        cluster.spawn_client(async move {
            let delete_stream = async {
                sleep(draw_duration(1, 200)).await;
                client.submit_write(&stream, Operation::Delete).await
            };
            let _results =
                futures::join!(client.submit_read(&stream, ReadStart::Beginning, 100), delete_stream);
        });
    }
    hold_fault(&cluster).await;
    machine.max_read_delay.set(Duration::ZERO);
}
