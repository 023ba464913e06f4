//! Decides which accepted connections stay open when descriptors are scarce.
//!
//! A connection is *anonymous* until its user calls [`ConnectionSlot::mark_authenticated`]. A new connection evicts an
//! anonymous one, and never an authenticated one. Authenticated connections have a lower limit than all connections,
//! so a new one can always start its handshake.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_protocol::ids::{ClientId, ReplicaId};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Descriptors left for files, outgoing links and the metrics port, unless that is over half of the limit.
const RESERVED_DESCRIPTOR_COUNT: usize = 256;
const AUTHENTICATED_COUNT_MAX: usize = 8192;
/// Each can hold about 200 KiB of input, so this also bounds the memory that parties without a key can take.
const ANONYMOUS_COUNT_MAX: usize = 1024;
/// Authenticated connections leave one part in this many of all connections to anonymous ones.
const ANONYMOUS_SHARE_DIVISOR: usize = 8;
/// Evicted connections that their users have not yet dropped. At this count, accepting pauses.
pub(crate) const CLOSING_COUNT_MAX: usize = 16;
/// One host usually controls a whole /64 network.
const IPV6_NETWORK_MASK: u128 = u128::MAX << 64;

/// Raises the process's soft limit on descriptors to its hard limit.
pub fn raise_descriptor_limit() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionLimits {
    /// All connections. Past it, or past `anonymous_max`, the oldest anonymous connection of the host that has the
    /// most is evicted.
    pub connections_max: usize,
    pub anonymous_max: usize,
    /// Past it, the newest connection of the owner that has the most is evicted. It is below `connections_max`.
    pub authenticated_max: usize,
}

impl ConnectionLimits {
    /// Returns the limits for the one main port of this process.
    pub fn detect() -> Self {
        let limit = getrlimit(Resource::Nofile).current;
        Self::from_descriptor_limit(limit.map_or(usize::MAX, |limit| limit as usize))
    }

    pub fn from_descriptor_limit(descriptor_limit: usize) -> Self {
        let reserved_count =
            RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 2) + CLOSING_COUNT_MAX;
        let available_count = descriptor_limit
            .saturating_sub(reserved_count)
            .max(ANONYMOUS_SHARE_DIVISOR);
        let authenticated_max = available_count - available_count / ANONYMOUS_SHARE_DIVISOR;

        Self {
            connections_max: available_count.min(AUTHENTICATED_COUNT_MAX + ANONYMOUS_COUNT_MAX),
            anonymous_max: ANONYMOUS_COUNT_MAX,
            authenticated_max: authenticated_max.min(AUTHENTICATED_COUNT_MAX),
        }
    }
}

/// Whom an authenticated connection is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ConnectionOwner {
    Replica(ReplicaId),
    Firm(ReplicaId),
    Client(ClientId),
    /// A party that the application numbers itself, such as a FIX session.
    Other(u64),
}

/// Numbers increase in the order of acceptance.
type SlotNumber = u64;

/// Sets of members by key, which can name the greatest member of the largest set.
struct Groups<Key, Member> {
    members: BTreeMap<Key, BTreeSet<Member>>,
    /// The size and the greatest member of each set.
    summaries: BTreeSet<(usize, Member)>,
    member_count: usize,
}

impl<Key: Ord + Copy, Member: Ord + Copy> Groups<Key, Member> {
    fn new() -> Self {
        Self {
            members: BTreeMap::new(),
            summaries: BTreeSet::new(),
            member_count: 0,
        }
    }

    fn update_group(&mut self, key: Key, update: impl FnOnce(&mut BTreeSet<Member>) -> bool) {
        let group = self.members.entry(key).or_default();
        if let Some(last) = group.last() {
            self.summaries.remove(&(group.len(), *last));
        }

        self.member_count -= group.len();
        update(group);
        self.member_count += group.len();

        match group.last() {
            Some(last) => _ = self.summaries.insert((group.len(), *last)),
            None => _ = self.members.remove(&key),
        }
    }

    fn find_victim(&self) -> Option<Member> {
        self.summaries.last().map(|(_, member)| *member)
    }
}

struct Entry {
    network: IpAddr,
    owner: Option<ConnectionOwner>,
    close: Box<dyn FnOnce() + Send>,
}

struct State {
    limits: ConnectionLimits,
    /// The connections that have not been evicted.
    entries: BTreeMap<SlotNumber, Entry>,
    anonymous: Groups<IpAddr, Reverse<SlotNumber>>,
    authenticated: Groups<ConnectionOwner, SlotNumber>,
    closing_count: usize,
    next_number: SlotNumber,
}

impl State {
    fn insert_entry(&mut self, number: SlotNumber, entry: Entry) {
        match entry.owner {
            Some(owner) => self
                .authenticated
                .update_group(owner, |group| group.insert(number)),
            None => self
                .anonymous
                .update_group(entry.network, |group| group.insert(Reverse(number))),
        }
        self.entries.insert(number, entry);
    }

    fn remove_entry(&mut self, number: SlotNumber) -> Option<Entry> {
        let entry = self.entries.remove(&number)?;
        match entry.owner {
            Some(owner) => self
                .authenticated
                .update_group(owner, |group| group.remove(&number)),
            None => self
                .anonymous
                .update_group(entry.network, |group| group.remove(&Reverse(number))),
        }
        Some(entry)
    }

    fn evict_connection(&mut self, number: Option<SlotNumber>) {
        if let Some(entry) = number.and_then(|number| self.remove_entry(number)) {
            tracing::debug!(network = %entry.network, owner = ?entry.owner, "evicted a connection");
            self.closing_count += 1;
            (entry.close)();
        }
    }

    fn evict_anonymous_connection(&mut self) {
        self.evict_connection(self.anonymous.find_victim().map(|Reverse(number)| number));
    }
}

/// The connections of one port. Clones share them.
#[derive(Clone)]
pub(crate) struct ConnectionLimiter(Arc<Mutex<State>>);

impl ConnectionLimiter {
    pub fn new(limits: ConnectionLimits) -> Self {
        Self(Arc::new(Mutex::new(State {
            limits,
            entries: BTreeMap::new(),
            anonymous: Groups::new(),
            authenticated: Groups::new(),
            closing_count: 0,
            next_number: 0,
        })))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0
            .lock()
            .expect("no thread panics while it holds the lock")
    }

    pub fn set_limits(&self, limits: ConnectionLimits) {
        self.lock_state().limits = limits;
    }

    /// Returns false while too many evicted connections still hold their descriptors.
    pub fn can_accept(&self) -> bool {
        self.lock_state().closing_count < CLOSING_COUNT_MAX
    }

    /// Frees a descriptor after `accept` has failed for lack of one, whatever has used them up.
    pub fn evict_anonymous_connection(&self) {
        self.lock_state().evict_anonymous_connection();
    }

    /// Adds an anonymous connection from `host`. Eviction calls `close`, which must make the connection's user drop
    /// the slot soon, and must not drop it itself.
    pub fn add_connection(
        &self,
        host: IpAddr,
        close: impl FnOnce() + Send + 'static,
    ) -> ConnectionSlot {
        let mut state = self.lock_state();
        if state.entries.len() >= state.limits.connections_max
            || state.anonymous.member_count >= state.limits.anonymous_max
        {
            state.evict_anonymous_connection();
        }

        let network = match host.to_canonical() {
            IpAddr::V6(host) => Ipv6Addr::from_bits(host.to_bits() & IPV6_NETWORK_MASK).into(),
            host => host,
        };
        let number = state.next_number;
        state.next_number += 1;
        state.insert_entry(
            number,
            Entry {
                network,
                owner: None,
                close: Box::new(close),
            },
        );

        ConnectionSlot {
            limiter: self.clone(),
            number,
        }
    }
}

/// Counts one accepted connection against its port's [`ConnectionLimits`] until it is dropped.
pub struct ConnectionSlot {
    limiter: ConnectionLimiter,
    number: SlotNumber,
}

impl ConnectionSlot {
    /// Protects the connection from anonymous ones, and charges it to `owner`. Only the first call has an effect.
    pub fn mark_authenticated(&self, owner: ConnectionOwner) {
        let mut state = self.limiter.lock_state();
        let Some(mut entry) = state.remove_entry(self.number) else {
            return;
        };
        entry.owner.get_or_insert(owner);
        state.insert_entry(self.number, entry);

        if state.authenticated.member_count > state.limits.authenticated_max {
            let victim = state.authenticated.find_victim();
            state.evict_connection(victim);
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        let mut state = self.limiter.lock_state();
        if state.remove_entry(self.number).is_none() {
            state.closing_count -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    struct Fixture {
        limiter: ConnectionLimiter,
        slots: Vec<ConnectionSlot>,
        evictions: (mpsc::Sender<usize>, mpsc::Receiver<usize>),
    }

    impl Fixture {
        fn new() -> Self {
            let limits = ConnectionLimits {
                connections_max: 6,
                anonymous_max: 4,
                authenticated_max: 4,
            };
            Self {
                limiter: ConnectionLimiter::new(limits),
                slots: Vec::new(),
                evictions: mpsc::channel(),
            }
        }

        fn add_connection(&mut self, host: &str) -> &ConnectionSlot {
            let index = self.slots.len();
            let sender = self.evictions.0.clone();
            let close = move || sender.send(index).unwrap();
            self.slots
                .push(self.limiter.add_connection(host.parse().unwrap(), close));
            &self.slots[index]
        }

        fn take_evicted_indexes(&self) -> Vec<usize> {
            self.evictions.1.try_iter().collect()
        }
    }

    #[test]
    fn new_connections_evict_the_oldest_anonymous_ones_only() {
        let mut fixture = Fixture::new();
        for id in 0..4 {
            fixture
                .add_connection("10.0.0.1")
                .mark_authenticated(ConnectionOwner::Other(id));
        }
        for index in 0..5 {
            fixture.add_connection(&format!("10.0.1.{index}"));
        }
        assert_eq!(fixture.take_evicted_indexes(), [4, 5, 6]);
    }

    #[test]
    fn flooding_network_evicts_only_its_own_handshakes() {
        let mut fixture = Fixture::new();
        fixture.add_connection("::ffff:10.0.0.1");
        fixture.add_connection("::ffff:10.0.0.2");
        for index in 0..5 {
            fixture.add_connection(&format!("2001:db8::{index}"));
        }
        assert_eq!(fixture.take_evicted_indexes(), [2, 3, 4]);
    }

    #[test]
    fn owner_with_the_most_connections_loses_its_newest() {
        let mut fixture = Fixture::new();
        for firm in [0, 0, 0, 0, 0, 1, 2] {
            let owner = ConnectionOwner::Firm(ReplicaId(firm));
            fixture.add_connection("10.0.0.1").mark_authenticated(owner);
        }
        assert_eq!(fixture.take_evicted_indexes(), [4, 3, 2]);
    }

    #[test]
    fn accepting_pauses_until_evicted_connections_are_dropped() {
        let mut fixture = Fixture::new();
        while fixture.limiter.can_accept() {
            fixture.add_connection("10.0.0.1");
        }
        assert_eq!(fixture.slots.len(), 4 + CLOSING_COUNT_MAX);

        fixture.slots.remove(0);
        assert!(fixture.limiter.can_accept());
    }

    #[test]
    fn limits_leave_descriptors_for_files_and_handshakes() {
        for descriptor_limit in [64, 256, 1024, 9000, 1 << 20] {
            let limits = ConnectionLimits::from_descriptor_limit(descriptor_limit);
            let free_count = descriptor_limit - limits.connections_max - CLOSING_COUNT_MAX;
            assert!(free_count >= RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 2));
            assert!(limits.authenticated_max < limits.connections_max);
        }
    }
}
