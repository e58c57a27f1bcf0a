//! A writer would exhaust the hot budget early in a stall of ten minutes. Ordinary streams must outlast the stall.

use std::rc::Rc;
use std::time::Duration;

use tailwater_faulty_store::StoreState;
use tailwater_router::{RouteError, UnavailableCause};
use tailwater_types::{Expiry, Operation, Outcome, StreamError};
use tokio::time::sleep;

use crate::client::{Client, HOT_BUDGET_PATH, build_append, build_create};
use crate::cluster::Cluster;
use crate::faults::{inject_matching_faults, set_store_faults};
use crate::model::{REFUSAL, Stream};
use crate::random::{draw_chance, draw_option};
use crate::run_state::{get_path_count, verify};
use crate::settings::Settings;
use crate::workloads::append_record;

const STALL_DURATION: Duration = Duration::from_secs(600);
const HOT_BUDGET_BYTES: u64 = 32 << 20;
const ORDINARY_STREAM_COUNT: usize = 128;
/// At five records a second, the budget would last for about a third of the stall.
const RUNAWAY_RECORD_BYTES: usize = 32 << 10;
/// These move leaderships, whose counts of the backlogs are lost, and make followers lag.
const FAULT_NAMES: [&str; 4] = ["crash_node", "isolate_one_node", "pause_node", "reset_connections"];

pub(super) async fn run_runaway_writer() {
    let mut settings = Settings {
        node_count: draw_option(&[3, 3, 5]),
        group_count: draw_option(&[1, 6]),
        max_think_time: Duration::from_millis(400),
        max_fault_gap: Duration::from_secs(90),
        ..Settings::create_production_like()
    };
    settings.node.hot_budget_bytes = HOT_BUDGET_BYTES;
    let cluster = Cluster::bootstrap(settings).await;
    let add_streams =
        |count, is_mutable| (0..count).map(|_| cluster.add_stream(Expiry::Retention, is_mutable)).collect();
    let recreates_streams = draw_chance(0.5);
    let runaway_streams = add_streams(draw_option(&[1, 8, 48]), recreates_streams);
    cluster
        .spawn_client(run_ordinary_writer(Client::new(&cluster), add_streams(ORDINARY_STREAM_COUNT, false)));
    cluster.spawn_client(run_runaway(Client::new(&cluster), runaway_streams));

    let stall = set_store_faults(&cluster, StoreState { is_paused: true, ..StoreState::default() }, None);
    let is_allowed = |name: &str| FAULT_NAMES.iter().any(|suffix| name.ends_with(suffix));
    cluster.spawn_fault(inject_matching_faults(cluster.clone(), is_allowed));
    sleep(STALL_DURATION).await;
    let samples = cluster.list_serving_processes().into_iter().filter_map(|process| process.get_sample());
    let untiered_bytes = samples.map(|sample| sample.stats.store.untiered_bytes).max().unwrap_or(0);
    verify!(
        REFUSAL,
        get_path_count(HOT_BUDGET_PATH) > 0 && untiered_bytes >= HOT_BUDGET_BYTES / 2,
        "the runaway writer has had {} refusals, at {untiered_bytes} of {HOT_BUDGET_BYTES} untiered bytes",
        get_path_count(HOT_BUDGET_PATH)
    );
    drop(stall);
    cluster.verify_recovery().await;
}

/// Invariant: the hot budget refuses no append of these streams, which together need under 2% of it.
async fn run_ordinary_writer(client: Client, streams: Vec<Rc<Stream>>) {
    while client.wait_for_turn().await {
        let stream = draw_option(&streams);
        let is_refused = append_record(&client, &stream).await
            == Err(RouteError::Unavailable(UnavailableCause::HotBudgetExhausted));
        verify!(REFUSAL, !is_refused, "the hot budget has refused the ordinary stream {}", stream.name);
    }
}

async fn run_runaway(client: Client, streams: Vec<Rc<Stream>>) {
    while client.wait_for_turn().await {
        let stream = draw_option(&streams);
        let create_record = || stream.model.borrow_mut().create_record(RUNAWAY_RECORD_BYTES, None);
        let result = client.submit_write(&stream, build_append(create_record(), None, None)).await;
        if result == Ok(Outcome::Rejected(StreamError::NotFound)) {
            client.submit_write(&stream, build_create(stream.expiry, create_record())).await.ok();
        } else if stream.is_mutable && draw_chance(0.3) {
            client.submit_write(&stream, Operation::Delete).await.ok();
        }
    }
}
