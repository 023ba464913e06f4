//! The FIX tag-value encoding: framing, fields and timestamps.

use std::fmt::{self, Display};
use std::io::Write;

use kestrel_book::Price;
use kestrel_protocol::ids::Timestamp;
use memchr::{memchr, memmem};
use time::{Date, OffsetDateTime};

use crate::tag::{self, Tag};

pub const BEGIN_STRING: &[u8] = b"FIX.4.4";
/// Longer input without a complete message is garbled.
pub const MESSAGE_BYTES_MAX: usize = 16 << 10;
pub(crate) const DELIMITER: u8 = 1;
/// It holds a usual ExecutionReport without growing.
const FIELDS_CAPACITY: usize = 256;
const FRAME_START: &[u8] = b"8=FIX";
pub(crate) const CHECKSUM_START: &[u8] = b"\x0110=";
/// A message has an index of the tags below it, which include all that a usual order is asked for.
const INDEXED_TAG_COUNT: usize = 128;

/// The sender's SubID and LocationID, each with the target's.
const PARTY_TAG_PAIRS: [(Tag, Tag); 2] = [(50, 57), (142, 143)];
/// Each OnBehalfOf tag with its DeliverTo tag.
const THIRD_PARTY_TAG_PAIRS: [(Tag, Tag); 3] = [(115, 128), (116, 129), (144, 145)];
/// The header fields that an answer mirrors.
pub(crate) const ROUTE_TAGS: [Tag; 10] = [50, 57, 115, 116, 128, 129, 142, 143, 144, 145];

/// Returns the tag that gives the length of `tag`, if that is a data field, which may contain the delimiter.
pub(crate) fn find_length_tag(tag: Tag) -> Option<Tag> {
    match tag {
        89 => Some(93),
        91 | 96 | 213 | 349 | 351 | 353 | 355 | 357 | 359 | 361 | 363 | 365 | 446 | 619 | 622 => {
            Some(tag - 1)
        }
        _ => None,
    }
}

/// What the front of the input holds. The numbers are byte counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame {
    Incomplete,
    Garbled(usize),
    /// Its BodyLength exceeds the limit. The count ends before the body's last delimiter, and may exceed the input.
    Oversized(usize),
    /// It ends with a checksum field. [`Message::parse`] checks the length and the checksum.
    Complete(usize),
}

/// Finds the first frame. It ends at the first checksum field at or after its declared length.
pub fn find_frame(input: &[u8]) -> Frame {
    if !input.starts_with(&FRAME_START[..input.len().min(FRAME_START.len())]) {
        return Frame::Garbled(memchr(FRAME_START[0], &input[1..]).unwrap_or(input.len() - 1) + 1);
    }
    let window = &input[..input.len().min(MESSAGE_BYTES_MAX)];
    let find_field_end = |start: usize| Some(start + memchr(DELIMITER, window.get(start..)?)? + 1);
    let find_end = || {
        let length_start = find_field_end(0)?;
        let body_start = find_field_end(length_start)?;
        let length = window[length_start..body_start - 1]
            .strip_prefix(b"9=")
            .and_then(parse_number);
        let Some(length) = length else {
            return Some(Frame::Garbled(1));
        };
        let body_end = body_start + length as usize - 1;
        if body_end + "\x0110=000\x01".len() > MESSAGE_BYTES_MAX {
            return Some(Frame::Oversized(body_end));
        }
        let trailer = window.get(body_end..)?;
        let offset = if trailer.starts_with(CHECKSUM_START) {
            0
        } else {
            memmem::find(trailer, CHECKSUM_START)?
        };
        find_field_end(body_end + offset + 1).map(Frame::Complete)
    };
    find_end().unwrap_or(if window.len() == MESSAGE_BYTES_MAX {
        Frame::Garbled(1)
    } else {
        Frame::Incomplete
    })
}

/// Parses decimal digits, up to a value that leaves room for arithmetic.
#[inline(always)]
pub fn parse_number(text: &[u8]) -> Option<u64> {
    let add_digit = |value: u64, byte: &u8| {
        let digit = byte.wrapping_sub(b'0');
        (digit < 10 && value <= i64::MAX as u64 / 10).then(|| value * 10 + u64::from(digit))
    };
    text.iter()
        .try_fold(0, add_digit)
        .filter(|&value| !text.is_empty() && value <= i64::MAX as u64)
}

/// Returns the tag at the front of `bytes`, and what follows its `=`.
#[inline(always)]
fn split_tag(bytes: &[u8]) -> Option<(Tag, &[u8])> {
    if let [tens @ b'0'..=b'9', ones @ b'0'..=b'9', b'=', rest @ ..] = bytes {
        return Some((Tag::from((tens - b'0') * 10 + (ones - b'0')), rest));
    }

    let (name, rest) = bytes.split_at(bytes.iter().position(|&byte| byte == b'=')?);
    let (sign, digits) = name
        .strip_prefix(b"-")
        .map_or((1, name), |digits| (-1, digits));
    Some((
        sign * Tag::try_from(parse_number(digits)?).ok()?,
        &rest[1..],
    ))
}

fn compute_checksum(bytes: &[u8]) -> u8 {
    bytes.iter().fold(0, |sum, byte| sum.wrapping_add(*byte))
}

/// A received message that is not garbled.
pub struct Message<'a> {
    pub bytes: &'a [u8],
    /// In the order of arrival, from BeginString through CheckSum.
    pub fields: Vec<(Tag, &'a [u8])>,
    /// The index in `fields` of each tag's first value. It is `u16::MAX` for an absent tag.
    field_indexes: [u16; INDEXED_TAG_COUNT],
    /// It has passed the strict validation already.
    pub(crate) is_validated: bool,
}

impl<'a> Message<'a> {
    /// Returns `None` for a garbled message: wrong syntax, first three fields, length or checksum.
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        if bytes.len() > usize::from(u16::MAX) {
            return None;
        }
        let (mut fields, mut rest, mut body_length) =
            (Vec::<(Tag, &[u8])>::with_capacity(24), bytes, 0);
        while !rest.is_empty() {
            let (tag, value) = split_tag(rest)?;
            let length = match fields.last() {
                Some(&(length_tag, length)) if find_length_tag(tag) == Some(length_tag) => {
                    parse_number(length)? as usize
                }
                _ => value.iter().position(|&byte| byte == DELIMITER)?,
            };
            let (value, remainder) = value.split_at_checked(length)?;
            rest = remainder.strip_prefix(&[DELIMITER])?;
            fields.push((tag, value));
            if fields.len() == 2 {
                body_length = rest.len().checked_sub("10=000\x01".len())?;
            }
        }
        let [
            (tag::BEGIN_STRING, _),
            (tag::BODY_LENGTH, length),
            (tag::MSG_TYPE, _),
            ..,
            (tag::CHECK_SUM, checksum),
        ] = fields[..]
        else {
            return None;
        };
        let expected_checksum = compute_checksum(&bytes[..bytes.len() - "10=000\x01".len()]);
        let is_intact = parse_number(length)? == body_length as u64
            && parse_number(checksum)? == expected_checksum.into();
        (is_intact && checksum.len() == 3).then(|| Self::from_fields(bytes, fields, false))
    }

    #[inline(always)]
    pub(crate) fn from_fields(
        bytes: &'a [u8],
        fields: Vec<(Tag, &'a [u8])>,
        is_validated: bool,
    ) -> Self {
        let mut field_indexes = [u16::MAX; INDEXED_TAG_COUNT];
        for (index, &(tag, _)) in fields.iter().enumerate().rev() {
            if let Some(field_index) = field_indexes.get_mut(tag as usize) {
                *field_index = index as u16;
            }
        }
        Self {
            bytes,
            fields,
            field_indexes,
            is_validated,
        }
    }

    pub fn get_type(&self) -> &'a [u8] {
        self.fields[2].1
    }

    /// Returns the first value of `tag`.
    #[inline]
    pub fn get_value(&self, tag: Tag) -> Option<&'a [u8]> {
        let field = match self.field_indexes.get(tag as usize) {
            Some(&index) => self.fields.get(usize::from(index)),
            None => self.fields.iter().find(|field| field.0 == tag),
        };
        field.map(|field| field.1)
    }

    pub fn get_number(&self, tag: Tag) -> Option<u64> {
        parse_number(self.get_value(tag)?)
    }

    pub fn get_time(&self, tag: Tag) -> Option<Timestamp> {
        parse_time(self.get_value(tag)?)
    }

    pub fn is_flag_set(&self, tag: Tag) -> bool {
        self.get_value(tag) == Some(b"Y")
    }
}

/// Returns the last `N` decimal digits of `value`.
#[inline(always)]
fn format_digits<const N: usize>(mut value: u64) -> [u8; N] {
    let mut digits = [0; N];
    for digit in digits.iter_mut().rev() {
        *digit = b'0' + (value % 10) as u8;
        value /= 10;
    }
    digits
}

pub(crate) fn write_number(value: u64, output: &mut Vec<u8>) {
    output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

/// Writes `price` as it is displayed.
fn write_price(price: Price, output: &mut Vec<u8>) {
    const PLACE_COUNT: usize = Price::SCALE.ilog10() as usize;

    write_number(price.0 / Price::SCALE, output);
    output.push(b'.');
    output.extend_from_slice(&format_digits::<PLACE_COUNT>(price.0));
}

/// Encoded fields. No value may contain the delimiter, which holds for every received value except data fields.
#[derive(Clone)]
pub struct Fields(pub Vec<u8>);

impl Default for Fields {
    fn default() -> Self {
        Self(Vec::with_capacity(FIELDS_CAPACITY))
    }
}

impl Fields {
    #[must_use]
    pub fn add_value(mut self, tag: Tag, value: impl Display) -> Self {
        self.write_tag(tag);
        write!(self.0, "{value}\x01").expect("a write to a Vec succeeds");
        self
    }

    /// It is faster than [`Self::add_value`], as are the following two.
    #[must_use]
    #[inline(always)]
    pub fn add_number(mut self, tag: Tag, value: u64) -> Self {
        self.write_tag(tag);
        write_number(value, &mut self.0);
        self.0.push(DELIMITER);
        self
    }

    #[must_use]
    #[inline(always)]
    pub fn add_price(mut self, tag: Tag, price: Price) -> Self {
        self.write_tag(tag);
        write_price(price, &mut self.0);
        self.0.push(DELIMITER);
        self
    }

    #[must_use]
    #[inline(always)]
    pub fn add_time(self, tag: Tag, time: Timestamp) -> Self {
        self.add_bytes(tag, &FixTime(time).format_bytes())
    }

    /// Inlined, it is one store for a constant `tag`.
    #[inline(always)]
    fn write_tag(&mut self, tag: Tag) {
        let [hundreds, tens, ones] = format_digits(tag as u64);
        match tag {
            0..10 => self.0.extend_from_slice(&[ones, b'=']),
            10..100 => self.0.extend_from_slice(&[tens, ones, b'=']),
            100..1000 => self.0.extend_from_slice(&[hundreds, tens, ones, b'=']),
            _ => write!(self.0, "{tag}=").expect("a write to a Vec succeeds"),
        }
    }

    #[must_use]
    pub fn add_optional(self, tag: Tag, value: Option<impl Display>) -> Self {
        value
            .into_iter()
            .fold(self, |fields, value| fields.add_value(tag, value))
    }

    #[must_use]
    pub fn add_fields(mut self, fields: &Self) -> Self {
        self.0.extend_from_slice(&fields.0);
        self
    }

    /// Adds the header fields that address the sender of the message whose fields `get_value` reads.
    #[must_use]
    pub(crate) fn add_party_route<'a>(self, get_value: impl Fn(Tag) -> Option<&'a [u8]>) -> Self {
        self.add_mirrored_fields(&PARTY_TAG_PAIRS, get_value)
    }

    /// Like [`Self::add_party_route`], and also addresses the third party that the sender has forwarded for.
    #[must_use]
    pub(crate) fn add_reverse_route<'a>(self, get_value: impl Fn(Tag) -> Option<&'a [u8]>) -> Self {
        self.add_party_route(&get_value)
            .add_mirrored_fields(&THIRD_PARTY_TAG_PAIRS, get_value)
    }

    fn add_mirrored_fields<'a>(
        self,
        pairs: &[(Tag, Tag)],
        get_value: impl Fn(Tag) -> Option<&'a [u8]>,
    ) -> Self {
        let reversed_pairs = pairs.iter().map(|&(left, right)| (right, left));
        let routes = pairs.iter().copied().chain(reversed_pairs);
        routes.fold(self, |fields, (tag, source_tag)| {
            fields.add_bytes(tag, get_value(source_tag).unwrap_or_default())
        })
    }

    /// Omits an empty value, which FIX does not allow.
    #[must_use]
    #[inline(always)]
    pub fn add_bytes(mut self, tag: Tag, value: &[u8]) -> Self {
        if !value.is_empty() {
            self.write_tag(tag);
            self.0.extend_from_slice(value);
            self.0.push(DELIMITER);
        }
        self
    }
}

/// The standard header of a message to send.
#[derive(Clone, Copy)]
pub struct Header<'a> {
    pub message_type: u8,
    pub number: u64,
    pub sender: &'a str,
    pub target: &'a str,
    pub time: Timestamp,
    /// Set for a retransmission.
    pub original_time: Option<Timestamp>,
}

impl Header<'_> {
    /// Appends a whole message to `output`. `fields` may start with further header fields.
    pub fn write_message(&self, fields: &[u8], output: &mut Vec<u8>) {
        let header = Fields::default()
            .add_bytes(tag::MSG_TYPE, &[self.message_type])
            .add_number(tag::MSG_SEQ_NUM, self.number)
            .add_optional(tag::POSS_DUP_FLAG, self.original_time.map(|_| 'Y'))
            .add_bytes(tag::SENDER_COMP_ID, self.sender.as_bytes())
            .add_time(tag::SENDING_TIME, self.time)
            .add_bytes(tag::TARGET_COMP_ID, self.target.as_bytes())
            .add_optional(tag::ORIG_SENDING_TIME, self.original_time.map(FixTime));
        let start = output.len();
        output.extend_from_slice(b"8=FIX.4.4\x019=");
        write_number((header.0.len() + fields.len()) as u64, output);
        output.push(DELIMITER);
        output.extend_from_slice(&header.0);
        output.extend_from_slice(fields);
        let checksum = compute_checksum(&output[start..]);
        output.extend_from_slice(b"10=");
        output.extend_from_slice(&format_digits::<3>(checksum.into()));
        output.push(DELIMITER);
    }
}

/// Displays a UTCTimestamp with milliseconds.
pub struct FixTime(pub Timestamp);

impl FixTime {
    fn format_bytes(&self) -> [u8; 21] {
        let microseconds = self.0.0;
        let time = OffsetDateTime::from_unix_timestamp((microseconds / 1_000_000) as i64);
        let time = time.unwrap_or(OffsetDateTime::UNIX_EPOCH);
        let (year, month, day) = time.to_calendar_date();
        let (hour, minute, second) = time.to_hms();

        let mut text = *b"YYYYMMDD-HH:MM:SS.sss";
        text[..4].copy_from_slice(&format_digits::<4>(year as u64));
        for (start, value) in [
            (4, month.into()),
            (6, day),
            (9, hour),
            (12, minute),
            (15, second),
        ] {
            text[start..start + 2].copy_from_slice(&format_digits::<2>(value.into()));
        }
        text[18..].copy_from_slice(&format_digits::<3>(microseconds / 1000));
        text
    }
}

impl Display for FixTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(str::from_utf8(&self.format_bytes()).expect("the text is ASCII"))
    }
}

/// Parses `YYYYMMDD-HH:MM:SS` with up to nine fractional digits, of which it keeps six.
pub fn parse_time(text: &[u8]) -> Option<Timestamp> {
    let (time, fraction) = text.split_at_checked(17)?;
    let nanoseconds = match fraction {
        [] => 0,
        [b'.', digits @ ..] if digits.len() <= 9 => {
            parse_number(digits)? * 10u64.pow(9 - digits.len() as u32)
        }
        _ => return None,
    };
    if [time[8], time[11], time[14]] != *b"-::" {
        return None;
    }
    let read_pair = |start: usize| parse_number(&time[start..start + 2]).map(|value| value as u8);
    let year = parse_number(&time[..4])? as i32;
    let date =
        Date::from_calendar_date(year, read_pair(4)?.try_into().ok()?, read_pair(6)?).ok()?;
    // A leap second has the value 60.
    let second = read_pair(15).filter(|&second| second <= 60)?.min(59);
    let seconds = date
        .with_hms(read_pair(9)?, read_pair(12)?, second)
        .ok()?
        .assume_utc()
        .unix_timestamp();
    Some(Timestamp(
        seconds.max(0) as u64 * 1_000_000 + nanoseconds / 1000,
    ))
}
