//! A copy does not record which of the source's folders it is of. If an excluded folder would have the
//! same name, only the mail can tell: journal/bugs/namesakes-with-one-uidvalidity.md.

use std::collections::{BTreeSet, HashMap};

use candor_mail::INBOX;
use candor_protocol::MailService;

use crate::fitting::shared_name;
use crate::guesses::as_sent;
use crate::plan::{Plan, is_discarded};
use crate::pump::take_batch;
use crate::{Account, Error, Result, Source, SourceFolder, Summary, Survey};

/// By the hash of their content.
type Messages = HashMap<blake3::Hash, Summary>;

/// Refuses a plan that may hide mail which an excluded folder still has. It changes nothing.
pub(crate) async fn check_excluded_namesakes<S: MailService>(
    source: &mut impl Source,
    account: &Account<S>,
    survey: &Survey,
    plan: &Plan,
) -> Result<()> {
    for planned in &plan.folders {
        let folder = &planned.source;
        let name = shared_name(&folder.name, folder.uid_validity);
        let (Some(here), Some(namesakes)) = (&planned.here, survey.excluded_folders.get(name))
        else {
            continue;
        };
        // The true INBOX is always read, and keeps its name.
        if folder.name == INBOX || here.folder.messages == 0 || is_discarded(here) {
            continue;
        }
        let at_risk = only_in_copy(source, &mut account.clone(), folder).await;
        let at_risk = at_risk.map_err(Error::in_folder(&folder.name))?;
        if at_risk.is_empty() {
            continue;
        }
        for excluded in namesakes {
            let namesake = SourceFolder {
                source_name: excluded.clone(),
                ..folder.clone()
            };
            let why = match has_any(source, &namesake, &at_risk).await {
                Ok(false) => continue,
                Ok(true) => "still has that mail".into(),
                Err(error) => format!("can't be read, as {error}"),
            };
            let (name, other) = (&folder.name, &folder.source_name);
            return Err(Error::Clashes(vec![format!(
                "folder {name:?} has mail that the source's {other:?} lacks. It may be the copy of the excluded \
                 {excluded:?}, which {why} (rename {other:?} at the source, or --allow-deletions hides that mail)"
            )]));
        }
    }
    Ok(())
}

async fn only_in_copy(
    source: &mut impl Source,
    copy: &mut impl Source,
    folder: &SourceFolder,
) -> Result<Messages> {
    let (ours, theirs) = (copy.list(folder).await?, source.list(folder).await?);
    let mut ours = read_hashes(copy, &ours.messages).await?;
    let theirs = read_hashes(source, &theirs.messages).await?;
    ours.retain(|hash, _| !theirs.contains_key(hash));
    Ok(ours)
}

/// It reads only messages that have the UID or the date of a wanted one.
async fn has_any(
    source: &mut impl Source,
    folder: &SourceFolder,
    wanted: &Messages,
) -> Result<bool> {
    let uids = BTreeSet::from_iter(wanted.values().map(|it| it.uid));
    let dates = BTreeSet::from_iter(wanted.values().map(|it| it.date.unix_seconds));
    let mut listing = source.list(folder).await?;
    (listing.messages).retain(|it| uids.contains(&it.uid) || dates.contains(&it.date.unix_seconds));
    let found = read_hashes(source, &listing.messages).await?;
    Ok(found.keys().any(|it| wanted.contains_key(it)) || !listing.passed_over.is_disjoint(&uids))
}

async fn read_hashes(source: &mut impl Source, mut wanted: &[Summary]) -> Result<Messages> {
    let mut messages = Messages::new();
    while let batch @ [_, ..] = take_batch(&mut wanted) {
        for mail in source.read(batch).await? {
            let content = Vec::from_iter(mail.content.iter().map(as_sent));
            messages.insert(blake3::hash(&content), mail.summary);
        }
    }
    Ok(messages)
}
