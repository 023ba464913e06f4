//! Authenticates and admits the frames that clients send.

use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_protocol::crypto::{Domain, Mac};
use kestrel_protocol::envelope::Submission;
use kestrel_protocol::ids::{ClientId, View};
use kestrel_protocol::message::client::{FromReplica, ToClient, ToReplica};
use kestrel_protocol::replica::Rejection;
use mio::Token;
use parking_lot::MutexGuard;

use super::ClientThread;
use crate::consensus::Input;

/// How long a client is refused after an invalid signature. Its MAC was valid, so no relay has altered it.
const INVALID_SIGNATURE_PENALTY: Duration = Duration::from_secs(1);

impl ClientThread<'_> {
    pub(super) fn handle_frame(
        &mut self,
        token: Token,
        frame: ToReplica,
        now: Instant,
    ) -> Result<(), Rejection> {
        match frame {
            ToReplica::Attach { client, mac } => {
                if !self.connections.attach(token, client, mac, now) {
                    self.connections
                        .queue_for_link(token, &FromReplica::AttachRefused { client });
                    return Err(Rejection::UnknownClient);
                }
                if let Some(view) = self.view {
                    self.connections
                        .queue_for_client(client, &ToClient::View(view), Some(token));
                }
            }
            ToReplica::Detach { client } => self.connections.detach(token, client),
            ToReplica::Submit { view, submission } => {
                self.handle_submission(token, view, submission, now)?
            }
            ToReplica::Certificate {
                client,
                certificate,
            } => {
                self.admit_frame(token, client, now)?;
                self.admitted.push(Input::Certificate(client, certificate));
            }
            ToReplica::Stream {
                client,
                request,
                mac,
            } => self.handle_stream_request(token, client, request, mac, now)?,
            ToReplica::StatusRequest => {
                let status = Box::new(self.shared.status.lock().clone());
                self.connections
                    .queue_for_link(token, &FromReplica::Status(status));
            }
        }
        Ok(())
    }

    fn admit_frame(
        &mut self,
        token: Token,
        client: ClientId,
        now: Instant,
    ) -> Result<(), Rejection> {
        let attached = self
            .connections
            .get_attached(token, client)
            .ok_or(Rejection::UnknownClient)?;
        if !self.shared.consensus.has_room_for_clients() {
            return Err(Rejection::QueueFull);
        }
        if attached.budget.admit_frame(now) {
            Ok(())
        } else {
            Err(Rejection::RateLimited)
        }
    }

    fn handle_submission(
        &mut self,
        token: Token,
        view: View,
        submission: Submission,
        now: Instant,
    ) -> Result<(), Rejection> {
        let client = submission.envelope.get_client();
        let attached = self
            .connections
            .get_attached(token, client)
            .ok_or(Rejection::UnknownClient)?;
        if !submission.is_well_formed(&self.shared.cluster) {
            return Err(Rejection::Malformed);
        }
        if submission.envelope.compute_mac(&attached.keys.mac_key)
            != submission.macs[self.shared.id.to_index()]
        {
            return Err(Rejection::InvalidSignature);
        }
        let is_throttled = now < attached.throttled_until;
        let result = if is_throttled {
            Err(Rejection::QueueFull)
        } else {
            self.admit_frame(token, client, now)
        };
        if result.is_ok() {
            self.admitted.push(Input::Submission(view, submission));
        } else if self.is_primary(view) {
            let refusal = ToClient::RetryLater {
                envelope_digest: submission.envelope.get_digest(),
            };
            self.connections
                .queue_for_client(client, &refusal, Some(token));
        }
        result
    }

    fn handle_stream_request(
        &mut self,
        token: Token,
        client: ClientId,
        request: Bytes,
        mac: Mac,
        now: Instant,
    ) -> Result<(), Rejection> {
        let attached = self
            .connections
            .get_attached(token, client)
            .ok_or(Rejection::UnknownClient)?;
        if attached
            .keys
            .mac_key
            .compute_mac(Domain::FromClient, &[&request])
            != mac
        {
            return Err(Rejection::InvalidSignature);
        }
        self.admit_frame(token, client, now)?;
        self.shared
            .streams
            .handle_request(client, self.connections.get_link_id(token), &request);
        Ok(())
    }

    /// Returns whether this replica may order an envelope that names `view`. Any other envelope is only watched.
    fn is_primary(&self, view: View) -> bool {
        [Some(view), self.view]
            .into_iter()
            .flatten()
            .any(|view| self.shared.cluster.get_primary(view) == self.shared.id)
    }

    /// Verifies the admitted submissions as one batch, and hands all admitted input to the consensus thread.
    pub(super) fn forward_admitted(&mut self, received_at: Instant) {
        if self.admitted.is_empty() {
            return;
        }
        let mut inputs = std::mem::take(&mut self.admitted);
        let mut checks = Vec::new();
        for input in &mut inputs {
            if let Input::Submission(view, submission) = input
                && self.is_primary(*view)
            {
                let key = self.connections.clients[&submission.envelope.get_client()]
                    .keys
                    .profile
                    .key;
                checks.push((submission, key));
            }
        }
        if !checks.is_empty() {
            MutexGuard::unlocked(&mut self.connections, || {
                Submission::verify_all(&self.shared.cluster, &mut checks)
            });
            self.shared
                .metrics
                .authentication_seconds
                .observe(received_at.elapsed().as_secs_f64());
        }
        inputs.retain(|input| match input {
            Input::Submission(view, submission)
                if self.is_primary(*view) && !submission.is_verified() =>
            {
                let attached = self
                    .connections
                    .clients
                    .entry(submission.envelope.get_client());
                attached.and_modify(|attached| {
                    attached
                        .budget
                        .suspend_until(received_at + INVALID_SIGNATURE_PENALTY)
                });
                self.shared
                    .metrics
                    .record_result("client", Err(Rejection::InvalidSignature));
                false
            }
            _ => true,
        });
        self.shared.consensus.send_client_inputs(inputs.into_iter());
    }
}
