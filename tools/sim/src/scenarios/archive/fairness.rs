//! One client's lookups and listings exceed what a slow store delivers, beside other requests for archived streams.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tailwater_faulty_store::StoreState;
use tailwater_types::{ClientId, Expiry, ReadStart, RequestClass, RequestContext};
use tokio::time::{Instant, sleep};

use super::{CHECK, start_archived_cluster};
use crate::client::Client;
use crate::faults::set_store_faults;
use crate::random::draw_option;
use crate::run_state::verify;
use crate::workloads::append_record;

const STREAM_COUNT: usize = 300;
/// Each probe has streams of its own, so that it shares no lookup with the flood.
const PROBED_STREAM_COUNT: usize = 10;
const STORE_LATENCY: Duration = Duration::from_millis(400);
/// The leader then completes about 40 lookups a second.
const MAX_CONCURRENT_GETS: usize = 16;
const FLOOD_INTERVAL: Duration = Duration::from_millis(2);

/// A second reader, a writer and an inspection of a local stream must not be refused.
pub(in crate::scenarios) async fn run_lookup_flood() {
    let (client, streams) = start_archived_cluster(&[Expiry::Retention; STREAM_COUNT], |node| {
        node.lifecycle.archive_cache_bytes = Some(0);
        node.tuning.tiering.max_concurrent_gets = MAX_CONCURRENT_GETS;
        node.tuning.tiering.archive.layout.block_bytes = 1;
        node.tuning.tiering.archive.table_bytes = 1 << 20;
    })
    .await;
    let (cluster, (probed_streams, flooded_streams)) =
        (&client.cluster, streams.split_at(2 * PROBED_STREAM_COUNT));
    let slow_store =
        set_store_faults(cluster, StoreState { latency: STORE_LATENCY, ..StoreState::default() }, None);
    let create_reader = |client_id| Client {
        read_context: RequestContext::new(ClientId(client_id), RequestClass::InitialRead),
        ..client.clone()
    };
    let (refusal_count, end_time) = (Rc::new(Cell::new(0)), Instant::now() + Duration::from_secs(30));
    let flood = async {
        for request_index in (0..).take_while(|_| Instant::now() < end_time) {
            let (reader, (stream, _), refusal_count) =
                (create_reader(2), draw_option(flooded_streams), refusal_count.clone());
            cluster.spawn_client(async move {
                if request_index % 16 == 0 {
                    let (_, router) = reader.draw_router().expect("a node serves");
                    router.list_streams("".into(), Some(stream.name.clone()), 1000, false).await.ok();
                } else if reader.submit_read(&stream, ReadStart::Tail, 0).await.is_err() {
                    refusal_count.update(|count| count + 1);
                }
            });
            sleep(FLOOD_INTERVAL).await;
        }
    };
    let probe = async {
        sleep(Duration::from_secs(3)).await;
        for [(read_stream, _), (written_stream, _)] in probed_streams.as_chunks().0 {
            let read_error = create_reader(3).submit_read(read_stream, ReadStart::Tail, 0).await.err();
            let write_error = append_record(&client, written_stream).await.err();
            let (_, router) = client.draw_router().expect("a node serves");
            let query_error = router.inspect_stream(&written_stream.name).await.err();
            let errors = (read_error, write_error, query_error);
            verify!(
                CHECK,
                matches!(errors, (None, None, None)),
                "a read, a write and a query gave {errors:?}"
            );
        }
        verify!(CHECK, Instant::now() < end_time, "the probes outlasted the flood");
    };
    futures::join!(flood, probe);
    verify!(CHECK, refusal_count.get() > 0, "the lookups never exceeded the capacity of the store");
    drop(slow_store);
    cluster.verify_recovery().await;
}
