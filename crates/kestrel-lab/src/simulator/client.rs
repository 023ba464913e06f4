//! One client machine: it runs the production client, restarts it, and records what it submits and sees.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::client::{
    Acknowledgement, Client, ClientEnvironment, ClientOptions, Command, Completion, Event, Path,
    ReplicaSet, RequestOptions,
};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::{ClientId, Epoch, ReplicaId, SessionId};
use kestrel_protocol::message::client::{ToClient, ToReplica};
use kestrel_relay::ReplyCollector;
use rand::Rng;

use super::check::history::{FinalOutcome, ObservedCompletion, RequestKey, SubmittedRequest};
use super::check::{CheckResult, require};
use super::context::{Action, Context, Timer, create_client_key};
use super::coverage::Counter;
use super::lying_client::{ClientMisbehaviour, corrupt_message};
use super::members::copy_genesis;
use super::network::{Endpoint, Packet, Payload};

/// The firm that registers [`LATE_CLIENT`].
pub(super) const REGISTERING_FIRM: ClientId = ClientId::from_firm(ReplicaId(0));
pub(super) const LATE_CLIENT: ClientId = REGISTERING_FIRM.next();
/// Shortest time between two polls of a client.
const POLL_DURATION: Duration = Duration::from_micros(20);

/// The index of a request in [`super::check::history::ClientHistory::requests`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestIndex(pub usize);

pub(super) struct ClientMachine {
    pub index: usize,
    pub id: ClientId,
    /// What its process knows.
    pub cluster: Arc<Cluster>,
    pub client: Client,
    pub misbehaviour: Option<ClientMisbehaviour>,
    /// Its requests are not checked.
    pub is_exempt: bool,
    /// The epoch of each open session.
    pub epochs: BTreeMap<SessionId, Epoch>,
    pub poll_timer: Timer,
    /// The state of its link in a relay, with `Configuration::has_relays`.
    pub relay: Option<ReplyCollector>,
}

/// Collects what the client does during one call.
struct ClientEffects<'a> {
    id: ClientId,
    is_correct: bool,
    epochs: &'a mut BTreeMap<SessionId, Epoch>,
    context: &'a mut Context,
    messages: Vec<(ReplicaSet, ToReplica)>,
    result: CheckResult,
}

impl ClientEnvironment for ClientEffects<'_> {
    fn send_to_replicas(&mut self, recipients: ReplicaSet, message: &ToReplica) {
        self.messages.push((recipients, message.clone()));
    }

    fn handle_event(&mut self, event: Event<'_>) {
        self.context
            .write_trace(format_args!("client {}: {event:?}", self.id));
        if let Event::Opened { session, epoch, .. } = event {
            self.epochs.insert(session, epoch);
        }
        if self.is_correct && self.result.is_ok() {
            self.result = self.record_event(event);
        }
    }
}

impl ClientEffects<'_> {
    fn record_event(&mut self, event: Event<'_>) -> CheckResult {
        let client = self.id;
        match event {
            Event::Opened {
                session,
                epoch,
                next_number,
            } => {
                self.context.history.openings.push((
                    RequestKey {
                        client,
                        session,
                        number: next_number,
                    },
                    epoch,
                ));
            }
            Event::Recovered {
                session,
                number,
                outcome,
            } => {
                let recovered = FinalOutcome::from_outcome(&outcome).map(|outcome| {
                    (
                        RequestKey {
                            client,
                            session,
                            number,
                        },
                        outcome,
                    )
                });
                require!(
                    recovered.is_some(),
                    CorrectResults,
                    "client {client} recovered {outcome:?}"
                );
                self.context.history.recovered.extend(recovered);
                self.context.coverage.increment(Counter::RecoveredResult);
            }
            Event::Completed(completion) => self.record_completion(completion)?,
            other => require!(
                matches!(other, Event::Stream { .. }),
                CorrectResults,
                "client {client} got {other:?}"
            ),
        }
        Ok(())
    }

    fn record_completion(&mut self, completion: Completion<'_>) -> CheckResult {
        let (tick, path) = (self.context.take_tick(), completion.path);
        let Context {
            history,
            coverage,
            cluster,
            ..
        } = self.context;
        let request = &mut history.requests[completion.token as usize];
        require!(
            request.completion.is_none(),
            AtMostOnce,
            "{request:?} completed again: {completion:?}"
        );
        let outcome = FinalOutcome::from_outcome(&completion.outcome);
        require!(
            outcome.is_some(),
            CorrectResults,
            "{request:?} completed without a final outcome: {completion:?}"
        );
        if let Some(receipt) = &completion.receipt {
            // A signer can be evicted before the client has heard of it. The history check then confirms the outcome.
            let is_valid = receipt.proof.has_correct_signer(cluster)
                && receipt
                    .verify_links(cluster)
                    .is_ok_and(|verified| verified.outcome == completion.outcome);
            require!(
                is_valid,
                CorrectResults,
                "the receipt of {request:?} does not prove its outcome"
            );
        }
        let conditions = [
            (path == Path::Fast, Counter::CompletedOnFastPath),
            (path == Path::Commit, Counter::CompletedOnCommitPath),
            (completion.receipt.is_some(), Counter::CompletedWithReceipt),
            (
                outcome == Some(FinalOutcome::Expired),
                Counter::CompletedAsExpired,
            ),
            (
                outcome == Some(FinalOutcome::Voided),
                Counter::CompletedAsVoided,
            ),
            (self.id == LATE_CLIENT, Counter::LateClientCompleted),
        ];
        conditions
            .into_iter()
            .filter(|(is_met, _)| *is_met)
            .for_each(|(_, counter)| coverage.increment(counter));
        request.completion = outcome.map(|outcome| ObservedCompletion {
            tick,
            outcome,
            path,
        });
        Ok(())
    }
}

impl ClientMachine {
    /// Starts a new process, which opens or resumes every session.
    pub fn new(index: usize, id: ClientId, context: &mut Context) -> Self {
        let cluster = copy_genesis(&context.cluster);
        let mut client = Client::new(ClientOptions {
            cluster: Arc::clone(&cluster),
            id,
            key: Arc::new(create_client_key(id)),
            seed: context.random.r#gen(),
            tuning: context.configuration.tuning,
        });
        for session in 0..context.configuration.sessions_per_client {
            client.open_session(SessionId(session as u32), Acknowledgement::OnDelivery);
        }
        let mut machine = Self {
            index,
            id,
            cluster,
            client,
            misbehaviour: None,
            is_exempt: false,
            epochs: BTreeMap::new(),
            poll_timer: Timer::default(),
            relay: context
                .configuration
                .has_relays
                .then(|| ReplyCollector::new(&context.cluster)),
        };
        machine.request_poll(Duration::ZERO, context);
        machine
    }

    pub fn is_session_open(&self, session: SessionId) -> bool {
        self.epochs.contains_key(&session)
    }

    /// Returns `None` if the session is not open. A firm ignores `operation`, and registers the late client or
    /// approves a member.
    pub fn submit_operation(
        &mut self,
        session: SessionId,
        mut operation: Vec<u8>,
        mut options: RequestOptions,
        context: &mut Context,
    ) -> Option<RequestIndex> {
        if self.id == REGISTERING_FIRM {
            let key = create_client_key(LATE_CLIENT).get_public_key();
            operation = codec::encode(&AdminOperation::RegisterClient {
                client: LATE_CLIENT,
                key,
            });
            options.is_administrative = true;
        } else if self.id.0 >= ClientId::RANGE_SIZE
            && self.id.0.is_multiple_of(ClientId::RANGE_SIZE)
        {
            operation = context.create_firm_operation();
            options.is_administrative = true;
        }
        let (epoch, index) = (*self.epochs.get(&session)?, context.history.requests.len());
        let number = self
            .client
            .submit(
                session,
                Command {
                    operation: &operation,
                    token: index as u64,
                    options,
                },
            )
            .ok()?;
        let (key, submitted_tick) = (
            RequestKey {
                client: self.id,
                session,
                number,
            },
            context.take_tick(),
        );
        context.write_trace(format_args!(
            "client {}: submit {key:?} {options:?}",
            self.id
        ));
        let expiry = options.expiry;
        context.history.requests.push(SubmittedRequest {
            key,
            epoch,
            operation,
            expiry,
            submitted_tick,
            completion: None,
        });
        self.request_poll(Duration::ZERO, context);
        Some(RequestIndex(index))
    }

    pub fn request_poll(&mut self, delay: Duration, context: &mut Context) {
        if let Some(time) = self.poll_timer.arm(context.now + delay.max(POLL_DURATION)) {
            context.queue.push(time, Action::PollClient(self.index));
        }
    }

    pub fn poll_client(&mut self, context: &mut Context) -> CheckResult {
        if self.poll_timer.fire(context.now) {
            self.call_client(context, |client, now, effects| client.poll(now, effects))?;
            if let Some(deadline) = self.client.get_next_deadline() {
                self.request_poll(deadline.saturating_sub(context.now), context);
            }
        }
        Ok(())
    }

    pub fn handle_packet(&mut self, packet: Packet, context: &mut Context) -> CheckResult {
        let (Endpoint::Node(index), Payload::ToClient(message, mac)) =
            (packet.source, packet.payload)
        else {
            return Ok(());
        };
        let replica = context.get_replica_id(index);
        self.request_poll(Duration::ZERO, context);
        match (&mut self.relay, message) {
            (Some(relay), ToClient::Reply(reply)) => {
                relay.add_reply(replica, reply.header, &reply.body.0, mac)
            }
            (Some(relay), ToClient::LocalCommit(rank)) => {
                relay.add_local_commit(replica, rank, mac)
            }
            // Only a script can produce an invalid MAC, and the client then ignores the message.
            (_, message) => self.call_client(context, |client, now, effects| {
                _ = client.handle_message(now, replica, message, mac, effects)
            })?,
        }
        self.deliver_collected_replies(context)
    }

    fn deliver_collected_replies(&mut self, context: &mut Context) -> CheckResult {
        while let Some(relay) = &mut self.relay
            && let Some(group) = relay.take_complete_reply(&self.cluster)
        {
            context.coverage.increment(Counter::RelayedReply);
            self.call_client(context, |client, now, effects| {
                _ = client.handle_reply(now, group.header, &group.body.0, &group.replies, effects);
                for (replica, rank, mac) in group.local_commits {
                    _ = client.handle_message(
                        now,
                        replica,
                        ToClient::LocalCommit(rank),
                        mac,
                        effects,
                    );
                }
            })?;
        }
        Ok(())
    }

    fn call_client(
        &mut self,
        context: &mut Context,
        call: impl FnOnce(&mut Client, Duration, &mut ClientEffects<'_>),
    ) -> CheckResult {
        let (id, is_correct, now) = (self.id, !self.is_exempt, context.now);
        let epochs = &mut self.epochs;
        let mut effects = ClientEffects {
            id,
            is_correct,
            epochs,
            context,
            messages: Vec::new(),
            result: Ok(()),
        };
        call(&mut self.client, now, &mut effects);
        let ClientEffects {
            messages, result, ..
        } = effects;
        for (recipients, message) in messages {
            let messages = match self.misbehaviour {
                Some(misbehaviour) => corrupt_message(misbehaviour, message, &self.client, context),
                None => vec![message],
            };
            for (message, replica) in messages
                .iter()
                .flat_map(|envelope| recipients.iter().map(move |id| (envelope, id)))
            {
                let payload = Payload::ToReplica(message.clone());
                context.send_to_replica(
                    Endpoint::Client(self.index),
                    replica,
                    payload,
                    Duration::ZERO,
                );
            }
        }
        result
    }
}
