//! Session names. At most one session of a firm holds a name, so that two keys cannot serve one trader at once.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::ids::{ClientId, Position, ReplicaId, SessionId};
use kestrel_protocol::state_machine::Context;
use serde::{Deserialize, Serialize};

use crate::book::Book;
use crate::{OperationResult, RejectReason, SESSION_PAGE_SIZE};

/// Held and released names of one firm. At this count, a new name replaces the released one with the oldest claim.
pub const SESSION_NAMES_PER_FIRM_MAX: usize = 32_768;

/// The book does not interpret it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionName(pub u64);

/// The latest holder of a [`SessionName`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameClaim {
    pub client: ClientId,
    pub session: SessionId,
    pub is_released: bool,
    /// Where the name passed to this session. A release and a new claim by the same session keep it.
    pub position: Position,
    /// The `position` of the previous holder's claim, or `None` for the first holder.
    pub previous_position: Option<Position>,
}

pub type NameKey = (ReplicaId, SessionName);

#[derive(Default)]
struct FirmNames {
    claims: BTreeMap<SessionName, NameClaim>,
    held_names: BTreeMap<(ClientId, SessionId), SessionName>,
    released_names: BTreeSet<(Position, SessionName)>,
}

#[derive(Default)]
pub struct SessionNames {
    firms: BTreeMap<ReplicaId, FirmNames>,
}

impl SessionNames {
    /// Returns the previous value.
    pub fn set_claim(&mut self, key: NameKey, claim: Option<NameClaim>) -> Option<NameClaim> {
        let (firm, name) = (self.firms.entry(key.0).or_default(), key.1);
        let previous = firm.claims.remove(&name);
        match previous {
            Some(old) if old.is_released => _ = firm.released_names.remove(&(old.position, name)),
            Some(old) => _ = firm.held_names.remove(&(old.client, old.session)),
            None => {}
        }
        match claim {
            Some(new) if new.is_released => _ = firm.released_names.insert((new.position, name)),
            Some(new) => _ = firm.held_names.insert((new.client, new.session), name),
            None => {}
        }
        firm.claims.extend(claim.map(|claim| (name, claim)));
        previous
    }

    /// Returns all claims by ascending key.
    pub fn list_claims(&self) -> Vec<(NameKey, NameClaim)> {
        let claims = self.firms.iter().flat_map(|(&firm, names)| {
            let claims = names.claims.iter();
            claims.map(move |(&name, &claim)| ((firm, name), claim))
        });
        claims.collect()
    }

    fn find_claim(&self, (firm, name): NameKey) -> Option<NameClaim> {
        self.firms.get(&firm)?.claims.get(&name).copied()
    }
}

impl Book {
    pub(crate) fn set_session_name(
        &mut self,
        context: &Context,
        session: SessionId,
        name: Option<SessionName>,
    ) -> Result<OperationResult, RejectReason> {
        let &Context { firm, client, .. } = context;
        let Some(name) = name else {
            self.release_session_names(firm, client, Some(session));
            return Ok(OperationResult::Applied);
        };

        let previous = self.store.session_names.find_claim((firm, name));
        let mut claim = NameClaim {
            client,
            session,
            is_released: false,
            position: context.position,
            previous_position: previous.map(|previous| previous.position),
        };
        match previous {
            None => self.reserve_session_name(firm)?,
            Some(other) if other.client != client && !other.is_released => {
                return Ok(OperationResult::NameClaim(other.into()));
            }
            Some(own) if (own.client, own.session) == (client, session) => {
                claim.position = own.position;
                claim.previous_position = own.previous_position;
            }
            Some(_) => {}
        }

        self.release_session_names(firm, client, Some(session));
        self.set_name_claim((firm, name), Some(claim));
        Ok(OperationResult::NameClaim(claim.into()))
    }

    pub(crate) fn find_session_name(
        &self,
        context: &Context,
        name: SessionName,
    ) -> OperationResult {
        let claim = self.store.session_names.find_claim((context.firm, name));
        OperationResult::FoundNameClaim(claim.map(Box::new))
    }

    pub(crate) fn list_named_sessions(
        &self,
        context: &Context,
        start: SessionId,
    ) -> OperationResult {
        let holders = (context.client, start)..=(context.client, SessionId(u32::MAX));
        let names = self.store.session_names.firms.get(&context.firm);
        let held_names = names.map(|names| names.held_names.range(holders));
        let mut ids = held_names.into_iter().flatten().map(|(&(_, id), _)| id);
        OperationResult::NamedSessions {
            sessions: ids.by_ref().take(SESSION_PAGE_SIZE).collect(),
            next: ids.next(),
        }
    }

    /// Makes `firm` have fewer than [`SESSION_NAMES_PER_FIRM_MAX`] names.
    fn reserve_session_name(&mut self, firm: ReplicaId) -> Result<(), RejectReason> {
        if let Some(names) = self.store.session_names.firms.get(&firm)
            && names.claims.len() >= SESSION_NAMES_PER_FIRM_MAX
        {
            let oldest = names.released_names.first();
            let &(_, name) = oldest.ok_or(RejectReason::SessionNameLimit)?;
            self.set_name_claim((firm, name), None);
        }
        Ok(())
    }

    /// Releases the name of `session`, or for `None`, those of all sessions of `client`.
    pub(crate) fn release_session_names(
        &mut self,
        firm: ReplicaId,
        client: ClientId,
        session: Option<SessionId>,
    ) {
        let [first, last] = [0, u32::MAX].map(|id| (client, session.unwrap_or(SessionId(id))));
        while let Some(names) = self.store.session_names.firms.get(&firm)
            && let Some((_, &name)) = names.held_names.range(first..=last).next()
        {
            let claim = NameClaim {
                is_released: true,
                ..names.claims[&name]
            };
            self.set_name_claim((firm, name), Some(claim));
        }
    }
}
