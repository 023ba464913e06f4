//! The times of a message's header, in the whole seconds by which the session rules compare them.

use kestrel_protocol::ids::Now;

use super::Session;
use crate::message::Message;
use crate::tag::{self, Tag};

/// The customary tolerance of SendingTime.
const CLOCK_SKEW_SECONDS_MAX: u64 = 120;

pub(super) const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

/// Times are compared in whole seconds, because a trader may omit the fractions.
pub(super) fn get_seconds(message: &Message<'_>, tag: Tag) -> Option<u64> {
    Some(message.get_time(tag)?.0 / MICROSECONDS_PER_SECOND)
}

pub fn is_sending_time_accurate(message: &Message<'_>, now: Now) -> bool {
    let local_seconds = now.wall.0 / MICROSECONDS_PER_SECOND;
    is_sent_between(message, local_seconds, local_seconds)
}

fn is_sent_between(message: &Message<'_>, start_seconds: u64, end_seconds: u64) -> bool {
    get_seconds(message, tag::SENDING_TIME).is_some_and(|seconds| {
        seconds.abs_diff(seconds.clamp(start_seconds, end_seconds)) <= CLOCK_SKEW_SECONDS_MAX
    })
}

impl Session {
    /// Records that the gateway holds the connection's input back at `now`.
    pub fn record_deferral(&mut self, now: Now) {
        let seconds = now.wall.0 / MICROSECONDS_PER_SECOND;
        let start_seconds = self.find_deferral_start(seconds).unwrap_or(seconds);
        self.deferral_seconds = Some((start_seconds, seconds));
    }

    /// Input from before the end of a deferral may still be in the socket, so it counts for a while after that end.
    fn find_deferral_start(&self, local_seconds: u64) -> Option<u64> {
        let (start_seconds, end_seconds) = self.deferral_seconds?;
        (local_seconds <= end_seconds + CLOCK_SKEW_SECONDS_MAX).then_some(start_seconds)
    }

    /// Returns whether the SendingTime of `message` is accurate now, or was so while the gateway held it back.
    pub(super) fn accepts_sending_time(&self, message: &Message<'_>, now: Now) -> bool {
        let local_seconds = now.wall.0 / MICROSECONDS_PER_SECOND;
        let start_seconds = self
            .find_deferral_start(local_seconds)
            .unwrap_or(local_seconds);
        is_sent_between(message, start_seconds.min(local_seconds), local_seconds)
    }
}
