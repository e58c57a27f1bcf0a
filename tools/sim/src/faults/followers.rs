//! Changes of the leader without a failure, and followers that fall behind.

use std::rc::Rc;

use tailwater_node::MessageDispatcher;
use tailwater_types::{Message, RaftBody, RaftMessage};

use super::hold_fault;
use crate::cluster::Cluster;
use crate::process::Process;
use crate::random::{draw_duration, draw_element, draw_range};
use crate::run_state::count_path;

/// Makes a random follower campaign, with the message that its leader sends at the end of a transfer. The group later
/// returns to its preferred leader by an ordinary transfer.
pub(crate) fn transfer_leadership(cluster: &Cluster) -> Option<()> {
    let mut processes = cluster.list_serving_processes();
    processes.retain(|process| !process.is_paused());
    let leader = draw_element(processes.clone())?;
    let sample = leader.get_sample()?;
    let status = draw_element(sample.groups.iter().filter(|status| status.is_available))?;
    let is_successor = |process: &Rc<Process>| {
        status.healthy_followers.contains(&process.node_id)
            && cluster.network.is_open((leader.node_id, process.node_id))
    };
    let successor = draw_element(processes.into_iter().filter(is_successor))?;
    tracing::info!(group = %status.group, successor = %successor.node_id, "transferring");
    count_path("follower made to campaign");
    let message = RaftMessage { term: status.term, body: RaftBody::Campaign };
    let mut dispatcher = MessageDispatcher::new(successor.get_node().get_mailboxes().clone(), 0);
    dispatcher.dispatch_message(leader.node_id, Message::Raft { group: status.group, message }, 0);
    dispatcher.flush_batches();
    Some(())
}

pub(super) async fn transfer_leaderships(cluster: Rc<Cluster>) {
    for _ in 0..draw_range(1..20) {
        if !cluster.faults_ended.sleep_unless_raised(draw_duration(5, 500)).await {
            return;
        }
        transfer_leadership(&cluster);
    }
}

/// The node hears its leaders without a gap, but seconds late.
pub(super) async fn delay_input_of_node(cluster: Rc<Cluster>) {
    let node = cluster.draw_machine().id;
    let paths = cluster.list_paths(|_, destination| destination == node);
    let _delay = cluster.delay_paths(paths, draw_duration(300, 4000));
    hold_fault(&cluster).await;
}
