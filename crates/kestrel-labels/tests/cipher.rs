//! Encryption of single tags, without a cluster.

use std::sync::Arc;

use kestrel_book::{
    Annotation, ClientOrderId, ClientTag, ExtendedOperation, LabelError, OrderLabels, Quantity,
    Request,
};
use kestrel_labels::LabelCipher;
use kestrel_protocol::cluster::{Cluster, Genesis, Limits, Member};
use kestrel_protocol::crypto::{Ed25519Verifier, SecretKey, Signer};
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion};
use kestrel_protocol::membership::{ConfigurationProof, Membership};
use kestrel_protocol::signed::{Quorum, Signed};

const CLIENT: ClientId = ClientId(1_000_001);

fn create_key(seed: u8) -> SecretKey {
    SecretKey::from_seed(&[seed; 32])
}

fn create_cluster() -> Arc<Cluster> {
    let create_member = |id: u8| Member {
        replica_key: create_key(10 + id).get_public_key(),
        firm_key: create_key(20 + id).get_public_key(),
    };
    let genesis = Genesis {
        name: "labels".to_owned(),
        members: (0..4).map(create_member).collect(),
        clients: Vec::new(),
        limits: Limits::default(),
        application: Vec::new(),
        quotas: None,
    };
    Arc::new(Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap())
}

fn create_cipher(client: ClientId, seed: u8) -> LabelCipher {
    LabelCipher::new(create_cluster(), client, Arc::new(create_key(seed)), None)
}

fn create_tag(length: usize) -> ClientTag {
    ClientTag::new(&[&b"11="[..], &vec![0; length - 4], &[1]].concat()).unwrap()
}

fn encrypt_tag(cipher: &LabelCipher, tag: &ClientTag) -> Result<ClientTag, LabelError> {
    let operation = ExtendedOperation::AttachTag {
        term: 0,
        client_order_id: ClientOrderId(1),
        cumulative_quantity: Quantity(0),
        annotation: Annotation {
            tag: tag.clone(),
            ..Annotation::default()
        },
    };
    let encrypted = cipher.encrypt_operation(&operation.encode())?;
    let request = Request::decode(
        &encrypted.unwrap_or(operation.encode()),
        RulesVersion::CURRENT,
    );
    let Some(Request::Extended(operation)) = request else {
        panic!("{request:?}")
    };
    match *operation {
        ExtendedOperation::AttachTag { annotation, .. } => Ok(annotation.tag),
        other => panic!("{other:?}"),
    }
}

#[test]
fn labels_of_every_length_are_padded_and_restored_or_refused() {
    let cipher = create_cipher(CLIENT, 1);
    for length in 5..=OrderLabels::BYTES_MAX {
        let mut tag = encrypt_tag(&cipher, &create_tag(length)).unwrap();
        assert_eq!(
            tag.as_bytes().len(),
            (21 + length.next_multiple_of(16)).min(176)
        );
        assert!(cipher.get_keyring().decrypt_tag(&mut tag));
        assert_eq!(tag, create_tag(length));
    }
    for length in OrderLabels::BYTES_MAX + 1..=ClientTag::BYTES_MAX {
        assert_eq!(
            encrypt_tag(&cipher, &create_tag(length)),
            Err(LabelError::TooLong(length))
        );
    }
    assert_eq!(
        encrypt_tag(&create_cipher(ClientId(7), 1), &create_tag(9)),
        Err(LabelError::NoFirm)
    );
}

#[test]
fn altered_or_truncated_tag_and_another_key_decrypt_nothing() {
    let cipher = create_cipher(CLIENT, 1);
    let mut tag = encrypt_tag(&cipher, &create_tag(20)).unwrap();
    assert!(!create_cipher(CLIENT, 2).get_keyring().decrypt_tag(&mut tag));

    for index in 0..tag.as_bytes().len() {
        let mut altered = tag.as_bytes().to_vec();
        altered[index] ^= 0x80;
        for bytes in [&altered[..], &altered[..index]] {
            assert!(
                !cipher
                    .get_keyring()
                    .decrypt_tag(&mut ClientTag::new(bytes).unwrap())
            );
        }
    }
}

#[test]
fn opaque_tags_and_earlier_plain_labels_stay_unchanged() {
    let cipher = create_cipher(CLIENT, 1);
    let opaque = ClientTag::new(&[7; ClientTag::BYTES_MAX]).unwrap();
    assert_eq!(encrypt_tag(&cipher, &opaque), Ok(opaque));

    let mut plain = create_tag(ClientTag::BYTES_MAX);
    assert!(!cipher.get_keyring().decrypt_tag(&mut plain));
    assert_eq!(plain, create_tag(ClientTag::BYTES_MAX));
}

/// Stored histories hold this format.
#[test]
fn key_derivation_and_format_are_frozen() {
    let labels = OrderLabels {
        cl_ord_id: b"a1",
        account: b"FUND",
    };
    let tag = encrypt_tag(&create_cipher(CLIENT, 1), &labels.to_tag().unwrap()).unwrap();
    assert_eq!(
        hex::encode(tag.as_bytes()),
        "f841420f004f2ef5a2a70cc238ad5cce5548ab5a7ec37a4a39da50f015c2442c9e7798b5a0"
    );
}

#[test]
fn labels_follow_a_change_of_the_firm_key() {
    let cluster = create_cluster();
    let cipher = LabelCipher::new(cluster.clone(), CLIENT, Arc::new(create_key(1)), None);
    let mut earlier = encrypt_tag(&cipher, &create_tag(20)).unwrap();
    let mut membership = Membership::from_genesis(&cluster.genesis);
    membership.number = 1;
    membership.entries[0].member.firm_key = create_key(30).get_public_key();
    let body = membership.to_vote();
    let sign_vote = |index: u8| {
        let id = ReplicaId(index.into());
        (
            id,
            Signed::sign(body, &cluster, id, &create_key(10 + index)).signature,
        )
    };
    let votes = Quorum {
        body,
        signatures: (0..3).map(sign_vote).collect(),
    };
    cluster
        .add_configuration(&ConfigurationProof {
            membership: membership.into(),
            votes,
        })
        .unwrap();

    let mut later = encrypt_tag(&cipher, &create_tag(20)).unwrap();

    let evicted = create_cipher(CLIENT, 1);
    assert!(evicted.get_keyring().decrypt_tag(&mut earlier));
    assert!(!evicted.get_keyring().decrypt_tag(&mut later));
    assert!(cipher.get_keyring().decrypt_tag(&mut later));
}
