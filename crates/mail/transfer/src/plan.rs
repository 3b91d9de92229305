//! What a pass does with each folder. All of it is decided before anything is changed.
//!
//! | the folder here | the source has it | the source lacks it |
//! |---|---|---|
//! | is missing, or empty and no transfer's | fill | leave |
//! | has mail that no transfer brought | clash | leave, or clash if a transfer filled it too |
//! | is as a transfer left it | fill; with another UIDVALIDITY, replace* | delete |
//! | has been changed since | replace* | delete* |
//!
//! To replace or delete a folder hides its mail, which can be put back for a time.
//!
//! \* Only if the operator allows it. Otherwise it is a clash.
//!
//! A folder that the source's survey passes over stays as it is. After the cut-over, so does one that it lacks.
//! If another of the source's folders could be mistaken for it, that is a clash.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{FolderOrigin, INBOX, Namespace, Phase, UidValidity, ValidityMark, check_name};
use candor_protocol::MailService;

use crate::account::folder_names;
use crate::compare::digest_names;
use crate::fitting::shared_name;
use crate::namesakes::check_excluded_namesakes;
use crate::{
    Account, Error, MigrationPass, Omitted, Outcome, Result, Source, SourceFolder, Survey,
};

pub(crate) struct Plan {
    pub folders: Vec<Planned>,
    pub deletions: Vec<FolderOrigin>,
    /// The account is cut over, so what the source lacks may be the only copy.
    pub keeps_all: bool,
    /// Folders that are not deleted for that reason.
    pub kept: Vec<FolderOrigin>,
    /// A source without any mail is refused, since the pass would hide all that is here.
    pub needs_mail_at_source: bool,
    /// The source's, if the account is to take it.
    pub namespace: Option<Namespace>,
}

pub(crate) struct Planned {
    pub source: SourceFolder,
    pub here: Option<FolderOrigin>,
    pub must_discard: bool,
    /// The source no longer means the same by its UIDs. It is known only before a discard.
    pub is_diverged: bool,
    pub is_validity_shared: bool,
    pub is_vouched_for: bool,
}

impl Plan {
    /// After the cut-over, the source's folders that apps may have seen here. Before it, `None`.
    pub fn settled_names(&self) -> Option<BTreeSet<String>> {
        let is_unseen = |here: &FolderOrigin| {
            (here.transfer).is_some_and(|it| it.phase == Phase::Filling && it.uid_next.0 == 1)
        };
        let here = self.folders.iter().flat_map(|it| &it.here);
        let seen = here.filter(|it| !is_unseen(it));
        (self.keeps_all).then(|| seen.map(|it| it.folder.name.clone()).collect())
    }
}

impl MigrationPass<'_> {
    /// How both a pass and its dry run begin. It changes nothing. The outcome has what is known so far.
    pub(crate) async fn prepare<S: MailService>(
        &self,
        source: &mut impl Source,
        account: &Account<S>,
    ) -> Result<(Survey, Plan, Outcome)> {
        let here = account.names().await?;
        let survey = source.survey().await?;
        let here = account.origins(&folder_names(&here)).await?;
        let own_namespace = account.namespace().await?;
        let mut plan = plan(&survey, here, &own_namespace, self)?;
        if !self.may_delete {
            check_excluded_namesakes(source, account, &survey, &plan).await?;
        }
        let kept = plan.kept.iter().map(|it| u64::from(it.folder.messages));
        let mut outcome = Outcome {
            left_out: survey.left_out.clone(),
            kept: kept.sum(),
            kept_folders: plan.kept.len() as u64,
            names_digest: digest_names(&survey),
            ..Outcome::default()
        };
        // Its apps and scripts have come to use the names that it shows.
        if let Some(theirs) = plan.namespace.take_if(|_| plan.keeps_all) {
            outcome.keeps_namespace = true;
            outcome.left_out.insert(Omitted::Unwanted.of(format!(
                "the source's {theirs}, since the account is cut over with {own_namespace}; \
                 see `candor user namespace`"
            )));
        }
        Ok((survey, plan, outcome))
    }
}

fn plan(
    survey: &Survey,
    here: Vec<FolderOrigin>,
    namespace: &Namespace,
    pass: &MigrationPass,
) -> Result<Plan> {
    let (folders, may_replace) = (&survey.folders, pass.may_replace);
    let mut clashes = name_clashes(folders);
    let is_cut_over = (here.iter().filter_map(|it| it.transfer)).any(|it| it.is_cut_over);
    let keeps_all = is_cut_over && !pass.may_delete;
    let fresh = here
        .iter()
        .filter(|it| it.transfer.is_some_and(|it| it.renumbered_from.is_some()));
    let fresh = Vec::from_iter(fresh.map(|it| it.folder.uid_validity));
    let mut here = BTreeMap::from_iter(here.into_iter().map(|it| (it.folder.name.clone(), it)));
    let pairs = Vec::from_iter(folders.iter().map(|it| (it, here.remove(&it.name))));
    let (deletions, own): (Vec<_>, Vec<_>) = here.into_values().partition(|here| {
        let (name, Some(last)) = (&here.folder.name, here.transfer) else {
            return false;
        };
        let shared = shared_name(name, source_validity(here));
        if !survey.is_silent_on(name) && !survey.is_silent_on(shared) {
            return true;
        }
        // If it stayed, it would be closed for good.
        if last.phase == Phase::Filling && here.folder.messages > 0 && !pass.may_delete {
            clashes.push(format!(
                "folder {name:?} is left out, but an earlier pass broke off in it \
                 (copy it once more, or --allow-deletions deletes it here)"
            ));
        }
        last.phase != Phase::Whole
    });
    for (source, here) in &pairs {
        if here
            .as_ref()
            .is_some_and(|it| may_be_mistaken(survey, source, it, own.iter().chain(&deletions)))
        {
            clashes.push(format!(
                "folder {:?} may be the copy of the source's {:?}, or of a folder of that name which is left out \
                 (let the pass read both, or rename the former at the source)",
                source.name, source.source_name
            ));
        }
    }
    if !pass.renumbers_high_validities {
        clashes.extend(high_validity_clash(&pairs));
    }
    let (kept, deletions): (Vec<_>, Vec<_>) =
        (deletions.into_iter()).partition(|here| keeps_all && !is_discarded(here));
    // Its folders would stay under their old names, and all come again under the new ones.
    if let Some(new) = &survey.namespace
        && new.prefix() != namespace.prefix()
        && !kept.is_empty()
    {
        clashes.push(format!(
            "the account is cut over with {namespace}, but the source has {new}. \
             Take it off the list, or --allow-deletions copies its folders afresh"
        ));
    }

    let mut sharers = BTreeMap::<u32, usize>::new();
    let own = (own.iter().chain(&kept))
        .map(|it| it.folder.uid_validity)
        .chain(fresh);
    for validity in folders.iter().map(|it| it.uid_validity).chain(own) {
        *sharers.entry(validity.0).or_default() += 1;
    }
    let mut judge = |here: &FolderOrigin, source: Option<&SourceFolder>| {
        let name = &here.folder.name;
        let may_be_of_namesake = survey.passed_over.contains(name)
            && source.is_some_and(|it| it.uid_validity != source_validity(here));
        match verdict(here, source) {
            Verdict::Fits => return false,
            Verdict::Expendable => {}
            Verdict::Stale(_) if may_be_of_namesake && !pass.may_delete => clashes.push(format!(
                "folder {name:?} is left out, and another would take its name \
                 (rename that at the source, or --replace with --allow-deletions lets it)"
            )),
            Verdict::Stale(_) if may_replace => {}
            Verdict::Stale(why) => clashes.push(format!(
                "folder {name:?} {why} (--replace makes it what the source has)"
            )),
            Verdict::Clash(why) => clashes.push(format!("folder {name:?} {why}")),
        }
        true
    };
    deletions.iter().for_each(|here| _ = judge(here, None));
    let folders = pairs.into_iter().map(|(source, here)| Planned {
        must_discard: (here.as_ref()).is_some_and(|here| judge(here, Some(source))),
        is_diverged: false,
        is_validity_shared: sharers[&source.uid_validity.0] > 1,
        is_vouched_for: pass.is_vouched_for,
        source: source.clone(),
        here,
    });
    let folders = folders.collect();
    match clashes.is_empty() {
        true => Ok(Plan {
            folders,
            deletions,
            keeps_all,
            kept,
            needs_mail_at_source: !pass.may_delete && !keeps_all,
            namespace: survey.namespace.clone().filter(|it| it != namespace),
        }),
        false => Err(Error::Clashes(clashes)),
    }
}

/// A value that an earlier pass has brought is no clash, since refusing it would prevent nothing.
fn high_validity_clash(pairs: &[(&SourceFolder, Option<FolderOrigin>)]) -> Option<String> {
    let limit = ValidityMark::HIGHEST_COVERED.0;
    let mut high = pairs.iter().filter(|(source, here)| {
        let has_brought =
            |it: &FolderOrigin| it.transfer.is_some() && source_validity(it) == source.uid_validity;
        source.uid_validity.0 > limit && !here.as_ref().is_some_and(has_brought)
    });
    let (first, _) = high.next()?;
    let others = match high.count() {
        0 => String::new(),
        more => format!(", as do {more} more"),
    };
    Some(format!(
        "folder {:?} has a UIDVALIDITY above {limit}{others}, which leaves no room for forced activations \
         and restores (give it a lower one at the source, or --renumber-high-validities does so here)",
        first.name
    ))
}

/// Whether `here` may be the copy of a namesake that is passed over, though it has the UIDVALIDITY of `source`.
fn may_be_mistaken<'a>(
    survey: &Survey,
    source: &SourceFolder,
    here: &FolderOrigin,
    unpaired: impl Iterator<Item = &'a FolderOrigin>,
) -> bool {
    let validity = source.uid_validity;
    let name = shared_name(&source.name, validity);
    // The true INBOX is always read, and keeps its name.
    let is_in_doubt = source.name != INBOX && survey.is_silent_on(name);
    if !is_in_doubt || here.transfer.is_none() || source_validity(here) != validity {
        return false;
    }
    let namesakes = unpaired.filter(|it| {
        it.transfer.is_some() && shared_name(&it.folder.name, source_validity(it)) == name
    });
    let validities = Vec::from_iter(namesakes.map(source_validity));
    // If an unreadable one has no other copy here, nothing tells its UIDVALIDITY.
    validities.contains(&validity) || (validities.is_empty() && survey.unreadable.contains(name))
}

/// An earlier pass was allowed to empty it.
pub(crate) fn is_discarded(here: &FolderOrigin) -> bool {
    here.transfer.is_some_and(|it| it.phase == Phase::Discarded)
}

/// As its source had it.
pub(crate) fn source_validity(here: &FolderOrigin) -> UidValidity {
    (here.transfer.and_then(|it| it.renumbered_from)).unwrap_or(here.folder.uid_validity)
}

enum Verdict {
    Fits,
    /// It has never had mail. Or an earlier pass was allowed to replace or delete it, and did not finish.
    Expendable,
    Stale(String),
    Clash(&'static str),
}

fn verdict(here: &FolderOrigin, source: Option<&SourceFolder>) -> Verdict {
    let (folder, validity) = (&here.folder, source.map(|it| it.uid_validity));
    let is_same = validity == Some(source_validity(here));
    match (here.transfer, validity) {
        (None, _) if folder.messages > 0 => {
            Verdict::Clash("has mail here already, which would clash with the source's UIDs")
        }
        (None, _) if is_same && folder.uid_next.0 > 1 => {
            Verdict::Clash("has had other mail here under the same UIDVALIDITY")
        }
        (None, _) => Verdict::Fits,
        (Some(last), _) if last.has_own_mail => Verdict::Clash(
            "has received mail here since the last pass, which would clash with the source's UIDs",
        ),
        (Some(last), _) if last.phase == Phase::Discarded => Verdict::Expendable,
        (Some(last), Some(_)) if !is_same && !last.is_changed && folder.uid_next.0 == 1 => {
            Verdict::Expendable
        }
        (Some(_), Some(validity)) if !is_same => Verdict::Stale(format!(
            "has UIDVALIDITY {} at the source, but {} here",
            validity.0, folder.uid_validity.0
        )),
        (Some(last), _) if last.is_changed => {
            Verdict::Stale("has been changed here since the last pass".into())
        }
        (Some(_), _) => Verdict::Fits,
    }
}

fn name_clashes(folders: &[SourceFolder]) -> Vec<String> {
    let (mut first, mut clashes) = (BTreeMap::new(), Vec::new());
    for folder in folders {
        if let Err(why) = check_name(&folder.name) {
            let name = &folder.source_name;
            clashes.push(format!("{why}; rename or --exclude the source's {name:?}"));
        }
        if let Some(other) = first.insert(folder.name.as_str(), &folder.source_name) {
            clashes.push(format!(
                "the source's folders {other:?} and {:?} would both be {:?} here; rename or --exclude one",
                folder.source_name, folder.name
            ));
        }
    }
    // Otherwise a listing that came back empty would have every folder deleted.
    if !first.contains_key(INBOX) {
        clashes.push("the source has no INBOX".into());
    }
    clashes
}
