//! The times of a message's header, in the whole seconds by which the session rules compare them.

use kestrel_protocol::ids::Now;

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
    get_seconds(message, tag::SENDING_TIME)
        .is_some_and(|seconds| seconds.abs_diff(local_seconds) <= CLOCK_SKEW_SECONDS_MAX)
}
