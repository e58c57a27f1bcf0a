//! The layout of small files and objects: a magic, a version (u32), one encoded value, and a CRC32C of all that.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tailwater_types::codec::{self, compute_checksum};

/// Identifies one kind of file.
pub struct FileFormat {
    /// The first bytes.
    pub magic: [u8; 4],
    /// The only version that is accepted.
    pub version: u32,
    /// The error for a wrong checksum.
    pub corruption_message: &'static str,
}

impl FileFormat {
    /// Returns the content of a file that holds `value`.
    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let mut content = [self.magic, self.version.to_le_bytes()].concat();
        codec::encode_into(value, &mut content);
        content.extend(compute_checksum(&content).to_le_bytes());
        content
    }

    /// Returns the value in `content`, or why it cannot be used.
    pub fn decode<T: DeserializeOwned>(&self, content: &[u8]) -> Result<T, String> {
        let (version, body) = content
            .split_last_chunk()
            .filter(|(content, checksum)| compute_checksum(content).to_le_bytes() == **checksum)
            .and_then(|(content, _)| content.strip_prefix(&self.magic)?.split_first_chunk())
            .ok_or(self.corruption_message)?;
        let version = u32::from_le_bytes(*version);
        if version != self.version {
            return Err(format!(
                "it has format version {version}; this release supports version {}",
                self.version
            ));
        }
        codec::decode(body).map_err(|error| error.to_string())
    }
}
