//! The client tag of the gateway's requests: some of the trader's fields, in FIX's own encoding.

use kestrel_book::{ClientTag, OrderLabels, TagTooLong};
use memchr::{memchr, memchr_iter};

use crate::message::{DELIMITER, Fields, Message, ROUTE_TAGS, parse_number};
use crate::tag::{self, Tag};

/// Reads a tag such as `11=a1|1=ACCT|50=DESK|`, where `|` is the FIX delimiter.
///
/// It has ClOrdID first, and may have Account and the routing fields of the request's header. The continuation of a mass
/// cancel has the count so far in TotalAffectedOrders. A reader skips the fields that it does not know.
#[derive(Clone, Copy)]
pub struct FixTag<'a>(&'a [u8]);

impl<'a> FixTag<'a> {
    /// Returns `None` for the tag of another program.
    pub fn parse(tag: &'a ClientTag) -> Option<Self> {
        let tag = Self(tag.as_bytes());
        let is_complete = tag.0.last() == Some(&DELIMITER);
        (is_complete && tag.0.starts_with(b"11=") && !tag.get_name().is_empty()).then_some(tag)
    }

    /// For a tag that the gateway has built or parsed before.
    pub(crate) fn from_tag(tag: &'a ClientTag) -> Self {
        Self(tag.as_bytes())
    }

    fn iter_fields(self) -> impl Iterator<Item = (Tag, &'a [u8])> {
        let mut start = 0;
        memchr_iter(DELIMITER, self.0).filter_map(move |end| {
            let field = &self.0[std::mem::replace(&mut start, end + 1)..end];
            let (number, value) = field.split_at(field.iter().position(|&byte| byte == b'=')?);
            Some((Tag::try_from(parse_number(number)?).ok()?, &value[1..]))
        })
    }

    pub fn get_value(self, tag: Tag) -> Option<&'a [u8]> {
        let field = self.iter_fields().find(|(other, _)| *other == tag);
        field.map(|(_, value)| value)
    }

    /// Returns the ClOrdID.
    pub fn get_name(self) -> &'a [u8] {
        let value = self.0.strip_prefix(b"11=").unwrap_or_default();
        let length = memchr(DELIMITER, value);
        &value[..length.unwrap_or(0)]
    }

    /// Returns the Account, which is empty if there is none.
    pub fn get_account(self) -> &'a [u8] {
        self.get_value(tag::ACCOUNT).unwrap_or_default()
    }

    pub(crate) fn get_canceled_count(self) -> u64 {
        let value = self.get_value(tag::TOTAL_AFFECTED_ORDERS);
        value.and_then(parse_number).unwrap_or(0)
    }

    /// Returns the header fields that route a report back to the sender of the request.
    pub(crate) fn format_route(self) -> Fields {
        if !self.iter_fields().any(|(tag, _)| ROUTE_TAGS.contains(&tag)) {
            return Fields::default();
        }
        Fields::default().add_reverse_route(|tag| self.get_value(tag))
    }

    /// Returns this tag of a mass cancel with another count. The count has the room of the absent Account.
    pub(crate) fn replace_canceled_count(self, canceled_count: u64) -> ClientTag {
        let fields = self
            .iter_fields()
            .filter(|(tag, _)| *tag != tag::TOTAL_AFFECTED_ORDERS)
            .fold(Fields::default(), |fields, (tag, value)| {
                fields.add_bytes(tag, value)
            })
            .add_number(tag::TOTAL_AFFECTED_ORDERS, canceled_count);
        self.build_changed_tag(&fields.0)
    }

    /// Returns this tag, which has no Account, with `account`.
    pub(crate) fn add_account(self, account: &[u8]) -> ClientTag {
        let identity = format_identity(self.get_name(), account);
        let other_fields = self.iter_fields().skip(1);
        let fields = other_fields.fold(identity, |fields, (tag, value)| {
            fields.add_bytes(tag, value)
        });
        self.build_changed_tag(&fields.0)
    }

    /// [`build_request_tag`] leaves room for the change. The tag of another program stays as it is if `bytes` is too long.
    fn build_changed_tag(self, bytes: &[u8]) -> ClientTag {
        let tag = ClientTag::new(bytes).or_else(|_| ClientTag::new(self.0));
        tag.expect("a FixTag has the bytes of a ClientTag")
    }
}

fn format_identity(name: &[u8], account: &[u8]) -> Fields {
    Fields::default()
        .add_bytes(tag::CL_ORD_ID, name)
        .add_bytes(tag::ACCOUNT, account)
}

/// Returns a tag without routing fields. `name` and `account` must be within their limits.
pub fn build_plain_tag(name: &[u8], account: &[u8]) -> ClientTag {
    try_build_plain_tag(name, account).expect("a ClOrdID and an Account fit a tag")
}

pub fn try_build_plain_tag(name: &[u8], account: &[u8]) -> Result<ClientTag, TagTooLong> {
    ClientTag::new(&format_identity(name, account).0)
}

/// Returns the tag of the request `message`, with `account`, and leaves `spare_bytes` of its limit unused.
pub fn build_request_tag(
    message: &Message<'_>,
    account: &[u8],
    spare_bytes: usize,
) -> Result<ClientTag, TagTooLong> {
    let name = message.get_value(tag::CL_ORD_ID).unwrap_or_default();
    let mut fields = format_identity(name, account);
    for (tag, value) in message
        .fields
        .iter()
        .filter(|(tag, _)| ROUTE_TAGS.contains(tag))
    {
        fields = fields.add_bytes(*tag, value);
    }

    if fields.0.len() + spare_bytes > OrderLabels::BYTES_MAX {
        return Err(TagTooLong(fields.0.len() + spare_bytes));
    }
    ClientTag::new(&fields.0)
}
