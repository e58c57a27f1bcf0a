//! Writes the rows of a full snapshot into the row store's tables, without the writer's lock.

use tailwater_storage::{InvalidRow, RowChange, RowDecoder, RowImport, RowStore};
use tailwater_types::Bytes;
use tailwater_types::limits::MAX_MESSAGE_BYTES;

use crate::layout::{KEYSPACE_PREFIX_BYTES, KeyspaceId, build_replicated_key};
use crate::{FetchError, StoreError};

/// A source ends a page by its decoded size, which the last row can exceed.
const MAX_DECODED_PAGE_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// The rows of the pages so far.
pub(crate) struct StagedRows {
    decoder: RowDecoder,
    pub import: Box<dyn RowImport>,
}

impl std::fmt::Debug for StagedRows {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("StagedRows").field("decoder", &self.decoder).finish_non_exhaustive()
    }
}

impl StagedRows {
    pub fn new(store: &dyn RowStore, keyspace: KeyspaceId) -> Self {
        Self { decoder: create_decoder(keyspace), import: store.start_import() }
    }

    pub fn add_page(&mut self, mut encoded_rows: &[u8], is_last: bool) -> Result<(), FetchError> {
        while !encoded_rows.is_empty() {
            let (key, value) = self.decoder.decode_row(&mut encoded_rows)?;
            self.import.add_row(key, value).map_err(StoreError::Io)?;
        }
        if is_last {
            self.import.sync_rows().map_err(StoreError::Io)?;
        }
        Ok(())
    }
}

fn create_decoder(keyspace: KeyspaceId) -> RowDecoder {
    RowDecoder::new(&build_replicated_key(keyspace, &[]))
}

/// Returns the rows of one page, with the state machine's keys.
pub(crate) fn decode_rows(mut encoded_rows: &[u8]) -> Result<Vec<RowChange>, InvalidRow> {
    let (mut decoder, mut rows, mut byte_count) = (create_decoder(0), Vec::new(), 0);
    while !encoded_rows.is_empty() {
        let (key, value) = decoder.decode_row(&mut encoded_rows)?;
        byte_count += key.len() + value.len();
        if byte_count > MAX_DECODED_PAGE_BYTES {
            return Err(InvalidRow("the rows exceed the size of a page"));
        }
        rows.push((
            Bytes::copy_from_slice(&key[KEYSPACE_PREFIX_BYTES..]),
            Some(Bytes::copy_from_slice(value)),
        ));
    }
    Ok(rows)
}
