//! Telling an object that is missing from an archive that is away.
//!
//! Under a bare mount point, or in a bucket that has gone, every object seems to be missing.

use super::Bucket;
use crate::{ArchiveError, Flaw, Result};

pub(super) fn is_missing<T>(outcome: &Result<T>) -> bool {
    matches!(outcome, Err(ArchiveError::Damaged(it)) if it.flaw == Flaw::Missing)
}

impl Bucket {
    /// A client that calls nothing missing, but the archive unavailable, unless it finds one of these objects.
    pub(crate) fn anchored_by(&self, anchors: &[String]) -> Self {
        Self {
            anchors: anchors.into(),
            ..self.clone()
        }
    }

    /// If the answer `may_lack` something, it asks again, between two sightings of an anchor.
    pub(super) async fn while_there<T, F: Future<Output = Result<T>>>(
        &self,
        may_lack: impl Fn(&Result<T>) -> bool,
        ask: impl Fn() -> F,
    ) -> Result<T> {
        let answer = ask().await;
        if self.anchors.is_empty() || !may_lack(&answer) {
            return answer;
        }
        self.find_anchor().await?;
        let answer = ask().await;
        self.find_anchor().await?;
        answer
    }

    async fn find_anchor(&self) -> Result<()> {
        for anchor in self.anchors.iter() {
            let found = self.head(anchor).await;
            if !is_missing(&found) {
                return found.map(drop);
            }
        }
        Err(self.failure("it is no longer there. Is the folder mounted?".to_owned()))
    }
}
