//! Lying clients, as filters on the messages of an unmodified client.

use kestrel_protocol::client::Client;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Mac;
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader, Submission};
use kestrel_protocol::ids::{ClientId, RequestNumber};
use kestrel_protocol::message::client::ToReplica;
use kestrel_protocol::request::{Action, Request};
use rand::Rng;

use super::context::{Context, create_client_key};
use super::workload::generate_operation;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum ClientMisbehaviour {
    /// Valid MACs with an invalid signature.
    BadSignature,
    /// A valid signature with invalid MACs for some replicas.
    BadMacs,

    /// A second envelope with other operations under the same request numbers.
    TwoOperations,
    /// Its own requests under the id and the sessions of the first genesis client.
    ForeignSession,
    NoAcknowledgements,
    /// A signed body of random bytes.
    MalformedBody,
    /// Many envelopes of the largest size, past any log quota.
    Flood,
    /// An envelope that asks for one cached result thousands of times.
    ReplyAmplification,
}

/// Envelopes in one burst of [`ClientMisbehaviour::Flood`].
const FLOOD_ENVELOPE_COUNT: usize = 12;
const FLOOD_BODY_BYTES: usize = 30 << 10;

/// Returns the requests of `envelope` with other operations.
fn replace_operations(envelope: &Envelope, context: &mut Context) -> Vec<u8> {
    let mut body = Vec::new();
    for request in envelope.iter_requests() {
        let operation = generate_operation(&mut context.random);
        let action = if let Action::Execute(_) = request.action {
            Action::Execute(&operation)
        } else {
            request.action
        };
        codec::encode_into(&Request { action, ..request }, &mut body);
    }
    body
}

/// Returns the first request of `envelope` under each number up to one past the session window, acknowledging nothing.
fn exceed_window(envelope: &Envelope, context: &Context) -> Vec<u8> {
    let mut body = Vec::new();
    for request in envelope.iter_requests().take(1) {
        for number in
            (1..=u64::from(context.configuration.limits.session_window) + 1).map(RequestNumber)
        {
            codec::encode_into(
                &Request {
                    number,
                    acknowledged_through: RequestNumber(0),
                    ..request
                },
                &mut body,
            );
        }
    }
    body
}

/// Returns many copies of the first request of `envelope`, with `action` if that is given.
fn create_flood_body(envelope: &Envelope, action: Option<Action<'_>>) -> Vec<u8> {
    let request = envelope
        .iter_requests()
        .next()
        .map(|request| {
            codec::encode(&Request {
                action: action.unwrap_or(request.action),
                ..request
            })
        })
        .unwrap_or_default();
    request.repeat(FLOOD_BODY_BYTES / request.len().max(1))
}

fn attach_macs(envelope: Envelope, client: &Client, context: &Context) -> Submission {
    let macs = context
        .cluster
        .iter_replicas()
        .map(|id| envelope.compute_mac(client.get_mac_key(id)))
        .collect();
    Submission::new(envelope, macs)
}

/// Returns what the client sends instead of `message`. It tells the truth in part, so that its sessions advance.
pub(super) fn corrupt_message(
    misbehaviour: ClientMisbehaviour,
    message: ToReplica,
    client: &Client,
    context: &mut Context,
) -> Vec<ToReplica> {
    let ToReplica::Submit {
        view, submission, ..
    } = &message
    else {
        return vec![message];
    };
    let (view, real) = (*view, &submission.envelope);
    let header = *real.get_header();
    let create_submit = |header, body: Vec<u8>, context: &Context| {
        let envelope = Envelope::sign(
            header,
            body.into(),
            &context.cluster,
            &create_client_key(client.get_id()),
        );
        ToReplica::Submit {
            view,
            hints: Default::default(),
            submission: attach_macs(envelope, client, context),
        }
    };
    let lie = match misbehaviour {
        ClientMisbehaviour::NoAcknowledgements
            if real.iter_requests().any(|request| request.number.0 > 0) =>
        {
            return vec![create_submit(header, exceed_window(real, context), context)];
        }
        ClientMisbehaviour::Flood if context.random.gen_ratio(1, 16) => {
            let nonces = 0..FLOOD_ENVELOPE_COUNT as u64;
            let create_filler = |nonce| {
                create_submit(
                    EnvelopeHeader { nonce, ..header },
                    create_flood_body(real, None),
                    context,
                )
            };
            return nonces.map(create_filler).chain([message.clone()]).collect();
        }
        ClientMisbehaviour::ReplyAmplification if context.random.gen_ratio(1, 16) => {
            let voids = create_submit(header, create_flood_body(real, Some(Action::Void)), context);
            return vec![message.clone(), voids];
        }
        ClientMisbehaviour::NoAcknowledgements
        | ClientMisbehaviour::Flood
        | ClientMisbehaviour::ReplyAmplification => return vec![message],
        ClientMisbehaviour::BadSignature => {
            let mut signature = *real.get_signature();
            signature.0[0] ^= 1;
            let envelope = Envelope::from((header, real.get_body().clone(), signature));
            ToReplica::Submit {
                view,
                hints: Default::default(),
                submission: attach_macs(envelope, client, context),
            }
        }
        ClientMisbehaviour::BadMacs => {
            let macs = submission.macs.iter().map(|mac| {
                if context.random.r#gen() {
                    *mac
                } else {
                    Mac::default()
                }
            });
            ToReplica::Submit {
                view,
                hints: Default::default(),
                submission: Submission::new(real.clone(), macs.collect()),
            }
        }
        ClientMisbehaviour::TwoOperations => {
            create_submit(header, replace_operations(real, context), context)
        }
        ClientMisbehaviour::ForeignSession => {
            let body = replace_operations(real, context);
            create_submit(
                EnvelopeHeader {
                    client: ClientId(0),
                    ..header
                },
                body,
                context,
            )
        }
        ClientMisbehaviour::MalformedBody => {
            let body = (0..context.random.gen_range(0..40))
                .map(|_| context.random.gen_range(0..4))
                .collect();
            create_submit(header, body, context)
        }
    };
    match context.random.gen_range(0..3) {
        0 => vec![lie],
        1 => vec![lie, message],
        _ => vec![message, lie],
    }
}
