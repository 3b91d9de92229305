//! The steps of a transfer: journal/mailbox-transfer.md.
//!
//! From `Begin` to `Finish` the folder is *closed*: sessions and deliveries are told to try again.
//! So messages may come in any order, and nobody sees half of them.

pub(crate) mod expiry;
mod filling;
pub(crate) mod hidden;
mod modseqs;
pub(crate) mod origin;
pub(crate) mod past_transfers;
mod samples;
pub(crate) mod validity_keys;

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, doubt, former, graveyard};
use crate::folder::folder_edit::FolderEdit;
use crate::folder::rows::Rows;
use crate::folder::{expunges, names};
use crate::job::{Result, Stop, Time};
use crate::schema::{Entry, FolderState, Origin, Past, SourceValidity, Task, level};
use crate::{
    Address, Answer, Change, FolderId, MAX_KEPT_MODSEQ, MAX_STEP_BYTES, MAX_STEP_MESSAGES,
};
use crate::{
    ModSeq, Phase, Step, TransferId, Uid, UidValidity, Uses, ValidityMark, canonical_name,
};
use validity_keys::{KEYS_LEVEL, ValidityKeys};

pub(crate) enum Outcome {
    Answered(Box<Answer>),
    Begun(Box<Task>),
}

pub(crate) struct Transfer<'m, 'a> {
    pub mailbox: &'m mut Mailbox<'a>,
    pub address: &'a Address,
    pub id: TransferId,
    pub now: Time,
}

impl Transfer<'_, '_> {
    pub fn take(mut self, pages: &mut dyn WritePages, step: &Step) -> Result<Outcome> {
        let (messages, bytes) = step.size();
        if messages > MAX_STEP_MESSAGES || (messages > 1 && bytes > MAX_STEP_BYTES) {
            return Err(Stop::over_limit("a step of a transfer is too large"));
        }
        match *step {
            Step::Begin {
                ref name,
                seen,
                uid_validity,
                is_validity_shared,
                is_vouched_for,
            } => {
                let traits = (is_validity_shared, is_vouched_for);
                self.begin(pages, name, seen, uid_validity, traits)?;
                let origins = self.mailbox.origins(pages, std::slice::from_ref(name), 0)?;
                return Ok(Outcome::Answered(Answer::Origins(origins).into()));
            }
            Step::Discard {
                folder,
                seen,
                is_diverged,
            } => self.discard(pages, folder, seen, is_diverged)?,
            Step::CutOver => Past::edit(pages, self.mailbox.tree()?, |it| it.is_cut_over = true)?,
            Step::BeginRestore => {
                let tree = self.mailbox.ensure_tree(pages)?;
                Past::edit(pages, tree, |it| it.restorer = Some(self.id))?;
            }
            Step::PutBack {
                ref folder,
                ref message,
            }
            | Step::PutBackAndNote {
                ref folder,
                ref message,
                ..
            } => {
                self.require_latest_restore(pages)?;
                self.mailbox.shows_closed_folders = false;
                let answer = self.mailbox.append(pages, folder, message)?;
                if let Step::PutBackAndNote { ids, .. } = *step {
                    (self.mailbox).note_put_back(pages, ids, folder, self.now.timeline)?;
                }
                return Ok(Outcome::Answered(answer.into()));
            }
            Step::WithdrawAgain {
                ref folder,
                ref message,
            } => {
                self.require_latest_restore(pages)?;
                crate::withdrawal::require_level(pages)?;
                let id = crate::HiddenId::withdrawn;
                let answer = self.mailbox.store_hidden(pages, folder, message, id)?;
                return Ok(Outcome::Answered(answer.into()));
            }
            Step::KeepAgain {
                ref folder,
                ref message,
            } => {
                self.require_latest_restore(pages)?;
                let answer = self.mailbox.keep_again(pages, folder, message)?;
                return Ok(Outcome::Answered(answer.into()));
            }
            Step::Add {
                folder,
                ref messages,
            } => self.add(pages, folder, messages)?,
            Step::Update {
                folder,
                ref messages,
            } => self.update(pages, folder, messages)?,
            Step::Hide {
                folder,
                ref name,
                ref uids,
            } => self.hide(pages, folder, name, uids)?,
            Step::Unhide(ref ids) => {
                self.mailbox.shows_closed_folders = false;
                (ids.iter()).try_for_each(|&id| self.mailbox.unhide(pages, id))?;
            }
            Step::DestroyHidden(ref ids) => {
                expiry::destroy_due(pages, self.address, ids, self.now)?
            }
            Step::Finish {
                folder,
                uid_next,
                highest_modseq,
                has_own_modseqs,
            } => self.finish(pages, folder, uid_next, highest_modseq, has_own_modseqs)?,
            Step::Delete { ref name } => {
                if let Some(named) = self.mailbox.named(pages, &canonical_name(name))? {
                    if self.held(pages, named.id, &[Phase::Discarded])?.0.messages > 0 {
                        return Err(Stop::invalid("a transfer deletes only an empty folder"));
                    }
                    let task = self.mailbox.begin_removal(pages, name)?;
                    return Ok(Outcome::Begun(task.into()));
                }
            }
        }
        Ok(Outcome::Answered(Answer::Done.into()))
    }

    fn require_latest_restore(&mut self, pages: &mut dyn WritePages) -> Result<()> {
        let tree = self.mailbox.ensure_tree(pages)?;
        match Past::read(pages, tree)?.restorer == Some(self.id) {
            true => Ok(()),
            false => Err(Stop::invalid(
                "a later restore of this account has taken over",
            )),
        }
    }

    fn begin(
        &mut self,
        pages: &mut dyn WritePages,
        name: &str,
        seen: Option<TransferId>,
        shown: UidValidity,
        (is_validity_shared, is_vouched_for): (bool, bool),
    ) -> Result<()> {
        if shown.0 == 0 {
            return Err(Stop::invalid("a UIDVALIDITY is not 0"));
        }
        let (name, tree) = (names::new_name(name)?, self.mailbox.ensure_tree(pages)?);
        let mut listing = directory::require(pages, self.address)?;
        let validity = listing.original_validity(shown, self.now.timeline);
        // Later folders, and later accounts of this name, get higher UIDVALIDITYs.
        let last = self.mailbox.header.last_folder;
        let past_transfer = listing.count_past_transfer(last, shown, self.now.timeline);
        self.mailbox.count_up_to(pages, past_transfer)?;
        if self.mailbox.named(pages, &name)?.is_none() {
            self.mailbox.add_folder(pages, &name, Uses::NONE)?;
        }
        let before = self.mailbox.folder_named(pages, &name)?;
        let last = self.mailbox.transferred(pages, &before)?;
        let is_same = match before.origin.and_then(|it| it.renumbered_from()) {
            Some(source) => source == shown,
            None => crate::folder::validity::original(&before) == validity,
        };
        let (mut validity, mut is_kept) = (validity, true);
        let (mut folder, is_empty) = (before, before.messages == 0);
        expunges::forget_all(pages, tree, &mut folder)?;
        let (uid_next, mut modseq) = match before.origin.zip(last) {
            Some((it, _)) if it.transfer == self.id && it.phase != Phase::Discarded => {
                return Ok(());
            }
            Some((it, _)) if it.transfer != self.id && Some(it.transfer) != seen => {
                return Err(taken_over());
            }
            Some((it, last)) if is_same && it.phase != Phase::Discarded && !last.is_changed => {
                (validity, is_kept) = (it.validity, it.renumbered_from().is_none());
                (it.uid_next, it.modseq)
            }
            Some((it, _)) if is_empty && it.phase == Phase::Discarded => {
                let kept_modseq = if is_same { it.modseq } else { ModSeq(0) };
                folder = FolderState::new(folder.id);
                folder.highest_modseq = folder.highest_modseq.max(kept_modseq);
                (Uid(1), kept_modseq)
            }
            None if is_empty && (before.uid_next == Uid(1) || !is_same) => {
                folder = FolderState::new(folder.id);
                (Uid(1), ModSeq(0))
            }
            _ => return Err(Stop::invalid("the folder has other mail, or has changed")),
        };
        Past::edit(pages, tree, |it| {
            it.timeline
                .get_or_insert(self.mailbox.arrival.timeline(self.now.timeline));
            it.is_cut_over |= before.origin.is_some_and(|it| it.may_hide_cut_over());
        })?;
        if before.origin.is_none() && before.uid_next > Uid(1) {
            self.spend(pages, &[crate::folder::validity::original(&before)])?;
        }
        if uid_next == Uid(1) {
            // A pass has compared a folder with the source before it discards it.
            let was_compared =
                is_same && before.origin.is_some_and(|it| it.phase == Phase::Discarded);
            if is_vouched_for || was_compared {
                self.trust(pages, is_vouched_for, (shown, &name))?;
            }
        }
        // No forcing could be sure to raise such a value. One that an earlier release has brought stays.
        let is_too_high = shown.0 > ValidityMark::HIGHEST_COVERED.0
            && crate::folder::validity::original(&before) != validity
            && !Sabotage::KeepHighValidities.is_on();
        // Sessions have seen none of its UIDs, so it is filled afresh.
        if uid_next == Uid(1)
            && is_kept
            && (is_too_high || self.is_spent(pages, shown, is_vouched_for)?)
        {
            self.mailbox.skip_folder_ids(pages)?;
            (validity, is_kept) = (UidValidity(self.mailbox.take_folder_id(pages)?.0), false);
        }
        let floor = match uid_next == Uid(1) && is_kept {
            true => self.shown_modseqs(pages, shown, &name)?.floor(),
            false => ModSeq(0),
        };
        if floor > modseq {
            modseq = floor;
            folder.highest_modseq = folder.highest_modseq.max(ModSeq(floor.0.saturating_add(1)));
        }
        // An open session may know UIDs that are about to name other messages.
        if folder.uid_next < before.uid_next {
            listing.end_sessions();
            directory::put(pages, self.address, &listing)?;
            if validity != crate::folder::validity::original(&before) {
                if before.id == self.mailbox.inbox {
                    self.mailbox.forget_uidls(pages)?;
                }
                folder.id = self.mailbox.renew_folder_id(pages, &name)?;
            }
        }
        folder.origin = Some(Origin {
            validity,
            is_validity_shared,
            transfer: self.id,
            phase: Phase::Filling,
            uid_next,
            modseq,
            is_renamed: false,
            has_own_modseqs: uid_next > Uid(1)
                && before.origin.is_some_and(|it| it.has_own_modseqs),
            has_source_modseqs: match uid_next {
                Uid(1) => modseq == ModSeq(0) && level::allows(pages, KEYS_LEVEL)?,
                _ => before.origin.is_some_and(|it| it.has_source_modseqs),
            },
            source: Some(SourceValidity {
                validity: shown,
                is_kept,
            }),
        });
        self.save(pages, &before, &folder)
    }

    fn is_spent(
        &self,
        pages: &mut dyn ReadPages,
        validity: UidValidity,
        is_vouched_for: bool,
    ) -> Result<bool> {
        let own = Past::read(pages, self.mailbox.tree()?)?
            .spent_in(self.mailbox.arrival.timeline(self.now.timeline));
        let former = former::spent(pages, self.address)?;
        let listing = directory::require(pages, self.address)?;
        let is_doubtful = own.is_doubtful
            || former.is_doubtful
            || validity.0 <= graveyard::highest_forgotten(pages)?.0
            // It may take the place of an account that was undone, however late it was added.
            || listing.timeline != Epoch(0)
            || doubt::may_lack_history(pages, &listing, self.now.timeline)?;
        let stored = listing.original_validity(validity, self.now.timeline);
        let own_keys = ValidityKeys::of_account(self.mailbox.tree()?);
        Ok(own.contains(pages, &own_keys, validity)?
            || own.contains(pages, &own_keys, stored)?
            || former.contains(pages, &ValidityKeys::of_address(self.address), validity)?
            || (is_doubtful && !is_vouched_for))
    }

    fn discard(
        &mut self,
        pages: &mut dyn WritePages,
        id: FolderId,
        seen: TransferId,
        is_diverged: bool,
    ) -> Result<()> {
        let before = self.mailbox.folder(pages, id)?;
        let (mut folder, last) = (before, self.mailbox.transferred(pages, &before)?);
        let origin = match before.origin.zip(last) {
            Some((it, _)) if it.transfer == self.id => return Ok(()),
            Some((it, _)) if it.transfer != seen => return Err(taken_over()),
            Some((it, last)) if !last.has_own_mail => it,
            _ => return Err(Stop::invalid("the folder has mail of its own")),
        };
        let listing = directory::require(pages, self.address)?;
        if is_diverged || before.has_given_uids() || origin.is_shifted(&listing, self.now.timeline)
        {
            // An export has the folder's own.
            self.spend(pages, &[origin.source_validity(), origin.validity])?;
        }
        let name = self.mailbox.name_of(pages, id)?;
        self.edit_spent(pages, |pages, spent| {
            spent.note_modseqs(pages, &name, &before)
        })?;
        folder.origin = Some(Origin {
            transfer: self.id,
            phase: Phase::Discarded,
            modseq: folder.highest_modseq,
            has_source_modseqs: origin.has_source_modseqs && origin.modseq == folder.highest_modseq,
            ..origin
        });
        expunges::forget_all(pages, self.mailbox.tree()?, &mut folder)?;
        self.save(pages, &before, &folder)
    }

    fn finish(
        &mut self,
        pages: &mut dyn WritePages,
        id: FolderId,
        uid_next: Uid,
        highest_modseq: ModSeq,
        has_own_modseqs: bool,
    ) -> Result<()> {
        let (before, origin) = self.held(pages, id, &[Phase::Filling, Phase::Whole])?;
        if origin.phase == Phase::Whole {
            return Ok(());
        }
        let mut folder = before;
        folder.uid_next = folder.uid_next.max(uid_next);
        folder.highest_modseq = folder.highest_modseq.max(checked_modseq(highest_modseq)?);
        (folder.first_recent, folder.recent) = (folder.uid_next, 0);
        // Clients know the source's expunges up to any MODSEQ, and we know none of them.
        expunges::forget_all(pages, self.mailbox.tree()?, &mut folder)?;
        folder.origin = Some(Origin {
            phase: Phase::Whole,
            has_own_modseqs,
            has_source_modseqs: origin.has_source_modseqs
                && !has_own_modseqs
                && folder.highest_modseq == highest_modseq,
            uid_next: folder.uid_next,
            modseq: folder.highest_modseq,
            ..origin
        });
        self.compare_with_earlier_sources(pages, &mut folder, origin)?;
        self.save(pages, &before, &folder)
    }

    /// The folder, if this transfer has it and has got to one of these phases.
    fn held(
        &self,
        pages: &mut dyn ReadPages,
        id: FolderId,
        phases: &[Phase],
    ) -> Result<(FolderState, Origin)> {
        let folder = self.mailbox.folder(pages, id)?;
        match folder.origin {
            Some(it) if it.transfer == self.id && phases.contains(&it.phase) => Ok((folder, it)),
            _ => Err(taken_over()),
        }
    }

    fn find(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        uid: Uid,
    ) -> Result<Option<Entry>> {
        Rows::new(self.mailbox.tree()?, folder).get(pages, uid)
    }

    fn conclude(&mut self, pages: &mut dyn WritePages, mut edit: FolderEdit) -> Result<()> {
        edit.forget_expunges();
        edit.finish(pages, &mut self.mailbox.header)?;
        self.mailbox.save(pages)
    }

    fn save(
        &mut self,
        pages: &mut dyn WritePages,
        before: &FolderState,
        folder: &FolderState,
    ) -> Result<()> {
        self.mailbox.header.recount(before, folder)?;
        folder.save(pages, self.mailbox.tree()?)?;
        self.mailbox.save(pages)
    }
}

/// Repeats the answer to [`Step::Begin`]. The folder is closed, so only another transfer can have changed it.
pub(crate) fn taken_folder(
    pages: &mut dyn ReadPages,
    address: &Address,
    change: &Change,
) -> Result<Answer> {
    let Change::Transfer {
        transfer,
        step: Step::Begin { name, .. },
    } = change
    else {
        return Err(Stop::broken("a change has the receipt of another"));
    };
    let mailbox = Mailbox::open(pages, address)?.with_closed_folders();
    let origins = mailbox.origins(pages, std::slice::from_ref(name), 0)?;
    match origins.first().and_then(|it| it.transfer) {
        Some(it) if it.id == *transfer => Ok(Answer::Origins(origins)),
        _ => Err(taken_over()),
    }
}

/// The source's MODSEQ, unless a client of this folder may think that it knows all up to there.
fn unseen_modseq(origin: Origin, wanted: ModSeq) -> Result<ModSeq> {
    Ok(checked_modseq(wanted)?.max(ModSeq(origin.modseq.0.saturating_add(1))))
}

fn checked_modseq(modseq: ModSeq) -> Result<ModSeq> {
    match modseq <= MAX_KEPT_MODSEQ {
        true => Ok(modseq),
        false => Err(Stop::over_limit("a MODSEQ leaves no room for changes")),
    }
}

fn taken_over() -> Stop {
    Stop::invalid("another transfer has taken the folder over")
}
