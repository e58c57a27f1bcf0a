//! Upload to, and reads from, object storage.
