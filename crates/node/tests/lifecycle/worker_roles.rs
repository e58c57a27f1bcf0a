//! Nodes on which one worker owns the groups, and the other serves the clients.

use std::collections::BTreeSet;
use std::time::Duration;

use tailwater_node::{Budgets, MessageDispatcher, WorkerLayout};
use tailwater_types::{DelayProbe, Message, NodeId, Operation, RunId, StreamName};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::run_test;
use crate::{check_streams, create_streams};

/// A peer's timers must wait for the reports of the worker without groups, but its failure detector must not.
#[test]
fn send_heartbeats_from_shards_and_answer_delay_probes_from_all_workers() {
    run_test(async |mut launcher| {
        launcher.shard_count = Some(1);
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..8).await;
        *launcher.network.recorded_messages.lock() = Some(Vec::new());
        let probe = DelayProbe { run_id: RunId(2), worker: 0, time_ms: 0 };
        let mut dispatcher = MessageDispatcher::new(processes[0].node.get_mailboxes().clone(), 0);
        dispatcher.dispatch_message(NodeId(2), Message::DelayProbe(probe), 0);
        dispatcher.flush_batches();
        sleep(Duration::from_secs(1)).await;

        let (mut heartbeats, mut answers) = (BTreeSet::new(), BTreeSet::new());
        for message in launcher.network.recorded_messages.lock().take().unwrap() {
            match message {
                Message::Heartbeat(heartbeat) => {
                    heartbeats.insert((heartbeat.worker, heartbeat.worker_count))
                }
                Message::DelayProbeAnswer(answer) => answers.insert((answer.worker, answer.worker_count)),
                _ => false,
            };
        }
        assert_eq!(heartbeats, [(0, 1)].into());
        assert_eq!(answers, [(0, 2), (1, 2)].into());
    });
}

#[test]
fn include_pause_in_the_first_answers_to_delay_probes() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..8).await;
        *launcher.network.recorded_messages.lock() = Some(Vec::new());
        let probe = DelayProbe { run_id: RunId(2), worker: 0, time_ms: 0 };
        let mut dispatcher = MessageDispatcher::new(processes[0].node.get_mailboxes().clone(), 0);
        dispatcher.dispatch_message(NodeId(2), Message::DelayProbe(probe), 0);
        dispatcher.flush_batches();
        tokio::time::advance(Duration::from_secs(7)).await;
        sleep(Duration::from_millis(100)).await;

        let messages = launcher.network.recorded_messages.lock().take().unwrap();
        let wait_seconds = messages.into_iter().filter_map(|message| match message {
            Message::DelayProbeAnswer(answer) => Some(answer.unnamed_wait_ms / 1000),
            _ => None,
        });
        assert_eq!(wait_seconds.collect::<Vec<_>>(), [7, 7]);
    });
}

#[test]
fn announce_clean_stop_to_each_peer() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..8).await;
        *launcher.network.recorded_messages.lock() = Some(Vec::new());
        processes[0].node.record_clean_stop(launcher.store_url, None).await;
        let messages = launcher.network.recorded_messages.lock().take().unwrap();
        assert_eq!(messages.iter().filter(|message| matches!(message, Message::StopNotice(_))).count(), 2);
    });
}

#[test]
fn eject_node_whose_worker_for_clients_is_starved() {
    run_test(async |mut launcher| {
        launcher.shard_count = Some(1);
        let (_machines, processes) = launcher.create_cluster().await;
        for process in &processes {
            let router = process.wait_for_router().await;
            spawn_local(async move {
                for index in 0.. {
                    let name = StreamName::parse(&format!("load/{index}")).unwrap();
                    spawn_local(router.submit_write(name, Operation::Delete));
                    sleep(Duration::from_millis(10)).await;
                }
            });
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!(processes[2].node.find_unready_cause().await, None);
        launcher.add_faults(|faults| faults.starved_nodes.extend([3]));
        sleep(Duration::from_secs(5)).await;
        let cause = processes[2].node.find_unready_cause().await;
        assert!(cause.as_ref().is_some_and(|cause| cause.contains("slower")), "{cause:?}");
        assert_eq!(processes[0].node.find_unready_cause().await, None);
    });
}

#[test]
fn split_roles_in_cluster_of_nine_nodes_and_keep_total_budgets() {
    run_test(async |mut launcher| {
        (launcher.seed_count, launcher.memory_budget_bytes) = (9, 8 << 30);
        let processes: Vec<_> =
            (1..=9).map(|id| launcher.start_node(id, &Default::default()).unwrap()).collect();
        let node = &processes[0].node;
        node.initialize_cluster(8, None).await.unwrap();
        create_streams(&processes[0], 0..8).await;
        check_streams(&processes[8], 8).await;
        assert_eq!(node.get_layout(), WorkerLayout { worker_count: 2, shard_count: 1 });

        let list_role_budgets = |budgets: Budgets| {
            let Budgets { stored_read_bytes, row_cache_bytes, log_bytes, unsaved_bytes, .. } = budgets;
            [stored_read_bytes, row_cache_bytes, log_bytes, unsaved_bytes, budgets.http_body_bytes]
        };
        let (split, symmetric) = (node.get_budgets(), node.get_config().get_budgets());
        assert_eq!(list_role_budgets(split), list_role_budgets(symmetric).map(|bytes| 2 * bytes));
        assert_eq!(split.router_bytes + split.task_router_bytes, 2 * symmetric.router_bytes);
        assert_eq!(split.send_queue_bytes, symmetric.send_queue_bytes);
    });
}

#[test]
fn end_handover_of_tails_at_its_deadline_while_workers_hang() {
    run_test(async |mut launcher| {
        let (_machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(5)).await;
        launcher.add_faults(|faults| faults.paused_nodes.extend([1]));
        let handover = processes[0].node.hand_over_tails(Instant::now() + Duration::from_secs(8));
        assert!(timeout(Duration::from_secs(9), handover).await.is_ok());
    });
}
