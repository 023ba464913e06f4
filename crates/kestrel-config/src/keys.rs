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
    let mut seed = [0; 32];
    rand::rngs::OsRng.fill_bytes(&mut seed);
    write_new_file(
        path,
        &format!("{PRIVATE_KEY_PREFIX}{}\n", hex::encode(seed)),
        OWNER_ONLY_MODE,
    )?;
    Ok(SecretKey::from_seed(&seed))
}

/// Loads a private key. It refuses a file that its group or other users can access.
pub fn load_key_file(path: &Path) -> Result<SecretKey, ConfigError> {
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
    let mut seed = [0; 32];
    // The message quotes none of the content, which may be secret.
    let reason = || format!("expected `{PRIVATE_KEY_PREFIX}` and 64 hexadecimal digits");
    read_text(path)?
        .trim()
        .strip_prefix(PRIVATE_KEY_PREFIX)
        .and_then(|digits| hex::decode_to_slice(digits, &mut seed).ok())
        .ok_or_else(|| ConfigError::from_reason(path, reason()))?;
    Ok(SecretKey::from_seed(&seed))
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
