//! Runs the model checker.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// A sequence of actions that violates a property.
#[derive(Debug)]
pub struct Counterexample {
    /// The property's name.
    pub property: &'static str,
    /// The actions from the initial state.
    pub actions: Vec<String>,
}

/// The result of an exhaustive search.
#[derive(Debug)]
pub struct Report {
    /// The number of distinct states visited.
    pub state_count: usize,
    /// The violation that ended the search early.
    pub counterexample: Option<Counterexample>,
}

/// Visits every reachable state of `model`, depth first, unless one violates a property.
pub fn explore_model<M>(model: M, thread_count: usize) -> Report
where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let builder = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    build_report(&builder.spawn_dfs().join())
}

/// Returns a shortest counterexample, by breadth-first searches on one thread.
pub fn find_counterexample<M>(model: M) -> Option<Counterexample>
where
    M: Model<State: Hash + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>
        + Clone
        + Send
        + Sync
        + 'static,
{
    // The checker reports the last violation of a batch of states, so repeat with a lower depth limit.
    let search = |depth_limit| {
        let builder = model.clone().checker().target_max_depth(depth_limit);
        build_report(&builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()).counterexample
    };
    std::iter::successors(search(usize::MAX), |previous| search(previous.actions.len() + 1)).last()
}

fn build_report<M: Model<State: Clone + PartialEq, Action: Debug + Clone + PartialEq>>(
    checker: &impl Checker<M>,
) -> Report {
    let counterexample =
        checker.discoveries().into_iter().min_by_key(|(property, _)| *property).map(|(property, path)| {
            let actions = path.into_actions().iter().map(|action| format!("{action:?}")).collect();
            Counterexample { property, actions }
        });
    Report { state_count: checker.unique_state_count(), counterexample }
}
