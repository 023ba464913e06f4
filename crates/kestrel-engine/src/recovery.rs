//! What the state does after a salvage, which may have lost the end of the history (rule R5).

use serde::{Deserialize, Serialize};

use super::configuration::Configuration;
use super::execution::BatchExecution;
use kestrel_protocol::batch::{Batch, BatchKind, RecoveryPoint};
use kestrel_protocol::ids::{ClientId, Epoch, RulesVersion, Sequence, Timestamp, View};
use kestrel_protocol::session_key::SessionKey;
use kestrel_protocol::state_machine::{EventSink, StateMachine};

/// Recoveries that the state lists. A further one replaces the last, and keeps its sequence.
const RECOVERY_COUNT_MAX: usize = 64;

/// What the history that a recovery has kept says about sessions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RecoveredSessions {
    /// The sessions that existed, sorted.
    survivors: Vec<((ClientId, SessionKey), Epoch)>,
    /// The highest epoch of each client's closed sessions, sorted.
    closed_epochs: Vec<(ClientId, Epoch)>,
    /// The epoch floor of the recovery before, which may have lost any session up to it.
    previous_floor: Epoch,
}

fn find_epoch<K: Ord + Copy>(entries: &[(K, Epoch)], key: K) -> Option<Epoch> {
    let index = entries.binary_search_by_key(&key, |entry| entry.0).ok()?;
    Some(entries[index].1)
}

impl RecoveredSessions {
    /// Returns whether the kept history is known to have opened the session `key` under `epoch`.
    pub fn has_opened(&self, client: ClientId, key: SessionKey, epoch: Epoch) -> bool {
        let survivor = find_epoch(&self.survivors, (client, key));
        // The lost history has raised the epoch of a survivor, and has begun any other session above the closed ones.
        let epoch_max = survivor.or_else(|| find_epoch(&self.closed_epochs, client));
        survivor == Some(epoch) || (self.previous_floor < epoch && Some(epoch) <= epoch_max)
    }
}

impl Configuration {
    /// Returns the epoch that every new session must exceed.
    pub(super) fn get_epoch_floor(&self) -> Epoch {
        self.recoveries
            .last()
            .map_or(Epoch(0), |recovery| recovery.epoch_floor)
    }

    /// Returns the epoch that the next opening of a session with `epoch` must exceed.
    pub(super) fn skip_lost_epochs(&self, epoch: Epoch) -> Epoch {
        match self.get_epoch_floor() {
            floor if epoch < floor => Epoch(floor.0 + epoch.0 % RecoveryPoint::EPOCH_STRIDE),
            _ => epoch,
        }
    }
}

impl<S: StateMachine, E: EventSink> BatchExecution<'_, S, E> {
    /// Records a recovery batch, or the time of the first proposed batch after one.
    pub(super) fn track_recovery(&mut self, batch: &Batch) {
        let recoveries = &self.state.configuration.recoveries;
        match (batch.kind, recoveries.last()) {
            (BatchKind::Recovery(version), _) if version >= RulesVersion::V4 => {
                self.record_recovery(batch.get_sequence());
            }
            (BatchKind::Requests(_), Some(last)) if last.resumed_at == Timestamp(0) => {
                let index = recoveries.len() - 1;
                self.update_configuration(|configuration| {
                    configuration.recoveries[index].resumed_at = batch.timestamp;
                });
            }
            _ => {}
        }
    }

    #[cold]
    fn record_recovery(&mut self, sequence: Sequence) {
        let state = &*self.state;
        let closed_epochs = state
            .clients
            .iter_clients()
            .map(|client| client.state.closed_epoch);
        let epoch_max = (state.sessions.iter_sessions().map(|session| session.epoch))
            .chain(closed_epochs)
            .fold(state.configuration.get_epoch_floor(), Epoch::max);
        // The lost history may have used a stride of further epochs, also in a session that has yet to pass the previous
        // floor. One client can raise its own epochs at will, which must not exhaust those of the others.
        let stride = RecoveryPoint::EPOCH_STRIDE;
        let epoch_floor = Epoch((epoch_max.0 / stride + 2).min((1 << 31) / stride) * stride);

        let survivors = state.sessions.iter_sessions().map(|session| {
            let client = state.clients[session.client].registration.id;
            ((client, session.get_key()), session.epoch)
        });
        let mut sessions = RecoveredSessions {
            survivors: survivors.collect(),
            closed_epochs: (state.clients.iter_clients())
                .map(|client| (client.registration.id, client.state.closed_epoch))
                .collect(),
            previous_floor: state.configuration.get_epoch_floor(),
        };
        sessions.survivors.sort_unstable();
        sessions.closed_epochs.sort_unstable();

        self.update_configuration(|configuration| {
            configuration.recovered_sessions = sessions.into();
            let recoveries = &mut configuration.recoveries;
            let is_full = recoveries.len() >= RECOVERY_COUNT_MAX;
            let replaced = recoveries.pop_if(|_| is_full);
            recoveries.push(RecoveryPoint {
                sequence: replaced.map_or(sequence, |replaced| replaced.sequence),
                resumed_at: Timestamp(0),
                epoch_floor,
            });
        });
    }

    /// Takes the members and limits of `view` from the signed chain, if the history has lost their approval. Returns
    /// whether it did. Whoever has verified a proof of `view` knows that configuration.
    #[cold]
    pub(super) fn adopt_membership(&mut self, view: View) -> bool {
        let configuration = &self.state.configuration;
        let number = view.get_configuration_number();
        if configuration.rules_version < RulesVersion::V4 || configuration.number > number {
            return false;
        }
        let signed = self.cluster.get_membership(number);
        let Some(signed) = signed.filter(|signed| *signed != configuration.to_state().membership)
        else {
            return false;
        };

        self.start_view(view);
        for (firm, member_entry) in self.cluster.iter_replicas().zip(&signed.entries) {
            if self.state.configuration.firms[firm.to_index()].member_entry != *member_entry {
                self.replace_member_entry(firm, *member_entry);
                self.start_view(View::from_configuration(self.state.configuration.number));
            }
        }
        self.update_configuration(|configuration| {
            configuration.number = number;
            configuration.started_number = number;
            configuration.limits = signed.limits;
        });
        true
    }
}
