//! The values that a session can submit.

use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::codec;

use crate::NotSent;

/// A value that a [`crate::Session`] can submit.
pub trait Operation {
    /// Whether the engine executes it on a firm's authority, instead of the application.
    const IS_ADMINISTRATIVE: bool = false;

    /// Appends its encoding, of at most 256 bytes.
    fn encode_into(&self, output: &mut Vec<u8>);

    /// Refuses an operation that must not be sent.
    fn validate(&self) -> Result<(), NotSent> {
        Ok(())
    }
}

/// An operation of the application that is already encoded.
#[derive(Clone, Copy, Debug)]
pub struct RawOperation<'a>(pub &'a [u8]);

impl Operation for RawOperation<'_> {
    fn encode_into(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.0);
    }
}

/// Its result is a [`kestrel_book::OperationResult`].
impl Operation for kestrel_book::Operation {
    fn encode_into(&self, output: &mut Vec<u8>) {
        codec::encode_into(self, output);
    }
}

/// Its result is a [`kestrel_book::OperationResult`].
impl Operation for kestrel_book::ExtendedOperation {
    fn encode_into(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.encode());
    }
}

/// Its result is a [`kestrel_book::OperationResult`].
impl Operation for kestrel_book::MarketOperation {
    fn encode_into(&self, output: &mut Vec<u8>) {
        output.extend(self.encode());
    }
}

/// Its result is a [`kestrel_protocol::admin::AdminResult`].
impl Operation for AdminOperation<'_> {
    const IS_ADMINISTRATIVE: bool = true;

    fn validate(&self) -> Result<(), NotSent> {
        match self {
            Self::RegisterClient { key, .. } if key.has_small_order() => Err(NotSent::WeakKey),
            _ => Ok(()),
        }
    }

    fn encode_into(&self, output: &mut Vec<u8>) {
        codec::encode_into(self, output);
    }
}
