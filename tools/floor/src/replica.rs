//! What a node sends in response to each frame.

use std::collections::HashSet;

use crate::frame::{Frame, Kind, PAYLOAD_BYTES};
use crate::phase::Phase;

pub struct Replica {
    index: u32,
    node_count: u32,
    next_id: u32,
    /// The appends that this leader must report after their first acknowledgement.
    uncommitted_ids: HashSet<u32>,
    /// The entries that the caller must sync before it sends any output.
    pub unsynced_count: usize,
}

impl Replica {
    pub fn new(index: usize, node_count: usize) -> Self {
        let (index, node_count) = (index as u32, node_count as u32);
        Self { index, node_count, next_id: 0, uncommitted_ids: HashSet::new(), unsynced_count: 0 }
    }

    /// Passes each resulting frame to `send`, with the process index of its destination.
    pub fn handle_frame(
        &mut self,
        mut frame: Frame,
        phase: &Phase,
        mut send: impl FnMut(usize, Frame) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let [leader, followers @ ..] = frame.replicas;
        let (client, is_entry_node) = (self.node_count + frame.client, frame.entry_node == self.index);
        if frame.kind == Kind::Submit && leader == self.index {
            (frame.id, self.next_id) = (self.next_id, self.next_id.wrapping_add(1));
        }
        let mut send_as =
            |kind, peer: u32, payload_bytes| send(peer as usize, Frame { kind, payload_bytes, ..frame });
        match frame.kind {
            Kind::Submit if leader != self.index => send_as(Kind::Submit, leader, PAYLOAD_BYTES)?,
            Kind::Submit => {
                self.unsynced_count += 1;
                for follower in followers {
                    // The entry node already has the payload.
                    send_as(
                        Kind::Entry,
                        follower,
                        if follower == frame.entry_node { 0 } else { PAYLOAD_BYTES },
                    )?;
                }
                if is_entry_node || !phase.grants_commits {
                    self.uncommitted_ids.insert(frame.id);
                }
            }
            Kind::Entry => {
                self.unsynced_count += 1;
                send_as(Kind::Acknowledgement, leader, 0)?;
                if is_entry_node && phase.grants_commits {
                    send_as(Kind::Delivery, client, PAYLOAD_BYTES)?;
                }
            }
            Kind::Acknowledgement if !self.uncommitted_ids.remove(&frame.id) => {}
            Kind::Acknowledgement if !is_entry_node => send_as(Kind::CommitNotice, frame.entry_node, 0)?,
            Kind::Acknowledgement | Kind::CommitNotice => send_as(Kind::Delivery, client, PAYLOAD_BYTES)?,
            Kind::Delivery => anyhow::bail!("node {} has received a delivery", self.index),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::phase::parse_phases;

    /// Returns the number of hops before each delivery of one append, whose leader is node 0.
    fn count_delivery_hops(phase_text: &str, entry_node: u32) -> Vec<usize> {
        let phase = &parse_phases(phase_text, 3).unwrap()[0];
        let mut replicas = [0, 1, 2].map(|index| Replica::new(index, 3));
        let (kind, payload_bytes) = (Kind::Submit, PAYLOAD_BYTES);
        let submission = Frame {
            kind,
            payload_bytes,
            client: 0,
            entry_node,
            replicas: [0, 1, 2],
            id: 0,
            scheduled_time_us: 7,
        };
        let (mut sent_frames, mut hop_counts) = (vec![(entry_node as usize, submission)], Vec::new());
        for hop_count in 1..10 {
            for (peer, frame) in std::mem::take(&mut sent_frames) {
                let mut bytes = Vec::new();
                frame.encode(&mut bytes);
                assert!(Frame::decode(&mut &bytes[..bytes.len() - 1]).unwrap().is_none());
                let frame = Frame::decode(&mut &bytes[..]).unwrap().unwrap();
                let Some(replica) = replicas.get_mut(peer) else {
                    assert_eq!((peer, frame.kind, frame.scheduled_time_us), (3, Kind::Delivery, 7));
                    hop_counts.push(hop_count);
                    continue;
                };
                let send = |peer, frame| {
                    sent_frames.push((peer, frame));
                    Ok(())
                };
                replica.handle_frame(frame, phase, send).unwrap();
            }
        }
        assert_eq!(replicas.map(|replica| replica.unsynced_count), [1; 3]);
        hop_counts
    }

    #[test]
    fn sync_each_append_three_times_and_deliver_it_once() {
        assert_eq!(count_delivery_hops("local=0", 0), [4]);
        assert_eq!(count_delivery_hops("local=1", 1), [4]);
        assert_eq!(count_delivery_hops("local=1 grants=0", 1), [6]);
    }
}
