//! Converts the tables of releases 0.1 and 0.2, which have the format of the library `lsm-tree`.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use lsm_tree::{Cache, Checksum, Table};

use super::table::TableWriter;

/// Adds all rows of the table at `path` to `writer`, whose table has the ID `expected_id`.
pub fn copy_earlier_table(path: &Path, expected_id: u64, writer: &mut TableWriter) -> io::Result<()> {
    // The library only stores the file's checksum. It verifies each block against the block's own.
    let (checksum, cache) = (Checksum::from_raw(0), Arc::new(Cache::with_capacity_bytes(0)));
    let table =
        Table::recover(path.to_owned(), checksum, 0, 0, cache, None, false, false).map_err(convert_error)?;
    if table.id() != expected_id {
        return Err(io::Error::new(
            ErrorKind::InvalidData,
            format!("the file contains table {}", table.id()),
        ));
    }
    for row in table.range(..) {
        let row = row.map_err(convert_error)?;
        writer.add_row(&row.key.user_key, (!row.is_tombstone()).then_some(&row.value))?;
    }
    Ok(())
}

fn convert_error(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        error => io::Error::new(ErrorKind::InvalidData, format!("{error:?}")),
    }
}
