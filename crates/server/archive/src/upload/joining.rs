//! Making sure that what is uploaded goes to the cluster's archive, and not to a mount point.

use super::{Archiver, LiveCopy};
use crate::beginning::finds_none;
use crate::timeline::Timeline;
use crate::{ArchiveError, Result, UnixMs};

impl<C: LiveCopy> Archiver<C> {
    /// A mount point without its share looks just like a new archive, except to the other nodes.
    async fn sees(&self, theirs: &[Option<UnixMs>]) -> Result<bool> {
        let is_shared = |own| self.history.is_shared(own, theirs);
        Ok(
            theirs.iter().all(Option::is_none)
                || self.history.began().await?.is_some_and(is_shared),
        )
    }

    /// A share can be unmounted under a session, and the bare mount point takes every write.
    pub(crate) async fn check_mount(&self) -> Result<()> {
        let (history, bucket) = (&self.history, self.history.bucket());
        if !bucket.is_folder() {
            return Ok(());
        }
        let is_impostor = |began| history.is_impostor(began);
        if history.began().await?.is_none_or(is_impostor) || history.is_unseen() {
            return Err(ArchiveError::Empty(bucket.url()));
        }
        // A copy that has taken its place may lack the last uploads.
        let mut state = self.state.lock();
        if state.progress.is_some() && state.folder != history.known_folder() {
            state.is_outdated = true;
            return Err(ArchiveError::NotUploading);
        }
        Ok(())
    }

    pub(crate) async fn join(&self, timeline: &Timeline) -> Result<()> {
        let (bucket, mut theirs) = (self.history.bucket(), self.copy.began_elsewhere().await);
        // Twice, since the nodes of a new cluster all write its description at once.
        if !self.sees(&theirs).await? && !self.sees(&self.copy.began_elsewhere().await).await? {
            return Err(ArchiveError::NotShared(bucket.url()));
        }
        self.history.join().await?;
        if bucket.is_folder() {
            // If the others find nothing even now, or another archive, it has described a folder that is this node's alone.
            if finds_none(&theirs) {
                theirs = self.copy.began_elsewhere().await;
            }
            let own = self.history.began().await?;
            let own = own.ok_or_else(|| ArchiveError::Empty(bucket.url()))?;
            self.history.note_witnesses(own, &theirs);
            let is_alone = self.history.is_unseen() || (theirs.len() > 1 && finds_none(&theirs));
            if is_alone || !self.history.is_shared(own, &theirs) {
                return Err(ArchiveError::NotShared(bucket.url()));
            }
        }
        // Every restore would take a later timeline, and none of what is added to this one.
        match self.history.timelines(self.database).await?.first() > Some(&timeline.epoch) {
            true => Err(ArchiveError::Diverged(self.database)),
            false => Ok(()),
        }
    }
}
