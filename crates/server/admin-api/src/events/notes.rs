//! A node that cannot give the coordinator its note of an order gives it to other nodes.

use std::time::Duration;

use candor_cluster::SafeguardNote;
use candor_disk::DatabaseId;

use super::{Events, Question};

/// Each tries the coordinator, and then its own disk.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(8);

impl Events {
    /// True if one of the database's nodes has reached the coordinator. The others keep the note until
    /// they do, but that proves nothing: a forcing may have to do without all their disks.
    pub(crate) async fn hand_note_over(&self, database: DatabaseId, note: SafeguardNote) -> bool {
        let (nodes, question) = (
            self.host.node().copies(database),
            Question::KeepNote(database, note),
        );
        let (answers, _) = self
            .ask_each::<bool>(&nodes, question, TAKEOVER_TIMEOUT)
            .await;
        answers.iter().any(|it| it.1)
    }
}
