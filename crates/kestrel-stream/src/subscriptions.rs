//! The table of subscriptions, with its limits.
//!
//! A subscription first scans the stored events, in turns with others. At the end of the history it joins the feed of
//! its audience, where it costs nothing until there is an event for it. A full window returns it to the scan.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Instant;

use kestrel_protocol::admin::ClientStatus;
use kestrel_protocol::codec;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{
    Cursor, Detail, HistoryStart, PAGE_BYTES, Segment, StreamRequest, StreamResponse,
    SubscriptionId, Topic, WINDOW_BYTES,
};

use crate::feeds::Feeds;
use crate::history::History;
use crate::inbox::Request;
use crate::subscription::{Lease, ScanState, Subscription};
use crate::{LinkId, StreamMessage, StreamOptions};

pub(crate) type SubscriptionKey = (ClientId, SubscriptionId);
pub(crate) type SendMessages = Box<dyn FnMut(Vec<StreamMessage>) + Send>;

struct Entry {
    subscription: Subscription,
    /// It is `Finished` exactly while the subscription is a member of its feed.
    scan_state: ScanState,
    firm_index: usize,
}

#[derive(Clone, Default)]
struct FirmSubscriptions {
    count: usize,
    /// The runnable scans, next first.
    scans: VecDeque<SubscriptionKey>,
}

pub(crate) struct Subscriptions {
    entries: BTreeMap<SubscriptionKey, Entry>,
    pub feeds: Feeds,
    firms: Vec<FirmSubscriptions>,
    /// The firm whose scan has had the latest turn.
    scanned_firm_index: usize,
    /// The scans that may be in `ScanState::AwaitingRead`.
    reading_scans: BTreeSet<SubscriptionKey>,
    directory: ClientDirectory,
    /// The revocations that the final engine has executed. `directory` may show them later.
    pub revoked_clients: BTreeSet<ClientId>,
    /// Follows every response. Responses are dropped while it is `None`, because they could name no history.
    pub history_starts: Option<Vec<HistoryStart>>,
    options: StreamOptions,
    messages: Vec<StreamMessage>,
    send: SendMessages,
}

impl Subscriptions {
    pub fn new(
        firm_count: usize,
        directory: ClientDirectory,
        options: StreamOptions,
        send: SendMessages,
    ) -> Self {
        Self {
            entries: BTreeMap::new(),
            feeds: Feeds::default(),
            firms: vec![FirmSubscriptions::default(); firm_count],
            scanned_firm_index: 0,
            reading_scans: BTreeSet::new(),
            directory,
            revoked_clients: BTreeSet::new(),
            history_starts: Some(Vec::new()),
            options,
            messages: Vec::new(),
            send,
        }
    }

    pub fn has_runnable_scans(&self) -> bool {
        self.firms.iter().any(|firm| !firm.scans.is_empty())
    }

    /// Passes the queued messages to the replica.
    pub fn send_messages(&mut self) {
        if !self.messages.is_empty() {
            (self.send)(mem::take(&mut self.messages));
        }
    }

    fn is_revoked(&self, client: ClientId) -> bool {
        self.revoked_clients.contains(&client)
            || self
                .directory
                .get_entry(client)
                .is_some_and(|entry| entry.profile.status == ClientStatus::Revoked)
    }

    /// Every response passes here. A revocation is known before any later event is recorded, so none of those
    /// reaches the key. A suspended key keeps its streams, because its resting orders still fill.
    fn queue_response(&mut self, key: SubscriptionKey, link: LinkId, mut response: StreamResponse) {
        let (client, id) = key;
        if self.is_revoked(client) {
            self.remove_subscription(key);
            response = StreamResponse::Revoked;
        }

        let Some(starts) = &self.history_starts else {
            return;
        };
        let mut payload = codec::encode(&(id, response));
        if !starts.is_empty() {
            codec::encode_into(starts, &mut payload);
        }
        let payload = payload.into();
        self.messages.push(StreamMessage {
            client,
            link,
            payload,
        });
    }

    fn may_read_topic(&self, subscriber: ClientId, topic: Topic) -> bool {
        let Topic::Predecessor(client) = topic else {
            return true;
        };
        self.directory.get_entry(client).is_some_and(|entry| {
            entry.profile.status == ClientStatus::Revoked
                && entry.profile.successor == Some(subscriber)
        })
    }

    pub fn handle_request(&mut self, history: &History, request: Request, now: Instant) {
        let key = (request.client, request.id);
        let previous_lease = self.entries.get(&key).map(|entry| entry.subscription.lease);

        match request.content {
            StreamRequest::GetRange(topic) | StreamRequest::Subscribe { topic, .. }
                if !self.may_read_topic(request.client, topic) =>
            {
                self.remove_subscription(key);
                self.queue_response(key, request.link, StreamResponse::Revoked);
            }
            StreamRequest::Drain { number } => {
                self.queue_response(key, request.link, StreamResponse::Drained { number })
            }
            StreamRequest::GetRange(topic) => {
                let partition_index = history
                    .partition_map
                    .find_partition_index(topic.to_audience(request.client));
                let first = history.get_partitions()[partition_index].get_first_cursor();
                self.queue_response(
                    key,
                    request.link,
                    StreamResponse::Range {
                        first,
                        end: history.get_end(),
                    },
                );
            }
            StreamRequest::Subscribe {
                number,
                topic,
                cursor,
                attempt,
                detail,
                window_bytes,
            } => {
                let lease = Lease {
                    number,
                    attempt,
                    detail,
                    window_bytes: (window_bytes as usize).clamp(1, WINDOW_BYTES),
                    link: request.link,
                    renewal_time: now,
                };
                match previous_lease {
                    Some(previous) if number <= previous.number => {}
                    Some(previous) if attempt == previous.attempt => {
                        self.renew_subscription(history, key, cursor, lease)
                    }
                    _ => self.start_subscription(
                        history,
                        key,
                        Subscription::new(topic.to_audience(request.client), cursor, lease),
                    ),
                }
            }
            StreamRequest::Unsubscribe { number } => {
                if previous_lease.is_some_and(|previous| number >= previous.number) {
                    self.remove_subscription(key);
                }
            }
        }
    }

    fn start_subscription(
        &mut self,
        history: &History,
        key: SubscriptionKey,
        subscription: Subscription,
    ) {
        self.remove_subscription(key);

        let (client, _) = key;
        let firm_index = history.partition_map.find_firm_index(client);
        let client_count = self
            .entries
            .range((client, SubscriptionId(0))..=(client, SubscriptionId(u64::MAX)))
            .count();
        if self.firms[firm_index].count >= self.options.subscriptions_per_firm_max
            || client_count >= self.options.subscriptions_per_client_max
        {
            return self.queue_response(
                key,
                subscription.lease.link,
                StreamResponse::TooManySubscriptions,
            );
        }

        self.firms[firm_index].count += 1;
        self.entries.insert(
            key,
            Entry {
                subscription,
                scan_state: ScanState::AwaitingRenewal,
                firm_index,
            },
        );
        self.schedule_scan(key);
    }

    fn renew_subscription(
        &mut self,
        history: &History,
        key: SubscriptionKey,
        cursor: Cursor,
        lease: Lease,
    ) {
        let entry = self
            .entries
            .get_mut(&key)
            .expect("the caller has found the subscription");
        entry.subscription.renew_lease(cursor, lease);
        if entry.scan_state != ScanState::Finished {
            entry.subscription.skip_to(cursor);
            return self.schedule_scan(key);
        }

        // Unsent events answer the request when their feed is due.
        if !self.feeds.has_unsent_events(entry.subscription.audience) {
            let page = entry
                .subscription
                .create_page(history, history.get_end(), Vec::new(), None);
            self.queue_response(key, lease.link, page);
        }
    }

    fn remove_subscription(&mut self, key: SubscriptionKey) {
        let Some(entry) = self.entries.remove(&key) else {
            return;
        };
        let firm = &mut self.firms[entry.firm_index];
        firm.count -= 1;
        self.reading_scans.remove(&key);

        match entry.scan_state {
            ScanState::Runnable => firm.scans.retain(|other| *other != key),
            ScanState::Finished => self.feeds.remove_member(entry.subscription.audience, key),
            ScanState::AwaitingRead | ScanState::AwaitingRenewal => {}
        }
    }

    /// Ends the subscriptions of `client` whose latest request came over `link`.
    pub fn remove_link_subscriptions(&mut self, client: ClientId, link: LinkId) {
        let entries = self
            .entries
            .range((client, SubscriptionId(0))..=(client, SubscriptionId(u64::MAX)));
        let ended = entries.filter(|(_, entry)| entry.subscription.lease.link == link);
        for key in Vec::from_iter(ended.map(|(key, _)| *key)) {
            self.remove_subscription(key);
        }
    }

    pub fn remove_expired_subscriptions(&mut self, now: Instant) {
        let expired = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.subscription.is_expired(now));
        for key in expired.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.remove_subscription(key);
        }
    }

    /// Makes the scan of `key` runnable, unless it has finished.
    fn schedule_scan(&mut self, key: SubscriptionKey) {
        if let Some(entry) = self.entries.get_mut(&key)
            && matches!(
                entry.scan_state,
                ScanState::AwaitingRead | ScanState::AwaitingRenewal
            )
        {
            entry.scan_state = ScanState::Runnable;
            self.firms[entry.firm_index].scans.push_back(key);
        }
    }

    /// Continues the scans that have waited for a block.
    pub fn handle_read_result(&mut self) {
        for key in mem::take(&mut self.reading_scans) {
            self.schedule_scan(key);
        }
    }

    /// Gives one scan of the next firm its turn, and returns whether there was one.
    pub fn advance_next_scan(&mut self, history: &mut History, now: Instant) -> bool {
        let Some(key) = (0..self.firms.len()).find_map(|_| {
            self.scanned_firm_index = (self.scanned_firm_index + 1) % self.firms.len();
            self.firms[self.scanned_firm_index].scans.pop_front()
        }) else {
            return false;
        };

        let entry = self
            .entries
            .get_mut(&key)
            .expect("removing a subscription removes its scan");
        let (scan_state, response) = entry.subscription.advance_scan(history, now);
        let audience = entry.subscription.audience;
        let link = entry.subscription.lease.link;
        entry.scan_state = scan_state;

        match scan_state {
            ScanState::Runnable => self.firms[entry.firm_index].scans.push_back(key),
            ScanState::AwaitingRead => _ = self.reading_scans.insert(key),
            ScanState::AwaitingRenewal => {}
            ScanState::Finished => {
                self.flush_feed(history, audience);
                self.feeds.add_member(audience, key);
            }
        }
        if let Some(response) = response {
            self.queue_response(key, link, response);
        }
        true
    }

    /// Queues the unsent events of the feeds that `is_due` selects by their audience and their unsent bytes.
    pub fn flush_feeds(&mut self, history: &History, is_due: impl Fn(Audience, usize) -> bool) {
        for audience in self.feeds.take_due_audiences(is_due) {
            self.flush_feed(history, audience);
        }
    }

    fn flush_feed(&mut self, history: &History, audience: Audience) {
        let end = history.get_end();
        let Some((segments, members, trace)) = self.feeds.take_segments(audience, end) else {
            return;
        };
        let summaries =
            LazyCell::new(|| segments.iter().map(Segment::summarize).collect::<Vec<_>>());

        let (mut first_index, mut page_bytes) = (0, 0);
        for (index, segment) in segments.iter().enumerate() {
            page_bytes += segment.get_cost();
            let page_end = match segments.get(index + 1) {
                Some(_) if page_bytes < PAGE_BYTES => continue,
                Some(next) => next.first,
                None => end,
            };
            let first = segments[first_index].first;
            for key in &members {
                // An earlier page may have ended the subscription, or returned it to the scan.
                let entry = self.entries.get_mut(key);
                let Some(Entry {
                    subscription,
                    scan_state: ScanState::Finished,
                    ..
                }) = entry
                else {
                    continue;
                };
                if subscription.get_sent_end() >= page_end {
                    // The subscriber has started beyond these events.
                    continue;
                }
                if subscription.get_sent_end() > first || !subscription.has_window() {
                    self.leave_feed(*key, first);
                    continue;
                }

                let lease = subscription.lease;
                let page_segments = match lease.detail {
                    Detail::Events => &segments[first_index..=index],
                    Detail::Digests => &summaries[first_index..=index],
                };
                let page =
                    subscription.create_page(history, page_end, page_segments.to_vec(), trace);
                self.queue_response(*key, lease.link, page);
            }
            (first_index, page_bytes) = (index + 1, 0);
        }
    }

    /// Returns every member of a feed to the scan, before the history continues after a gap.
    pub fn close_feeds(&mut self, history: &History) {
        self.flush_feeds(history, |_, _| true);
        for key in self.feeds.list_members() {
            self.leave_feed(key, history.get_end());
        }
    }

    /// The member has been sent every event before `cursor`.
    fn leave_feed(&mut self, key: SubscriptionKey, cursor: Cursor) {
        let entry = self.entries.get_mut(&key).expect("a member has an entry");
        self.feeds.remove_member(entry.subscription.audience, key);
        entry.subscription.resume_scan(cursor);
        entry.scan_state = ScanState::AwaitingRenewal;
        self.schedule_scan(key);
    }
}
