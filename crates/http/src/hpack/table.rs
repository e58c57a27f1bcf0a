//! The static and dynamic tables. Indexes are those on the wire.

use std::collections::VecDeque;

use crate::fields::FIELD_OVERHEAD_BYTES;

/// The default of `SETTINGS_HEADER_TABLE_SIZE`. No table here is larger.
pub const DEFAULT_TABLE_BYTES: usize = 4096;
const FIRST_DYNAMIC_INDEX: usize = STATIC_TABLE.len() + 1;

#[rustfmt::skip]
pub static STATIC_TABLE: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"), (":path", "/index.html"),
    (":scheme", "http"), (":scheme", "https"), (":status", "200"), (":status", "204"), (":status", "206"),
    (":status", "304"), (":status", "400"), (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""), ("accept", ""),
    ("access-control-allow-origin", ""), ("age", ""), ("allow", ""), ("authorization", ""),
    ("cache-control", ""), ("content-disposition", ""), ("content-encoding", ""), ("content-language", ""),
    ("content-length", ""), ("content-location", ""), ("content-range", ""), ("content-type", ""),
    ("cookie", ""), ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""), ("max-forwards", ""),
    ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""), ("referer", ""), ("refresh", ""),
    ("retry-after", ""), ("server", ""), ("set-cookie", ""), ("strict-transport-security", ""),
    ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""), ("via", ""), ("www-authenticate", ""),
];

pub fn find_static_index(predicate: impl Fn(&(&str, &str)) -> bool) -> Option<usize> {
    STATIC_TABLE.iter().position(predicate).map(|index| index + 1)
}

/// Entries with their sizes, newest first.
pub struct DynamicTable<T> {
    entries: VecDeque<(T, usize)>,
    used_bytes: usize,
    capacity_bytes: usize,
}

impl<T> Default for DynamicTable<T> {
    fn default() -> Self {
        Self { entries: VecDeque::new(), used_bytes: 0, capacity_bytes: DEFAULT_TABLE_BYTES }
    }
}

impl<T> DynamicTable<T> {
    pub fn insert_entry(&mut self, entry: T, field_bytes: usize) {
        self.entries.push_front((entry, field_bytes + FIELD_OVERHEAD_BYTES));
        self.used_bytes += field_bytes + FIELD_OVERHEAD_BYTES;
        self.set_capacity(self.capacity_bytes);
    }

    pub fn set_capacity(&mut self, capacity_bytes: usize) {
        self.capacity_bytes = capacity_bytes;
        while self.used_bytes > capacity_bytes
            && let Some((_, entry_bytes)) = self.entries.pop_back()
        {
            self.used_bytes -= entry_bytes;
        }
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity_bytes
    }

    /// Returns whether a field can be inserted without an eviction.
    pub fn has_capacity(&self, field_bytes: usize) -> bool {
        self.used_bytes + field_bytes + FIELD_OVERHEAD_BYTES <= self.capacity_bytes
    }

    pub fn get_entry(&self, index: usize) -> Option<&T> {
        self.entries.get(index.wrapping_sub(FIRST_DYNAMIC_INDEX)).map(|(entry, _)| entry)
    }

    pub fn find_index(&self, predicate: impl Fn(&T) -> bool) -> Option<usize> {
        self.entries.iter().position(|(entry, _)| predicate(entry)).map(|index| index + FIRST_DYNAMIC_INDEX)
    }
}
