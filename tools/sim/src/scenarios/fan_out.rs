//! Each commit wakes 50,000 readers, some of which have stopped reading.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tailwater_router::RouterHandle;
use tailwater_types::{Expiry, ReadStart, Term};
use tokio::time::sleep;

use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::model::{FRESHNESS, Stream};
use crate::random::{draw_chance, sleep_up_to};
use crate::run_state::verify;
use crate::settings::Settings;
use crate::signal::wait_until;
use crate::workloads::{TailReader, append_record, retry_until_answered};

const READER_COUNT: usize = 50_000;
const APPEND_COUNT: usize = 40;
const STOPPED_READER_SHARE: f64 = 0.1;

#[derive(Default)]
struct Progress {
    opened_count: Cell<usize>,
    finished_count: Cell<usize>,
}

pub(super) async fn run_fan_out() {
    let mut settings = Settings { max_record_bytes: 16 << 10, ..Settings::create_production_like() };
    // Without deliberate transfers, every change of a term is an election.
    settings.node.tuning.planner.balances_leaders = false;
    let cluster = Cluster::bootstrap(settings).await;
    let (stream, client) = (cluster.add_stream(Expiry::Retention, false), Client::new(&cluster));
    let append = async || append_record(&client, &stream).await;
    retry_until_answered("availability", &stream, RECOVERY_TIMEOUT, append).await;
    // Leadership returns to the preferred nodes first.
    sleep(Duration::from_secs(6)).await;
    let terms = list_terms(&cluster);

    let progress = Rc::<Progress>::default();
    for _ in 0..READER_COUNT {
        let (process, router) = client.draw_router().expect("no fault is active");
        process.spawn(read_stream(cluster.clone(), router, stream.clone(), progress.clone()));
    }
    wait_for_readers("opened a tail", &progress.opened_count).await;
    for _ in 0..APPEND_COUNT {
        retry_until_answered("availability", &stream, Duration::from_secs(1), append).await;
        sleep_up_to(Duration::from_millis(200)).await;
    }
    cluster.clients_ended.raise();
    wait_for_readers("got every byte", &progress.finished_count).await;
    sleep(2 * cluster.settings.sample_interval).await;
    verify!(
        "no election",
        list_terms(&cluster) == terms,
        "terms changed from {terms:?} to {:?}",
        list_terms(&cluster)
    );
    cluster.verify_recovery().await;
}

fn list_terms(cluster: &Cluster) -> Vec<Term> {
    let samples = cluster.list_serving_processes().into_iter().filter_map(|process| process.get_sample());
    samples.flat_map(|sample| sample.groups.iter().map(|group| group.term).collect::<Vec<_>>()).collect()
}

async fn wait_for_readers(action: &str, count: &Cell<usize>) {
    let check_count = || {
        (count.get() == READER_COUNT).then_some(()).ok_or_else(|| format!("{} readers {action}", count.get()))
    };
    wait_until(FRESHNESS, RECOVERY_TIMEOUT, check_count).await;
}

/// A stopped reader reads nothing until all appends are done, and must then get every byte too.
async fn read_stream(cluster: Rc<Cluster>, router: RouterHandle, stream: Rc<Stream>, progress: Rc<Progress>) {
    sleep_up_to(Duration::from_secs(1)).await;
    let Some(mut reader) = TailReader::open(&router, &stream, ReadStart::Beginning).await else { return };
    progress.opened_count.set(progress.opened_count.get() + 1);
    let is_reading = !draw_chance(STOPPED_READER_SHARE);
    tokio::select! {
        biased;
        () = cluster.clients_ended.wait_until_raised() => {}
        () = async { while reader.read_item().await {} }, if is_reading => return,
    }
    if reader.catch_up().await {
        progress.finished_count.set(progress.finished_count.get() + 1);
    }
}
