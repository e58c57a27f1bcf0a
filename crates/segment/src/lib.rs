//! Compressed, checksummed block format of hot fragments and objects.
