//! The new events of each audience that has a subscription at the end of the history.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_protocol::state_machine::Audience;
use kestrel_protocol::stream::{Cursor, PageTrace, Segment};

use crate::batch_times::BatchTimes;
use crate::segment_writer::SegmentWriter;
use crate::subscriptions::SubscriptionKey;

/// Its events are encoded and hashed once for all of its members.
#[derive(Default)]
struct Feed {
    members: BTreeSet<SubscriptionKey>,
    unsent: SegmentWriter,
    /// The times of the batch of the first event in `unsent`.
    unsent_times: Option<BatchTimes>,
}

#[derive(Default)]
pub(crate) struct Feeds {
    feeds: BTreeMap<Audience, Feed>,
    /// The audiences that may have unsent events.
    pending_audiences: Vec<Audience>,
    /// The times of the batch that is being recorded, or `None` during recovery.
    pub batch_times: Option<BatchTimes>,
}

impl Feeds {
    #[inline]
    pub fn add_event(&mut self, audience: Audience, cursor: Cursor, encoded: &[u8]) {
        if let Some(feed) = self.feeds.get_mut(&audience) {
            if feed.unsent.get_length() == 0 {
                self.pending_audiences.push(audience);
                feed.unsent_times = self.batch_times;
            }
            feed.unsent.add_event(cursor, encoded);
        }
    }

    /// The feed must have no unsent events.
    pub fn add_member(&mut self, audience: Audience, key: SubscriptionKey) {
        self.feeds.entry(audience).or_default().members.insert(key);
    }

    pub fn remove_member(&mut self, audience: Audience, key: SubscriptionKey) {
        if let Some(feed) = self.feeds.get_mut(&audience)
            && feed.members.remove(&key)
            && feed.members.is_empty()
        {
            self.feeds.remove(&audience);
        }
    }

    pub fn list_members(&self) -> Vec<SubscriptionKey> {
        self.feeds
            .values()
            .flat_map(|feed| &feed.members)
            .copied()
            .collect()
    }

    pub fn has_unsent_events(&self, audience: Audience) -> bool {
        self.feeds
            .get(&audience)
            .is_some_and(|feed| feed.unsent.get_length() > 0)
    }

    pub fn has_pending_audiences(&self) -> bool {
        !self.pending_audiences.is_empty()
    }

    /// Returns the audiences that `is_due` selects, given their unsent bytes. The caller then takes their segments.
    pub fn take_due_audiences(
        &mut self,
        is_due: impl Fn(Audience, usize) -> bool,
    ) -> Vec<Audience> {
        let is_taken = |audience: &mut Audience| {
            let feed = self.feeds.get(audience);
            feed.is_none_or(|feed| is_due(*audience, feed.unsent.get_length()))
        };
        self.pending_audiences.extract_if(.., is_taken).collect()
    }

    /// Removes the unsent segments, and returns them with their recipients and trace. `end` is that of the history.
    pub fn take_segments(
        &mut self,
        audience: Audience,
        end: Cursor,
    ) -> Option<(Vec<Segment>, Vec<SubscriptionKey>, Option<PageTrace>)> {
        let feed = self
            .feeds
            .get_mut(&audience)
            .filter(|feed| feed.unsent.get_length() > 0)?;
        Some((
            feed.unsent.take_segments(end),
            feed.members.iter().copied().collect(),
            feed.unsent_times.map(BatchTimes::create_trace),
        ))
    }
}
