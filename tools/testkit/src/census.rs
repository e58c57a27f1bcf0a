//! Counts a bucket's objects, and bounds those that hold no segments.

use std::collections::BTreeSet;

use crate::fetch_json;

/// The objects of one cluster.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct BucketCensus {
    /// Objects with segments, and objects of an unknown kind.
    pub segment_object_count: usize,
    /// The keys beyond one heartbeat, one position for each node, and one reference list for each group.
    pub excess_keys: Vec<String>,
}

impl BucketCensus {
    /// Classifies `keys`.
    pub fn count_keys<'a>(keys: impl IntoIterator<Item = &'a str>) -> Self {
        let (mut census, mut directories) = (Self::default(), BTreeSet::new());
        for key in keys {
            let (directory, name) = key.rsplit_once('/').unwrap_or(("", key));
            let is_below = |names: &[&str]| directory.split('/').any(|part| names.contains(&part));
            if is_below(&["owners", "positions", "references"]) {
                census.excess_keys.extend((!directories.insert(directory)).then(|| key.to_owned()));
            } else {
                // A start, a clean stop or an operator's command writes each of these once.
                let is_permanent = is_below(&[
                    "claims",
                    "cluster-versions",
                    "kept-logs",
                    "lost-tables",
                    "recoveries",
                    "runs",
                    "unconfirmed",
                ]);
                let has_fixed_name = ["cluster.json", "probe", "accepted-loss"].contains(&name);
                census.segment_object_count += usize::from(!is_permanent && !has_fixed_name);
            }
        }
        census
    }

    /// Counts the objects of the `tailwater object-store` at `url`. Returns `None` if it does not answer.
    pub fn fetch_from_store(url: &str) -> Option<Self> {
        let keys: Vec<String> = fetch_json(url, "/_keys")?;
        Some(Self::count_keys(keys.iter().map(String::as_str)))
    }
}
