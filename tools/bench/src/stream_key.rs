//! The identity of a stream, from which its name and its content are derived.

use serde::{Deserialize, Serialize};
use tailwater_types::{PartitionDelimiter, hash_stream_name};

use crate::content::mix_seed;

/// What a stream is for. The value is a letter of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(u8)]
pub enum StreamKind {
    Chat = b'c',
    /// One of `--streams`.
    Population = b'p',
    Idle = b'i',
    Viral = b'v',
    Shared = b's',
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamKey {
    /// The run that created the stream.
    pub run_id: u32,
    pub kind: StreamKind,
    pub number: u64,
}

impl StreamKey {
    pub fn get_seed(self) -> u64 {
        mix_seed(u64::from(self.run_id) << 8 | self.kind as u64, self.number)
    }

    /// Returns the hash that determines the stream's group.
    pub fn hash_name(self, delimiter: Option<PartitionDelimiter>) -> u64 {
        let mut name = Vec::with_capacity(40);
        self.write_name(&mut name);
        hash_stream_name(&String::from_utf8_lossy(&name), delimiter)
    }

    /// Writes `<kind>-<random UUID>`, which compresses and sorts like the names of real conversations.
    pub fn write_name(self, output: &mut Vec<u8>) {
        let halves = [self.get_seed(), mix_seed(self.get_seed(), self.number)].map(u64::to_be_bytes);
        let bytes = halves.as_flattened();
        output.push(self.kind as u8);
        for field in [0..4, 4..6, 6..8, 8..10, 10..16] {
            output.push(b'-');
            write_hexadecimal(&bytes[field], output);
        }
    }
}

impl std::fmt::Display for StreamKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let mut name = Vec::new();
        self.write_name(&mut name);
        formatter.write_str(&String::from_utf8_lossy(&name))
    }
}

pub fn write_hexadecimal(bytes: &[u8], output: &mut Vec<u8>) {
    let get_digit = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
    output.extend(bytes.iter().flat_map(|byte| [get_digit(byte >> 4), get_digit(byte & 0xf)]));
}
