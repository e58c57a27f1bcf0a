//! Local multi-process clusters for tests.
