//! The gateway during one term of the lease: it renews the lease, recovers its sessions, and trades.

mod answers;
mod copy_backlog;
mod predecessor;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_book::{ExtendedOperation, MarketOperation};
use kestrel_client::SessionId;
use kestrel_protocol::ids::Position;

use self::predecessor::PredecessorReplay;
use super::channel::Channel;
use super::control::{ControlSession, RecoveryContext};
use super::election::{LeaseNote, Term, create_term_marker};
use super::identity::{compute_trader_hash, create_name_lookups};
use super::ownership::compute_session_name;
use super::stream::EventStream;
use super::venue_day::VenueDay;
use crate::link::ClusterLink;
use crate::store::{Coverage, Header, SessionStore};
use crate::{HistoryLimits, SessionConfig, Store};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Orders of all sessions that are in the client library at once. Their results fit the replicas' cache of one client.
const IN_FLIGHT_REQUESTS_MAX: usize = 32_768;

/// The progress of the renewal that tells a standby of this gateway's stop.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LeaseRelease {
    NotRequested,
    Due,
    Sent,
}

pub struct Leader {
    pub term: u64,
    /// See [`Term::position`].
    pub term_position: Position,
    pub venue_day: VenueDay,
    /// See [`crate::GatewayConfig::may_follow_unnamed_gateway`].
    pub may_follow_unnamed_gateway: bool,
    history_limits: HistoryLimits,
    control: ControlSession,
    channels: BTreeMap<SessionId, Channel>,
    /// The channels that are not ready, or that may have requests to submit.
    active_channels: BTreeSet<SessionId>,
    /// The event stream starts when these notes have been read, because they may move its start back. The listing of the
    /// sessions that hold a name counts as one.
    unread_note_count: usize,
    lacks_moved_state: bool,
    predecessor_replay: Option<PredecessorReplay>,
    /// The sessions that had a lease when the term began. No session recovers until they have been listed.
    leased_ids: BTreeSet<SessionId>,
    is_listing_leases: bool,
    stream: EventStream,
    drop_copy_ids: Vec<SessionId>,
    /// See [`kestrel_book::ClientInfo::has_other_copy_gateway`]. It is read before the note of a drop copy session.
    has_other_copy_gateway: bool,
    /// The lookups that identify traders once the notes have been read, each with the hash of its trader.
    due_lookups: Vec<(ExtendedOperation, Option<u64>)>,
    /// The trader hashes of the unanswered lookups. No name is claimed meanwhile, because a claim changes their results.
    lookup_trader_hashes: VecDeque<Option<u64>>,
    /// The listings of the symbols that have not reached their last page.
    symbol_listing_count: usize,
    marker_count: u32,
    in_flight_count: usize,
    /// `None` while a renewal is unanswered.
    renewal_time: Option<Duration>,
    renewal_send_time: Duration,
    release: LeaseRelease,
    /// When the latest accepted renewal was sent. Its result may have waited through a pause of the process.
    pub confirmed_time: Duration,
}

impl Leader {
    /// `marker_seed` must be random, so that no marker of an earlier process passes as one of this term.
    pub fn new(
        term: &Term,
        marker_seed: u32,
        history_limits: HistoryLimits,
        store: &mut Store,
        link: &impl ClusterLink,
    ) -> Self {
        let mut leader = Self {
            term: term.number,
            term_position: term.position,
            venue_day: VenueDay::default(),
            may_follow_unnamed_gateway: false,
            history_limits,
            control: ControlSession::default(),
            channels: BTreeMap::new(),
            active_channels: BTreeSet::new(),
            unread_note_count: 1,
            lacks_moved_state: term.lacks_moved_state,
            predecessor_replay: None,
            leased_ids: BTreeSet::new(),
            is_listing_leases: true,
            stream: EventStream::new(
                term.history_cursor,
                history_limits.replayed_event_count,
                link.get_time(),
            ),
            drop_copy_ids: Vec::new(),
            has_other_copy_gateway: false,
            due_lookups: Vec::new(),
            lookup_trader_hashes: VecDeque::new(),
            symbol_listing_count: 0,
            marker_count: marker_seed,
            in_flight_count: 0,
            renewal_time: Some(Duration::ZERO),
            renewal_send_time: link.get_time(),
            release: LeaseRelease::NotRequested,
            confirmed_time: link.get_time(),
        };
        store.header.is_moved &= !term.was_retired;
        leader
            .control
            .queue_operation(create_term_marker(term.number));
        leader.queue_market_operation(MarketOperation::ListSessions {
            start: SessionId(0),
        });
        leader
            .control
            .queue_operation(ExtendedOperation::ListNamedSessions {
                start: SessionId(0),
            });
        leader
    }

    /// Gives each stored or configured session a channel with its settings.
    pub fn set_sessions(&mut self, comp_id: &str, configs: &[SessionConfig], store: &mut Store) {
        let mut configs: BTreeMap<_, _> =
            configs.iter().map(|config| (config.id, config)).collect();
        let mut ids = BTreeSet::from_iter(store.list_sessions());
        ids.extend(configs.keys());
        self.due_lookups.clear();
        for config in configs.values() {
            let lookups = create_name_lookups(comp_id, config).into_iter();
            self.due_lookups
                .extend(lookups.map(|lookup| (lookup, compute_trader_hash(config))));
        }
        self.drop_copy_ids.clear();
        if configs.values().any(|config| config.drop_copy) {
            self.queue_market_operation(MarketOperation::GetClient);
        }

        for id in ids {
            let config = configs.remove(&id).cloned();
            let session = store.change_session(id);
            if let Some(config) = &config {
                session.counters.is_drop_copy = config.drop_copy;
            }
            self.drop_copy_ids
                .extend(session.counters.is_drop_copy.then_some(id));
            self.active_channels.insert(id);
            if !self.channels.contains_key(&id) {
                self.add_channel(session);
            }

            let channel = self.channels.get_mut(&id).expect("it has been added");
            let name = config
                .as_ref()
                .and_then(|config| compute_session_name(comp_id, config));
            channel.ownership.set_configured_name(name);
            channel.config = config;
            if channel.ownership.lacks_name() {
                channel.is_verified = false;
                channel.restart_recovery();
            }
        }
    }

    fn add_channel(&mut self, session: &mut SessionStore) {
        let mut channel = Channel::new(session);
        channel.index.limits = self.history_limits;
        channel.disconnect.may_have_lease = self.leased_ids.contains(&session.id);
        self.channels.insert(session.id, channel);
        session.counters.needs_listing |= !session.counters.is_tracked;
        session.coverage = Coverage::default();
        self.unread_note_count += 1;
        self.control
            .queue_operation(ExtendedOperation::GetNote(session.id));
        if self.stream.accepts_events() {
            self.stream.request_check();
        }
    }

    /// Looks up the configured traders' names if a session needs them. Call it once all notes have been read.
    fn identify_traders(&mut self, store: &Store) {
        let lookups = std::mem::take(&mut self.due_lookups);
        if !lookups.is_empty() && store.iter_sessions().any(SessionStore::is_unidentified) {
            for (lookup, trader_hash) in lookups {
                self.control.queue_operation(lookup);
                self.lookup_trader_hashes.push_back(trader_hash);
            }
        }
    }

    /// See [`crate::Application::release_numbers`].
    pub fn release_numbers(&mut self, store: &Store) -> bool {
        self.active_channels.extend(self.channels.keys());
        let mut is_released = true;
        for session in store.iter_sessions() {
            if let Some(channel) = self.channels.get_mut(&session.id) {
                is_released &= channel.note_writer.release_numbers(session);
            }
        }
        is_released
    }

    /// Marks the lease as released. Returns whether the cluster has that mark.
    pub fn release_lease(&mut self) -> bool {
        if self.release == LeaseRelease::NotRequested {
            self.release = LeaseRelease::Due;
        }
        self.release == LeaseRelease::Sent && self.renewal_time.is_some()
    }

    fn queue_market_operation(&mut self, operation: MarketOperation) {
        self.control
            .queue_operation(ExtendedOperation::Market(operation));
    }

    pub fn has_verified_session(&self) -> bool {
        self.channels.values().any(|channel| channel.is_verified)
    }

    pub fn has_denied_session(&self) -> bool {
        self.channels
            .values()
            .any(|channel| channel.ownership.is_denied())
    }

    pub fn find_channel(&self, id: SessionId) -> Option<&Channel> {
        self.channels.get(&id)
    }

    /// Returns the channel, and has the next [`Self::send_requests`] visit it.
    pub fn change_channel(&mut self, id: SessionId) -> Option<&mut Channel> {
        let channel = self.channels.get_mut(&id)?;
        self.active_channels.insert(id);
        Some(channel)
    }

    /// Stops the event stream until [`Self::check_history`].
    pub fn pause_events(&mut self) {
        self.stream.pause_events();
        self.active_channels.extend(self.channels.keys());
    }

    /// Compares what has been reported with the cluster's history.
    pub fn check_history(&mut self) {
        self.stream.request_check();
        for (&id, channel) in &mut self.channels {
            if channel.refusal.is_none() {
                channel.restart_recovery();
                self.active_channels.insert(id);
            }
        }
    }

    /// Returns whether the event stream may advance.
    pub fn reads_events(&self) -> bool {
        let mut channels = self.active_channels.iter().map(|id| &self.channels[id]);
        self.reads_predecessor()
            || self.stream.accepts_events() && !channels.any(Channel::is_listing)
    }

    pub fn send_requests(
        &mut self,
        store: &mut Store,
        durable_header: &Header,
        link: &mut impl ClusterLink,
    ) {
        // The first renewal must publish this term's holder before any note, so that no older copy of the directory
        // passes as the lease's owner once a trader has been served.
        if durable_header.lineage.holder != store.header.lineage.holder {
            return self.control.send_requests(link, self.term);
        }

        let now = link.get_time();
        let is_renewal_due = self
            .renewal_time
            .is_some_and(|time| now >= time || self.release == LeaseRelease::Due);
        if is_renewal_due {
            self.renewal_send_time = now;
            self.renew_lease(store, durable_header);
            self.control
                .queue_operation(ExtendedOperation::GetFirstOpening);
            self.queue_market_operation(MarketOperation::GetMarket);
            self.stream.renew_anchor_if_due(&mut self.control, now);
        }
        self.replay_copy_backlogs(store);
        if let (0, Some(replay)) = (self.unread_note_count, &mut self.predecessor_replay) {
            replay.subscribe_if_due(link);
        }
        if self.unread_note_count == 0 {
            self.identify_traders(store);
        }
        let may_recover = self.unread_note_count == 0
            && self.lookup_trader_hashes.is_empty()
            && self.predecessor_replay.is_none();
        if self.stream.needs_subscription() && may_recover {
            store.header.is_moved = false;
            self.marker_count = self.marker_count.wrapping_add(1);
            self.stream
                .subscribe_to_events(store, link, &mut self.control, self.marker_count);
        }

        // A marker's event can overtake the results before it, so no session recovers until the venue's day is known.
        if may_recover
            && !self.is_listing_leases
            && self.venue_day.is_known()
            && let Some(cursor) = self.stream.get_cursor()
        {
            let mut recovery = RecoveryContext {
                control: &mut self.control,
                term: self.term,
                cursor,
                marker_count: &mut self.marker_count,
            };
            if is_renewal_due {
                for (&id, channel) in &mut self.channels {
                    let session = store.change_session(id);
                    self.venue_day
                        .update_opening(&mut session.counters.venue_opening, link.get_wall_time());
                    channel.write_note_if_due(session, &mut recovery, true, now);
                    channel.maintain_name(session, recovery.control, self.term, true);
                    channel.extend_lease(id, recovery.control);
                    self.active_channels
                        .extend(channel.repeat_refused_page().then_some(id));
                }
            }

            self.active_channels.retain(|&id| {
                let channel = self.channels.get_mut(&id).expect("the channel exists");
                let session = store.change_session(id);
                channel.maintain_name(session, recovery.control, self.term, false);
                channel.announce_salvage(session, link.get_wall_time());
                channel.limit_unsent_reports(session);
                channel.cancel_if_disconnected(session);
                channel.reject_canceled_requests(session, self.term_position, link);
                if self.stream.is_paused() {
                    channel.void_canceled_requests(session, link);
                }

                let is_delayed = channel
                    .note_writer
                    .delays_requests(session, recovery.control);
                let request_count_max = match is_delayed {
                    true => 0,
                    false => IN_FLIGHT_REQUESTS_MAX - self.in_flight_count,
                };
                self.in_flight_count -= channel.in_flight_keys.len();
                let is_limited =
                    channel.submit_requests(session, link, self.term, request_count_max);
                self.in_flight_count += channel.in_flight_keys.len();

                channel.advance_recovery(session, link, &mut recovery);
                channel.write_note_if_due(session, &mut recovery, false, now);
                let is_recovering = !channel.is_ready() && !channel.ownership.lacks_name();
                is_limited || is_recovering || channel.refusal.is_some()
            });
        }
        self.control.send_requests(link, self.term);
    }

    /// Publishes only a durable lineage, so that the note is never ahead of what a power loss leaves.
    fn renew_lease(&mut self, store: &mut Store, durable_header: &Header) {
        if self.release == LeaseRelease::Due {
            self.release = LeaseRelease::Sent;
        }
        let note = LeaseNote {
            lineage: durable_header.lineage,
            history_cursor: self.stream.get_history_cursor(),
            successor: None,
            is_released: self.release == LeaseRelease::Sent,
            lacks_moved_state: self.lacks_moved_state,
            is_unused: (self.term == 1 || self.unread_note_count == 0)
                && store
                    .iter_sessions()
                    .all(|session| session.counters.is_unused()),
        };
        self.control.queue_operation(ExtendedOperation::RenewLease {
            term: self.term,
            note: note.to_tag(),
        });
        self.renewal_time = None;
        store.header.lineage.revision += 1;
    }
}
