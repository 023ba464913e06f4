//! Faster equivalents of the derived encoding, for `Action::Execute`, `Action::Acknowledge` and their outcomes.

use kestrel_protocol::codec;
use kestrel_protocol::ids::{Epoch, Position, RequestNumber, RulesVersion, Timestamp};
use kestrel_protocol::request::{Action, RESULT_BYTES_MAX, Request};
use kestrel_protocol::session_key::SessionKey;
use kestrel_protocol::varint::{Reader, write_varint};

/// Indexes of enum variants.
const EXECUTE_TAG: u8 = 0;
const ACKNOWLEDGE_TAG: u8 = 2;
const EXECUTED_TAG: u8 = 0;
pub(super) const ACKNOWLEDGED_TAG: u8 = 4;
/// The largest length whose encoding is one byte.
const SHORT_LENGTH_MAX: u8 = 0x7f;

/// Decodes the request at the front of `input` into `request`. Returns its encoded expiry and action, and the bytes
/// after it. It returns `None` where [`kestrel_protocol::envelope::Envelope::iter_requests`] ends, and for a request that
/// `rules_version` lacks.
#[inline(always)]
pub(super) fn decode_request<'a>(
    input: &'a [u8],
    rules_version: RulesVersion,
    request: &mut Request<'a>,
) -> Option<(&'a [u8], &'a [u8])> {
    let mut reader = Reader(input);
    request.session = SessionKey::read_from(&mut reader)
        .filter(|key| key.space.get_first_rules_version() <= rules_version)?;
    request.epoch = Epoch(reader.read_u32()?);
    request.number = RequestNumber(reader.read_u64()?);
    request.acknowledged_through = RequestNumber(reader.read_u64()?);

    let content = reader.0;
    let remainder = read_frequent_content(content, request)
        .or_else(|| decode_other_content(content, rules_version, request))?;
    Some((&content[..content.len() - remainder.len()], remainder))
}

#[cold]
fn decode_other_content<'a>(
    mut input: &'a [u8],
    rules_version: RulesVersion,
    request: &mut Request<'a>,
) -> Option<&'a [u8]> {
    (request.expiry, request.action) = codec::decode_prefix(&mut input).ok()?;
    (request.action.get_first_rules_version() <= rules_version).then_some(input)
}

#[inline(always)]
fn read_frequent_content<'a>(input: &'a [u8], request: &mut Request<'a>) -> Option<&'a [u8]> {
    let mut reader = Reader(input);
    request.expiry = match reader.read_byte()? {
        0 => None,
        1 => Some(Timestamp(reader.read_u64()?)),
        _ => return None,
    };
    request.action = match reader.read_byte()? {
        EXECUTE_TAG => {
            let length = reader
                .read_byte()
                .filter(|length| *length <= SHORT_LENGTH_MAX)?;
            Action::Execute(reader.read_bytes(length.into())?)
        }
        ACKNOWLEDGE_TAG => Action::Acknowledge,
        _ => return None,
    };
    Some(reader.0)
}

/// Appends an `Outcome::Executed`, whose result `write_result` appends in place.
#[inline(always)]
pub(super) fn encode_executed(
    position: Position,
    output: &mut Vec<u8>,
    write_result: impl FnOnce(&mut Vec<u8>),
) {
    output.push(EXECUTED_TAG);
    write_varint(position.0, output);
    output.push(0);
    let offset = output.len();
    write_result(output);
    let length = output.len() - offset;
    if length <= SHORT_LENGTH_MAX.into() {
        output[offset - 1] = length as u8;
        return;
    }
    debug_assert!(
        length <= RESULT_BYTES_MAX,
        "the result exceeds RESULT_BYTES_MAX"
    );
    output.truncate(offset + RESULT_BYTES_MAX);
    let length = output.len() - offset;
    output.splice(offset - 1..offset, codec::encode(&length));
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_protocol::ids::SessionId;
    use kestrel_protocol::request::Outcome;

    fn check_request(input: &[u8], mut request: Request<'static>) {
        request.action = Action::Void;
        let (mut request, mut remainder) = (request, input);
        let expected = codec::decode_prefix(&mut remainder)
            .ok()
            .map(|request| (request, remainder));
        assert_eq!(
            decode_request(input, RulesVersion::CURRENT, &mut request)
                .map(|(_, remainder)| (request, remainder)),
            expected,
            "{input:x?}"
        );
    }

    #[test]
    fn requests_and_their_mutations_decode_as_in_the_codec() {
        for shift in 0..64 {
            let [session, epoch, number, acknowledged] =
                [0, 1, 9, 30].map(|offset| u64::MAX >> ((shift + offset) % 64));
            let request = Request {
                session: SessionId(session as u32).into(),
                epoch: Epoch(epoch as u32),
                number: RequestNumber(number),
                acknowledged_through: RequestNumber(acknowledged),
                expiry: (shift % 3 == 0).then_some(Timestamp(session)),
                action: Action::Execute(&[1; 200][..3 * shift]),
            };
            let input = codec::encode(&(request, 7u8));
            let content = codec::encode(&(request.expiry, request.action));
            let decoded = decode_request(&input, RulesVersion::CURRENT, &mut { request });
            assert_eq!(decoded, Some((&content[..], &[7][..])));
            assert_eq!(
                read_frequent_content(&content, &mut { request }).is_some(),
                3 * shift < 128
            );
            for index in 0..input.len() {
                check_request(&input[..index], request);
                for byte in [0, 1, 2, 0x10, 0x7f, 0x80, 0xff] {
                    check_request(
                        &[&input[..index], &[byte], &input[index + 1..]].concat(),
                        request,
                    );
                }
            }
        }
    }

    #[test]
    fn acknowledgements_decode_and_encode_as_in_the_codec() {
        let mut request = crate::execution::EMPTY_REQUEST;
        let content = codec::encode(&(None::<Timestamp>, Action::Acknowledge, 7u8));

        assert_eq!(
            read_frequent_content(&content, &mut request),
            Some(&[7][..])
        );
        assert_eq!(request.action, Action::Acknowledge);
        assert_eq!(codec::encode(&Outcome::Acknowledged), [ACKNOWLEDGED_TAG]);
    }

    #[test]
    fn outcomes_encode_as_in_the_codec() {
        for length in [0, 1, 127, 128, RESULT_BYTES_MAX] {
            let (position, result, mut output) = (Position(300), vec![9; length], vec![7]);
            encode_executed(position, &mut output, |output| output.extend(&result));
            assert_eq!(
                output,
                codec::encode(&(
                    7u8,
                    Outcome::Executed {
                        position,
                        result: &result
                    }
                ))
            );
        }
    }
}
