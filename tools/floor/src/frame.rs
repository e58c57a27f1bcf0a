//! The only message: a header of eight 32-bit words and a time, all little-endian, and a payload.

use anyhow::Context;

pub const HEADER_BYTES: usize = 40;
/// The mean size of an append at the peak.
pub const PAYLOAD_BYTES: usize = 300;

/// The discriminant is the header's first word.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// From a client to the entry node, and from there to the leader.
    Submit,
    /// From the leader to a follower.
    Entry,
    /// From a follower to the leader.
    Acknowledgement,
    /// From the entry node to the client.
    Delivery,
    /// From the leader to the entry node.
    CommitNotice,
}

#[derive(Clone, Copy)]
pub struct Frame {
    pub kind: Kind,
    pub payload_bytes: usize,
    pub client: u32,
    /// The replica to which the client has sent the append.
    pub entry_node: u32,
    /// The leader, and then the followers.
    pub replicas: [u32; 3],
    /// The leader's number of the append.
    pub id: u32,
    pub scheduled_time_us: u64,
}

impl Frame {
    pub fn encode(&self, output: &mut Vec<u8>) {
        let [leader, first, second] = self.replicas;
        let (kind, payload_bytes) = (self.kind as u32, self.payload_bytes as u32);
        for word in [kind, payload_bytes, self.client, self.entry_node, leader, first, second, self.id] {
            output.extend(word.to_le_bytes());
        }
        output.extend(self.scheduled_time_us.to_le_bytes());
        output.resize(output.len() + self.payload_bytes, b'x');
    }

    /// Removes one frame from the start of `input`. Returns `None` if that frame is incomplete.
    pub fn decode(input: &mut &[u8]) -> anyhow::Result<Option<Self>> {
        let Some((header, rest)) = input.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let get_word = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]);
        let kinds = [Kind::Submit, Kind::Entry, Kind::Acknowledgement, Kind::Delivery, Kind::CommitNotice];
        let frame = Self {
            kind: *kinds
                .get(get_word(0) as usize)
                .with_context(|| format!("unknown frame kind {}", get_word(0)))?,
            payload_bytes: get_word(1) as usize,
            client: get_word(2),
            entry_node: get_word(3),
            replicas: [4, 5, 6].map(get_word),
            id: get_word(7),
            scheduled_time_us: u64::from_le_bytes(header.as_chunks().0[4]),
        };
        let Some(rest) = rest.get(frame.payload_bytes..) else { return Ok(None) };
        *input = rest;
        Ok(Some(frame))
    }
}
