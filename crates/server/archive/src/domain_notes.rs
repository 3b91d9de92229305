//! One small object for each domain that has had limits. They are never pruned, so a restore to any time finds the latest.

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::error::damage;
use crate::format::note;
use crate::{Damaged, History, Result};

const READS_AT_ONCE: usize = 32;

impl History {
    pub async fn note_domain(&self, domain: &str, limits: &impl Serialize) -> Result<()> {
        self.check_label().await?;
        let object = format!("{}/{}", self.domain_folder(), self.domain_digest(domain));
        let bytes = note::encode(&(domain, limits), &self.seal(&object));
        self.bucket().overwrite(&object, bytes).await
    }

    pub async fn has_domain_notes(&self) -> Result<bool> {
        Ok(!self.domain_digests().await?.is_empty())
    }

    /// Also returns the notes that cannot be read.
    pub async fn domain_notes<T: DeserializeOwned>(
        &self,
    ) -> Result<(Vec<(String, T)>, Vec<Damaged>)> {
        let read = |digest: String| async move {
            damage(
                self.note(&format!("{}/{digest}", self.domain_folder()))
                    .await,
            )
        };
        let mut reads = stream::iter(self.domain_digests().await?)
            .map(read)
            .buffered(READS_AT_ONCE);
        let (mut notes, mut damaged) = (Vec::new(), Vec::new());
        while let Some(read) = reads.try_next().await? {
            match read {
                Ok(note) => notes.push(note),
                Err(flaw) => damaged.push(flaw),
            }
        }
        Ok((notes, damaged))
    }

    async fn domain_digests(&self) -> Result<Vec<String>> {
        let mut names = self.bucket().list_many(&self.domain_folder()).await?;
        names.retain(|it| blake3::Hash::from_hex(it).is_ok());
        Ok(names)
    }

    /// A listing must not show who the customers are.
    fn domain_digest(&self, domain: &str) -> String {
        let secret = &self.description().storage_secret;
        let key = blake3::derive_key("candor archive: the name of a domain's note", secret);
        blake3::keyed_hash(&key, domain.as_bytes()).to_string()
    }

    fn domain_folder(&self) -> String {
        format!("{}/saw/domains", self.description().name())
    }
}
