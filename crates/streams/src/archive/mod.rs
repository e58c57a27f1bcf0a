//! The row archive: the rows of idle streams leave the replicas for tables in the bucket.
//!
//! A name *resolves* to its local row. Without one, it resolves to its newest record in the runs of tables, unless
//! that stream has a deletion marker. Apply never reads a table: the leader looks the name up, and puts the
//! [`ArchiveLookup`] into the log. `tools/model-check` has a counterexample for the omission of each rule, and
//! `journal/row-archive.md` has the reasons.

mod command;
mod index;
mod listing;
mod record;
mod state;

pub use command::{ArchiveCommand, ArchiveRun, Eviction, IndexPageRow, TableDescriptor};
pub use index::{
    DeadRun, find_index_page, has_deletion_marker, has_local_row, list_dead_runs, list_live_tables,
    list_merged_markers, list_page_keys, list_tables,
};
pub use listing::ArchiveListing;
pub use record::{ArchivedStream, SelectionPolicy, select_idle_streams};
pub use state::{ArchiveLookup, ArchiveRunId, ArchiveState, ArchiveVersion, DueTimes};

pub(crate) use command::RunEditor;
pub(crate) use index::build_marker_key;
pub(crate) use listing::ArchiveScan;
pub(crate) use record::is_evictable;
