//! Encrypts the labels of orders, ClOrdID and Account, so that only their client and its firm can read them.
//!
//! A client and its firm's key derive the same *label key*, without a message between them. [`LabelCipher`] encrypts
//! a client's requests, and its [`LabelKeyring`] decrypts results and events. The replicas see only opaque tags.
//! `docs/labels.md` has the format and what it reveals.

#![forbid(unsafe_code)]

mod cipher;
mod files;
mod key;
mod keyring;
mod traversal;

pub use cipher::LabelCipher;
pub use files::{store_client_keys, store_derivable_keys, store_registered_key};
pub use key::{find_encrypting_client, may_hold_encrypted_tag};
pub use keyring::LabelKeyring;
pub use traversal::{visit_event_tags, visit_result_tags};
