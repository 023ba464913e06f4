//! The CSV text of single values. Only a [`Symbol`] and a [`Label`] hold text that a client chose.

use std::fmt::Display;
use std::io::Write;

use kestrel_book::{
    ClientOrderId, ClientTag, OrderLabels, Price, Symbol, TimeInForce, escape_formula,
};
use kestrel_labels::find_encrypting_client;
use serde::Serialize;

/// A value that appends its CSV field.
pub(super) trait Field {
    fn write_field(&self, output: &mut Vec<u8>);
}

impl Field for u64 {
    fn write_field(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(itoa::Buffer::new().format(*self).as_bytes());
    }
}

impl Field for u32 {
    fn write_field(&self, output: &mut Vec<u8>) {
        u64::from(*self).write_field(output);
    }
}

/// Keywords, which need no quotes.
impl Field for &str {
    fn write_field(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.as_bytes());
    }
}

impl Field for Price {
    fn write_field(&self, output: &mut Vec<u8>) {
        (self.0 / Self::SCALE).write_field(output);
        // Adding the scale gives the fraction its leading zeros, after a 1 that becomes the decimal point.
        let point_index = output.len();
        (Self::SCALE + self.0 % Self::SCALE).write_field(output);
        output[point_index] = b'.';
    }
}

/// Appends text that a client chose. It has quotes where a spreadsheet may split it or trim it.
fn write_quoted(text: &str, output: &mut Vec<u8>) {
    if text.contains([',', '"', ';', '|', ' ']) {
        output.extend_from_slice(format!("\"{}\"", text.replace('"', "\"\"")).as_bytes());
    } else {
        output.extend_from_slice(text.as_bytes());
    }
}

impl Field for Symbol {
    fn write_field(&self, output: &mut Vec<u8>) {
        write_quoted(&self.to_csv_field(), output);
    }
}

/// The field of [`Label::Encrypted`]. No other label has it, because their backslashes are escaped.
pub(super) const ENCRYPTED_LABEL: &str = "\\encrypted";

/// A ClOrdID or an Account, which may hold any bytes. Different labels have different fields.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Label<T> {
    Plain(T),
    /// Its key is missing.
    Encrypted,
}

/// Returns the ClOrdID and the Account in `tag`.
pub(super) fn read_labels<'a, T: From<&'a [u8]>>(tag: &'a ClientTag) -> (Label<T>, Label<T>) {
    if find_encrypting_client(tag).is_some() {
        return (Label::Encrypted, Label::Encrypted);
    }
    let OrderLabels { cl_ord_id, account } = OrderLabels::from_tag(tag);
    (Label::Plain(cl_ord_id.into()), Label::Plain(account.into()))
}

impl<T: AsRef<[u8]>> Field for Label<T> {
    fn write_field(&self, output: &mut Vec<u8>) {
        let Self::Plain(bytes) = self else {
            return ENCRYPTED_LABEL.write_field(output);
        };

        let mut text = String::new();
        let escape_bytes = |text: &mut String, bytes: &[u8]| {
            text.extend(bytes.iter().map(|byte| format!("\\x{byte:02x}")));
        };
        for chunk in bytes.as_ref().utf8_chunks() {
            for character in chunk.valid().chars() {
                if character.is_control() || character == '\\' {
                    escape_bytes(&mut text, character.encode_utf8(&mut [0; 4]).as_bytes());
                } else {
                    text.push(character);
                }
            }
            escape_bytes(&mut text, chunk.invalid());
        }
        write_quoted(&escape_formula(&text), output);
    }
}

impl Field for TimeInForce {
    fn write_field(&self, output: &mut Vec<u8>) {
        match self {
            Self::Gtd(_) | Self::Gtt(_) => Displayed(self).write_field(output),
            _ => self.as_str().write_field(output),
        }
    }
}

/// A value whose text needs no quotes.
pub(super) struct Displayed<T>(pub T);

impl<T: Display> Field for Displayed<T> {
    fn write_field(&self, output: &mut Vec<u8>) {
        write!(output, "{}", self.0).expect("a vector accepts any bytes");
    }
}

/// The name of a variant without fields, as in JSON.
pub(super) struct Variant<T>(pub T);

impl<T: Serialize> Field for Variant<T> {
    fn write_field(&self, output: &mut Vec<u8>) {
        serde_json::json!(self.0).as_str().write_field(output);
    }
}

/// Keywords, separated by spaces. Empty ones are omitted.
impl<const N: usize> Field for [&str; N] {
    fn write_field(&self, output: &mut Vec<u8>) {
        for (index, word) in self.iter().filter(|word| !word.is_empty()).enumerate() {
            if index > 0 {
                output.push(b' ');
            }
            word.write_field(output);
        }
    }
}

/// An id after `#`, so that a spreadsheet keeps it as text.
pub(super) struct IdText(pub ClientOrderId);

impl Field for IdText {
    fn write_field(&self, output: &mut Vec<u8>) {
        output.push(b'#');
        self.0.write_field(output);
    }
}

impl Field for ClientOrderId {
    fn write_field(&self, output: &mut Vec<u8>) {
        self.0.write_field(output);
    }
}

impl<T: Field> Field for Option<T> {
    fn write_field(&self, output: &mut Vec<u8>) {
        self.iter().for_each(|value| value.write_field(output));
    }
}

macro_rules! write_row {
    ($output:expr; $($field:expr),+ $(,)?) => {{
        $(
            $field.write_field($output);
            $output.push(b',');
        )+
        $output.pop();
        $output.push(b'\n');
    }};
}

pub(super) use write_row;
