//! The session names of one firm.

use foldhash::HashMap;
use kestrel_book::{
    NameClaim, OperationResult, RejectReason, SESSION_NAMES_PER_FIRM_MAX, SESSION_PAGE_SIZE,
    SessionName,
};
use kestrel_protocol::ids::{ClientId, SessionId};
use kestrel_protocol::state_machine::Context;

#[derive(Clone, Default)]
pub(super) struct SessionNames {
    /// A claim is released unless `held_names` has its name.
    claims: HashMap<SessionName, NameClaim>,
    held_names: HashMap<(ClientId, SessionId), SessionName>,
}

impl SessionNames {
    pub fn release_client(&mut self, client: ClientId) {
        self.held_names.retain(|holder, _| holder.0 != client);
    }

    pub fn set_name(
        &mut self,
        context: &Context,
        session: SessionId,
        name: Option<SessionName>,
    ) -> Result<OperationResult, RejectReason> {
        let holder = (context.client, session);
        let Some(name) = name else {
            self.held_names.remove(&holder);
            return Ok(OperationResult::Applied);
        };

        let previous = self.claims.get(&name).copied();
        if let Some(claim) = previous.filter(|claim| self.is_held(name, claim)) {
            if claim.client != context.client {
                return Ok(OperationResult::NameClaim(claim.into()));
            }
            self.held_names.remove(&(claim.client, claim.session));
        }
        if previous.is_none() && self.claims.len() == SESSION_NAMES_PER_FIRM_MAX {
            let released =
                (self.claims.iter()).filter(|(name, claim)| !self.is_held(**name, claim));
            let oldest = released.map(|(name, claim)| (claim.position, *name)).min();
            self.claims
                .remove(&oldest.ok_or(RejectReason::SessionNameLimit)?.1);
        }

        let own_claim = previous.filter(|claim| (claim.client, claim.session) == holder);
        let claim = own_claim.unwrap_or(NameClaim {
            client: context.client,
            session,
            is_released: false,
            position: context.position,
            previous_position: previous.map(|claim| claim.position),
        });
        self.claims.insert(name, claim);
        self.held_names.insert(holder, name);
        Ok(OperationResult::NameClaim(claim.into()))
    }

    pub fn find_name(&self, name: SessionName) -> OperationResult {
        OperationResult::FoundNameClaim(self.claims.get(&name).map(|claim| {
            Box::new(NameClaim {
                is_released: !self.is_held(name, claim),
                ..*claim
            })
        }))
    }

    pub fn list_sessions(&self, client: ClientId, start: SessionId) -> OperationResult {
        let holders =
            (self.held_names.keys()).filter(|holder| holder.0 == client && holder.1 >= start);
        let mut sessions = Vec::from_iter(holders.map(|holder| holder.1));
        sessions.sort();
        let next = sessions.get(SESSION_PAGE_SIZE).copied();
        sessions.truncate(SESSION_PAGE_SIZE);
        OperationResult::NamedSessions { sessions, next }
    }

    fn is_held(&self, name: SessionName, claim: &NameClaim) -> bool {
        self.held_names.get(&(claim.client, claim.session)) == Some(&name)
    }
}
