//! What a pass copies beside folders and their mail.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Change, ListedName, Refusal, Uses, expires_by_name_alone};
use candor_protocol::MailService;

use crate::{Account, Error, Omission, Omitted, Result, Survey};

type Names<'n> = BTreeMap<&'n str, &'n ListedName>;

/// Subscriptions and special uses. After the cut-over those of the `settled` folders, and of names
/// without a folder, are the user's and the operator's to change. Gives what it has left out.
pub(crate) async fn copy_names<S: MailService>(
    account: &Account<S>,
    survey: &Survey,
    settled: Option<&BTreeSet<String>>,
) -> Result<Vec<Omission>> {
    let names = account.names().await?;
    let here = Names::from_iter(names.iter().map(|it| (it.name.as_str(), it)));
    let theirs = BTreeSet::from_iter(survey.folders.iter().map(|it| it.name.as_str()));
    let may_change =
        |name: &str| settled.is_none_or(|it| theirs.contains(name) && !it.contains(name));
    let mut changes = Vec::new();
    for ListedName { name, .. } in names.iter().filter(|it| it.is_subscribed) {
        if !survey.subscriptions.contains(name) && !survey.is_silent_on(name) {
            changes.push((&name[..], Change::Unsubscribe { name: name.clone() }));
        }
    }
    for name in &survey.subscriptions {
        if !here.get(name.as_str()).is_some_and(|it| it.is_subscribed) {
            changes.push((name, Change::Subscribe { name: name.clone() }));
        }
    }
    for (folder, uses) in wanted_uses(survey, &theirs, &here) {
        let name = folder.to_owned();
        changes.push((folder, Change::SetUses { name, uses }));
    }
    let mut left_out = Vec::new();
    for (name, change) in changes.into_iter().filter(|it| may_change(it.0)) {
        let takes_uses = matches!(
            change,
            Change::SetUses {
                uses: Uses::NONE,
                ..
            }
        );
        match account.change(change).await {
            // The cluster's upgrade is not finished.
            Err(Error::Refused(Refusal::Invalid(why))) if takes_uses => {
                let what = format!("that folder {name:?} has no special use: {why}");
                left_out.push(Omitted::Content.of(what));
            }
            answer => _ = answer.map_err(Error::in_folder(name))?,
        }
    }
    Ok(left_out)
}

/// A use is given before it is taken, so that a pass which breaks off drops none.
fn wanted_uses<'n>(
    survey: &'n Survey,
    theirs: &BTreeSet<&str>,
    here: &Names<'n>,
) -> Vec<(&'n str, Uses)> {
    let shown = |name: &str| here.get(name).map_or(Uses::NONE, |it| it.uses);
    let is_own = |name: &&str| !theirs.contains(name) && !survey.is_silent_on(name);
    let own = Vec::from_iter(here.keys().copied().filter(is_own));
    let mut taken = (survey.folders.iter()).fold(Uses::NONE, |all, it| all.with(it.uses));
    let mut wanted = Vec::new();
    if taken != Uses::NONE {
        for folder in &survey.folders {
            let name = &folder.name[..];
            // It may rest on the name at the source too. Then a rename must save its mail from expiry.
            if shown(name) == folder.uses
                && expires_by_name_alone(name, folder.uses, here.values().copied())
                && survey
                    .folders
                    .iter()
                    .filter(|it| it.uses.has(folder.uses))
                    .count()
                    == 1
            {
                continue;
            }
            // A listed use may rest on the folder's name alone, so equal ones are set too.
            if folder.uses.with(shown(name)).with(Uses::usual_for(name)) != Uses::NONE {
                wanted.push((name, folder.uses));
            }
        }
    } else {
        // The source's apps have gone by the names, but for what an export has stated.
        let stated = &survey.stated_uses;
        wanted.extend(stated.iter().map(|(name, &uses)| (&name[..], uses)));
        let contested = own.iter().fold(Uses::NONE, |all, it| all.with(shown(it)));
        let uses_of = |name: &str| stated.get(name).copied().unwrap_or(shown(name));
        taken = theirs.iter().fold(taken, |all, it| all.with(uses_of(it)));
        let mut oldest_first = Vec::from_iter(&survey.folders);
        oldest_first.retain(|it| !stated.contains_key(&it.name));
        oldest_first.sort_by_key(|it| it.uid_validity.0);
        for name in oldest_first.into_iter().map(|it| &it.name[..]) {
            let usual = Uses::usual_for(name);
            if contested.without(taken).has(usual) && shown(name) == Uses::NONE {
                wanted.push((name, usual));
                taken = taken.with(usual);
            }
        }
    }
    wanted.sort_by_key(|it| it.1 == Uses::NONE);
    // A default folder that the source lacks must not draw apps away from the one that they have used.
    let rivals = own.into_iter().filter(|it| shown(it).has(taken));
    wanted.extend(rivals.map(|it| (it, shown(it).without(taken))));
    wanted
}
