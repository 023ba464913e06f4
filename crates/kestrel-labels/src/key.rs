//! One label key, and the format of an encrypted tag.
//!
//! ```text
//! FORMAT_BYTE | client id (u32, little-endian) | AES-256-GCM-SIV(labels, zero padding) | authentication tag (16 bytes)
//! ```

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use kestrel_book::{ClientTag, LabelError, OrderLabels};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{PublicKey, Signer};
use kestrel_protocol::ids::{ClientId, ReplicaId};

/// No UTF-8 text contains this byte.
const FORMAT_BYTE: u8 = 0xf8;
const HEADER_BYTES: usize = 1 + size_of::<u32>();
const AUTHENTICATION_BYTES: usize = 16;
/// Labels are padded to a multiple of this, so that the length of a tag seldom tells two accounts apart.
const PADDING_BYTES: usize = 16;

const _: () =
    assert!(HEADER_BYTES + OrderLabels::BYTES_MAX + AUTHENTICATION_BYTES == ClientTag::BYTES_MAX);

pub(crate) type LabelSecret = [u8; 32];

/// Derives the secret of `client` from its key and a key of its firm, either of which may be `local_key`.
pub(crate) fn derive_secret(
    cluster: &Cluster,
    client: ClientId,
    local_key: &dyn Signer,
    remote_key: &PublicKey,
) -> Option<LabelSecret> {
    let shared_secret = local_key.derive_shared_secret(remote_key)?;
    let material = [&shared_secret[..], &cluster.id.0, &client.0.to_le_bytes()].concat();
    Some(blake3::derive_key("kestrel v1 label key", &material))
}

/// Returns the keys that `firm` has had in the known configurations, latest first.
pub(crate) fn list_firm_keys(cluster: &Cluster, firm: ReplicaId) -> Vec<PublicKey> {
    let numbers = (0..=cluster.get_configuration_number()).rev();
    let memberships = numbers.filter_map(|number| cluster.get_membership(number));
    let mut keys = Vec::from_iter(
        memberships.map(|membership| membership.entries[firm.to_index()].member.firm_key),
    );
    keys.dedup();
    keys
}

/// Returns the client whose label key `tag` names, or `None` if `tag` is not encrypted.
pub fn find_encrypting_client(tag: &ClientTag) -> Option<ClientId> {
    let (id, ciphertext) = tag
        .as_bytes()
        .strip_prefix(&[FORMAT_BYTE])?
        .split_first_chunk()?;
    let padded_length = ciphertext.len().checked_sub(AUTHENTICATION_BYTES)?;
    (padded_length > 0 && padded_length == compute_padded_length(padded_length))
        .then(|| ClientId(u32::from_le_bytes(*id)))
}

/// Returns false only if the encoded result or event `bytes` has no encrypted tag, which saves decoding it.
pub fn may_hold_encrypted_tag(bytes: &[u8]) -> bool {
    let last_start = bytes
        .len()
        .checked_sub(HEADER_BYTES + PADDING_BYTES + AUTHENTICATION_BYTES);
    last_start.is_some_and(|index| bytes[..=index].contains(&FORMAT_BYTE))
}

fn compute_padded_length(length: usize) -> usize {
    length
        .next_multiple_of(PADDING_BYTES)
        .min(OrderLabels::BYTES_MAX)
}

/// With a constant nonce, AES-GCM-SIV is deterministic, and reveals only whether two plaintexts are equal. A request
/// therefore has the same bytes in every process that sends it.
fn create_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; NONCE_LEN])
}

pub(crate) struct LabelKey(LessSafeKey);

impl LabelKey {
    pub fn new(secret: &LabelSecret) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, secret).expect("the secret has 32 bytes");
        Self(LessSafeKey::new(key))
    }

    /// `tag` must hold labels, which end with a delimiter and so cannot be confused with the padding.
    pub fn encrypt_tag(&self, client: ClientId, tag: &ClientTag) -> Result<ClientTag, LabelError> {
        let length = tag.as_bytes().len();
        if length > OrderLabels::BYTES_MAX {
            return Err(LabelError::TooLong(length));
        }

        let mut bytes = Vec::with_capacity(ClientTag::BYTES_MAX);
        bytes.push(FORMAT_BYTE);
        bytes.extend(client.0.to_le_bytes());
        bytes.extend(tag.as_bytes());
        bytes.resize(HEADER_BYTES + compute_padded_length(length), 0);

        let (header, body) = bytes.split_at_mut(HEADER_BYTES);
        let authentication = self
            .0
            .seal_in_place_separate_tag(create_nonce(), Aad::from(header), body)
            .expect("the plaintext is within the cipher's limit");
        bytes.extend(authentication.as_ref());
        Ok(ClientTag::new(&bytes).expect("OrderLabels::BYTES_MAX leaves room for the overhead"))
    }

    /// Returns `None` unless this key has encrypted `tag`.
    pub fn decrypt_tag(&self, tag: &ClientTag) -> Option<ClientTag> {
        let (header, ciphertext) = tag.as_bytes().split_at_checked(HEADER_BYTES)?;
        let buffer = &mut [0; ClientTag::BYTES_MAX][..ciphertext.len()];
        buffer.copy_from_slice(ciphertext);

        let padded = self
            .0
            .open_in_place(create_nonce(), Aad::from(header), buffer)
            .ok()?;
        let last_index = padded.iter().rposition(|byte| *byte != 0)?;
        ClientTag::new(&padded[..=last_index]).ok()
    }
}
