//! Disk abstraction, write-ahead log, freshness marker and row store.
