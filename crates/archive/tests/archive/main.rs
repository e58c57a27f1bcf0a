//! Tables, their merge and their cache.

mod cache;
mod format;
