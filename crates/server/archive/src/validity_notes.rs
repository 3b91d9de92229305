//! Notes of how high a cluster's UIDVALIDITYs have been. They are never pruned, so a restore to any time finds them.

use crate::{History, Result};

impl History {
    pub async fn note_validities(&self, note: &str) -> Result<()> {
        self.check_label().await?;
        let name = format!("{}/{note}", self.validity_folder());
        self.bucket().put(&name, "\n".into(), |_| true).await
    }

    /// Those of other histories count, since a restore of this one undoes them too.
    pub async fn validity_notes(&self) -> Result<Vec<String>> {
        let mut notes = Vec::new();
        for history in self.related_ones().await? {
            let listed = self.bucket().list(&history.validity_folder()).await?;
            notes.extend(listed.objects.into_iter().map(|(name, _)| name));
        }
        Ok(notes)
    }

    fn validity_folder(&self) -> String {
        format!("{}/saw/validities", self.description().name())
    }
}
