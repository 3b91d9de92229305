//! What the live account has noted: which messages earlier runs put back, and where mail has expired.

use std::collections::{BTreeSet, HashMap, HashSet};

use candor_mail::{Answer, EventNote, FolderId, MAX_PAST_EVENTS, PAST_EVENTS_LEVEL, PastEvent};
use candor_mail::{PutBackId, PutBackIds, Query};
use candor_store::Epoch;

use crate::OperationError;
use crate::user_restore::fenced::Fenced;
use crate::user_restore::reader::{Inventory, Message, Reader, Unfiled, unexpected};

#[derive(Clone, Default)]
pub(super) struct PutBackNote {
    /// Absent if the database keeps no notes yet.
    ids: Option<PutBackIds>,
    pub returned: Option<Returned>,
    /// Why the message could not be read. Its note is then unknown.
    problem: Option<String>,
}

/// What an earlier run has put back, and into which of the present account's folders.
#[derive(Clone, Copy)]
pub(super) enum Returned {
    Itself(FolderId),
    /// It came from another copy, after this one had parted.
    AnEqual(FolderId),
    /// Likewise, but this copy has several for which it may stand.
    AnEqualOfSeveral,
}

impl PutBackNote {
    pub fn is_saved(&self) -> bool {
        matches!(self.returned, Some(Returned::Itself(_)))
    }

    /// What saves the message together with its note.
    pub fn service(&self, of_run: &Fenced) -> Result<Fenced, OperationError> {
        match &self.problem {
            Some(problem) => Err(OperationError::Archive(problem.clone())),
            None => Ok(of_run.noting(self.ids)),
        }
    }
}

/// One for each of the copy's `messages`.
pub(super) async fn put_back_notes(
    then: &mut Reader<'_>,
    now: &mut Reader<'_>,
    messages: &[&Message],
) -> Result<Vec<PutBackNote>, OperationError> {
    if messages.is_empty() || !keeps_notes(now).await? {
        return Ok(vec![PutBackNote::default(); messages.len()]);
    }
    let (timeline, mut notes) = (then.timeline().await?, Vec::new());
    for message in messages {
        let mut note = PutBackNote::default();
        match then.digest(message).await {
            Ok(digest) => note.ids = Some(ids_of(message, timeline, &digest)),
            Err(error) => note.problem = Some(error.to_string()),
        }
        notes.push(note);
    }
    let all_ids = notes.iter().filter_map(|it| it.ids);
    let events = all_ids.flat_map(|it| [it.of_place, it.of_content].map(PastEvent::PutBack));
    let noted = noted_among(now, &Vec::from_iter(events)).await?;
    let find = |id| noted.get(&PastEvent::PutBack(id)).copied();
    let (mut equals, mut own_notes) = (HashMap::<_, u64>::new(), HashSet::new());
    for ids in notes.iter().filter_map(|it| it.ids) {
        *equals.entry(ids.of_content).or_default() += 1;
        own_notes.extend(find(ids.of_place).map(|it| (ids.of_content, it)));
    }
    for note in &mut notes {
        let Some(ids) = note.ids else { continue };
        let is_from_another_copy =
            |it: EventNote| it.timeline > timeline && !own_notes.contains(&(ids.of_content, it));
        note.returned = match (find(ids.of_place), find(ids.of_content)) {
            (Some(own), _) => Some(Returned::Itself(own.folder)),
            (None, Some(other)) if is_from_another_copy(other) => {
                Some(match equals[&ids.of_content] {
                    1 => Returned::AnEqual(other.folder),
                    _ => Returned::AnEqualOfSeveral,
                })
            }
            (None, _) => None,
        };
    }
    Ok(notes)
}

/// Two copies of one log give a message the same ids. Copies of two timelines agree only on its content.
fn ids_of(message: &Message, timeline: Epoch, digest: &[u8; 32]) -> PutBackIds {
    let mut place = blake3::Hasher::new();
    for number in [timeline.0, message.folder.0, message.uid.0] {
        place.update(&number.to_be_bytes());
    }
    match message.unfiled {
        Some(Unfiled::Outbox(id)) => _ = place.update(&id.0),
        Some(Unfiled::Hidden(id)) => {
            let (folder, uid) = id.former_place();
            (place.update(&folder.0.to_be_bytes())).update(&uid.0.to_be_bytes());
        }
        None => {}
    }
    let mut content = blake3::Hasher::new();
    content.update(&message.date.unix_seconds.to_be_bytes());
    let [of_place, of_content] = [place, content].map(|mut it| {
        let hash = it.update(digest).finalize();
        PutBackId(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    });
    PutBackIds {
        of_place,
        of_content,
    }
}

/// The ids of the folders from which mail has ever expired.
pub(super) async fn folders_with_expiry(
    now: &mut Reader<'_>,
    present: &Inventory,
) -> Result<BTreeSet<u32>, OperationError> {
    if !keeps_notes(now).await? {
        return Ok(BTreeSet::new());
    }
    let events = Vec::from_iter(present.folders.iter().map(|it| PastEvent::Expiry(it.id)));
    let noted = noted_among(now, &events).await?;
    let folders =
        (present.folders.iter()).filter(|it| noted.contains_key(&PastEvent::Expiry(it.id)));
    Ok(folders.map(|it| it.id.0).collect())
}

async fn keeps_notes(now: &mut Reader<'_>) -> Result<bool, OperationError> {
    let level = now.ask(Query::Level).await?;
    Ok(matches!(level, Answer::Level(PAST_EVENTS_LEVEL..)))
}

async fn noted_among(
    now: &mut Reader<'_>,
    events: &[PastEvent],
) -> Result<HashMap<PastEvent, EventNote>, OperationError> {
    let mut noted = HashMap::new();
    for some in events.chunks(MAX_PAST_EVENTS) {
        let Answer::PastEvents(found) = now.ask(Query::PastEvents(some.to_vec())).await? else {
            return Err(unexpected());
        };
        noted.extend(found);
    }
    Ok(noted)
}
