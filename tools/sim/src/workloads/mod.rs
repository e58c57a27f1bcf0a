//! What clients do. A workload is an async function that sends requests until `wait_for_turn` returns false.

mod appends;
mod barriers;
mod feeds;
mod forks;
mod lifecycle;
mod producers;
mod read_back;
mod reads;
mod tails;

use std::rc::Rc;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tailwater_types::Expiry;

pub(crate) use self::appends::{append_record, run_appender};
pub(crate) use self::barriers::run_abandoned_producers;
pub(crate) use self::feeds::FeedWorkload;
pub(crate) use self::forks::run_fork_tree;
pub(crate) use self::lifecycle::run_lifecycle;
pub(crate) use self::producers::run_producer;
pub(crate) use self::read_back::{append_to_every_stream, read_back_every_stream, retry_until_answered};
pub(crate) use self::reads::run_reader;
pub(crate) use self::tails::{TailReader, run_tail_reader};
use crate::client::Client;
use crate::cluster::Cluster;
use crate::host::get_true_time;
use crate::random::{draw_chance, draw_range};

struct Workload {
    /// The chance that a seed runs the workload.
    probability: f64,
    max_client_count: usize,
    run_client: fn(Client) -> LocalBoxFuture<'static, ()>,
}

const WORKLOADS: &[Workload] = &[
    Workload {
        probability: 0.8,
        max_client_count: 3,
        run_client: |client| run_producer(client).boxed_local(),
    },
    Workload {
        probability: 0.8,
        max_client_count: 3,
        run_client: |client| run_appender(client).boxed_local(),
    },
    Workload { probability: 0.8, max_client_count: 3, run_client: |client| run_reader(client).boxed_local() },
    Workload {
        probability: 0.7,
        max_client_count: 5,
        run_client: |client| run_tail_reader(client).boxed_local(),
    },
    Workload {
        probability: 0.5,
        max_client_count: 1,
        run_client: |client| lifecycle::run_lifecycle(client).boxed_local(),
    },
    Workload {
        probability: 0.2,
        max_client_count: 2,
        run_client: |client| run_fork_tree(client).boxed_local(),
    },
];

/// Adds streams of all kinds, and starts clients of a random subset of the workloads.
pub(crate) fn start_random_workloads(cluster: &Rc<Cluster>) {
    cluster.add_stream(Expiry::Retention, false);
    for _ in 1..cluster.settings.stream_count {
        let expiry = match draw_range(0..10) {
            0 => Expiry::IdleSeconds(draw_range(1..8)),
            1 => Expiry::At(get_true_time() + draw_range(2000..20_000)),
            _ => Expiry::Retention,
        };
        cluster.add_stream(expiry, draw_chance(0.5));
    }
    for workload in WORKLOADS.iter().filter(|workload| draw_chance(workload.probability)) {
        for _ in 0..draw_range(1..=workload.max_client_count) {
            cluster.spawn_client((workload.run_client)(Client::new(cluster)));
        }
    }
}

/// Starts an appender, and two tails and a reader for each node. The caller must add a stream before it waits.
pub(crate) fn start_readers(cluster: &Rc<Cluster>) {
    let client = Client::new(cluster);
    for _ in 0..cluster.settings.node_count {
        cluster.spawn_client(run_reader(client.clone()));
        (0..2).for_each(|_| cluster.spawn_client(run_tail_reader(client.clone())));
    }
    cluster.spawn_client(run_appender(client));
}

/// Adds streams that are never removed, and starts `client_count` clients of each workload that writes or reads.
pub(crate) fn start_steady_workloads(cluster: &Rc<Cluster>, client_count: usize) {
    (0..cluster.settings.stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    for _ in 0..client_count {
        let client = Client::new(cluster);
        cluster.spawn_client(run_appender(client.clone()));
        cluster.spawn_client(run_producer(client.clone()));
        cluster.spawn_client(run_reader(client.clone()));
        cluster.spawn_client(run_tail_reader(client));
    }
}
