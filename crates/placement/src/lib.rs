//! The description of a cluster, and the assignment of groups to its nodes.

mod assignment;
mod descriptor;

pub use assignment::Placement;
pub use descriptor::{ClusterDescriptor, DescriptorError, MAX_GROUP_COUNT, NodeDescriptor};
