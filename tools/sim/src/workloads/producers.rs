//! Idempotent producers: pipelined appends, new epochs, and retries of any earlier sequence number.

use std::rc::Rc;

use futures::future::join_all;
use tailwater_types::{Bytes, Operation, Outcome, ProducerTuple, StreamError};

use crate::client::{Client, build_append, build_create};
use crate::model::{IDEMPOTENCE, Stream};
use crate::random::{draw_chance, draw_magnitude, draw_option, draw_range, draw_seed};
use crate::run_state::{count_path, verify};

struct Producer {
    client: Client,
    stream: Rc<Stream>,
    /// The tuple of the next new append.
    next_tuple: ProducerTuple,
    /// In ascending order of sequence number.
    pending_appends: Vec<Operation>,
    acknowledged_appends: Vec<Operation>,
    /// The highest epoch with an acknowledged append.
    acknowledged_epoch: u64,
}

pub(crate) async fn run_producer(client: Client) {
    let mut producers = Vec::new();
    let (max_producer_count, max_window) = (draw_magnitude(1, 8) as usize, draw_option(&[1, 1, 3]));
    while client.wait_for_turn().await {
        let index = draw_range(0..max_producer_count).min(producers.len());
        if index == producers.len() {
            producers.push(Producer::new(client.clone()));
        }
        let producer = &mut producers[index];
        if !producer.acknowledged_appends.is_empty() && draw_chance(0.2) {
            producer.retry_old_append().await;
        } else if !producer.send_appends(max_window).await {
            producers.swap_remove(index);
        }
    }
}

impl Producer {
    fn new(client: Client) -> Self {
        let next_tuple = ProducerTuple { id: format!("{:x}", draw_seed()).into(), epoch: 0, sequence: 0 };
        let stream = client.cluster.draw_stream();
        Self {
            client,
            stream,
            next_tuple,
            pending_appends: Vec::new(),
            acknowledged_appends: Vec::new(),
            acknowledged_epoch: 0,
        }
    }

    /// Sends a window of appends at once, each through any node. Returns false if the producer cannot continue.
    async fn send_appends(&mut self, max_window: usize) -> bool {
        if draw_chance(0.02) {
            // As after a restart of the producer, the pending appends may or may not be stored.
            self.pending_appends.clear();
            (self.next_tuple.epoch, self.next_tuple.sequence) = (self.next_tuple.epoch + 1, 0);
        }
        let retry_count = self.pending_appends.len();
        for _ in retry_count..draw_range(1..=max_window) {
            let producer = Some(self.next_tuple.clone());
            let data = self.client.create_record(&self.stream, producer.clone());
            self.pending_appends.push(build_append(data, producer, None));
            self.next_tuple.sequence += 1;
        }
        let appends = std::mem::take(&mut self.pending_appends);
        let results =
            join_all(appends.iter().map(|append| self.client.submit_write(&self.stream, append.clone())))
                .await;
        for (index, (append, result)) in appends.into_iter().zip(results).enumerate() {
            verify!(
                IDEMPOTENCE,
                index < retry_count || !matches!(result, Ok(Outcome::Duplicate(_))),
                "{}: the first request with {:?} was answered as a duplicate",
                self.stream.name,
                append.get_producer()
            );
            match result {
                Ok(Outcome::Appended(_) | Outcome::Duplicate(_)) => {
                    self.acknowledged_epoch = self.next_tuple.epoch;
                    self.acknowledged_appends.push(append);
                    continue;
                }
                Ok(Outcome::Rejected(StreamError::NotFound)) => {
                    self.client
                        .submit_write(&self.stream, build_create(self.stream.expiry, Bytes::new()))
                        .await
                        .ok();
                }
                Ok(Outcome::Rejected(
                    StreamError::SequenceGap { .. } | StreamError::EpochMustStartAtZero,
                )) if index > 0 => {
                    count_path("append overtook its predecessor");
                }
                Ok(outcome) => {
                    let (name, producer) = (&self.stream.name, append.get_producer());
                    let is_expected = !self.stream.is_permanent
                        || self.client.cluster.is_closed_by_recovery(name, &outcome);
                    verify!(IDEMPOTENCE, is_expected, "{name}: {producer:?} gave {outcome:?}");
                    return false;
                }
                Err(_) => {}
            }
            self.pending_appends.push(append);
        }
        true
    }

    /// The model checks that a duplicate has the original's offset.
    async fn retry_old_append(&self) {
        let append = draw_option(&self.acknowledged_appends);
        let tuple = append.get_producer().expect("producers send tuples").clone();
        let Ok(outcome) = self.client.submit_write(&self.stream, append).await else { return };
        let is_expected = match outcome {
            Outcome::Duplicate(_) => {
                count_path("old sequence number retried");
                tuple.epoch == self.acknowledged_epoch
            }
            Outcome::Rejected(StreamError::StaleEpoch { current_epoch, .. }) => {
                count_path("producer fenced");
                (tuple.epoch + 1..=self.next_tuple.epoch).contains(&current_epoch)
            }
            _ => false,
        };
        let name = &self.stream.name;
        verify!(
            IDEMPOTENCE,
            is_expected || !self.stream.is_permanent,
            "{name}: retry of {tuple:?} gave {outcome:?}"
        );
    }
}
