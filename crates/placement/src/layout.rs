//! The size of cells that a cluster has chosen, and how the map stores that choice.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tailwater_types::ClusterVersion;

use crate::{ClusterMap, MapChanges, MapVersion, MemberState};

/// The key in [`ClusterMap::settings`] that is present only with [`ClusterLayout::Triples`]. Its value is the map version
/// through which cells no longer wait for departed members.
pub(crate) const TRIPLES_KEY: &str = "placement.triples";
/// A smaller cluster has a single cell of the other layout, and a failed node's load spreads over all of it.
const MIN_NODE_COUNT_FOR_DEFAULT_TRIPLES: usize = 18;

/// How many nodes share groups with each other.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClusterLayout {
    /// A cell has three nodes for each replica of a group.
    #[default]
    Cells,
    /// A cell has one node for each replica of a group.
    Triples,
}

impl ClusterLayout {
    /// Returns the layout of a new cluster whose operator has chosen none.
    pub fn select_default(node_count: usize, replica_count: u8, version: ClusterVersion) -> Self {
        let is_large = node_count >= MIN_NODE_COUNT_FOR_DEFAULT_TRIPLES && replica_count > 1;
        if is_large && version >= Self::Triples.get_required_version() { Self::Triples } else { Self::Cells }
    }

    /// Returns the lowest cluster version at which every node knows the layout.
    pub fn get_required_version(self) -> ClusterVersion {
        match self {
            Self::Cells => ClusterVersion::FIRST_GATED,
            Self::Triples => ClusterVersion::REPLICA_READS,
        }
    }
}

impl fmt::Display for ClusterLayout {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::Cells => "cells",
            Self::Triples => "triples",
        })
    }
}

impl FromStr for ClusterLayout {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let layout = [Self::Cells, Self::Triples]
            .into_iter()
            .find(|layout| layout.to_string().eq_ignore_ascii_case(text));
        layout.ok_or_else(|| format!("layout is {text:?}; expected cells or triples"))
    }
}

impl ClusterMap {
    /// Returns the layout that the groups have, or are moving to.
    pub fn get_layout(&self) -> ClusterLayout {
        if self.settings.contains_key(TRIPLES_KEY) { ClusterLayout::Triples } else { ClusterLayout::Cells }
    }

    /// Iterates over the versions in which those members left whose return or replacement the triples still await.
    pub fn iter_recent_departures(&self) -> impl Iterator<Item = MapVersion> {
        let settled_version = self.settings.get(TRIPLES_KEY).copied().unwrap_or(MapVersion::MAX);
        let departed_members = self.members.values().filter(|member| member.state != MemberState::Active);
        departed_members.map(|member| member.version).filter(move |&version| version > settled_version)
    }

    /// Makes triples the layout in `changes`. The members that have left in this map are no longer awaited.
    pub(crate) fn plan_triples(&self, changes: &mut MapChanges) {
        if self.get_layout() != ClusterLayout::Triples || self.iter_recent_departures().next().is_some() {
            changes
                .settings
                .get_or_insert_with(|| self.settings.clone())
                .insert(TRIPLES_KEY.into(), self.version);
        }
    }
}
