//! Quorum arithmetic over a possibly joint membership.

use smallvec::SmallVec;
use tailwater_types::{Membership, NodeId, NodeList, Trust};

fn get_voter_sets(membership: &Membership) -> impl Iterator<Item = &NodeList> {
    let outgoing = (!membership.outgoing_voters.is_empty()).then_some(&membership.outgoing_voters);
    std::iter::once(&membership.voters).chain(outgoing)
}

fn is_majority(voters: &NodeList, predicate: impl Fn(NodeId) -> bool) -> bool {
    voters.iter().filter(|&&voter| predicate(voter)).count() > voters.len() / 2
}

/// Returns whether `node` is in either voter set.
pub fn is_voter(membership: &Membership, node: NodeId) -> bool {
    membership.voters.contains(&node) || membership.outgoing_voters.contains(&node)
}

/// Returns whether `node` is a voter or a learner.
pub fn is_member(membership: &Membership, node: NodeId) -> bool {
    is_voter(membership, node) || membership.learners.contains(&node)
}

/// Returns all voters and learners, each once.
pub fn get_members(membership: &Membership) -> NodeList {
    let mut members = membership.voters.clone();
    for node in membership.outgoing_voters.iter().chain(&membership.learners) {
        if !members.contains(node) {
            members.push(*node);
        }
    }
    members
}

/// Returns whether `predicate` holds for a majority of each voter set.
pub fn has_quorum(membership: &Membership, predicate: impl Fn(NodeId) -> bool) -> bool {
    get_voter_sets(membership).all(|voters| is_majority(voters, &predicate))
}

/// Returns whether `predicate` holds for a majority of at least one voter set.
pub(crate) fn has_any_majority(membership: &Membership, predicate: impl Fn(NodeId) -> bool) -> bool {
    get_voter_sets(membership).any(|voters| is_majority(voters, &predicate))
}

/// Returns whether `predicate` holds for every voter.
pub(crate) fn is_unanimous(membership: &Membership, predicate: impl Fn(NodeId) -> bool) -> bool {
    get_voter_sets(membership).flatten().all(|&voter| predicate(voter))
}

/// Returns whether the voters can hold a unanimous election. `get_trust` returns `None` for an absent node.
pub fn can_elect_unanimously(membership: &Membership, get_trust: impl Fn(NodeId) -> Option<Trust>) -> bool {
    is_unanimous(membership, |node| get_trust(node).is_some())
        && !has_any_majority(membership, |node| get_trust(node) == Some(Trust::Lost))
}

/// Returns the greatest value that a majority of each voter set has reached.
pub fn get_quorum_value<T: Copy + Ord + Default>(
    membership: &Membership,
    get_value: impl Fn(NodeId) -> T,
) -> T {
    let get_majority_value = |voters: &NodeList| {
        if let [first, second, third] = voters[..] {
            let (first, second) = (get_value(first), get_value(second));
            return get_value(third).clamp(first.min(second), first.max(second));
        }
        let mut values: SmallVec<[T; 6]> = voters.iter().map(|&voter| get_value(voter)).collect();
        values.sort_unstable();
        values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    };
    get_voter_sets(membership).map(get_majority_value).min().unwrap_or_default()
}
