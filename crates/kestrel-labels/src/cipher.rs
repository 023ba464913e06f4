//! Encrypts the labels of one client's requests.

use std::sync::{Arc, OnceLock};

use kestrel_book::{ExtendedOperation, LabelError, OrderLabels, Request};
use kestrel_config::ClusterDirectory;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::ids::{ClientId, RulesVersion};

use crate::key::{LabelKey, derive_secret, list_firm_keys};
use crate::keyring::LabelKeyring;

/// The boundary at which one client's labels are encrypted and decrypted.
pub struct LabelCipher {
    cluster: Arc<Cluster>,
    client: ClientId,
    client_key: Arc<dyn Signer>,
    /// It is derived at the first labels, when the client knows the current firm key, and then kept, so that a change
    /// of that key does not interrupt the readers of a running client.
    label_key: OnceLock<Option<LabelKey>>,
    keyring: LabelKeyring,
}

impl LabelCipher {
    /// `directory` supplies the label keys of the firm's other clients.
    pub fn new(
        cluster: Arc<Cluster>,
        client: ClientId,
        client_key: Arc<dyn Signer>,
        directory: Option<ClusterDirectory>,
    ) -> Self {
        let mut keyring = LabelKeyring::new(Arc::clone(&cluster), directory);
        keyring.identity = Some((client, Arc::clone(&client_key)));
        Self {
            cluster,
            client,
            client_key,
            label_key: OnceLock::new(),
            keyring,
        }
    }

    pub fn get_keyring(&self) -> &LabelKeyring {
        &self.keyring
    }

    /// Returns the encoded `operation` with its labels encrypted, or `None` if it has no labels.
    pub fn encrypt_operation(&self, operation: &[u8]) -> Result<Option<Vec<u8>>, LabelError> {
        let Some(Request::Extended(mut operation)) =
            Request::decode(operation, RulesVersion::CURRENT)
        else {
            return Ok(None);
        };
        let tag = match &mut *operation {
            ExtendedOperation::Tagged(tagged) => &mut tagged.tag,
            ExtendedOperation::AttachTag { annotation, .. } => &mut annotation.tag,
            _ => return Ok(None),
        };
        if !OrderLabels::is_label_tag(tag) {
            return Ok(None);
        }

        let key = self.label_key.get_or_init(|| self.derive_label_key());
        *tag = key
            .as_ref()
            .ok_or(LabelError::NoFirm)?
            .encrypt_tag(self.client, tag)?;
        Ok(Some(operation.encode()))
    }

    fn derive_label_key(&self) -> Option<LabelKey> {
        let firm_keys = list_firm_keys(&self.cluster, self.cluster.find_firm(self.client)?);
        let secret = derive_secret(
            &self.cluster,
            self.client,
            &*self.client_key,
            firm_keys.first()?,
        )?;
        Some(LabelKey::new(&secret))
    }
}
