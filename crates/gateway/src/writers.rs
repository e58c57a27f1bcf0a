//! Decides whose share a write uses, across connections. See `journal/writer-fairness.md`.
//!
//! A write's *source* is its token's subject, or else its connection's address. Many programs can share one source, so
//! its connections form one *pool* for each power of two of their concurrency. Pools take turns in every queue.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tailwater_router::{ClientClass, Writer};
use tailwater_types::ClientId;
use tailwater_types::limits::SMALL_BODY_BYTES;

/// A connection with at most this many writes or batch items in progress is low-rate, unless its account is busy.
const LOW_RATE_CONNECTION_WRITE_COUNT: usize = 64;
/// An account becomes busy once its low-rate connections together have more writes in progress than this.
const BUSY_ACCOUNT_WRITE_COUNT: usize = 256;
/// It is then busy until it has at most this many. In an overload, much of its backlog is unread in the sockets.
const LOW_RATE_ACCOUNT_WRITE_COUNT: usize = 16;
/// This many bytes of a body count as one more write. Beyond [`SMALL_BODY_BYTES`], the scheduler paces a write instead.
const BYTES_PER_WRITE: usize = 2 << 10;

/// Returns the source of the requests without a token from `address`. One IPv6 host can use a whole /64 network.
pub fn compute_address_id(address: IpAddr) -> ClientId {
    match address.to_canonical() {
        IpAddr::V4(address) => ClientId(address.to_bits().into()),
        IpAddr::V6(address) => ClientId((address.to_bits() >> 64) as u64),
    }
}

/// A connection's part in the writes of one source.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PoolMembership {
    pub pool_id: ClientId,
    /// Where the writes are counted. A subject has one account, because a leader gives up throughput for low-rate writes
    /// beside busy ones. An address identifies nobody, so each of its pools has one.
    account_id: ClientId,
}

impl PoolMembership {
    /// `max_write_count` is the most writes that the connection has had in progress at once.
    pub fn new(subject_id: Option<ClientId>, address_id: ClientId, max_write_count: usize) -> Self {
        let exponent = max_write_count.min(LOW_RATE_CONNECTION_WRITE_COUNT + 1).next_power_of_two().ilog2();
        let pool_id = ClientId(subject_id.unwrap_or(address_id).0 ^ u64::from(exponent + 1) << 60);
        Self { pool_id, account_id: subject_id.unwrap_or(pool_id) }
    }
}

#[derive(Default)]
struct Account {
    write_count: usize,
    is_busy: bool,
}

/// One worker's accounts. An account exists only while it has a request, so the requests' permits bound their number.
#[derive(Clone, Default)]
pub struct WriterAccounts(Rc<RefCell<FxHashMap<ClientId, Account>>>);

impl WriterAccounts {
    /// Counts a request with one write of `body_bytes`. Its connection has recently had `other_request_count` others.
    pub fn begin_write(
        &self,
        membership: PoolMembership,
        other_request_count: usize,
        body_bytes: usize,
    ) -> WriteCharge {
        let mut charge = WriteCharge {
            accounts: self.clone(),
            membership,
            other_request_count: other_request_count as u16,
            charged_count: 0,
            class: ClientClass::Busy,
        };
        charge.set_size(1, body_bytes);
        charge
    }

    pub fn is_busy(&self, membership: PoolMembership) -> bool {
        self.0.borrow().get(&membership.account_id).is_some_and(|account| account.is_busy)
    }

    /// Returns whether the account is busy after the change.
    fn replace_charge(&self, account_id: ClientId, previous_count: u8, new_count: u8) -> bool {
        if previous_count == 0 && new_count == 0 {
            return false;
        }
        let mut accounts = self.0.borrow_mut();
        let mut entry = match accounts.entry(account_id) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => entry.insert_entry(Account::default()),
        };
        let Account { write_count, is_busy } = entry.get_mut();
        *write_count = *write_count + usize::from(new_count) - usize::from(previous_count);
        *is_busy =
            *write_count > if *is_busy { LOW_RATE_ACCOUNT_WRITE_COUNT } else { BUSY_ACCOUNT_WRITE_COUNT };
        if *write_count == 0 { entry.remove().is_busy } else { *is_busy }
    }
}

/// A request's writes in their account, until it is dropped.
pub struct WriteCharge {
    accounts: WriterAccounts,
    membership: PoolMembership,
    other_request_count: u16,
    /// Zero on a connection that is busy by itself, so that the low-rate ones beside it stay low-rate.
    charged_count: u8,
    class: ClientClass,
}

impl WriteCharge {
    /// Classifies the request again with `item_count` writes in `body_bytes`. Its connection's others are taken to have as
    /// many. Bytes only count for the account, so that one large write does not make a connection busy.
    pub fn set_size(&mut self, item_count: usize, body_bytes: usize) {
        let is_low_rate =
            usize::from(self.other_request_count.max(1)) * item_count <= LOW_RATE_CONNECTION_WRITE_COUNT;
        let counted_bytes = if body_bytes > SMALL_BODY_BYTES { 0 } else { body_bytes };
        let new_count = if is_low_rate { (item_count + counted_bytes / BYTES_PER_WRITE) as u8 } else { 0 };
        let previous_count = std::mem::replace(&mut self.charged_count, new_count);
        let is_busy = self.accounts.replace_charge(self.membership.account_id, previous_count, new_count);
        self.class = if is_low_rate && !is_busy { ClientClass::LowRate } else { ClientClass::Busy };
    }

    pub fn get_writer(&self) -> Writer {
        Writer { class: self.class, client_id: self.membership.pool_id }
    }
}

impl Drop for WriteCharge {
    fn drop(&mut self) {
        self.accounts.replace_charge(self.membership.account_id, self.charged_count, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS_ID: ClientId = ClientId(1);

    /// Returns the class of a write on a connection with `write_count` in progress.
    fn classify_write(accounts: &WriterAccounts, subject: Option<u64>, write_count: usize) -> ClientClass {
        let membership = PoolMembership::new(subject.map(ClientId), ADDRESS_ID, write_count);
        accounts.begin_write(membership, write_count - 1, 0).get_writer().class
    }

    fn start_flood(accounts: &WriterAccounts, subject: Option<u64>, write_count: usize) -> Vec<WriteCharge> {
        let membership = PoolMembership::new(subject.map(ClientId), ADDRESS_ID, write_count);
        (0..1000).map(|_| accounts.begin_write(membership, write_count - 1, 0)).collect()
    }

    #[test]
    fn count_batch_items_like_single_writes() {
        let (accounts, membership) = (WriterAccounts::default(), PoolMembership::new(None, ADDRESS_ID, 1));
        let classify_batch = |other_request_count, item_count| {
            let mut charge = accounts.begin_write(membership, other_request_count, 0);
            charge.set_size(item_count, 0);
            charge
        };
        for (write_count, item_count) in [(0, 1), (64, 1), (0, 64), (8, 8)] {
            assert_eq!(classify_batch(write_count, item_count).class, ClientClass::LowRate);
            assert_eq!(
                classify_batch(write_count.max(64 / item_count) + 1, item_count).class,
                ClientClass::Busy
            );
        }
        let batches: Vec<_> = (0..5).map(|_| classify_batch(0, 64)).collect();
        assert_eq!((batches[3].class, batches[4].class), (ClientClass::LowRate, ClientClass::Busy));
    }

    #[test]
    fn count_the_bytes_of_writes_that_the_scheduler_does_not_pace() {
        for (body_bytes, expected_count) in
            [(2047, 256), (4000, 128), (SMALL_BODY_BYTES, 7), (SMALL_BODY_BYTES + 1, 256)]
        {
            let (accounts, membership) =
                (WriterAccounts::default(), PoolMembership::new(None, ADDRESS_ID, 1));
            let charges: Vec<_> = (0..300).map(|_| accounts.begin_write(membership, 0, body_bytes)).collect();
            let low_rate_count = charges.iter().filter(|charge| charge.class == ClientClass::LowRate).count();
            assert_eq!(low_rate_count, expected_count, "{body_bytes} bytes");
        }
    }

    #[test]
    fn classify_all_connections_of_a_subject_together_until_its_backlog_has_gone() {
        let accounts = WriterAccounts::default();
        let mut flood = start_flood(&accounts, Some(7), 4);
        for (remaining_count, expected_class) in
            [(1000, ClientClass::Busy), (100, ClientClass::Busy), (10, ClientClass::LowRate)]
        {
            flood.truncate(remaining_count);
            assert_eq!(
                [1, 4, 32].map(|count| classify_write(&accounts, Some(7), count)),
                [expected_class; 3]
            );
            assert_eq!([Some(8), None].map(|id| classify_write(&accounts, id, 4)), [ClientClass::LowRate; 2]);
        }
    }

    #[test]
    fn distinguish_the_clients_of_one_address_by_their_concurrency() {
        let accounts = WriterAccounts::default();
        let _flood = start_flood(&accounts, None, 4);
        let busy_counts =
            (1..=64).filter(|&count| classify_write(&accounts, None, count) == ClientClass::Busy);
        assert_eq!(busy_counts.collect::<Vec<_>>(), [3, 4]);
    }

    #[test]
    fn keep_a_quiet_connection_low_rate_beside_a_busy_one_of_its_subject() {
        let accounts = WriterAccounts::default();
        let flood = start_flood(&accounts, Some(7), 1000);
        assert_eq!(
            (flood[0].class, classify_write(&accounts, Some(7), 1)),
            (ClientClass::Busy, ClientClass::LowRate)
        );
    }

    #[test]
    fn keep_no_state_for_subjects_without_a_write_in_progress() {
        let accounts = WriterAccounts::default();
        (0..1_000_000).for_each(|subject| _ = classify_write(&accounts, Some(subject), 1));
        assert!(accounts.0.borrow().is_empty() && accounts.0.borrow().capacity() < 16);
    }

    #[test]
    fn identify_an_ipv6_network_and_a_mapped_ipv4_address() {
        let [first, second, other, mapped, plain] =
            ["1::1", "1::2", "1:0:0:1::1", "::ffff:1.2.3.4", "1.2.3.4"]
                .map(|text| compute_address_id(text.parse().unwrap()));
        assert!(first == second && first != other && mapped == plain);
    }
}
