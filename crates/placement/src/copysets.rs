//! Corrects the last choices of the greedy bootstrap placement in one cell, by changing only followers.
//!
//! The bootstrap placement depends on these results: changing them changes the disk format.

use std::collections::BTreeSet;

use tailwater_types::NodeList;

use crate::zones::{ZoneRule, ZonedNode};

/// With more groups for each node, the greedy placement already gives every leader all possible followers.
const MAX_SPARSE_GROUPS_PER_NODE: usize = 4;
/// A larger cell exists only if its zones are too uneven to divide or to balance it.
const MAX_CELL_SIZE_FACTOR: usize = 3;

pub(crate) struct Copysets<'a> {
    nodes: &'a [ZonedNode<'a>],
    rule: ZoneRule,
    /// For each group, the indexes of its leader and then of its followers.
    copysets: Vec<Vec<usize>>,
    /// The metadata group has the voters of the cluster's first group, which therefore counts twice.
    has_metadata_group: bool,
}

impl<'a> Copysets<'a> {
    pub fn new(
        nodes: &'a [ZonedNode<'a>],
        rule: ZoneRule,
        copysets: Vec<Vec<usize>>,
        has_metadata_group: bool,
    ) -> Self {
        Self { nodes, rule, copysets, has_metadata_group }
    }

    /// Returns the voters of each group.
    pub fn correct_followers(mut self) -> Vec<NodeList> {
        let (node_count, cell_size) = (self.nodes.len(), self.rule.get_cell_size());
        if node_count < MAX_CELL_SIZE_FACTOR * cell_size {
            self.balance_replicas();
            if node_count >= cell_size && self.copysets.len() <= MAX_SPARSE_GROUPS_PER_NODE * node_count {
                self.connect_nodes();
            }
        }
        self.copysets
            .iter()
            .map(|copyset| copyset.iter().map(|&index| self.nodes[index].id).collect())
            .collect()
    }

    /// Returns the group and the slot of each follower that may change.
    fn list_follower_slots(&self) -> Vec<(usize, usize)> {
        let groups = usize::from(self.has_metadata_group)..self.copysets.len();
        groups.flat_map(|group| (1..self.rule.replica_count).map(move |slot| (group, slot))).collect()
    }

    fn can_replace(&self, (group, slot): (usize, usize), index: usize) -> bool {
        let copyset = &self.copysets[group];
        let shares_zone =
            |&&other: &&usize| other != copyset[slot] && self.nodes[other].zone == self.nodes[index].zone;
        !copyset.contains(&index) && copyset.iter().filter(shares_zone).count() < self.rule.zone_limit
    }

    /// Moves followers toward nodes with at least two replicas fewer, as the planner would after the bootstrap.
    fn balance_replicas(&mut self) {
        while let Some(moves) = self.find_balancing_moves() {
            moves.into_iter().for_each(|((group, slot), index)| self.copysets[group][slot] = index);
        }
    }

    /// Returns one move, or two through a third node, as the slot and its new follower.
    fn find_balancing_moves(&self) -> Option<Vec<((usize, usize), usize)>> {
        let indexes = || 0..self.nodes.len();
        let mut counts = vec![0usize; self.nodes.len()];
        let metadata_copyset = self.copysets.first().filter(|_| self.has_metadata_group);
        self.copysets.iter().chain(metadata_copyset).flatten().for_each(|&index| counts[index] += 1);
        let mut slots = vec![Vec::new(); self.nodes.len()];
        for (group, slot) in self.list_follower_slots() {
            slots[self.copysets[group][slot]].push((group, slot));
        }
        let find_move = |source: usize, destination: usize| {
            Some((*slots[source].iter().find(|&&slot| self.can_replace(slot, destination))?, destination))
        };
        let pairs = indexes().flat_map(|source| indexes().map(move |destination| (source, destination)));
        pairs.filter(|&(source, destination)| counts[destination] + 1 < counts[source]).find_map(
            |(source, destination)| {
                let find_two_moves =
                    |third| Some(vec![find_move(source, third)?, find_move(third, destination)?]);
                find_move(source, destination)
                    .map(|only| vec![only])
                    .or_else(|| indexes().find_map(find_two_moves))
            },
        )
    }

    /// Sums up how far each node is from two peers for each replica of a group.
    fn count_missing_peers(&self) -> usize {
        let count_peers = |index: usize| {
            let copysets = self.copysets.iter().filter(|copyset| copyset.contains(&index));
            copysets.flatten().filter(|&&peer| peer != index).collect::<BTreeSet<_>>().len()
        };
        (0..self.nodes.len())
            .map(|index| (2 * self.rule.replica_count).saturating_sub(count_peers(index)))
            .sum()
    }

    fn swap_followers(&mut self, left: (usize, usize), right: (usize, usize)) {
        let index = self.copysets[left.0][left.1];
        self.copysets[left.0][left.1] = std::mem::replace(&mut self.copysets[right.0][right.1], index);
    }

    /// Swaps followers while that gives the nodes more peers.
    fn connect_nodes(&mut self) {
        let (slots, mut missing_count, mut has_swapped) =
            (self.list_follower_slots(), self.count_missing_peers(), true);
        while std::mem::take(&mut has_swapped) {
            for (&left, &right) in slots.iter().flat_map(|left| slots.iter().map(move |right| (left, right)))
            {
                let get_index = |(group, slot): (usize, usize)| self.copysets[group][slot];
                if missing_count > 0
                    && left.0 < right.0
                    && self.can_replace(left, get_index(right))
                    && self.can_replace(right, get_index(left))
                {
                    self.swap_followers(left, right);
                    match self.count_missing_peers() {
                        lower if lower < missing_count => (missing_count, has_swapped) = (lower, true),
                        _ => self.swap_followers(left, right),
                    }
                }
            }
        }
    }
}
