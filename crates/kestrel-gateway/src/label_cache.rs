//! The recently decrypted tags. A tag arrives with its result, with its event, and twice more if its order is canceled.

use kestrel_book::ClientTag;

/// It covers about 10 ms at 150,000 requests/s, and fits a core's L2 cache.
const ENTRY_COUNT: usize = 2048;
/// A longer encrypted tag is decrypted each time.
const ENCRYPTED_BYTES_MAX: usize = 87;

#[derive(Clone)]
struct Entry {
    encrypted_bytes: [u8; ENCRYPTED_BYTES_MAX],
    encrypted_length: u8,
    plain_tag: ClientTag,
}

/// It is indexed by the last bytes of a tag's authenticator, which are random.
pub struct LabelCache(Vec<Option<Entry>>);

impl Default for LabelCache {
    fn default() -> Self {
        Self(vec![None; ENTRY_COUNT])
    }
}

impl LabelCache {
    /// Has the effect of `decrypt`, which returns whether it has decrypted its argument.
    pub fn decrypt_tag(
        &mut self,
        tag: &mut ClientTag,
        decrypt: impl FnOnce(&mut ClientTag) -> bool,
    ) {
        let bytes = tag.as_bytes();
        let Some(&suffix) = bytes
            .last_chunk()
            .filter(|_| bytes.len() <= ENCRYPTED_BYTES_MAX)
        else {
            decrypt(tag);
            return;
        };
        let slot = &mut self.0[usize::from(u16::from_le_bytes(suffix)) % ENTRY_COUNT];
        if let Some(entry) = slot
            && entry.encrypted_bytes[..entry.encrypted_length.into()] == *bytes
        {
            *tag = entry.plain_tag.clone();
            return;
        }

        let (mut encrypted_bytes, encrypted_length) = ([0; ENCRYPTED_BYTES_MAX], bytes.len() as u8);
        encrypted_bytes[..bytes.len()].copy_from_slice(bytes);
        if decrypt(tag) {
            *slot = Some(Entry {
                encrypted_bytes,
                encrypted_length,
                plain_tag: tag.clone(),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_equal_tag_that_was_decrypted_skips_the_cipher() {
        let mut cache = LabelCache::default();
        let long_tag = "x".repeat(ENCRYPTED_BYTES_MAX + 1);
        for (text, has_key, expected_text, expected_call_count) in [
            ("a..", false, "a..", 1),
            ("a..", true, "a", 1),
            ("a..", true, "a", 0),
            ("b..", true, "b", 1),
            (&long_tag[..], true, "x", 1),
            ("", false, "", 1),
        ] {
            let mut tag = ClientTag::new(text.as_bytes()).unwrap();
            let mut call_count = 0;
            cache.decrypt_tag(&mut tag, |tag| {
                call_count += 1;
                if has_key {
                    *tag = ClientTag::new(&tag.as_bytes()[..1]).unwrap();
                }
                has_key
            });
            assert_eq!(
                (tag.as_bytes(), call_count),
                (expected_text.as_bytes(), expected_call_count)
            );
        }
    }
}
