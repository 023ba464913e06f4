//! Validation of a message against FIX 4.4. The body of a message that the gateway does not serve is checked only for
//! undefined tags and empty values.

use crate::dictionary::{
    FieldDefinition, Format, Section, TAG_MAX, find_field, find_message, get_section, is_tag_known,
    is_type_defined, iter_numbers,
};
use crate::message::{Message, ROUTE_TAGS, parse_number, parse_time};
use crate::tag::{self, Tag};

const REQUIRED_HEADER_TAGS: [Tag; 4] = [
    tag::MSG_SEQ_NUM,
    tag::SENDER_COMP_ID,
    tag::SENDING_TIME,
    tag::TARGET_COMP_ID,
];

/// The enumerated fields that the gateway reads. No setting lets them have a value outside FIX 4.4.
const STRICT_TAGS: [Tag; 11] = [
    tag::ENCRYPT_METHOD,
    tag::EXEC_INST,
    tag::GAP_FILL_FLAG,
    tag::MASS_CANCEL_REQUEST_TYPE,
    tag::ORD_TYPE,
    tag::POSS_DUP_FLAG,
    tag::POSS_RESEND,
    tag::RESET_SEQ_NUM_FLAG,
    tag::SIDE,
    tag::TEST_MESSAGE_INDICATOR,
    tag::TIME_IN_FORCE,
];

/// The fields of a request, besides its routing fields, that a stored answer may repeat.
const REPEATED_TAGS: [Tag; 8] = [
    tag::ACCOUNT,
    tag::CL_ORD_ID,
    tag::ORDER_QTY,
    tag::ORD_STATUS_REQ_ID,
    tag::ORD_TYPE,
    tag::ORIG_CL_ORD_ID,
    tag::PRICE,
    tag::SYMBOL,
];
/// The most bytes that those fields and the routing fields of one request have together.
const REPEATED_BYTES_MAX: usize = 512;

/// A SessionRejectReason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("Invalid tag number")]
    InvalidTag = 0,
    #[error("Required tag missing")]
    MissingTag = 1,
    #[error("Tag not defined for this message type")]
    UnexpectedTag = 2,
    #[error("Tag specified without a value")]
    EmptyValue = 4,
    #[error("Value is incorrect (out of range) for this tag")]
    IncorrectValue = 5,
    #[error("Incorrect data format for value")]
    IncorrectFormat = 6,
    #[error("CompID problem")]
    CompId = 9,
    #[error("SendingTime accuracy problem")]
    SendingTime = 10,
    #[error("Invalid MsgType")]
    InvalidType = 11,
    #[error("Tag appears more than once")]
    RepeatedTag = 13,
    #[error("Tag specified out of required order")]
    TagOrder = 14,
    #[error("Repeating group fields out of order")]
    GroupOrder = 15,
    #[error("Incorrect NumInGroup count for repeating group")]
    GroupCount = 16,
}

/// The first violation, with the tag that it concerns.
type Outcome = Result<(), (Violation, Option<Tag>)>;

/// With `ignores_unknown_tags`, it skips the tags that FIX 4.4 does not define, or not for this message type,
/// wherever they are. It then also accepts the values that later versions have added to fields that it does not read.
pub fn validate_message(message: &Message<'_>, ignores_unknown_tags: bool) -> Outcome {
    if message.is_validated {
        return Ok(());
    }

    let mut known_fields;
    let mut fields = &message.fields[..];
    if ignores_unknown_tags {
        known_fields = message.fields.clone();
        known_fields.retain(|(tag, _)| is_tag_known(*tag, message.get_type()));
        fields = &known_fields;
    }
    if let Some(pair) = fields
        .windows(2)
        .find(|pair| get_section(pair[1].0) < get_section(pair[0].0))
    {
        return Err((Violation::TagOrder, Some(pair[1].0)));
    } else if !is_type_defined(message.get_type()) {
        return Err((Violation::InvalidType, None));
    }
    let definition = find_message(message.get_type());
    let mut required_tags = REQUIRED_HEADER_TAGS
        .iter()
        .chain(definition.map_or(&[][..], |definition| definition.required_tags));
    if let Some(&tag) = required_tags.find(|&&tag| message.get_value(tag).is_none()) {
        return Err((Violation::MissingTag, Some(tag)));
    } else if let Some(&(tag, _)) = fields.iter().find(|(_, value)| value.is_empty()) {
        return Err((Violation::EmptyValue, Some(tag)));
    }
    let mut is_seen = [false; TAG_MAX as usize + 1];
    while let Some(&(tag, value)) = fields.split_off_first() {
        let is_body = get_section(tag) == Section::Body;
        let violation = match find_field(tag) {
            None => Violation::InvalidTag,
            Some(_) if is_body && definition.is_none() => continue,
            Some(field)
                if is_body
                    && definition.is_some_and(|definition| !definition.allows_field(field)) =>
            {
                Violation::UnexpectedTag
            }
            Some(_) if std::mem::replace(&mut is_seen[tag as usize], true) => {
                return Err((Violation::RepeatedTag, Some(tag)));
            }
            Some(field) => {
                check_field((tag, value), field, &mut fields, ignores_unknown_tags)?;
                continue;
            }
        };
        if !ignores_unknown_tags {
            return Err((violation, Some(tag)));
        }
    }
    Ok(())
}

/// Returns the tag of the longest field that an answer would repeat, if they exceed [`REPEATED_BYTES_MAX`].
pub fn find_oversized_tag(message: &Message<'_>) -> Option<Tag> {
    if message.bytes.len() <= REPEATED_BYTES_MAX {
        return None;
    }
    let tags = REPEATED_TAGS.into_iter().chain(ROUTE_TAGS);
    let lengths = tags.filter_map(|tag| Some((message.get_value(tag)?.len(), tag)));
    let byte_count: usize = lengths.clone().map(|(length, _)| length).sum();
    let (_, tag) = lengths.max()?;
    (byte_count > REPEATED_BYTES_MAX).then_some(tag)
}

/// Checks one value. If it is a group's counter, this also checks the group's entries, and removes them from `fields`.
fn check_field(
    (tag, value): (Tag, &[u8]),
    field: &FieldDefinition,
    fields: &mut &[(Tag, &[u8])],
    accepts_later_values: bool,
) -> Outcome {
    match check_format(field.format, value) {
        Err(Violation::IncorrectValue)
            if accepts_later_values
                && !matches!(field.format, Format::Count)
                && !STRICT_TAGS.contains(&tag) => {}
        result => result.map_err(|violation| (violation, Some(tag)))?,
    }
    let Some(&delimiter) = field.group_members.first() else {
        return Ok(());
    };
    let (mut entry_count, mut seen_mask) = (0, 0u64);
    while let Some(&(member, value)) = fields.first()
        && let Some(index) = field.group_members.iter().position(|&tag| tag == member)
    {
        if member == delimiter {
            (entry_count, seen_mask) = (entry_count + 1, 0);
        } else if entry_count == 0 || seen_mask & (1 << index) != 0 {
            return Err((Violation::GroupOrder, Some(member)));
        }
        seen_mask |= 1 << index;
        *fields = &fields[1..];
        let definition = find_field(member).expect("a group's members are defined");
        check_field((member, value), definition, fields, accepts_later_values)?;
    }
    if parse_number(value) == Some(entry_count) {
        Ok(())
    } else {
        Err((Violation::GroupCount, Some(tag)))
    }
}

fn check_format(format: Format, value: &[u8]) -> Result<(), Violation> {
    let magnitude = value.strip_prefix(b"-").unwrap_or(value);
    let is_listed =
        |list: &str, item: &[u8]| matches!(item, [byte] if list.as_bytes().contains(byte));
    let (is_well_formed, is_in_range) = match format {
        Format::Text => (true, true),
        Format::Count => (parse_number(magnitude).is_some(), magnitude == value),
        Format::Integer => (parse_number(magnitude).is_some(), true),
        Format::Decimal => {
            let digit_count = magnitude
                .iter()
                .filter(|byte| byte.is_ascii_digit())
                .count();
            (
                digit_count > 0
                    && digit_count + usize::from(magnitude.contains(&b'.')) == magnitude.len(),
                true,
            )
        }
        Format::Time => (parse_time(value).is_some(), true),
        Format::Date => (
            value.len() == 8 && parse_time(&[value, b"-00:00:00"].concat()).is_some(),
            true,
        ),
        Format::Character(list) => (value.len() == 1, list.is_empty() || is_listed(list, value)),
        Format::Characters(list) => (
            true,
            value
                .split(|&byte| byte == b' ')
                .all(|item| is_listed(list, item)),
        ),
        Format::Code(list) => (
            parse_number(magnitude).is_some(),
            iter_numbers(list).any(|code| parse_number(value) == Some(code as u64)),
        ),
        Format::Word(words) => (true, words.split(' ').any(|word| word.as_bytes() == value)),
    };
    match (is_well_formed, is_in_range) {
        (false, _) => Err(Violation::IncorrectFormat),
        (_, false) => Err(Violation::IncorrectValue),
        _ => Ok(()),
    }
}
