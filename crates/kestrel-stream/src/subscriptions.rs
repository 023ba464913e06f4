//! The table of subscriptions, with its limits.

use std::collections::BTreeMap;
use std::time::Instant;

use kestrel_protocol::codec;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::engine::ClientStatus;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::stream::{StreamRequest, StreamResponse, SubscriptionId};

use crate::history::History;
use crate::subscription::Subscription;
use crate::{LinkId, StreamMessage, StreamOptions};

pub(crate) struct Subscriptions {
    entries: BTreeMap<(ClientId, SubscriptionId), (LinkId, Subscription)>,
    directory: ClientDirectory,
    messages: Vec<StreamMessage>,
    counts_by_firm: Vec<usize>,
    options: StreamOptions,
    send: Box<dyn FnMut(Vec<StreamMessage>) + Send>,
}

/// What one pass over the subscriptions did.
#[derive(Default)]
pub(crate) struct Pass {
    pub response_count: u32,
    /// Another pass can make progress without new input.
    pub has_more: bool,
}

impl Subscriptions {
    pub fn new(
        firm_count: usize,
        directory: ClientDirectory,
        options: StreamOptions,
        send: Box<dyn FnMut(Vec<StreamMessage>) + Send>,
    ) -> Self {
        Self {
            entries: BTreeMap::new(),
            directory,
            messages: Vec::new(),
            counts_by_firm: vec![0; firm_count],
            options,
            send,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Handles a request that `client` has authenticated.
    pub fn handle_request(
        &mut self,
        history: &History,
        (client, link, id, request): (ClientId, LinkId, SubscriptionId, StreamRequest),
        now: Instant,
    ) {
        let partition_map = &history.partition_map;
        let firm_index = partition_map.find_firm_index(client);
        let response = match request {
            _ if is_revoked(&self.directory, client) => StreamResponse::Revoked,
            StreamRequest::GetRange(topic) => {
                let first = history.get_first_cursor(
                    partition_map.find_partition_index(topic.to_audience(client)),
                );
                StreamResponse::Range {
                    first,
                    end: history.get_end(),
                }
            }
            StreamRequest::Subscribe {
                topic,
                cursor,
                attempt,
            } => {
                if let Some((stored_link, subscription)) = self.entries.get_mut(&(client, id)) {
                    *stored_link = link;
                    return subscription.renew_lease(cursor, attempt, now);
                }
                if !self.is_at_limit(client, firm_index) {
                    let audience = topic.to_audience(client);
                    let partition_index = partition_map.find_partition_index(audience);
                    self.entries.insert(
                        (client, id),
                        (
                            link,
                            Subscription::new(audience, partition_index, cursor, attempt, now),
                        ),
                    );
                    self.counts_by_firm[firm_index] += 1;
                    return;
                }
                StreamResponse::TooManySubscriptions
            }
            StreamRequest::Unsubscribe => {
                self.counts_by_firm[firm_index] -=
                    usize::from(self.entries.remove(&(client, id)).is_some());
                return;
            }
        };
        self.messages.push(StreamMessage {
            client,
            link,
            payload: codec::encode(&(id, response)).into(),
        });
    }

    fn is_at_limit(&self, client: ClientId, firm_index: usize) -> bool {
        let own_entries = self
            .entries
            .range((client, SubscriptionId(0))..=(client, SubscriptionId(u64::MAX)));
        self.counts_by_firm[firm_index] >= self.options.subscriptions_per_firm_max
            || own_entries.count() >= self.options.subscriptions_per_client_max
    }

    /// Sends each subscription at most one response, and removes the expired ones.
    pub fn send_responses(&mut self, history: &mut History, now: Instant) -> Pass {
        let mut pass = Pass::default();
        self.entries.retain(|(client, id), (link, subscription)| {
            if subscription.is_expired(now) || is_revoked(&self.directory, *client) {
                self.counts_by_firm[history.partition_map.find_firm_index(*client)] -= 1;
                return false;
            }
            let (response, has_more) = subscription.poll_response(history, now);
            pass.has_more |= has_more;
            if let Some(response) = response {
                pass.response_count += 1;
                self.messages.push(StreamMessage {
                    client: *client,
                    link: *link,
                    payload: codec::encode(&(id, response)).into(),
                });
            }
            true
        });
        if !self.messages.is_empty() {
            (self.send)(std::mem::take(&mut self.messages));
        }
        pass
    }
}

fn is_revoked(directory: &ClientDirectory, client: ClientId) -> bool {
    directory
        .get_entry(client)
        .is_some_and(|entry| entry.profile.status == ClientStatus::Revoked)
}
