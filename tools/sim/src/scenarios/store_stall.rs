//! The store slows down and then stalls, while a follower lags.

use std::rc::Rc;
use std::time::Duration;

use tailwater_faulty_store::StoreState;
use tailwater_router::{RouteError, UnavailableCause};
use tailwater_types::{Expiry, NodeId, OffsetToken, Outcome, ReadStart};
use tokio::time::{Instant, sleep};

use crate::client::{Client, HOT_BUDGET_PATH};
use crate::cluster::Cluster;
use crate::faults::set_store_faults;
use crate::model::{REFUSAL, Stream};
use crate::run_state::{get_path_count, verify};
use crate::settings::Settings;
use crate::workloads::{TailReader, append_record, run_appender, run_producer};

const LAGGING_NODE: NodeId = NodeId(3);
const CLIENTS_PER_WORKLOAD: usize = 8;
/// The hot budget lasts for about half of the stall. In the long stall it exceeds the memory budget.
const HOT_BUDGET_BYTES_PER_SECOND: u64 = 200 << 10;
/// Bytes count against the hot budget only once a checkpoint has saved them.
const MAX_OVERSHOOT_BYTES: u64 = 4 << 20;

pub(super) async fn run_store_stall(stall_duration: Duration) {
    let mut settings =
        Settings { max_record_bytes: 16 << 10, max_worker_count: 1, ..Settings::create_production_like() };
    settings.node.memory_budget_bytes = 64 << 20;
    settings.node.hot_budget_bytes = HOT_BUDGET_BYTES_PER_SECOND * stall_duration.as_secs();
    let cluster = Cluster::bootstrap(settings).await;
    (0..cluster.settings.stream_count).for_each(|_| drop(cluster.add_stream(Expiry::Retention, false)));
    let process = cluster.list_serving_processes().swap_remove(0);
    let client = Client { process: Some(process.clone()), ..Client::new(&cluster) };
    for _ in 0..CLIENTS_PER_WORKLOAD {
        cluster.spawn_client(run_appender(client.clone()));
        cluster.spawn_client(run_producer(client.clone()));
    }
    let slow =
        StoreState { slow_probability: 1.0, extra_delay: Duration::from_secs(5), ..StoreState::default() };
    let slow_store = set_store_faults(&cluster, slow, None);
    sleep(Duration::from_secs(10)).await;
    drop(slow_store);

    let stalled_store =
        set_store_faults(&cluster, StoreState { is_paused: true, ..StoreState::default() }, None);
    let isolation = cluster.isolate_node(LAGGING_NODE);
    sleep(Duration::from_secs(3)).await;
    let stall_end = Instant::now() + stall_duration;
    let probe_task = process.run(probe_hot_path(client, cluster.draw_stream(), stall_end));
    // The follower returns during the stall, so it must catch up without the store.
    let end_isolation = async {
        sleep(stall_duration * 3 / 4).await;
        drop(isolation);
    };
    futures::join!(probe_task, end_isolation);
    verify!(REFUSAL, get_path_count(HOT_BUDGET_PATH) > 0, "the hot budget was never exhausted");
    verify_follower_caught_up(&cluster);
    drop(stalled_store);
    cluster.verify_recovery().await;
}

/// Checks once a second that appends work up to the hot budget, and that hot reads and tails always do.
async fn probe_hot_path(client: Client, stream: Rc<Stream>, end_time: Instant) {
    let (_, router) = client.draw_router().expect("the client has a process");
    let mut tail =
        TailReader::open(&router, &stream, ReadStart::Tail).await.expect("tails open during a stall");
    let version = stream.model.borrow().floor.version;
    let hot_start = ReadStart::At(OffsetToken { stream_id: version.stream_id, offset: version.tail_offset });
    let budget_bytes = client.cluster.settings.node.hot_budget_bytes;
    while Instant::now() < end_time {
        let result = append_record(&client, &stream).await;
        sleep(Duration::from_secs(1)).await;
        let samples =
            client.cluster.list_serving_processes().into_iter().filter_map(|process| process.get_sample());
        let untiered_bytes = samples.map(|sample| sample.stats.store.untiered_bytes).max().unwrap_or(0);
        let is_expected = match result {
            Ok(Outcome::Appended(_)) => untiered_bytes <= budget_bytes + MAX_OVERSHOOT_BYTES,
            Err(RouteError::Unavailable(UnavailableCause::HotBudgetExhausted)) => {
                untiered_bytes >= budget_bytes
            }
            _ => false,
        };
        verify!(
            REFUSAL,
            is_expected,
            "append gave {result:?} at {untiered_bytes} of {budget_bytes} untiered bytes"
        );
        let read_error = client.submit_read(&stream, hot_start, 4096).await.err();
        verify!("availability", read_error.is_none(), "hot read gave {read_error:?}");
        verify!("availability", tail.catch_up().await, "the tail ended during the stall");
    }
}

fn verify_follower_caught_up(cluster: &Cluster) {
    let sample =
        cluster.find_machine(LAGGING_NODE).and_then(|machine| machine.get_serving_process()?.get_sample());
    let untiered_bytes = sample.map_or(0, |sample| sample.stats.store.untiered_bytes);
    let is_caught_up = untiered_bytes >= cluster.settings.node.hot_budget_bytes * 9 / 10;
    verify!(
        "recovery",
        is_caught_up,
        "the follower holds only {untiered_bytes} untiered bytes after the stall"
    );
}
