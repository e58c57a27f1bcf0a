//! Tails that stay open through faults, fall behind, and must get every byte in the end.

use std::rc::Rc;
use std::task::Context;
use std::time::Duration;

use futures::future::poll_fn;
use tailwater_router::{RouterHandle, Tail, TailItem};
use tailwater_types::{ReadStart, StreamId, StreamOffset};
use tokio::time::{sleep, timeout};

use super::reads::draw_start;
use crate::client::{Client, check_error};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::host::get_true_time;
use crate::model::{FRESHNESS, Floor, Invocation, ORDER, PROTOCOL, Stream};
use crate::process::Process;
use crate::random::{draw_chance, draw_duration, draw_option};
use crate::run_state::{count_path, extend_trace, report_violation, verify};

pub(crate) async fn run_tail_reader(client: Client) {
    while client.wait_for_turn().await {
        let Some((process, router)) = client.draw_router() else { continue };
        process.run(follow_stream(client.cluster.clone(), process.clone(), router)).await;
    }
}

async fn follow_stream(cluster: Rc<Cluster>, process: Rc<Process>, router: RouterHandle) {
    let stream = cluster.draw_stream();
    let Some(mut reader) = TailReader::open(&router, &stream, draw_start(&stream)).await else { return };
    // A pause can follow another fault, and a hold covers only 25 s of both.
    reader.count_toward_ttl(process, Duration::ZERO);
    let lifetime = if draw_chance(0.3) { Duration::from_secs(3600) } else { draw_duration(50, 5000) };
    let stall_probability = draw_option(&[0.0, 0.0, 0.1]);
    let read_items = async {
        while reader.read_item().await {
            if draw_chance(stall_probability) {
                sleep(draw_duration(10, 3000)).await;
            }
        }
    };
    tokio::select! {
        biased;
        () = read_items => return,
        _ = cluster.clients_ended.sleep_unless_raised(lifetime) => {}
    }
    if cluster.clients_ended.is_raised() {
        reader.catch_up().await;
    }
}

/// A tail whose every item is checked.
pub(crate) struct TailReader {
    tail: Tail,
    stream: Rc<Stream>,
    stream_id: StreamId,
    invocation: Invocation,
    /// The latest floor of the tail's own incarnation.
    floor: Floor,
    next_offset: StreamOffset,
    /// The tail's process, and the part of its `paused_time` that does not shorten the tail for the TTL.
    counted_process: Option<(Rc<Process>, Duration)>,
}

impl TailReader {
    pub async fn open(router: &RouterHandle, stream: &Rc<Stream>, start: ReadStart) -> Option<Self> {
        let invocation = stream.model.borrow_mut().begin_request();
        let result = router
            .open_tail(stream.name.clone(), start)
            .await
            .inspect_err(|error| check_error(*error))
            .ok()?;
        let mut model = stream.model.borrow_mut();
        let tail =
            result.inspect_err(|rejection| model.check_read_rejection(&invocation, start, rejection)).ok()?;
        let (info, next_offset) = (tail.get_info(), tail.get_offset());
        tracing::debug!(name = %stream.name, ?start, %next_offset, ?info, "tail opened");
        model.observe_start(&invocation, start, &info, next_offset);
        let floor =
            if model.floor.version.stream_id == info.stream_id { model.floor } else { Floor::default() };
        Some(Self {
            tail,
            stream: stream.clone(),
            stream_id: info.stream_id,
            invocation,
            floor,
            next_offset,
            counted_process: None,
        })
    }

    pub fn get_next_offset(&self) -> StreamOffset {
        self.next_offset
    }

    /// Requires the stream to last for its TTL after this tail, less the pauses of `process` beyond `max_pause`.
    pub fn count_toward_ttl(&mut self, process: Rc<Process>, max_pause: Duration) {
        let max_paused_time = process.paused_time.get() + max_pause;
        self.counted_process = Some((process, max_paused_time));
    }

    fn record_open_time(&self) {
        let Some((process, max_paused_time)) = &self.counted_process else { return };
        let excess_ms = process.paused_time.get().saturating_sub(*max_paused_time).as_millis() as u64;
        self.stream.model.borrow().observe_read_time(self.stream_id, get_true_time() - excess_ms);
    }

    /// Waits for the next item. Returns false if the tail has ended. Cancelling it loses nothing.
    pub async fn read_item(&mut self) -> bool {
        let mut has_waited = false;
        let poll_item = |context: &mut Context<'_>| {
            let result = self.tail.poll_next(context);
            // An item that is ready at the first poll may have ended the tail earlier.
            has_waited |= result.is_pending();
            if has_waited {
                self.record_open_time();
            }
            result
        };
        let item = poll_fn(poll_item).await;
        let (name, mut model) = (&self.stream.name, self.stream.model.borrow_mut());
        match item {
            TailItem::Chunk(chunk) => {
                tracing::debug!(%name, %chunk.offset, byte_count = chunk.data.len(), "tail chunk");
                count_path("tail chunk");
                extend_trace(&chunk.get_end_offset().0.to_le_bytes());
                let is_empty = chunk.data.is_empty() && chunk.close_reason.is_none();
                verify!(
                    ORDER,
                    chunk.offset == self.next_offset && !is_empty,
                    "{name}: tail at {} got {chunk:?}",
                    self.next_offset
                );
                self.next_offset = chunk.get_end_offset();
                model.observe_chunk(&self.invocation, self.stream_id, &chunk);
                if model.floor.version.stream_id == self.stream_id {
                    self.floor = model.floor;
                }
                return chunk.close_reason.is_none();
            }
            TailItem::Deleted | TailItem::SoftDeleted => {
                count_path("tail ended by a removal");
                model.observe_removal(&self.floor);
            }
            TailItem::Trimmed => {
                count_path("tail ended by a trim");
                model.check_trim(self.stream_id, self.next_offset + 1);
            }
            TailItem::Failed(error) => check_error(error),
            _ => report_violation(PROTOCOL, format!("{name}: tail got {item:?}")),
        }
        false
    }

    /// Reads until the tail has everything that any client has seen. Returns false if it ends instead.
    pub async fn catch_up(&mut self) -> bool {
        let version = self.stream.model.borrow().floor.version;
        let must_end = version.stream_id > self.stream_id || version.is_deleted || version.is_closed;
        while must_end || self.next_offset < version.tail_offset {
            let result = timeout(RECOVERY_TIMEOUT, self.read_item()).await;
            verify!(
                FRESHNESS,
                result.is_ok(),
                "{}: tail is stuck at {} of {version:?}",
                self.stream.name,
                self.next_offset
            );
            if result != Ok(true) {
                return false;
            }
        }
        count_path("tail caught up");
        true
    }
}
