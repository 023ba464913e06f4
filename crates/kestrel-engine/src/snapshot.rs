//! The snapshot format.
//!
//! In order: the version, a [`Header`], each session as a [`SessionHeader`] followed by its cached outcomes, and the
//! state machine's own snapshot. From version 2 on, the [`Configuration`], the [`WorkShares`] and each [`ClientState`] follow the header.
//!
//! The version is the state's rules version. The bytes of a released version never change, because quorums have signed them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::approvals::Approvals;
use super::cache::{ENTRY_BYTES_MAX, RequestIdentity};
use super::clients::{ClientIndex, ClientRegistry, ClientState, Registration};
use super::sessions::{Session, SessionTable};
use super::work::WorkShares;
use super::{Configuration, Counters, Engine, State};
use kestrel_protocol::cluster::{Cluster, check_limits};
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ClientId, Epoch, RequestNumber, RulesVersion};
use kestrel_protocol::membership::CONFIGURATION_NUMBER_MAX;
use kestrel_protocol::request::Outcome;
use kestrel_protocol::session_key::SessionKey;
use kestrel_protocol::state_machine::{Mode, StateMachine};
use kestrel_protocol::varint::write_varint;

/// No session reaches this request number. Refusing larger ones keeps the session arithmetic from overflowing.
const REQUEST_NUMBER_MAX: u64 = 1 << 62;
/// Sessions whose cached outcomes are loaded ahead of the one being written.
const PREFETCH_DISTANCE: usize = 16;

#[derive(Serialize, Deserialize)]
struct Header {
    cluster_id: Digest,
    counters: Counters,
    clients: Vec<Registration>,
    approvals: Approvals,
    session_count: u32,
}

/// Each of the `cached_count` entries after it is a [`RequestIdentity`] and an encoded [`Outcome`]. The identity is a
/// little-endian fingerprint in version 1, and a byte string in version 2.
#[derive(Deserialize)]
struct SessionHeader {
    client: ClientIndex,
    key: SessionKey,
    epoch: Epoch,
    nonce: u64,
    acknowledged_through: RequestNumber,
    cached_count: u32,
}

impl<S: StateMachine> Engine<S> {
    /// Appends the state to `output`. Engines in [`Mode::Final`] that have executed the same history write the same
    /// bytes.
    pub fn write_snapshot(&self, output: &mut Vec<u8>) {
        self.write_own_state(output);
        self.state.state_machine.write_snapshot(output);
    }

    /// Begins to append what [`Self::write_snapshot`] would append now. Batches may execute before
    /// [`Self::continue_snapshot`] has completed it.
    ///
    /// # Panics
    /// Unless the engine is in [`Mode::Final`].
    pub fn begin_snapshot(&mut self, output: &mut Vec<u8>) {
        assert_eq!(
            self.mode,
            Mode::Final,
            "a snapshot in steps needs Mode::Final"
        );
        self.write_own_state(output);
        self.state.state_machine.begin_snapshot(output);
    }

    /// See [`StateMachine::continue_snapshot`].
    pub fn continue_snapshot(&mut self, record_count_max: u32, output: &mut Vec<u8>) -> bool {
        self.state
            .state_machine
            .continue_snapshot(record_count_max, output)
    }

    fn write_own_state(&self, output: &mut Vec<u8>) {
        let state = &self.state;
        let header = Header {
            cluster_id: self.cluster.id,
            counters: state.counters,
            clients: state
                .clients
                .iter_clients()
                .map(|client| client.registration)
                .collect(),
            approvals: state.approvals.clone(),
            session_count: state.sessions.get_count() as u32,
        };
        let has_initial_rules = state.configuration.has_initial_rules();
        codec::encode_into(&(state.configuration.rules_version, header), output);
        if !has_initial_rules {
            codec::encode_into(&state.configuration, output);
            if state.configuration.rules_version >= RulesVersion::V4 {
                codec::encode_into(&state.configuration.recoveries, output);
                if !state.configuration.recoveries.is_empty() {
                    codec::encode_into(&state.configuration.recovered_sessions, output);
                }
            }
            codec::encode_into(&state.work_shares, output);
            codec::encode_into(&state.approvals.withdrawals, output);
            for client in state.clients.iter_clients() {
                codec::encode_into(&client.state, output);
                if state.configuration.rules_version >= RulesVersion::V3 {
                    codec::encode_into(&client.state.successor, output);
                }
                if state.configuration.rules_version >= RulesVersion::V4 {
                    codec::encode_into(&client.closings, output);
                }
            }
        }

        for (index, session) in state.sessions.iter_sessions().enumerate() {
            state.sessions.prefetch_outcomes(index + PREFETCH_DISTANCE);
            // The fields of a `SessionHeader`. The events wait for this loop, so it avoids the derived encoding.
            for field in [
                session.client.0.into(),
                session.get_key().to_bits(),
                session.epoch.0.into(),
                session.nonce,
                session.get_acknowledged_through().0,
                session.get_cached_count() as u64,
            ] {
                write_varint(field, output);
            }
            for offset in 0..session.get_cached_count() {
                let (outcome, identity) = state
                    .sessions
                    .outcomes
                    .get_parts(session.get_cached(offset));
                if has_initial_rules {
                    output.extend_from_slice(
                        &RequestIdentity::from_bytes(identity)
                            .to_fingerprint()
                            .to_le_bytes(),
                    );
                } else {
                    write_varint(identity.len() as u64, output);
                    output.extend_from_slice(identity);
                }
                output.extend_from_slice(outcome);
            }
        }
    }

    /// Like [`Self::restore`], but frees the current state first, so that only one is in memory at a time. After an
    /// error the engine holds the genesis state.
    pub fn replace_state(&mut self, snapshot: &[u8]) -> Result<(), DecodeError> {
        *self = Self::create(Arc::clone(&self.cluster), self.mode)?;
        *self = Self::restore(Arc::clone(&self.cluster), snapshot, self.mode)?;
        Ok(())
    }

    /// Returns the engine whose state [`Self::write_snapshot`] wrote to `snapshot`.
    pub fn restore(
        cluster: Arc<Cluster>,
        mut snapshot: &[u8],
        mode: Mode,
    ) -> Result<Self, DecodeError> {
        let version: RulesVersion = codec::decode_prefix(&mut snapshot)?;
        if !(RulesVersion::INITIAL..=RulesVersion::CURRENT).contains(&version) {
            return Err(DecodeError::Invalid(
                "the engine snapshot has an unsupported rules version",
            ));
        }
        let mut header: Header = codec::decode_prefix(&mut snapshot)?;
        if header.cluster_id != cluster.id
            || header.approvals.get_firm_count() != cluster.get_replica_count()
        {
            return Err(DecodeError::Invalid(
                "the engine snapshot belongs to another cluster",
            ));
        }
        let mut configuration = Configuration::from_genesis(&cluster.genesis);
        let mut work_shares = WorkShares::default();
        if version != RulesVersion::INITIAL {
            configuration = restore_configuration(&mut snapshot, version, &cluster)?;
            work_shares = codec::decode_prefix(&mut snapshot)?;
            header.approvals.withdrawals = codec::decode_prefix(&mut snapshot)?;
        }

        let mut clients = restore_clients(&mut snapshot, version, &header.clients, &cluster)?;
        let mut sessions = SessionTable::default();
        for _ in 0..header.session_count {
            restore_session(&mut snapshot, version, &mut clients, &mut sessions)?;
        }
        let state_machine = {
            let find_firm = |id| Some(clients[clients.find_index(id)?].registration.firm);
            S::restore(snapshot, mode, &find_firm)?
        };
        let state = State {
            configuration,
            counters: header.counters,
            clients,
            sessions,
            approvals: header.approvals,
            work_shares,
            state_machine,
        };
        Ok(Self::from_state(cluster, state, mode))
    }
}

fn restore_configuration(
    input: &mut &[u8],
    version: RulesVersion,
    cluster: &Cluster,
) -> Result<Configuration, DecodeError> {
    let mut configuration: Configuration = codec::decode_prefix(input)?;
    if version >= RulesVersion::V4 {
        configuration.recoveries = codec::decode_prefix(input)?;
        if !configuration.recoveries.is_empty() {
            configuration.recovered_sessions = codec::decode_prefix(input)?;
        }
    }
    if configuration.rules_version != version {
        return Err(DecodeError::Invalid(
            "the engine snapshot names two rules versions",
        ));
    }
    if configuration.firms.len() != cluster.get_replica_count()
        || configuration.number > CONFIGURATION_NUMBER_MAX
        || configuration
            .joining_firm
            .is_some_and(|firm| firm.to_index() >= configuration.firms.len())
        || check_limits(&configuration.limits).is_err()
        || configuration
            .firms
            .iter()
            .any(|firm| firm.quotas.validate().is_err())
    {
        return Err(DecodeError::Invalid(
            "the configuration of the engine snapshot is out of range",
        ));
    }
    Ok(configuration)
}

fn restore_clients(
    input: &mut &[u8],
    version: RulesVersion,
    registrations: &[Registration],
    cluster: &Cluster,
) -> Result<ClientRegistry, DecodeError> {
    let mut clients = ClientRegistry::new(cluster.get_replica_count());
    for registration in registrations {
        let mut state = if version == RulesVersion::INITIAL {
            ClientState::default()
        } else {
            codec::decode_prefix(input)?
        };
        if version >= RulesVersion::V3 {
            state.successor = codec::decode_prefix(input)?;
        }
        if clients.find_index(registration.id).is_some()
            || registration.firm.to_index() >= cluster.get_replica_count()
            || state.closed_number.0 > REQUEST_NUMBER_MAX
            || state.quotas.validate().is_err()
        {
            return Err(DecodeError::Invalid(
                "a client of the engine snapshot is repeated or out of range",
            ));
        }
        let index = clients.push_client(*registration);
        clients[index].state = state;
        if version >= RulesVersion::V4 {
            clients[index].closings = codec::decode_prefix(input)?;
        }
    }
    if cluster
        .iter_replicas()
        .any(|firm| clients.find_index(ClientId::from_firm(firm)).is_none())
    {
        return Err(DecodeError::Invalid(
            "the engine snapshot lacks a firm's key",
        ));
    }
    Ok(clients)
}

fn restore_session(
    input: &mut &[u8],
    version: RulesVersion,
    clients: &mut ClientRegistry,
    sessions: &mut SessionTable,
) -> Result<(), DecodeError> {
    let SessionHeader {
        client,
        key,
        epoch,
        nonce,
        acknowledged_through,
        cached_count,
    } = codec::decode_prefix(input)?;
    if client.0 as usize >= clients.get_count()
        || !key.space.has_state()
        || key.space.get_first_rules_version() > version
        || sessions.find_index(client, key).is_some()
        || acknowledged_through.0 > REQUEST_NUMBER_MAX
    {
        return Err(DecodeError::Invalid(
            "a session of the engine snapshot is repeated or out of range",
        ));
    }
    let index = sessions.push_session(Session::new(
        client,
        key,
        epoch,
        nonce,
        acknowledged_through,
    ));
    clients.add_session(client, key);

    for _ in 0..cached_count {
        let remaining_length = input.len();
        let identity = if version == RulesVersion::INITIAL {
            RequestIdentity::from_fingerprint(u64::from_le_bytes(codec::decode_prefix(input)?))
        } else {
            RequestIdentity::from_bytes(codec::decode_prefix(input)?)
        };
        let start = *input;
        codec::decode_prefix::<Outcome<'_>>(input)?;

        // A stored fingerprint has one byte more than in the snapshot.
        if remaining_length - input.len() >= ENTRY_BYTES_MAX {
            return Err(DecodeError::Invalid(
                "a cached outcome of the engine snapshot is too long",
            ));
        }

        let outcome = &start[..start.len() - input.len()];
        let entry = sessions.outcomes.store_outcome(outcome, identity);
        sessions.push_newest(index, entry);
        clients.add_cached(client, entry);
    }
    Ok(())
}
