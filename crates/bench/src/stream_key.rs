//! The identity of a stream, from which its name and its content are derived.

use serde::{Deserialize, Serialize};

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

    /// Writes `bench-<run ID>-<kind><number>`, which is as long as a UUID with a short prefix.
    pub fn write_name(self, output: &mut Vec<u8>) {
        output.extend_from_slice(b"bench-");
        write_hexadecimal(&self.run_id.to_be_bytes(), output);
        output.extend_from_slice(&[b'-', self.kind as u8]);
        write_hexadecimal(&self.number.to_be_bytes(), output);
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
