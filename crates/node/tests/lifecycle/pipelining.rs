//! A producer's appends that arrive out of order. All durations are simulated.

use std::time::Duration;

use futures::future::join_all;
use tailwater_types::*;
use tokio::time::sleep;

use crate::cluster::{Process, run_test};
use crate::failover::build_append;
use crate::{build_name, create_streams};

fn build_producer_append(sequence: u64) -> Operation {
    let Operation::Append(append) = build_append("x") else { unreachable!() };
    let producer = Some(ProducerTuple { id: "producer".into(), epoch: 0, sequence });
    Operation::Append(Append { producer, ..append })
}

async fn count_applied_entries(process: &Process) -> u64 {
    sleep(Duration::from_secs(1)).await;
    process.node.get_stats().await.shards.iter().map(|shard| shard.applied_entry_count).sum()
}

#[test]
fn replicate_reordered_appends_once() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        let router = processes[0].wait_for_router().await;
        let initial_count = count_applied_entries(&processes[0]).await;
        let writes =
            (0..200).rev().map(|sequence| router.write(build_name(0), build_producer_append(sequence)));
        let end_offset = build_name(0).as_str().len() as u64 + 200;
        for (index, result) in (0..).zip(join_all(writes).await) {
            assert!(
                matches!(&result, Ok(Outcome::Appended(ack)) if ack.end.offset == end_offset - index),
                "{result:?}"
            );
        }
        // Tiering adds a few entries.
        let entry_count = count_applied_entries(&processes[0]).await - initial_count;
        assert!((200..250).contains(&entry_count), "200 appends took {entry_count} log entries");

        let result = router.write(build_name(0), build_producer_append(201)).await;
        assert_eq!(result, Ok(Outcome::Rejected(Rejection::SequenceGap { expected_sequence: 200 })));
    });
}
