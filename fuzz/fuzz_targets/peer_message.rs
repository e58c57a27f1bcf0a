//! Peer messages and control requests, delivered to a node of a running cluster.

#![no_main]

#[allow(dead_code)]
#[path = "../../crates/node/tests/lifecycle/cluster.rs"]
mod cluster;

use std::time::Duration;

use tailwater_fuzz::Input;
use tailwater_node::MessageDispatcher;
use tailwater_types::*;
use tokio::time::{sleep, timeout};

async fn create_streams(process: &cluster::Process) {
    let router = process.wait_for_router().await;
    for name in ["s0", "s1"].map(|name| StreamName::parse(name).unwrap()) {
        let (content_type, expiry, data) = ("text/plain".into(), Expiry::Retention, "abc".into());
        let create = Create { content_type, expiry, data, close: None, writer_timeout_seconds: None };
        router.submit_write(name.clone(), Operation::Create(create)).await.unwrap();
        let mut tail = router.open_tail(name, ReadStart::Beginning).await.unwrap().unwrap();
        tokio::task::spawn_local(async move {
            while matches!(
                std::future::poll_fn(|context| tail.poll_next(context)).await,
                tailwater_router::TailItem::Chunk(chunk) if chunk.close_reason.is_none()
            ) {}
        });
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    cluster::run_test(async |mut launcher| {
        launcher.worker_count = 1;
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0]).await;
        let node = &processes[0].node;
        let mut input = Input(bytes);
        while !input.0.is_empty() {
            let step = input.take_byte();
            if step % 16 == 0 {
                let request: Bytes = input.take_value().unwrap_or_default();
                timeout(Duration::from_millis(1), node.handle_control_request(&request)).await.ok();
            } else if let Some(message) = input.take_value::<Message>() {
                let mut dispatcher = MessageDispatcher::new(node.get_mailboxes().clone(), 0);
                dispatcher.dispatch_message(NodeId(2 + u32::from(step % 2)), message, 0);
                dispatcher.flush_batches();
                sleep(Duration::from_millis(u64::from(step / 64))).await;
            }
        }
        // The last byte decides whether checkpoints and uploads follow, which take most of the time.
        sleep(Duration::from_millis(if bytes.last().is_some_and(|byte| byte % 8 == 0) { 4000 } else { 100 }))
            .await;
        assert!(processes.iter().all(|process| !process.task.is_finished()), "a node has stopped");
    });
});
