//! Merges the rows of several runs.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::ops::ControlFlow;

use super::table::Cursor;

/// The greatest source has the lowest key, and is the newest of those with that key.
struct Source<'a> {
    cursor: Cursor<'a>,
    age: usize,
}

impl Ord for Source<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (other.cursor.get_key(), other.age).cmp(&(self.cursor.get_key(), self.age))
    }
}

impl PartialOrd for Source<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Source<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Source<'_> {}

/// Calls `visit` with the latest version of each row of `cursors`, given newest first, in ascending key order and
/// until it breaks. A deleted row has no value.
pub fn merge_rows<'a>(
    cursors: impl IntoIterator<Item = Cursor<'a>>,
    mut visit: impl FnMut(&[u8], Option<&[u8]>) -> io::Result<ControlFlow<()>>,
) -> io::Result<()> {
    let mut sources = BinaryHeap::new();
    for (age, mut cursor) in cursors.into_iter().enumerate() {
        if cursor.advance()? {
            sources.push(Box::new(Source { cursor, age }));
        }
    }
    // No key is empty.
    let mut previous_key = Vec::new();
    while let Some(mut source) = sources.peek_mut() {
        let key = source.cursor.get_key();
        if *key != *previous_key {
            if visit(key, source.cursor.get_value())?.is_break() {
                break;
            }
            key.clone_into(&mut previous_key);
        }
        if !source.cursor.advance()? {
            PeekMut::pop(source);
        }
    }
    Ok(())
}
