//! The replica's copy of the chain of configurations, one file per proof.
//!
//! The proofs verify themselves and every peer serves them, so a damaged file is fetched and written again.

use kestrel_protocol::membership::ConfigurationProof;

use crate::container::Stored;
use crate::error::Result;
use crate::store::{EVIDENCE_DIRECTORY, Store, format_path};

const CONFIGURATION_EXTENSION: &str = "configuration";

impl Stored for ConfigurationProof {
    const MAGIC: &'static [u8; 8] = b"KSTLCONF";
}

fn format_configuration_path(number: u64) -> String {
    format_path(EVIDENCE_DIRECTORY, number, CONFIGURATION_EXTENSION)
}

impl Store {
    /// Adds the stored configurations to the cluster's chain, and returns the number of the last intact one. The
    /// replica may be running.
    pub fn load_configurations(&self) -> Result<u64> {
        let mut loaded_number = 0;
        for number in self.list_numbers(EVIDENCE_DIRECTORY, CONFIGURATION_EXTENSION)? {
            let proof: ConfigurationProof =
                match self.read_container_file(&format_configuration_path(number)) {
                    Err(error) if error.is_damage() => break,
                    result => result?,
                };
            if number != loaded_number + 1 || proof.membership.number != number {
                break;
            }

            self.cluster
                .add_configuration(&proof)
                .map_err(|error| self.report_unusable(&format_configuration_path(number), error))?;
            loaded_number = number;
        }
        Ok(loaded_number)
    }

    /// Fails if a stored configuration is damaged, or is missing before a later one.
    pub(crate) fn check_configurations(&self) -> Result<()> {
        for (expected, number) in
            (1..).zip(self.list_numbers(EVIDENCE_DIRECTORY, CONFIGURATION_EXTENSION)?)
        {
            let path = format_configuration_path(expected);
            if number != expected
                || self
                    .read_container_file::<ConfigurationProof>(&path)?
                    .membership
                    .number
                    != expected
            {
                return Err(
                    self.report_damage(&path, "it is missing, or holds another configuration")
                );
            }
        }
        Ok(())
    }

    /// Durably writes the known configurations after `stored_number`, and returns the number of the last.
    pub(crate) fn write_configurations(&self, mut stored_number: u64) -> Result<u64> {
        for proof in self.cluster.iter_configurations_after(stored_number) {
            stored_number = proof.membership.number;
            let path = format_configuration_path(stored_number);
            self.write_atomically(&path, &self.encode_container(&proof))?;
        }
        Ok(stored_number)
    }
}
