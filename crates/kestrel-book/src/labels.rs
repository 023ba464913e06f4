//! A firm's own names for an order, which the trade record shows. `kestrel-labels` encrypts them, and the book stores
//! them as an uninterpreted tag.

use crate::ClientTag;

/// Ends each field, as in FIX.
const DELIMITER: u8 = 1;
const CL_ORD_ID_PREFIX: &[u8] = b"11=";
const ACCOUNT_PREFIX: &[u8] = b"1=";

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize,
)]
pub enum LabelError {
    #[error("cl_ord_id is empty")]
    EmptyClOrdId,
    #[error("{0} contains the FIX delimiter, byte 1")]
    Delimiter(#[serde(skip)] &'static str),
    #[error("cl_ord_id and account need a tag of {0} bytes, and the limit is {max}", max = OrderLabels::BYTES_MAX)]
    TooLong(usize),
    #[error("cl_ord_id and account cannot be encrypted, because the client id belongs to no firm")]
    NoFirm,
}

/// The fields of a tag such as `11=a1|1=ACCT|`, where `|` is the FIX delimiter. The FIX gateway writes this format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OrderLabels<'a> {
    pub cl_ord_id: &'a [u8],
    /// Empty if the order has none.
    pub account: &'a [u8],
}

impl<'a> OrderLabels<'a> {
    /// The longest tag that is still within [`ClientTag::BYTES_MAX`] when it is encrypted.
    pub const BYTES_MAX: usize = 155;

    /// Returns whether `tag` holds labels in plain text.
    pub fn is_label_tag(tag: &ClientTag) -> bool {
        tag.as_bytes().starts_with(CL_ORD_ID_PREFIX) && tag.as_bytes().ends_with(&[DELIMITER])
    }

    /// Skips unknown fields, and uses the first of a repeated one. A tag of another format has empty labels.
    pub fn from_tag(tag: &'a ClientTag) -> Self {
        if !Self::is_label_tag(tag) {
            return Self::default();
        }

        let find_value = |prefix: &[u8]| {
            let mut fields = tag.as_bytes().split(|&byte| byte == DELIMITER);
            fields.find_map(|field| field.strip_prefix(prefix))
        };
        Self {
            cl_ord_id: find_value(CL_ORD_ID_PREFIX).unwrap_or_default(),
            account: find_value(ACCOUNT_PREFIX).unwrap_or_default(),
        }
    }

    pub fn to_tag(&self) -> Result<ClientTag, LabelError> {
        if self.cl_ord_id.is_empty() {
            return Err(LabelError::EmptyClOrdId);
        }

        let mut bytes = Vec::with_capacity(ClientTag::BYTES_MAX);
        for (name, prefix, value) in [
            ("cl_ord_id", CL_ORD_ID_PREFIX, self.cl_ord_id),
            ("account", ACCOUNT_PREFIX, self.account),
        ] {
            if value.contains(&DELIMITER) {
                return Err(LabelError::Delimiter(name));
            }
            if !value.is_empty() {
                bytes.extend(prefix.iter().chain(value).chain(&[DELIMITER]));
            }
        }
        let tag = ClientTag::new(&bytes)
            .ok()
            .filter(|_| bytes.len() <= Self::BYTES_MAX);
        tag.ok_or(LabelError::TooLong(bytes.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_are_read_among_other_fields() {
        let tag = ClientTag::new(b"11=a=1\x0150=DESK\x011=ACCT\x01").unwrap();
        let expected = OrderLabels {
            cl_ord_id: b"a=1",
            account: b"ACCT",
        };
        assert_eq!(OrderLabels::from_tag(&tag), expected);
        assert_eq!(OrderLabels::from_tag(&expected.to_tag().unwrap()), expected);
    }

    #[test]
    fn tag_of_another_format_has_no_labels() {
        for bytes in [&b""[..], b"11=a", b"1=ACCT\x01"] {
            let tag = ClientTag::new(bytes).unwrap();
            assert_eq!(OrderLabels::from_tag(&tag), OrderLabels::default());
        }
    }

    #[test]
    fn label_cannot_contain_another_field() {
        let labels = OrderLabels {
            cl_ord_id: b"a\x011=OTHER",
            ..OrderLabels::default()
        };
        assert_eq!(labels.to_tag(), Err(LabelError::Delimiter("cl_ord_id")));
    }
}
