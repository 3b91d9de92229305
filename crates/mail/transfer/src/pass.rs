//! One pass over an account. The first, a resumed one and a catch-up are the same: list both sides
//! of each folder, and send what differs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, FolderOrigin, INBOX, ModSeq, Phase, Step};
use candor_mail::{Uid, UidValidity, ValidityMark};
use candor_protocol::MailService;

use crate::cut_over::marks_deleted;
use crate::guesses::{Guesses, is_same_message};
use crate::names::copy_names;
use crate::plan::{Planned, is_discarded, source_validity};
use crate::pump::{listed_bytes, take_batch};
use crate::purge::check_source_has_mail;
use crate::source::find;
use crate::steps::{ClosedFolder, Steps};
use crate::{Account, Error, Listing, Progress, Result, Source, Summary, compare, pump};
use crate::{Omission, Omitted};

pub struct MigrationPass<'p> {
    /// Folders that can't catch up are emptied and copied afresh, unless they hold mail of their own.
    pub may_replace: bool,
    /// Mail may be hidden although this may be its only copy, as after the cut-over.
    pub may_delete: bool,
    /// No app has used the account on this cluster, though no record may show that.
    pub is_vouched_for: bool,
    /// Folders whose UIDVALIDITYs are too high to be kept may get new ones.
    pub renumbers_high_validities: bool,
    /// The source's POP3 will be asked which messages it offers.
    pub asks_pop3: bool,
    /// For a source without MODSEQs. Clients may remember some from that server all the same, so this
    /// should be above any that it can have given: the time in milliseconds is.
    pub first_modseq: ModSeq,
    pub progress: &'p Progress,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    pub copied: u64,
    pub copied_bytes: u64,
    pub updated: u64,
    pub expunged: u64,
    pub deleted_folders: u64,
    /// What was expunged or marked as deleted, and the mail of folders that were deleted or copied afresh.
    pub hidden: u64,
    pub left_out: BTreeSet<Omission>,
    /// See [`crate::Withheld::Unknown`].
    pub is_pop3_undecided: bool,
    /// Messages and folders that the source lacks, and that stay because the account is cut over.
    pub kept: u64,
    pub kept_folders: u64,
    /// Messages that have not taken the source's flags, for the same reason.
    pub kept_flags: u64,
    /// For the same reason, it shows another prefix or separator than the source.
    pub(crate) keeps_namespace: bool,
    /// The folders that have another UIDVALIDITY than the source, with that.
    pub(crate) renumbered: BTreeMap<String, UidValidity>,
    /// What the source was like when it was copied.
    pub(crate) digests: BTreeMap<String, u64>,
    pub(crate) names_digest: u64,
}

impl MigrationPass<'_> {
    /// If it fails, each folder is whole, as of this pass or the last, or else closed.
    pub async fn run<S: MailService>(
        &self,
        source: &mut impl Source,
        account: &Account<S>,
    ) -> Result<Outcome> {
        let steps = &Steps::new(account);
        let (survey, mut plan, mut outcome) = self.prepare(source, account).await?;
        if plan.needs_mail_at_source {
            check_source_has_mail(source, steps, &mut plan).await?;
        }
        let replaced = plan.folders.iter().filter(|it| it.must_discard);
        let discarded = replaced.flat_map(|it| &it.here).chain(&plan.deletions);
        outcome.hidden = discarded.map(|it| u64::from(it.folder.messages)).sum();
        outcome.deleted_folders = plan.deletions.len() as u64;
        for folder in plan.folders.iter_mut().filter(|it| it.must_discard) {
            let name = folder.source.name.clone();
            let examined = examine(source, account, folder, plan.keeps_all).await;
            folder.is_diverged = examined.map_err(Error::in_folder(&name))?;
        }
        if let Some(namespace) = plan.namespace.take() {
            account.set_namespace(namespace).await?;
        }
        let settled = plan.settled_names();
        // New folders are closed before any is filled. A missing one would look deleted to a client.
        // The highest is first, so that a fresh UIDVALIDITY is none of the others'.
        // Those that are too high to be kept need one, and come last.
        let mut closing = Vec::from_iter(&mut plan.folders);
        closing.sort_by_key(|it| {
            let validity = it.source.uid_validity.0;
            (
                validity > ValidityMark::HIGHEST_COVERED.0,
                Reverse(validity),
            )
        });
        for folder in closing {
            let name = folder.source.name.clone();
            (close_unless_whole(steps, folder).await).map_err(Error::in_folder(&name))?;
        }
        // Before the copying, or a folder that was renamed would count twice against the quota.
        for here in &plan.deletions {
            (delete(steps, here).await).map_err(Error::in_folder(&here.folder.name))?;
        }
        (outcome.left_out).extend(copy_names(account, &survey, settled.as_ref()).await?);
        for folder in &mut plan.folders {
            let name = folder.source.name.clone();
            let filled = self
                .fill(source, steps, folder, plan.keeps_all, &mut outcome)
                .await;
            filled.map_err(Error::in_folder(&name))?;
            // Its mail may have shown that an earlier account had its UIDVALIDITY from another source.
            if (folder.here.as_ref().and_then(|it| it.transfer))
                .is_some_and(|it| it.uid_next.0 == 1)
            {
                folder.here = account.origins(std::slice::from_ref(&name)).await?.pop();
            }
            if let Some(here) = &folder.here
                && source_validity(here) != here.folder.uid_validity
            {
                let why = match source_validity(here).0 > ValidityMark::HIGHEST_COVERED.0 {
                    true => "which is too high to be kept. Apps",
                    false => "under which apps may know other mail. They",
                };
                outcome.left_out.insert(Omitted::Identity.of(format!(
                    "the UIDVALIDITY of folder {name:?}, {why} fetch that folder again"
                )));
                outcome.renumbered.insert(name, here.folder.uid_validity);
            }
        }
        Ok(outcome)
    }

    async fn fill<S: MailService>(
        &self,
        source: &mut impl Source,
        steps: &Steps<S>,
        folder: &mut Planned,
        keeps_all: bool,
        outcome: &mut Outcome,
    ) -> Result<()> {
        let mut listing = list(source, folder).await?;
        (outcome.digests).insert(folder.source.name.clone(), compare::digest(&listing));
        outcome.left_out.append(&mut listing.left_out);
        let here = folder.here.clone().expect("every folder has been begun");
        let (id, last) = (here.folder.id, here.transfer.ok_or(NOT_BEGUN)?);
        let inventory = steps.account.inventory(id).await?;
        // For a source without MODSEQs. If these are a server's, that may have gone on since.
        let least_modseq = match last.has_own_modseqs {
            true => ModSeq(0),
            false => self.first_modseq,
        };
        let delta = async {
            let delta = self.delta(&listing, &inventory, last.uid_next, least_modseq)?;
            check_same_content(source, &steps.account, &here, &delta.doubtful, &inventory).await?;
            Ok(delta)
        };
        let mut delta = match delta.await {
            Err(Error::Diverged(_)) if self.may_replace => {
                examine(source, &steps.account, folder, keeps_all).await?;
                // A transfer can't discard what it has begun, or a repeated step would.
                discard(&Steps::new(&steps.account), &here, true).await?;
                outcome.hidden += inventory.len() as u64;
                let name = std::slice::from_ref(&here.folder.name);
                folder.here = steps.account.origins(name).await?.pop();
                begin(steps, folder).await?;
                self.delta(&listing, &[], Uid(1), least_modseq)?
            }
            delta => delta?,
        };
        if keeps_all {
            delta.only_add(&inventory, outcome);
        }
        let highest_modseq = listing.highest_modseq.unwrap_or(least_modseq);
        let is_level = last.phase == Phase::Whole
            && last.is_validity_shared == folder.is_validity_shared
            && here.folder.uid_next >= listing.uid_next
            && here.folder.highest_modseq >= highest_modseq;
        let is_empty =
            delta.new.is_empty() && delta.updates.is_empty() && delta.expunged.is_empty();
        if is_level && is_empty && folder.here.as_ref() == Some(&here) {
            return Ok(());
        }

        begin(steps, folder).await?;
        // A folder that is begun afresh may have got a new id.
        let begun = folder.here.as_ref().ok_or(NOT_BEGUN)?;
        let (id, shown) = (begun.folder.id, begun.transfer.ok_or(NOT_BEGUN)?.uid_next);
        let name = &here.folder.name;
        if name == INBOX && last.is_cut_over && !self.asks_pop3 && delta.adds_keywords(&inventory) {
            (steps
                .account
                .unsettle_withheld(begun.folder.uid_validity, listing.uid_next))
            .await?;
        }
        let mut closed = ClosedFolder { steps, id, name };
        outcome.hidden += delta.to_hide(&inventory, shown);
        outcome.expunged += delta.expunged.len() as u64;
        outcome.updated += delta.updates.len() as u64;
        closed.hide(&delta.expunged).await?;
        closed.update(delta.updates).await?;
        let missing = pump(source, &delta.new, &mut closed, self.progress).await?;
        if !missing.is_empty() {
            check_expunged(&list(source, folder).await?, &missing)?;
        }
        outcome.copied += (delta.new.len() - missing.len()) as u64;
        let bytes = listed_bytes(&delta.new) - listed_bytes(&missing);
        outcome.copied_bytes = outcome.copied_bytes.saturating_add(bytes);
        let finish = Step::Finish {
            folder: id,
            uid_next: listing.uid_next,
            highest_modseq: listing.highest_modseq.unwrap_or(self.first_modseq),
            has_own_modseqs: listing.highest_modseq.is_none(),
        };
        steps.take(finish).await.map(drop)
    }
}

const NOT_BEGUN: Error = Error::BadAnswer("a folder has not been begun");

pub(crate) async fn list(source: &mut impl Source, folder: &Planned) -> Result<Listing> {
    let listing = source.list(&folder.source).await?;
    match [folder.source.uid_validity.0, listing.uid_validity.0] {
        [from, to] if from != to => Err(Error::ValidityChanged { from, to }),
        _ => Ok(listing),
    }
}

/// Before a folder is emptied: tells whether the source has diverged from what sessions saw here.
/// With `keeps_all`, it refuses unless the source has every message.
async fn examine<S: MailService>(
    source: &mut impl Source,
    account: &Account<S>,
    folder: &Planned,
    keeps_all: bool,
) -> Result<bool> {
    let Some(here) = folder.here.as_ref().filter(|it| !is_discarded(it)) else {
        return Ok(false);
    };
    let (id, shown) = (here.folder.id, here.transfer.ok_or(NOT_BEGUN)?.uid_next);
    let (mut is_diverged, mut has_all) = (false, here.folder.messages == 0);
    if source_validity(here) == folder.source.uid_validity {
        let (listing, inventory) = (list(source, folder).await?, account.inventory(id).await?);
        let outline = |it: &Summary| (it.date.unix_seconds, it.bytes);
        let guesses = Guesses::new(&listing, &inventory);
        let is_doubtful = |it: &&Summary| {
            find(&inventory, it.uid).is_some_and(|here| {
                outline(here) != outline(it) || guesses.may_be_mistaken(here, it)
            })
        };
        let doubtful = Vec::from_iter(listing.messages.iter().filter(is_doubtful).cloned());
        let is_same = match check_same_content(source, account, here, &doubtful, &inventory).await {
            Err(Error::Diverged(_)) => false,
            same => same.map(|()| true)?,
        };
        let comes_back = |it: &Summary| it.uid < shown && find(&inventory, it.uid).is_none();
        is_diverged =
            !is_same || listing.uid_next < shown || listing.messages.iter().any(comes_back);
        let stays = |here: &Summary| {
            (listing.find(here.uid)).is_some_and(|it| !marks_deleted(&here.flags, &it.flags))
        };
        has_all = is_same && inventory.iter().all(stays);
    }
    if keeps_all && !has_all {
        let why = "the account is cut over, and the source may lack mail that this folder has here. \
                   --allow-deletions replaces it all the same";
        return Err(Error::Unsupported(why.into()));
    }
    Ok(is_diverged)
}

async fn check_same_content<S: MailService>(
    source: &mut impl Source,
    account: &Account<S>,
    here: &FolderOrigin,
    mut doubtful: &[Summary],
    inventory: &[Summary],
) -> Result<()> {
    let is_closed = here.transfer.is_some_and(|it| it.phase != Phase::Whole);
    while let batch @ [_, ..] = take_batch(&mut doubtful) {
        let mails = source.read(batch).await?;
        let ours = Vec::from_iter(
            batch
                .iter()
                .filter_map(|it| find(inventory, it.uid))
                .cloned(),
        );
        let ours = account.read_from(here.folder.id, is_closed, &ours).await?;
        let ours = BTreeMap::from_iter(ours.into_iter().map(|it| (it.summary.uid, it.content)));
        for mail in mails {
            let uid = mail.summary.uid;
            if !(ours.get(&uid)).is_some_and(|it| is_same_message(it, &mail.content)) {
                let why = format!("the source's UID {} is another message now", uid.0);
                return Err(Error::Diverged(why));
            }
        }
    }
    Ok(())
}

/// A message may stay behind only because it is gone.
pub(crate) fn check_expunged(listing: &Listing, missing: &[Summary]) -> Result<()> {
    match missing.iter().find(|it| listing.find(it.uid).is_some()) {
        Some(Summary { uid, .. }) => Err(Error::Unsupported(format!(
            "the source lists UID {}, but does not give its content",
            uid.0
        ))),
        None => Ok(()),
    }
}

pub(crate) async fn close_unless_whole<S: MailService>(
    steps: &Steps<S>,
    folder: &mut Planned,
) -> Result<()> {
    match &folder.here {
        Some(here) if folder.must_discard => discard(steps, here, folder.is_diverged).await?,
        // One that is closed is taken over now, so that no late step changes it after it is listed.
        Some(here) if here.transfer.is_some_and(|it| it.phase == Phase::Whole) => return Ok(()),
        _ => {}
    }
    begin(steps, folder).await
}

async fn begin<S: MailService>(steps: &Steps<S>, folder: &mut Planned) -> Result<()> {
    let seen = (folder.here.as_ref()).and_then(|it| it.transfer.map(|it| it.id));
    let step = Step::Begin {
        name: folder.source.name.clone(),
        seen,
        uid_validity: folder.source.uid_validity,
        is_validity_shared: folder.is_validity_shared,
        is_vouched_for: folder.is_vouched_for,
    };
    let Answer::Origins(mut origins) = steps.take(step).await? else {
        return Err(NOT_BEGUN);
    };
    folder.here = Some(origins.pop().ok_or(NOT_BEGUN)?);
    Ok(())
}

/// Closes the folder and hides all its mail.
async fn discard<S: MailService>(
    steps: &Steps<S>,
    here: &FolderOrigin,
    is_diverged: bool,
) -> Result<()> {
    let (id, seen) = (here.folder.id, here.transfer.ok_or(NOT_BEGUN)?.id);
    steps
        .take(Step::Discard {
            folder: id,
            seen,
            is_diverged,
        })
        .await?;
    let (inventory, name) = (steps.account.inventory(id).await?, &here.folder.name);
    ClosedFolder { steps, id, name }.hide(&inventory).await
}

async fn delete<S: MailService>(steps: &Steps<S>, here: &FolderOrigin) -> Result<()> {
    discard(steps, here, false).await?;
    let name = here.folder.name.clone();
    steps.take(Step::Delete { name }).await.map(drop)
}
