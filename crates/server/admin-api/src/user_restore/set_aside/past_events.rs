//! What the live account has noted: which messages earlier runs put back, and where mail has expired.

use std::collections::{BTreeSet, HashSet};

use candor_mail::{Answer, MAX_PAST_EVENTS, PAST_EVENTS_LEVEL, PastEvent, PutBackId, Query};

use crate::ApiError;
use crate::user_restore::fenced::Fenced;
use crate::user_restore::reader::{Inventory, Message, Reader, Unfiled, unexpected};

#[derive(Clone, Default)]
pub(super) struct PutBackNote {
    /// Absent if the database keeps no notes yet.
    id: Option<PutBackId>,
    /// An earlier run has put the message back.
    pub is_saved: bool,
    /// Why the message could not be read. Its note is then unknown.
    problem: Option<String>,
}

impl PutBackNote {
    /// What saves the message together with its note.
    pub fn service(&self, of_run: &Fenced) -> Result<Fenced, ApiError> {
        match &self.problem {
            Some(problem) => Err(ApiError::Archive(problem.clone())),
            None => Ok(of_run.noting(self.id)),
        }
    }
}

/// One for each of the copy's `messages`. Two copies of one log give a message the same id.
pub(super) async fn put_back_notes(
    then: &mut Reader<'_>,
    now: &mut Reader<'_>,
    messages: &[&Message],
) -> Result<Vec<PutBackNote>, ApiError> {
    if messages.is_empty() || !keeps_notes(now).await? {
        return Ok(vec![PutBackNote::default(); messages.len()]);
    }
    let (timeline, mut notes) = (then.timeline().await?, Vec::new());
    for message in messages {
        let mut hasher = blake3::Hasher::new();
        for number in [timeline.0, message.folder.0, message.uid.0] {
            hasher.update(&number.to_be_bytes());
        }
        if let Some(Unfiled::Outbox(id)) = message.unfiled {
            hasher.update(&id.0);
        }
        let mut note = PutBackNote::default();
        match then.digest(message).await {
            Ok(digest) => {
                note.id = (hasher.update(&digest).finalize().as_bytes().first_chunk())
                    .copied()
                    .map(PutBackId)
            }
            Err(error) => note.problem = Some(error.to_string()),
        }
        notes.push(note);
    }
    let event = |note: &PutBackNote| note.id.map(PastEvent::PutBack);
    let noted = noted_among(now, &Vec::from_iter(notes.iter().filter_map(event))).await?;
    for note in &mut notes {
        note.is_saved = event(note).is_some_and(|it| noted.contains(&it));
    }
    Ok(notes)
}

/// The ids of the folders from which mail has ever expired.
pub(super) async fn folders_with_expiry(
    now: &mut Reader<'_>,
    present: &Inventory,
) -> Result<BTreeSet<u32>, ApiError> {
    if !keeps_notes(now).await? {
        return Ok(BTreeSet::new());
    }
    let events = Vec::from_iter(present.folders.iter().map(|it| PastEvent::Expiry(it.id)));
    let noted = noted_among(now, &events).await?;
    let folders = (present.folders.iter()).filter(|it| noted.contains(&PastEvent::Expiry(it.id)));
    Ok(folders.map(|it| it.id.0).collect())
}

async fn keeps_notes(now: &mut Reader<'_>) -> Result<bool, ApiError> {
    let level = now.ask(Query::Level).await?;
    Ok(matches!(level, Answer::Level(PAST_EVENTS_LEVEL..)))
}

async fn noted_among(
    now: &mut Reader<'_>,
    events: &[PastEvent],
) -> Result<HashSet<PastEvent>, ApiError> {
    let mut noted = HashSet::new();
    for some in events.chunks(MAX_PAST_EVENTS) {
        let Answer::PastEvents(found) = now.ask(Query::PastEvents(some.to_vec())).await? else {
            return Err(unexpected());
        };
        noted.extend(found);
    }
    Ok(noted)
}
