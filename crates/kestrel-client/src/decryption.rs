//! Decrypts the labels in the encoded results and events that the async client delivers.

use kestrel_labels::LabelCipher;
use kestrel_protocol::codec;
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

pub(crate) fn decrypt_update(cipher: &LabelCipher, mut update: Update) -> Update {
    for encoded in &mut update.events {
        if kestrel_labels::may_hold_encrypted_tag(&encoded.payload)
            && let Ok(mut event) = encoded.decode::<kestrel_book::Event>()
            && cipher.get_keyring().decrypt_event(&mut event.kind)
        {
            encoded.payload = codec::encode(&event).into();
        }
    }
    update
}
