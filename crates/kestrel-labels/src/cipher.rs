//! Encrypts the labels of one client's requests.

use std::sync::{Arc, Mutex};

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
    /// The key for the firm key of the configuration with this number.
    label_key: Mutex<Option<(u64, LabelKey)>>,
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
            label_key: Mutex::default(),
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

        let number = self.cluster.get_configuration_number();
        let mut cached = self.label_key.lock().expect("no holder panics");
        let (_, key) = match &mut *cached {
            Some(entry) if entry.0 >= number => entry,
            cached => cached.insert((number, self.derive_label_key().ok_or(LabelError::NoFirm)?)),
        };
        *tag = key.encrypt_tag(self.client, tag)?;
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
