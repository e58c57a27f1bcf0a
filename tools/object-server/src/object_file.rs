//! The file of one object: format version (u32), header length (u32), header, content.

use std::io::{self, ErrorKind};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tailwater_storage::DiskFile;

const FORMAT_VERSION: u32 = 1;
const PREFIX_BYTES: usize = 8;
const MAX_HEADER_BYTES: u32 = 4096;

/// A bucket and a key.
pub type ObjectName = (String, String);

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ObjectInfo {
    pub size: u64,
    /// XXH3-128 of the content, served as the ETag.
    pub content_hash: u128,
    pub modification_time: SystemTime,
}

pub fn encode_object(name: &ObjectName, info: &ObjectInfo, content: &[u8]) -> Vec<u8> {
    let header = postcard::to_stdvec(&(name, info)).expect("the header is serializable");
    [&FORMAT_VERSION.to_le_bytes(), &(header.len() as u32).to_le_bytes(), &header[..], content].concat()
}

/// Reads the header and checks the file's length against it.
pub fn read_header(file: &dyn DiskFile) -> io::Result<(ObjectName, ObjectInfo)> {
    let mut prefix = [[0; 4]; 2];
    file.read_exact_at(prefix.as_flattened_mut(), 0)?;
    let [version, header_bytes] = prefix.map(u32::from_le_bytes);
    if version != FORMAT_VERSION {
        let message = format!("format version is {version}; this build supports {FORMAT_VERSION}");
        return Err(io::Error::new(ErrorKind::Unsupported, message));
    }
    let mut header = vec![0; header_bytes.min(MAX_HEADER_BYTES) as usize];
    file.read_exact_at(&mut header, PREFIX_BYTES as u64)?;
    let (name, info): (ObjectName, ObjectInfo) =
        postcard::from_bytes(&header).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    if info.size.checked_add(PREFIX_BYTES as u64 + u64::from(header_bytes)) != Some(file.get_length()?) {
        return Err(io::Error::new(ErrorKind::InvalidData, "file length differs from the header"));
    }
    Ok((name, info))
}

/// Reads `range` of the content, which must lie within `info.size`.
pub fn read_content(
    file: &dyn DiskFile,
    info: &ObjectInfo,
    range: std::ops::Range<u64>,
) -> io::Result<Vec<u8>> {
    let content_offset = file.get_length()?.checked_sub(info.size).ok_or(ErrorKind::UnexpectedEof)?;
    let mut content = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut content, content_offset + range.start)?;
    Ok(content)
}
