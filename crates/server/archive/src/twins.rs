//! A copy of a whole cluster, coordinator and all, has the archive's label too. But while the
//! original runs, each of its nodes keeps saving marks that the copy's node takes for its own.

use std::time::Duration;

use crate::completeness::NodeMarks;
use crate::{History, Label, Result};

/// A running node saves its marks twice in this time.
const WATCH_FOR: Duration = Duration::from_secs(7);

/// What watching the marks of another place has shown, under one claim.
#[derive(Clone, Copy)]
pub(crate) struct Watched {
    claim: u64,
    serial: u64,
    has_changed: bool,
}

impl History {
    /// Whether another process has been seen to write as this node under that label. If `found` is
    /// from another address or folder, it waits to tell a twin from a node that has moved.
    pub(crate) async fn has_twin(&self, label: Label, found: Option<&NodeMarks>) -> Result<bool> {
        let mut watched = self.0.watched.lock().await;
        let earlier = watched.filter(|it| it.claim == label.claim);
        let is_anothers = |it: &&NodeMarks| it.claim == label.claim && it.place != self.place();
        let serial = match (earlier, found.filter(is_anothers).map(|it| it.saved.serial)) {
            // The original may stop for a while, and must find its archive as it left it.
            (Some(it), _) if it.has_changed => return Ok(true),
            (_, None) => return Ok(false),
            (Some(it), Some(serial)) if it.serial == serial => return Ok(false),
            (_, Some(serial)) => serial,
        };
        tokio::time::sleep(WATCH_FOR).await;
        let later = self.own_marks().await?;
        let has_changed =
            (later.as_ref().filter(is_anothers)).is_some_and(|it| it.saved.serial != serial);
        *watched = Some(Watched {
            claim: label.claim,
            serial,
            has_changed,
        });
        Ok(has_changed)
    }
}
