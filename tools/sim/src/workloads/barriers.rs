//! Producers that name a barrier index. Each is abandoned at some time, and its successor sends a barrier.

use futures::future::join_all;
use tailwater_types::IncarnationCondition::{AtBarrier, Equals};
use tailwater_types::{BarrierIndex, Operation, Outcome, ProducerTuple, StreamError, StreamId};

use super::append_record;
use crate::client::{Client, build_append};
use crate::model::{BARRIER, Stream};
use crate::random::{draw_chance, draw_range, draw_seed};
use crate::run_state::{count_path, verify};

struct Producer<'a> {
    client: &'a Client,
    stream: &'a Stream,
    stream_id: StreamId,
    barrier_index: BarrierIndex,
    next_tuple: ProducerTuple,
    /// In ascending order of sequence number.
    pending_appends: Vec<Operation>,
}

pub(crate) async fn run_abandoned_producers(client: Client) {
    while client.wait_for_turn().await {
        let stream = client.cluster.draw_stream();
        append_record(&client, &stream).await.ok();
        let version = stream.model.borrow().floor.version;
        if !version.is_live() {
            continue;
        }
        let mut producer = Producer {
            client: &client,
            stream: &stream,
            stream_id: version.stream_id,
            barrier_index: BarrierIndex(0),
            next_tuple: ProducerTuple { id: format!("{:x}", draw_seed()).into(), epoch: 0, sequence: 0 },
            pending_appends: Vec::new(),
        };
        loop {
            producer.add_appends();
            if draw_chance(0.2) || !producer.send_appends().await || !client.wait_for_turn().await {
                break;
            }
        }
        producer.abandon_appends().await;
    }
}

impl Producer<'_> {
    fn add_appends(&mut self) {
        for _ in self.pending_appends.len()..draw_range(1..=3) {
            let tuple = Some(self.next_tuple.clone());
            self.pending_appends.push(build_append(
                self.client.create_record(self.stream, tuple.clone()),
                tuple,
                None,
            ));
            self.next_tuple.sequence += 1;
        }
    }

    /// Makes one attempt of each pending append, all at once. `None` stands for a refusal or an unknown outcome.
    async fn send_attempts(&self) -> Vec<Option<Outcome>> {
        let condition = Some(AtBarrier(self.stream_id, self.barrier_index));
        let attempts = self.pending_appends.iter().map(async |append| {
            self.client.submit_conditional_write(self.stream, append.clone(), condition).await.ok()
        });
        join_all(attempts).await
    }

    /// Returns false if the producer cannot continue.
    async fn send_appends(&mut self) -> bool {
        let outcomes = self.send_attempts().await;
        for (index, (append, outcome)) in
            std::mem::take(&mut self.pending_appends).into_iter().zip(outcomes).enumerate()
        {
            match outcome {
                Some(Outcome::Appended(_) | Outcome::Duplicate(_)) => continue,
                Some(Outcome::Rejected(StreamError::StaleBarrierIndex(barrier_index))) => {
                    count_path("barrier index adopted");
                    self.barrier_index = self.barrier_index.max(barrier_index);
                }
                Some(Outcome::Rejected(StreamError::SequenceGap { .. })) if index > 0 => {}
                Some(outcome) => {
                    verify!(
                        BARRIER,
                        !self.stream.is_permanent
                            || self.client.cluster.is_closed_by_recovery(&self.stream.name, &outcome),
                        "{}: a running producer got {outcome:?}",
                        self.stream.name
                    );
                    return false;
                }
                None => {}
            }
            self.pending_appends.push(append);
        }
        true
    }

    /// Sends the barrier beside the last attempts, and then copies of them. The model checks where they are stored.
    async fn abandon_appends(&self) {
        let barrier = Operation::Barrier(BarrierIndex(self.barrier_index.0 + 1));
        let barrier =
            self.client.submit_conditional_write(self.stream, barrier, Some(Equals(self.stream_id)));
        if draw_chance(0.5) {
            _ = futures::join!(self.send_attempts(), barrier);
        } else {
            _ = barrier.await;
        }
        while draw_chance(0.7) && self.client.wait_for_turn().await {
            let is_stale =
                |outcome| matches!(outcome, Some(Outcome::Rejected(StreamError::StaleBarrierIndex(_))));
            if self.send_attempts().await.into_iter().any(is_stale) {
                count_path("abandoned attempt excluded");
            }
        }
    }
}
