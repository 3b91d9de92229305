//! IMAP4rev1's \Recent. A folder keeps only the first UID that no session has claimed.
//!
//! A claim is decided in the active's memory, by the call that tells the session of the messages,
//! and is saved soon after the reply has gone. If the active dies in between, the next one gives the
//! flag again, as RFC 3501 wants of a server that cannot tell. Were it saved before the reply, the
//! flag could go to nobody.

use std::collections::BTreeMap;

use candor_store::{JobId, Position, ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::folder::marks::Mark;
use crate::job::Result;
use crate::schema::FolderState;
use crate::{Address, Answer, FolderId, News, Operation, Query, Reply, Request, Uid, UidSet};

/// Only a database that has stopped committing gathers so many. Then sessions go without the flag.
const MAX_CLAIMS: usize = 1024;

/// The claims that committed pages do not show yet.
#[derive(Default)]
pub(crate) struct Claims {
    open: Vec<Claim>,
    /// Where the last claim was saved. Accounts share its [`SAVED_SLOTS`] keys.
    last_saved: BTreeMap<u64, Position>,
}

const SAVED_SLOTS: u64 = 256;

pub(crate) struct Claim {
    pub account: Address,
    folder: FolderId,
    before: Uid,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// This job still holds the reply.
    Untold(JobId),
    Told,
    /// It is in the log, before this position.
    Saved(Position),
}

/// What came of an attempt to save a claim.
pub(crate) enum Saving {
    Done(Position),
    Later,
    Never,
}

impl Claims {
    /// Makes the reply agree with earlier claims, and adds the one that the request asks for. No
    /// other job may run between the one that made the reply and this.
    pub fn decide(&mut self, job: JobId, request: &Request, reply: &mut Reply, is_read_only: bool) {
        let mut decide = |folder, arrivals: &UidSet, first: &mut Uid, is_claiming: bool| {
            let Some(last) = arrivals.max().map(Uid) else {
                return;
            };
            let (account, before) = (&request.account, Uid(last.0.saturating_add(1)));
            *first = self.end(account, folder).max(*first);
            if is_claiming && *first < before {
                match is_read_only || self.open.len() >= MAX_CLAIMS {
                    true => *first = before,
                    false => self.open.push(Claim {
                        account: account.clone(),
                        folder,
                        before,
                        stage: Stage::Untold(job),
                    }),
                }
            }
        };
        if let Answer::Opened(opened) | Answer::OpenedWithSalt(opened, _) = &mut reply.answer {
            let is_claiming = matches!(
                request.operation,
                Operation::Query(
                    Query::Select { .. }
                        | Query::OpenWithSalt {
                            claims_recent: true,
                            ..
                        }
                )
            );
            let (uids, first) = (&opened.uids, &mut opened.first_recent);
            decide(opened.folder.id, uids, first, is_claiming);
            opened.folder.recent = uids.range_cardinality(first.0..) as u32;
        }
        if let (Some(watch), Some(News::Changes(changes))) = (request.watch, &mut reply.news) {
            let first = &mut changes.first_recent;
            decide(watch.folder, &changes.added, first, watch.claims_recent);
        }
    }

    /// Takes what has been claimed off the counts of the folders that the answer describes.
    pub fn discount(
        &self,
        pages: &mut dyn ReadPages,
        account: &Address,
        answer: &mut Answer,
    ) -> Result<()> {
        let folders = match answer {
            Answer::Folder(folder) => std::slice::from_mut(folder),
            Answer::Folders(folders) | Answer::FoldersWithSalts(folders, _) => folders,
            _ => return Ok(()),
        };
        for folder in folders.iter_mut().filter(|folder| folder.recent > 0) {
            if let before @ Uid(1..) = self.end(account, folder.id) {
                let mailbox = Mailbox::open_beside(pages, account, None)?;
                folder.recent = mailbox.claimed(pages, folder.id, before)?.recent as u32;
            }
        }
        Ok(())
    }

    /// The job has ended. Unless it has given its reply, its claim is withdrawn.
    pub fn conclude(&mut self, job: JobId, is_told: bool) {
        self.open.retain_mut(|claim| {
            let is_own = claim.stage == Stage::Untold(job);
            if is_own {
                claim.stage = Stage::Told;
            }
            is_told || !is_own
        });
    }

    /// The jobs whose replies hold a claim.
    pub fn untold(&self) -> impl Iterator<Item = JobId> {
        self.open.iter().filter_map(|claim| match claim.stage {
            Stage::Untold(job) => Some(job),
            Stage::Told | Stage::Saved(_) => None,
        })
    }

    pub fn has_unsaved(&self) -> bool {
        self.open.iter().any(|claim| claim.stage == Stage::Told)
    }

    pub fn save(&mut self, mut save: impl FnMut(&Claim) -> Saving) {
        // A later claim covers the earlier ones of its folder, so it must wait until they are told.
        for index in (0..self.open.len()).rev() {
            let claim = &self.open[index];
            let is_in_the_way = |earlier: &Claim| {
                matches!(earlier.stage, Stage::Untold(_))
                    && earlier.is_of(&claim.account, claim.folder)
            };
            if claim.stage == Stage::Told && !self.open[..index].iter().any(is_in_the_way) {
                match save(claim) {
                    Saving::Done(end) => {
                        self.last_saved
                            .insert(claim.account.key().0 % SAVED_SLOTS, end);
                        self.open[index].stage = Stage::Saved(end);
                    }
                    Saving::Later => {}
                    Saving::Never => _ = self.open.remove(index),
                }
            }
        }
    }

    pub fn last_saved(&self, account: &Address) -> Option<Position> {
        self.last_saved
            .get(&(account.key().0 % SAVED_SLOTS))
            .copied()
    }

    pub fn forget_up_to(&mut self, applied: Position) {
        (self.open).retain(|claim| !matches!(claim.stage, Stage::Saved(end) if end <= applied));
    }

    /// The UID after the last that is claimed here, or else zero.
    fn end(&self, account: &Address, folder: FolderId) -> Uid {
        let claim = self.open.iter().rfind(|claim| claim.is_of(account, folder));
        claim.map_or(Uid(0), |claim| claim.before)
    }
}

impl Claim {
    /// No MODSEQ changes, since no other session can tell.
    pub fn save(&self, pages: &mut dyn WritePages) -> Result<()> {
        let mailbox = Mailbox::open_beside(pages, &self.account, None)?;
        let folder = mailbox.claimed(pages, self.folder, self.before)?;
        folder.save(pages, mailbox.tree()?)
    }

    fn is_of(&self, account: &Address, folder: FolderId) -> bool {
        self.folder == folder && self.account == *account
    }
}

impl Mailbox<'_> {
    /// The folder as it is once the UIDs below `before` are claimed.
    fn claimed(&self, pages: &mut dyn ReadPages, id: FolderId, before: Uid) -> Result<FolderState> {
        let mut folder = self.folder(pages, id)?;
        if folder.first_recent < before {
            let later = self.marked(pages, &folder, Mark::Present, before.0..=u32::MAX)?;
            (folder.first_recent, folder.recent) = (before, later.len());
        }
        Ok(folder)
    }
}
