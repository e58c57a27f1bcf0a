//! Identifiers, limits, commands and peer messages shared by all Tailwater crates.
//!
//! Every serializable type here is part of the wire or log format (see [`codec`]): enum variants
//! and struct fields are encoded by position, so reordering them requires a new format version.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod codec;
pub mod cpu_cache;
pub mod extensible;
pub mod limits;

mod blocking;
mod cluster_settings;
mod consensus;
mod data_checksum;
mod feed;
mod fork;
mod forwarded;
mod group_time;
mod histogram;
mod hot_usage;
mod ids;
mod incarnation;
mod leader_capacity;
mod load_sample;
mod message;
mod metadata;
mod operation;
mod ordering;
mod outcome;
mod partition;
mod positions;
mod precondition;
mod query;
mod read;
mod request_context;
mod routes;
mod segment;
mod short_string;
mod stream;
mod validation;
mod version;

pub use blocking::*;
pub use bytes::Bytes;
pub use bytestring::ByteString;
pub use cluster_settings::*;
pub use consensus::*;
pub use data_checksum::DataChecksum;
pub use feed::*;
pub use fork::*;
pub use forwarded::*;
pub use group_time::*;
pub use histogram::*;
pub use hot_usage::{HotUsage, SmallBacklogs};
pub use ids::*;
pub use incarnation::*;
pub use leader_capacity::{CommitDelay, LeaderCapacity};
pub use load_sample::*;
pub use message::*;
pub use metadata::*;
pub use operation::*;
pub use ordering::*;
pub use outcome::*;
pub use partition::*;
pub use positions::*;
pub use precondition::*;
pub use query::*;
pub use read::*;
pub use request_context::*;
pub use routes::*;
pub use segment::*;
pub use short_string::*;
pub use stream::*;
pub use version::*;
