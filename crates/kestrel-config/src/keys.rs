//! Private key files, and the text form of public keys.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use kestrel_protocol::crypto::{PublicKey, SecretKey};
use rand::RngCore;

use crate::error::ConfigError;
use crate::files::{read_text, write_new_file};

/// Begins a private key file, and carries the version of its format.
const PRIVATE_KEY_PREFIX: &str = "kestrel-private-key-v1:";
const OWNER_ONLY_MODE: u32 = 0o600;
const GROUP_AND_OTHER_BITS: u32 = 0o077;

/// Generates a key and stores it at `path`, readable by its owner only. It fails if `path` exists.
pub fn generate_key_file(path: &Path) -> Result<SecretKey, ConfigError> {
    let seed = generate_secret();
    write_secret_file(path, PRIVATE_KEY_PREFIX, &seed)?;
    Ok(SecretKey::from_seed(&seed))
}

/// Loads a private key. It refuses a file that its group or other users can access.
pub fn load_key_file(path: &Path) -> Result<SecretKey, ConfigError> {
    read_secret_file(path, PRIVATE_KEY_PREFIX).map(|seed| SecretKey::from_seed(&seed))
}

pub(crate) fn generate_secret() -> [u8; 32] {
    let mut secret = [0; 32];
    rand::rngs::OsRng.fill_bytes(&mut secret);
    secret
}

/// Stores `prefix` and `secret` in hexadecimal at `path`, readable by its owner only. It fails if `path` exists.
pub fn write_secret_file(path: &Path, prefix: &str, secret: &[u8]) -> Result<(), ConfigError> {
    let content = format!("{prefix}{}\n", hex::encode(secret));
    write_new_file(path, &content, OWNER_ONLY_MODE)
}

/// Reads what [`write_secret_file`] has stored. It refuses a file that its group or other users can access.
pub fn read_secret_file<const LENGTH: usize>(
    path: &Path,
    prefix: &str,
) -> Result<[u8; LENGTH], ConfigError> {
    let mode = path
        .metadata()
        .map_err(ConfigError::wrap_io("read private key", path))?
        .permissions()
        .mode()
        & 0o7777;
    if mode & GROUP_AND_OTHER_BITS != 0 {
        return Err(ConfigError::KeyPermissions {
            path: path.to_owned(),
            mode,
        });
    }
    let mut secret = [0; LENGTH];
    // The message quotes none of the content, which may be secret.
    let reason = || format!("expected `{prefix}` and {} hexadecimal digits", 2 * LENGTH);
    read_text(path)?
        .trim()
        .strip_prefix(prefix)
        .and_then(|digits| hex::decode_to_slice(digits, &mut secret).ok())
        .ok_or_else(|| ConfigError::from_reason(path, reason()))?;
    Ok(secret)
}

/// Returns the Ed25519 key followed by the X25519 key, as 128 hexadecimal digits.
pub fn format_public_key(key: &PublicKey) -> String {
    hex::encode([key.signing, key.exchange].as_flattened())
}

/// Parses the output of [`format_public_key`]. It refuses a key that would authenticate anyone.
pub fn parse_public_key(text: &str) -> Result<PublicKey, String> {
    let mut halves = [[0; 32]; 2];
    hex::decode_to_slice(text.trim(), halves.as_flattened_mut())
        .map_err(|_| "expected a public key of 128 hexadecimal digits".to_owned())?;
    let key = PublicKey {
        signing: halves[0],
        exchange: halves[1],
    };
    if key.is_usable() {
        Ok(key)
    } else {
        Err("the public key is damaged or has a small order".to_owned())
    }
}

/// Stores a [`PublicKey`] field as text, with `#[serde(with = "public_key_text")]`.
pub mod public_key_text {
    use kestrel_protocol::crypto::PublicKey;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(key: &PublicKey, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&super::format_public_key(key))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PublicKey, D::Error> {
        super::parse_public_key(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
