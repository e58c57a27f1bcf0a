//! A queue in which clients take turns, then the flows of each client, and the items of each flow keep their order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tailwater_types::ClientId;

/// The hash of a write's stream name, or a read's client ID. A collision only makes two flows share their turns.
type FlowKey = u64;

#[derive(Default)]
struct ClientFlows {
    turns: VecDeque<FlowKey>,
    item_count: usize,
}

/// A two-level round robin. It has state only for the clients and flows that have an item.
///
/// Invariant: each flow's key is either in its client's `turns` or in `blocked_flows`. A client is in `client_turns`
/// exactly while its `turns` is not empty.
pub struct FairQueue<T> {
    flows: FxHashMap<(ClientId, FlowKey), VecDeque<T>>,
    clients: FxHashMap<ClientId, ClientFlows>,
    client_turns: VecDeque<ClientId>,
    blocked_flows: Vec<(ClientId, FlowKey)>,
    item_count: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (flows, clients, client_turns, blocked_flows) = Default::default();
        Self { flows, clients, client_turns, blocked_flows, item_count: 0 }
    }
}

impl<T> FairQueue<T> {
    /// Returns whether the queue has no item, blocked or not.
    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    /// Returns the number of items.
    pub fn get_length(&self) -> usize {
        self.item_count
    }

    /// Returns an upper bound on the items that leave until `client_id` has none left, and has had another turn.
    pub fn estimate_position(&self, client_id: ClientId) -> usize {
        let own_count = self.clients.get(&client_id).map_or(0, |client| client.item_count);
        self.item_count.min((own_count + 1) * self.clients.len())
    }

    /// Like [`Self::push_client_item`], for a queue that needs only one level.
    pub fn push_item(&mut self, key: FlowKey, item: T) {
        self.push_client_item(ClientId::default(), key, item);
    }

    /// Adds `item` to the end of the flow `key` of `client_id`.
    pub fn push_client_item(&mut self, client_id: ClientId, key: FlowKey, item: T) {
        let (client, flow) =
            (self.clients.entry(client_id).or_default(), self.flows.entry((client_id, key)).or_default());
        if flow.is_empty() {
            self.client_turns.extend(client.turns.is_empty().then_some(client_id));
            client.turns.push_back(key);
        }
        flow.push_back(item);
        client.item_count += 1;
        self.item_count += 1;
    }

    /// A flow whose first item `is_blocked` has no turn until [`Self::unblock_flows`]. An item that
    /// `is_overdue` does not use up a turn.
    pub fn pop_item(
        &mut self,
        is_blocked: impl Fn(&T) -> bool,
        is_overdue: impl Fn(&T) -> bool,
    ) -> Option<T> {
        loop {
            let client_id = self.client_turns.pop_front()?;
            let client = self.clients.get_mut(&client_id).expect("a client with a turn has items");
            let key = client.turns.pop_front().expect("a client with a turn has an unblocked flow");
            let Entry::Occupied(mut flow) = self.flows.entry((client_id, key)) else {
                unreachable!("flow {key} has a turn, but no items")
            };
            let item = flow.get_mut().pop_front_if(|item| is_overdue(item) || !is_blocked(item));
            let keeps_turn = item.as_ref().is_none_or(&is_overdue);
            match item {
                None => self.blocked_flows.push((client_id, key)),
                Some(_) if flow.get().is_empty() => drop(flow.remove()),
                Some(_) => add_turn(&mut client.turns, key, keeps_turn),
            }
            if !client.turns.is_empty() {
                add_turn(&mut self.client_turns, client_id, keeps_turn);
            }
            if item.is_some() {
                self.item_count -= 1;
                client.item_count -= 1;
                if client.item_count == 0 {
                    self.clients.remove(&client_id);
                }
                return item;
            }
        }
    }

    /// Gives the blocked flows their clients' next turns.
    pub fn unblock_flows(&mut self) {
        for (client_id, key) in self.blocked_flows.drain(..).rev() {
            let client = self.clients.get_mut(&client_id).expect("a client with a blocked flow has items");
            if client.turns.is_empty() {
                self.client_turns.push_front(client_id);
            }
            client.turns.push_front(key);
        }
    }
}

fn add_turn<Key>(turns: &mut VecDeque<Key>, key: Key, is_next: bool) {
    if is_next { turns.push_front(key) } else { turns.push_back(key) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each item is its client, its flow and its index in that flow, as decimal digits.
    fn build_queue(items: &[u64]) -> FairQueue<u64> {
        let mut queue = FairQueue::default();
        items.iter().for_each(|&item| queue.push_client_item(ClientId(item / 100), item / 10 % 10, item));
        queue
    }

    fn pop_items(queue: &mut FairQueue<u64>, blocked_items: &[u64], overdue_items: &[u64]) -> Vec<u64> {
        let pop_item =
            || queue.pop_item(|item| blocked_items.contains(item), |item| overdue_items.contains(item));
        std::iter::from_fn(pop_item).collect()
    }

    #[test]
    fn alternate_between_clients_and_then_between_their_flows() {
        let mut queue = build_queue(&[110, 111, 112, 120, 130, 210, 211]);
        assert_eq!([1, 2, 3].map(|id| queue.estimate_position(ClientId(id))), [7, 6, 2]);
        assert_eq!(pop_items(&mut queue, &[], &[]), [110, 210, 120, 211, 130, 111, 112]);
        assert!(queue.is_empty() && queue.clients.is_empty() && queue.flows.is_empty());
    }

    #[test]
    fn skip_blocked_flows_and_charge_no_turn_for_overdue_items() {
        let mut queue = build_queue(&[110, 111, 210, 211, 220, 310, 311]);
        assert_eq!(pop_items(&mut queue, &[110, 210, 310], &[310]), [220, 310, 311]);
        queue.push_client_item(ClientId(1), 2, 120);
        assert_eq!(pop_items(&mut queue, &[], &[]), [120]);
        queue.unblock_flows();
        assert_eq!(pop_items(&mut queue, &[], &[110]), [110, 111, 210, 211]);
        assert!(queue.is_empty() && queue.clients.is_empty());
    }
}
