//! Going through a plan's messages, by as many at a time as its folder's layout allows.

use candor_tree::{Progress, Tree};

use crate::Uid;
use crate::account::mailbox::Mailbox;
use crate::folder::rows::Rows;
use crate::job::Result;
use crate::job::meter::{CHANGE_WORK, WriteMeter};
use crate::long_change::flagging::Flagging;
use crate::long_change::gathering::{self, Needs};
use crate::schema::{Action, Advance, CHUNK_UIDS, Entry, FlagChunk, Plan, RunFlags};

/// Of changing one more message along with another, in the units of a meter.
const FURTHER_CHANGE_WORK: usize = 1;

/// Messages of one chunk.
pub(super) enum Visited {
    /// The visitor may shorten the list, but not to nothing. The rest are then visited again.
    Rows(Vec<(Uid, Entry)>),
    /// All of a STORE's.
    Runs(Flagging),
}

pub(super) fn change_work(rows: usize) -> usize {
    CHANGE_WORK + rows.saturating_sub(1) * FURTHER_CHANGE_WORK
}

/// How many the step may still read and change together.
pub(super) fn most_rows(pages: &WriteMeter) -> usize {
    let further = pages.work_left().saturating_sub(CHANGE_WORK) / (1 + FURTHER_CHANGE_WORK);
    (1 + further).min(CHUNK_UIDS as usize)
}

impl Plan {
    /// Visits the messages from `next` on, and leaves it at the first that was not visited.
    pub(super) fn visit(
        &self,
        pages: &mut WriteMeter,
        mailbox: &Mailbox,
        next: &mut Uid,
        mut visit: impl FnMut(&mut WriteMeter, &mut Visited) -> Result<()>,
    ) -> Result<Progress> {
        let (tree, folder) = (mailbox.tree()?, mailbox.folder(pages, self.folder)?);
        let goes_singly = !folder.has_runs || matches!(self.action, Action::Store { .. });
        // The last chunk for which the runs were not enough.
        let mut by_entries = None;
        while let Some(first) = self.uids.range(next.0..).next().map(Uid) {
            *next = first;
            if pages.is_spent() {
                return Ok(Progress::More);
            }
            let (mut reader, number) = (Rows::new(tree, &folder), FlagChunk::number_of(first));
            let last = *FlagChunk::uids_of(number).end();
            let uids = self.uids.range(first.0..=last);
            let flagging = match &self.action {
                Action::Store {
                    edit,
                    unchanged_since,
                } if folder.has_runs && by_entries != Some(number) => Flagging::of(
                    reader.chunk(pages, number)?,
                    uids.clone(),
                    edit,
                    *unchanged_since,
                )?,
                _ => None,
            };
            let mut visited = match flagging {
                Some(flagging) => {
                    pages.charge(CHANGE_WORK + flagging.work);
                    Visited::Runs(flagging)
                }
                None => {
                    by_entries = Some(number);
                    let most = if goes_singly { 1 } else { most_rows(pages) };
                    Visited::Rows(read_rows(pages, reader, uids.take(most))?)
                }
            };
            visit(pages, &mut visited)?;
            let reached = match &visited {
                Visited::Rows(rows) => rows.last().map_or(first, |it| it.0).0,
                Visited::Runs(_) => last,
            };
            *next = Uid(reached.saturating_add(1));
        }
        Ok(Progress::Done)
    }

    /// After [`Self::visit`].
    pub(super) fn gather(
        &self,
        outcome: &Result<Progress>,
        pages: &mut WriteMeter,
        tree: Tree,
        advance: &Advance,
    ) {
        let needs = match &self.action {
            Action::Store { edit, .. } if RunFlags::can_hold(&edit.flags) => Needs::Nothing,
            Action::Expunge if advance.is_applying => Needs::EntryAndRecord,
            _ => Needs::Entry,
        };
        let next_from = |uid: u32| self.uids.range(uid.max(advance.next.0)..).next();
        gathering::after_miss(outcome, pages, (tree, self.folder), needs, next_from);
    }
}

/// It ends with the first that has long keywords, which bounds the pages of them all.
fn read_rows(
    pages: &mut WriteMeter,
    mut reader: Rows,
    uids: impl Iterator<Item = u32>,
) -> Result<Vec<(Uid, Entry)>> {
    let mut rows = Vec::new();
    for uid in uids.map(Uid) {
        let entry = reader.require(pages, uid)?;
        pages.charge(entry.work());
        let is_last = pages.is_spent() || !RunFlags::can_hold(&entry.flags);
        rows.push((uid, entry));
        if is_last {
            break;
        }
    }
    Ok(rows)
}
