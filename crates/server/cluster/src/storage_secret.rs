//! The secret behind everything that vouches for stored bytes (I10). It encrypts nothing.

use std::fmt;

use candor_disk::DatabaseId;
use candor_store::Identity;

use crate::Layout;

/// Random, and in every node's config file, so that it outlives any disk and the coordinator.
/// It serves no other purpose, so the other secrets can be changed while this one never is.
#[derive(Clone)]
pub struct StorageSecret(pub [u8; 32]);

impl StorageSecret {
    pub fn identity(&self, layout: &Layout, database: DatabaseId) -> Identity {
        self.identity_in(layout.cluster_id, database)
    }

    pub fn identity_in(&self, cluster_id: [u8; 16], database: DatabaseId) -> Identity {
        let parts = [&cluster_id[..], &database.0.to_le_bytes()];
        Identity(self.derive("candor database identity 2", &parts))
    }

    /// Tells two secrets apart, and reveals neither.
    pub fn fingerprint(&self) -> [u8; 16] {
        self.derive("candor storage secret fingerprint 1", &[])
    }

    fn derive(&self, context: &str, parts: &[&[u8]]) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        hasher.update(&self.0);
        for part in parts {
            hasher.update(part);
        }
        let mut derived = [0; 16];
        hasher.finalize_xof().fill(&mut derived);
        derived
    }
}

impl fmt::Debug for StorageSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("StorageSecret(..)")
    }
}
