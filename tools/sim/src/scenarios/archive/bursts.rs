//! Hundreds of requests for one archived stream with a large record share its lookup, and so continue in one turn.

use std::time::Duration;

use futures::future::join_all;
use tailwater_faulty_store::StoreState;
use tailwater_types::{Expiry, Operation, Outcome, ProducerTuple, ReadStart};

use super::{CHECK, start_archived_cluster, wait_until_archived};
use crate::client::{Client, build_append};
use crate::faults::set_store_faults;
use crate::model::Stream;
use crate::random::draw_option;
use crate::run_state::{count_path, verify};

/// This gives a record of about 8 KB.
const PRODUCER_COUNT: usize = 100;
const BURST_LENGTH: usize = 200;
/// It admits a burst only if nearly all of its entries lack the record.
const MAX_WAL_BATCH_BYTES: usize = 256 << 10;

#[derive(Debug, Clone, Copy)]
enum Burst {
    Reads,
    Appends,
    Mixed,
    /// Each write after the first finds a record whose deletion marker is in no checkpoint.
    Deletions,
}

/// Returns whether the request was answered.
async fn send_request(client: &Client, stream: &Stream, burst: Burst, index: usize) -> bool {
    let operation = match burst {
        Burst::Reads => None,
        Burst::Mixed if index.is_multiple_of(2) => None,
        Burst::Appends | Burst::Mixed => Some(build_append(client.create_record(stream, None), None, None)),
        Burst::Deletions => Some(Operation::Delete),
    };
    match operation {
        Some(operation) => client.submit_write(stream, operation).await.is_ok(),
        None => client.submit_read(stream, ReadStart::Tail, 1).await.is_ok(),
    }
}

/// No request is refused, and no node exceeds the WAL's limit on a batch.
pub(in crate::scenarios) async fn run_bursts() {
    let (client, streams) = start_archived_cluster(&[Expiry::IdleSeconds(120)], |node| {
        node.lifecycle.archive_cache_bytes = Some(0);
        node.tuning.max_wal_batch_bytes = Some(MAX_WAL_BATCH_BYTES);
    })
    .await;
    let (cluster, (stream, _)) = (&client.cluster, &streams[0]);
    for index in 0..PRODUCER_COUNT {
        let producer = Some(ProducerTuple { id: format!("{index:064}").into(), epoch: 0, sequence: 0 });
        let append = build_append(client.create_record(stream, producer.clone()), producer, None);
        let result = client.submit_write(stream, append).await;
        verify!(CHECK, matches!(result, Ok(Outcome::Appended(_))), "producer {index} got {result:?}");
    }
    wait_until_archived(cluster, 1).await;
    let latency = Duration::from_millis(500);
    let slow_store = set_store_faults(cluster, StoreState { latency, ..StoreState::default() }, None);
    let burst = draw_option(&[Burst::Reads, Burst::Appends, Burst::Mixed, Burst::Deletions]);
    let results = join_all((0..BURST_LENGTH).map(|index| send_request(&client, stream, burst, index))).await;
    let refusal_count = results.iter().filter(|is_answered| !**is_answered).count();
    verify!(CHECK, refusal_count == 0, "{refusal_count} requests of a burst of {burst:?} got no answer");
    count_path(match burst {
        Burst::Reads => "burst of reads",
        Burst::Appends | Burst::Mixed => "burst of appends",
        Burst::Deletions => "burst of deletions",
    });
    drop(slow_store);
    cluster.verify_recovery().await;
}
