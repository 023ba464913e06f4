//! A firm's paged reads of its clients and sessions, and of the pending approvals.

use super::clients::ClientIndex;
use super::{AdminResult, ListedApproval, ListedClient, ListedSession, State};
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ClientId, ReplicaId, SessionId};

/// Clients or sessions in one page. A page of the largest values fits in `RESULT_BYTES_MAX`.
const LISTING_PAGE_SIZE: usize = 32;
/// Each approval can hold a whole operation.
const APPROVAL_PAGE_SIZE: usize = 3;

impl<S> State<S> {
    pub(super) fn list_clients(&self, firm: ReplicaId, start: ClientId) -> AdminResult {
        let mut remaining = self
            .clients
            .iter_own_clients(firm, start)
            .map(|client| ListedClient {
                client: client.registration.id,
                status: client.get_status(),
                session_count: client.session_ids.len() as u32,
            });
        AdminResult::Clients {
            clients: remaining.by_ref().take(LISTING_PAGE_SIZE).collect(),
            next: remaining.next().map(|listed| listed.client),
        }
    }

    pub(super) fn list_sessions(&self, client: ClientIndex, start: SessionId) -> AdminResult {
        let mut remaining = self.clients[client].session_ids.range(start..).map(|&id| {
            let session = &self.sessions[self.sessions.get_index(client, id.into())];
            ListedSession {
                session: id,
                epoch: session.epoch,
                next_number: session.get_next_number(),
                unacknowledged_count: (session.get_next_number().0
                    - session.get_acknowledged_through().0
                    - 1) as u32,
            }
        });
        AdminResult::Sessions {
            sessions: remaining.by_ref().take(LISTING_PAGE_SIZE).collect(),
            next: remaining.next().map(|listed| listed.session),
        }
    }

    /// A page omits its expired approvals, so it can be empty before the end.
    pub(super) fn list_approvals(&self, start: Digest) -> AdminResult {
        let digests = self.approvals.list_digests(start, APPROVAL_PAGE_SIZE + 1);
        let page = digests
            .iter()
            .take(APPROVAL_PAGE_SIZE)
            .map(|digest| ListedApproval {
                withdrawal: self
                    .approvals
                    .withdrawals
                    .get(digest)
                    .cloned()
                    .unwrap_or_default(),
                firms: self.approvals.list_firms(digest, self.counters.timestamp),
            });
        AdminResult::Approvals {
            approvals: page.filter(|approval| !approval.firms.is_empty()).collect(),
            next: digests.get(APPROVAL_PAGE_SIZE).copied(),
        }
    }
}
