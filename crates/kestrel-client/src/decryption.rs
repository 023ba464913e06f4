//! Decrypts the labels in the encoded results and events that the async client delivers.

use kestrel_labels::LabelCipher;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::stream::Update;

use crate::Response;

pub(crate) fn decrypt_response(cipher: &LabelCipher, mut response: Response) -> Response {
    if response.position.is_some()
        && kestrel_labels::may_hold_encrypted_tag(&response.result)
        && let Ok(mut result) = codec::decode(&response.result)
        && cipher.get_keyring().decrypt_result(&mut result)
    {
        response.result = codec::encode(&result);
    }
    response
}

/// Decrypts the events of `update`. Returns a client whose labels need the label key for a later firm key, if there is one.
pub(crate) fn decrypt_update(
    cipher: &LabelCipher,
    update: &mut Update,
    is_configuration_outdated: bool,
) -> Option<ClientId> {
    let keyring = cipher.get_keyring();
    for encoded in &mut update.events {
        if kestrel_labels::may_hold_encrypted_tag(&encoded.payload)
            && let Ok(mut event) = encoded.decode::<kestrel_book::Event>()
        {
            if keyring.decrypt_event(&mut event.kind) {
                encoded.payload = codec::encode(&event).into();
            }
            let mut client = None;
            kestrel_labels::visit_event_tags(&mut event.kind, &mut |tag| {
                client = client.or(kestrel_labels::find_encrypting_client(tag)
                    .filter(|_| keyring.needs_later_key(tag, is_configuration_outdated)));
            });
            if client.is_some() {
                return client;
            }
        }
    }
    None
}
