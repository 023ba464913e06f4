//! Edits labels before and after their encryption, and runs each reader of a tag on the result.
#![no_main]

mod edit;
#[expect(dead_code, reason = "other targets use the rest")]
mod venue;

use std::sync::{Arc, LazyLock};

use kestrel_book::{
    ClientOrderId, ClientTag, ExtendedOperation, Operation, OrderLabels, Request, TaggedOperation,
};
use kestrel_gateway::FixTag;
use kestrel_lab::simulator::signature::SimulatedKey;
use kestrel_labels::LabelCipher;
use kestrel_protocol::ids::{ClientId, RulesVersion};

static CIPHER: LazyLock<LabelCipher> = LazyLock::new(|| {
    let key = Arc::new(SimulatedKey::new(0));
    LabelCipher::new(venue::CLUSTER.clone(), ClientId(0), key, None)
});

fn edit_tag(original: &[u8], edits: Vec<edit::Edit>) -> ClientTag {
    let mut bytes = original.to_vec();
    for edit in edits {
        edit::apply_edit(&mut bytes, edit);
    }
    bytes.truncate(ClientTag::BYTES_MAX);
    let tag = ClientTag::new(&bytes).unwrap();
    OrderLabels::from_tag(&tag);
    _ = FixTag::parse(&tag).map(|fields| (fields.get_name(), fields.get_account()));
    tag
}

/// Returns `None` if `tag` holds no labels, or too long ones.
fn encrypt_tag(tag: ClientTag) -> Option<ClientTag> {
    let operation = ExtendedOperation::Tagged(TaggedOperation {
        term: 0,
        operation: Operation::Cancel {
            client_order_id: ClientOrderId(2),
            original_client_order_id: ClientOrderId(1),
        },
        replaces_as_post_only: false,
        tag,
    });
    let encoded = CIPHER.encrypt_operation(&operation.encode()).ok()??;
    if let Some(Request::Extended(operation)) = Request::decode(&encoded, RulesVersion::CURRENT)
        && let ExtendedOperation::Tagged(tagged) = *operation
    {
        return Some(tagged.tag);
    }
    panic!("the encrypted operation does not decode");
}

libfuzzer_sys::fuzz_target!(|edits: (Vec<edit::Edit>, Vec<edit::Edit>)| {
    let plain = edit_tag(b"11=order\x011=account\x0150=desk\x01", edits.0);
    if let Some(encrypted) = encrypt_tag(plain.clone()) {
        let mut edited = edit_tag(encrypted.as_bytes(), edits.1);
        // An altered ciphertext must stay as it is.
        let expected = if edited == encrypted {
            plain
        } else {
            edited.clone()
        };
        CIPHER.get_keyring().decrypt_tag(&mut edited);
        assert_eq!(edited, expected);
    }
});
