//! Runs every decoder of received bytes on one input. The `wire` fuzz target shares this file.

use std::fmt::Debug;

use kestrel_protocol::codec;
use kestrel_protocol::message::client::{FromReplica, ReplyBody, ToReplica};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::message::relay::{FromRelay, ToRelay};
use kestrel_protocol::record::Record;
use kestrel_protocol::request::{Outcome, Request};
use kestrel_protocol::stream::{StreamRequest, StreamResponse, SubscriptionId};
use serde::{Deserialize, Serialize};

/// Returns whether `input` decodes. If it does, the value must survive encoding, which `buffer` receives.
fn check_round_trip<'a, T>(input: &'a [u8], buffer: &'a mut Vec<u8>) -> bool
where
    T: Deserialize<'a> + Serialize + PartialEq + Debug,
{
    let Ok(value) = codec::decode::<T>(input) else {
        return false;
    };
    codec::encode_into(&value, buffer);
    assert!(buffer.len() <= input.len());
    assert_eq!(codec::decode::<T>(buffer), Ok(value));
    true
}

pub fn count_accepting_decoders(input: &[u8]) -> usize {
    let body = ReplyBody(input.to_vec().into());
    assert!(
        body.iter_envelopes()
            .map(|(_, outcomes)| 36 + outcomes.len())
            .sum::<usize>()
            <= input.len()
    );
    let verdicts = [
        check_round_trip::<PeerMessage>(input, &mut Vec::new()),
        check_round_trip::<ToReplica>(input, &mut Vec::new()),
        check_round_trip::<FromReplica>(input, &mut Vec::new()),
        check_round_trip::<ToRelay>(input, &mut Vec::new()),
        check_round_trip::<FromRelay>(input, &mut Vec::new()),
        check_round_trip::<(SubscriptionId, StreamRequest)>(input, &mut Vec::new()),
        check_round_trip::<(SubscriptionId, StreamResponse)>(input, &mut Vec::new()),
        check_round_trip::<Request>(input, &mut Vec::new()),
        check_round_trip::<Outcome>(input, &mut Vec::new()),
        check_round_trip::<Record>(input, &mut Vec::new()),
    ];
    verdicts
        .into_iter()
        .filter(|is_accepted| *is_accepted)
        .count()
}
