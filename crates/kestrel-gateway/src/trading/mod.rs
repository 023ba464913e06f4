//! The trading application. The cluster is its record, and the store only saves it from asking again.
//!
//! A request carries its ClOrdID and Account into the book as a tag, and leaves without waiting for the disk. Its
//! outcome and every later change of its order come back as self-contained events. So a gateway that has lost the end of
//! its log, or all of it, learns from the cluster what has executed.

mod access;
mod channel;
mod control;
mod disconnect;
mod drop_copy;
mod election;
mod identity;
mod leader;
mod mass_cancel;
mod names;
mod note;
mod orders;
mod ownership;
mod rebuild;
mod rejections;
mod requests;
mod stream;
mod terms;
mod updates;
mod venue;
mod venue_day;

use std::time::Duration;

use kestrel_book::Date;
use kestrel_client::{ClientId, SessionId};
use kestrel_protocol::ids::Timestamp;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::access::{Access, AccessMonitor};
use self::election::Election;
pub use self::election::{
    CONTROL_SESSION, CandidateSession, create_acquisition, create_term_marker,
    is_lease_of_new_state, is_marker_of_later_term, is_own_lease, is_retired_lease,
    is_unused_lease,
};
pub use self::identity::{create_name_lookups, is_other_trader};
use self::leader::Leader;
pub use self::note::SessionNote;
pub use self::orders::{NameHash, OrderIndex, PendingRequest, Retirement, SessionOrders};
use self::ownership::OwnershipProbe;
use self::requests::Request;
pub use self::updates::{derive_change, get_event_session};
use self::venue::Venue;
use crate::application::Readiness;
use crate::link::{ClusterLink, LinkEvent};
use crate::message::Message;
use crate::notices::Notices;
use crate::store::{Header, SessionStore};
use crate::{
    Application, GatewayConfig, GatewayError, GatewayState, HistoryLimits, SessionConfig, Store,
};

enum Role {
    Candidate(Box<Election>),
    Leader(Box<Leader>),
    /// The disk hangs, so the gateway sends nothing to the cluster.
    Stalled,
}

pub struct Trading<L> {
    link: L,
    client: ClientId,
    comp_id: String,
    takeover_timeout: Duration,
    history_limits: HistoryLimits,
    may_follow_unnamed_gateway: bool,
    sessions: Vec<SessionConfig>,
    role: Role,
    access_monitor: AccessMonitor,
    venue: Venue,
    random: StdRng,
}

impl<L: ClusterLink> Trading<L> {
    /// `seed` must differ between processes.
    pub fn new(config: &GatewayConfig, link: L, seed: u64) -> Self {
        let takeover_timeout = Duration::from_secs(config.takeover_seconds.into());
        let probe = OwnershipProbe::new(&config.comp_id, &config.sessions);
        Self {
            access_monitor: AccessMonitor::new(link.get_time()),
            venue: Venue::default(),
            link,
            client: config.client,
            comp_id: config.comp_id.clone(),
            takeover_timeout,
            history_limits: config.history_limits,
            may_follow_unnamed_gateway: config.may_follow_unnamed_gateway,
            sessions: config.sessions.clone(),
            role: Role::Candidate(Election::new(config.client, takeover_timeout, probe).into()),
            random: StdRng::seed_from_u64(seed),
        }
    }

    fn handle_event(&mut self, event: LinkEvent, store: &mut Store) -> Result<(), GatewayError> {
        match &mut self.role {
            Role::Candidate(election) => {
                let now = self.link.get_time();
                let term = election.handle_event(event, now, store, &mut self.random)?;
                // A state that may hold the lease names its sessions, so that a change of key finds their reports.
                if store.header.client.is_some() {
                    for session in &self.sessions {
                        store.change_session(session.id);
                    }
                }
                if let Some(term) = term {
                    let marker_seed = self.random.r#gen();
                    let mut leader =
                        Leader::new(&term, marker_seed, self.history_limits, store, &self.link);
                    leader.may_follow_unnamed_gateway = self.may_follow_unnamed_gateway;
                    leader.set_sessions(&self.comp_id, &self.sessions, store);
                    self.role = Role::Leader(leader.into());
                    self.link.set_public_subscription(true);
                }
            }
            Role::Leader(leader) => {
                match leader.handle_event(event, store, &self.link, &mut self.venue) {
                    // The election finds out whether another gateway has the lease, or the cluster has lost this term.
                    Err(GatewayError::StaleState) => {
                        self.begin_election();
                    }
                    result => result?,
                }
            }
            Role::Stalled => {}
        }
        Ok(())
    }

    /// Returns whether `takeover_timeout` has passed since this leader's latest accepted renewal.
    fn may_be_deposed(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if self.link.get_time() >= leader.confirmed_time + self.takeover_timeout)
    }

    fn begin_election(&mut self) {
        self.link.set_subscription(None);
        self.link.set_public_subscription(false);
        let probe = OwnershipProbe::new(&self.comp_id, &self.sessions);
        self.role =
            Role::Candidate(Election::new(self.client, self.takeover_timeout, probe).into());
    }

    fn update_access(&mut self) {
        let access = self.access_monitor.get_access(self.link.get_time());
        let previous = self.venue.get_access();
        if access == previous || matches!(self.role, Role::Stalled) {
            return;
        }

        tracing::warn!(?access, "the access to the cluster has changed");
        self.venue.set_access(access);
        if let Role::Leader(leader) = &mut self.role {
            if access == Access::Unanswered {
                leader.pause_events();
            } else if previous == Access::Unanswered {
                leader.check_history();
                self.link.set_public_subscription(true);
            }
        }
    }
}

impl<L: ClusterLink> Application for Trading<L> {
    const TRACKS_DELIVERY: bool = true;

    fn handle_message(
        &mut self,
        session: &mut SessionStore,
        message: &Message<'_>,
        now: Timestamp,
    ) {
        let Role::Leader(leader) = &mut self.role else {
            unreachable!("only a leader makes a session ready");
        };
        let (term_position, venue_day) = (leader.term_position, leader.venue_day);
        let channel = leader
            .change_channel(session.id)
            .expect("the session is ready");
        channel.cancel_if_disconnected(session);
        let request = Request {
            message,
            venue_day,
            config: channel.config.as_ref().expect("the trader has logged on"),
            term_position,
            refusal: channel.refusal,
            needs_lease: channel.disconnect.is_required,
            now,
        };

        let index = &mut channel.index;
        SessionOrders {
            store: session,
            index,
        }
        .handle_request(&request);
    }

    fn get_readiness(&self, store: &Store, id: SessionId) -> Readiness {
        let session = store.find_session(id);
        let has_note = session.is_some_and(|session| session.coverage.last_number > 0);
        let channel = match &self.role {
            Role::Candidate(election) if !election.is_standby() => None,
            Role::Candidate(_) | Role::Stalled => return Readiness::Standby,
            Role::Leader(leader) => leader.find_channel(id),
        };
        match (channel, self.venue.get_access()) {
            (Some(channel), _)
                if session.is_some_and(|session| channel.is_owned_by_other_trader(session)) =>
            {
                match channel.ownership.is_trader_refused || channel.ownership.is_denied() {
                    true => Readiness::Standby,
                    false => Readiness::Unknown,
                }
            }
            (Some(channel), _) if channel.is_verified => Readiness::Ready,
            (Some(channel), _) if channel.ownership.is_denied() => Readiness::Standby,
            (_, Access::Refused(error)) => Readiness::Refused(error),
            (Some(channel), _) if has_note && !channel.ownership.lacks_name() => {
                Readiness::Unverified
            }
            _ => Readiness::Unknown,
        }
    }

    fn poll(
        &mut self,
        store: &mut Store,
        durable_header: &Header,
        timeout: Duration,
    ) -> Result<(), GatewayError> {
        let reads_events = match &mut self.role {
            Role::Candidate(election) => {
                election.send_requests(
                    &mut self.link,
                    &store.header,
                    durable_header,
                    &mut self.random,
                );
                false
            }
            Role::Leader(leader) => {
                leader.send_requests(store, durable_header, &mut self.link);
                leader.reads_events()
            }
            Role::Stalled => false,
        };

        let events = self.link.poll_events(timeout, reads_events)?;
        let now = self.link.get_time();
        for event in &events {
            match &self.role {
                Role::Candidate(election) if election.find_next_session(event).is_some() => {
                    self.access_monitor.record_answer(now)
                }
                _ => self.access_monitor.record_event(event, now),
            }
        }
        self.access_monitor
            .record_poll(reads_events, self.link.get_reply_cursor(), now);
        self.update_access();
        events
            .into_iter()
            .try_for_each(|event| self.handle_event(event, store))
    }

    fn check_lease(&self) -> Result<(), Readiness> {
        match self.venue.get_access() {
            _ if !self.may_be_deposed() => Ok(()),
            Access::Refused(error) => Err(Readiness::Refused(error)),
            _ => Err(Readiness::Unknown),
        }
    }

    fn count_lease_reads(&self) -> Option<u64> {
        match &self.role {
            Role::Candidate(election) => Some(election.read_count),
            _ => None,
        }
    }

    fn get_state(&self) -> GatewayState {
        match (&self.role, self.venue.get_access()) {
            (Role::Stalled, _) => GatewayState::DiskStalled,
            (_, Access::Unanswered | Access::StreamStalled) => GatewayState::NoQuorum,
            (_, Access::Refused(_)) => GatewayState::Refused,
            (Role::Candidate(election), _) if election.is_key_replaced() => {
                GatewayState::KeyReplaced
            }
            (Role::Candidate(election), _) if election.probe.is_every_name_denied() => {
                GatewayState::SessionsInUse
            }
            (Role::Candidate(election), _) if election.is_lease_released() => {
                GatewayState::LeaseReleased
            }
            (Role::Candidate(election), _) if election.is_standby() => GatewayState::Standby,
            _ if self.may_be_deposed() => GatewayState::NoQuorum,
            (Role::Leader(leader), _) if leader.has_verified_session() => GatewayState::Active,
            (Role::Leader(leader), _) if leader.has_denied_session() => GatewayState::SessionsInUse,
            _ => GatewayState::Starting,
        }
    }

    fn set_sessions(&mut self, sessions: &[SessionConfig], store: &mut Store) {
        self.sessions = sessions.to_vec();
        match &mut self.role {
            Role::Candidate(election) => {
                election.probe = OwnershipProbe::new(&self.comp_id, sessions)
            }
            Role::Leader(leader) => leader.set_sessions(&self.comp_id, sessions, store),
            Role::Stalled => {}
        }
    }

    fn get_notices(&self) -> Option<&Notices> {
        Some(self.venue.get_notices())
    }

    fn get_trading_date(&self, now: Timestamp) -> Option<Date> {
        match &self.role {
            Role::Leader(leader) => leader.venue_day.get_trading_date(now),
            _ => None,
        }
    }

    fn handle_connection_change(&mut self, id: SessionId) {
        match &mut self.role {
            Role::Candidate(election) => election.handle_logon(),
            Role::Leader(leader) => _ = leader.change_channel(id),
            Role::Stalled => {}
        }
    }

    fn set_disk_stalled(&mut self, is_stalled: bool) {
        self.access_monitor = AccessMonitor::new(self.link.get_time());
        self.begin_election();
        if is_stalled {
            self.role = Role::Stalled;
        }
    }

    fn release_numbers(&mut self, store: &Store) -> bool {
        match &mut self.role {
            Role::Leader(leader)
                if matches!(
                    self.venue.get_access(),
                    Access::Available | Access::StreamStalled
                ) =>
            {
                leader.release_numbers(store) && leader.release_lease()
            }
            _ => true,
        }
    }

    fn get_waker(&self) -> Box<dyn Fn() + Send + Sync> {
        self.link.get_waker()
    }
}
