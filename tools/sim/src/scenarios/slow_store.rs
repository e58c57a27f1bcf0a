//! One client requests more history than a slow store can deliver, beside appends, hot reads and a second reader.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tailwater_faulty_store::StoreState;
use tailwater_router::{RouteError, UnavailableCause};
use tailwater_types::{ClientId, Expiry, OffsetToken, Outcome, ReadStart, RequestClass, RequestContext};
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::cluster::Cluster;
use crate::faults::set_store_faults;
use crate::model::{REFUSAL, Stream};
use crate::random::draw_option;
use crate::run_state::verify;
use crate::settings::Settings;
use crate::workloads::append_record;

const AVAILABILITY: &str = "availability";
const HISTORY_STREAM_COUNT: usize = 200;
const SLOW_LATENCY: Duration = Duration::from_millis(1200);
/// At [`SLOW_LATENCY`], three nodes can serve about 80 reads a second.
const MAX_CONCURRENT_GETS: usize = 32;
const FLOOD_INTERVAL: Duration = Duration::from_millis(2);
const SLOW_DURATION: Duration = Duration::from_secs(20);
/// After the store's recovery, no read is refused any more.
const RECOVERY_TIME: Duration = Duration::from_secs(3);
/// For an append and a read of its bytes together.
const MAX_HOT_LATENCY: Duration = Duration::from_millis(100);
const MAX_REFUSAL_LATENCY: Duration = Duration::from_millis(1200);

pub(super) async fn run_slow_store() {
    let mut settings = Settings::create_production_like();
    settings.node.tuning.tiering.max_concurrent_gets = MAX_CONCURRENT_GETS;
    let mut budgets = settings.node.get_budgets();
    // Every cold read needs a GET, and every append a row load.
    (budgets.object_cache_bytes, budgets.row_cache_bytes) = (0, 0);
    settings.node.tuning.budgets = Some(budgets);
    let cluster = Cluster::bootstrap(settings).await;
    let create_streams = async |stream_count| {
        let create_stream = async |_| {
            let stream = cluster.add_stream(Expiry::Retention, false);
            append_record(&Client::new(&cluster), &stream).await.expect("the cluster has no faults");
            stream
        };
        join_all((0..stream_count).map(&create_stream)).await
    };
    let (history, live_streams) = (create_streams(HISTORY_STREAM_COUNT).await, create_streams(50).await);
    sleep(10 * cluster.settings.node.flush_interval).await;

    let slow_store =
        set_store_faults(&cluster, StoreState { latency: SLOW_LATENCY, ..StoreState::default() }, None);
    let recovery_time = Instant::now() + SLOW_DURATION + RECOVERY_TIME;
    let end_time = recovery_time + RECOVERY_TIME;
    let end_fault = async {
        sleep(SLOW_DURATION).await;
        drop(slow_store);
    };
    let create_client = |client_id| Client {
        read_context: RequestContext::new(ClientId(client_id), RequestClass::InitialRead),
        ..Client::new(&cluster)
    };
    futures::join!(
        end_fault,
        flood_history(create_client(1), &history, recovery_time, end_time),
        probe_history(create_client(2), &history, end_time),
        probe_live_streams(create_client(1), &live_streams, end_time),
    );
    cluster.verify_recovery().await;
}

/// Sends reads at a fixed rate. Some must be refused, each of those promptly, and none after `recovery_time`.
async fn flood_history(client: Client, history: &[Rc<Stream>], recovery_time: Instant, end_time: Instant) {
    let refusal_count = Rc::new(Cell::new(0));
    while Instant::now() < end_time {
        let (reader, stream, refusal_count) = (client.clone(), draw_option(history), refusal_count.clone());
        client.cluster.spawn_client(async move {
            let start_time = Instant::now();
            let Err(error) = reader.submit_read(&stream, ReadStart::Beginning, u32::MAX).await else {
                return;
            };
            refusal_count.set(refusal_count.get() + 1);
            let is_expected = error == RouteError::Unavailable(UnavailableCause::ColdReadsOverloaded)
                && start_time.elapsed() < MAX_REFUSAL_LATENCY;
            verify!(REFUSAL, is_expected, "a cold read gave {error:?} after {:?}", start_time.elapsed());
            verify!(AVAILABILITY, start_time < recovery_time, "a cold read was refused on a healthy store");
        });
        sleep(FLOOD_INTERVAL).await;
    }
    verify!(REFUSAL, refusal_count.get() > 0, "the reads never exceeded the capacity of the store");
}

/// Reads one stream at a time. Most reads must succeed, although most of the other client's do not.
async fn probe_history(client: Client, history: &[Rc<Stream>], end_time: Instant) {
    let (mut slow_read_count, mut refusal_count) = (0, 0);
    while Instant::now() < end_time {
        let (stream, start_time) = (draw_option(history), Instant::now());
        match client.submit_read(&stream, ReadStart::Beginning, u32::MAX).await {
            Ok(_) => slow_read_count += usize::from(start_time.elapsed() >= SLOW_LATENCY),
            Err(_) => refusal_count += 1,
        }
    }
    verify!(
        AVAILABILITY,
        slow_read_count > 2 * refusal_count,
        "the second client had {slow_read_count} reads from the slow store and {refusal_count} refusals"
    );
}

async fn probe_live_streams(client: Client, streams: &[Rc<Stream>], end_time: Instant) {
    while Instant::now() < end_time && client.wait_for_turn().await {
        let (stream, start_time) = (draw_option(streams), Instant::now());
        let version = stream.model.borrow().floor.version;
        let start = ReadStart::At(OffsetToken { stream_id: version.stream_id, offset: version.tail_offset });
        let outcome = append_record(&client, &stream).await;
        let read_error = client.submit_read(&stream, start, u32::MAX).await.err();
        let latency = start_time.elapsed();
        let is_expected =
            matches!(outcome, Ok(Outcome::Appended(_))) && read_error.is_none() && latency < MAX_HOT_LATENCY;
        verify!(
            AVAILABILITY,
            is_expected,
            "append gave {outcome:?} and its read {read_error:?}, in {latency:?}"
        );
    }
}
