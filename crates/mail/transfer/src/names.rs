//! What a pass copies beside folders and their mail.

use std::collections::BTreeMap;

use candor_mail::{Change, ListedName, Uses};
use candor_protocol::MailService;

use crate::{Account, Error, Result, Survey};

/// Subscriptions and special uses. A source that knows no uses at all leaves them as they are.
pub(crate) async fn copy_names<S: MailService>(
    account: &Account<S>,
    survey: &Survey,
    keeps_all: bool,
) -> Result<()> {
    let names = account.names().await?;
    let here = BTreeMap::from_iter(names.iter().map(|it| (it.name.as_str(), it)));
    let mut changes = Vec::new();
    for ListedName { name, .. } in names.iter().filter(|it| it.is_subscribed && !keeps_all) {
        if !survey.subscriptions.contains(name) && !survey.is_silent_on(name) {
            changes.push((name, Change::Unsubscribe { name: name.clone() }));
        }
    }
    for name in &survey.subscriptions {
        if !here.get(name.as_str()).is_some_and(|it| it.is_subscribed) {
            changes.push((name, Change::Subscribe { name: name.clone() }));
        }
    }
    let knows_uses = survey.folders.iter().any(|it| it.uses != Uses::NONE);
    for folder in survey.folders.iter().filter(|_| knows_uses) {
        let (name, uses) = (folder.name.clone(), folder.uses);
        // A listed use may rest on the folder's name alone, so equal ones are set too.
        if uses != Uses::NONE || here.get(name.as_str()).is_some_and(|it| it.uses != uses) {
            changes.push((&folder.name, Change::SetUses { name, uses }));
        }
    }
    // A default folder that the source lacks must not draw apps away from the one that they have used.
    let theirs = (survey.folders.iter()).fold(Uses::NONE, |all, it| match knows_uses {
        true => all.with(it.uses),
        false => all.with(Uses::usual_for(&it.name)),
    });
    for own in names.iter().filter(|it| it.uses.has(theirs) && !keeps_all) {
        let (name, uses) = (own.name.clone(), own.uses.without(theirs));
        if !survey.is_silent_on(&name) && survey.folders.iter().all(|it| it.name != name) {
            changes.push((&own.name, Change::SetUses { name, uses }));
        }
    }
    for (name, change) in changes {
        (account.change(change).await).map_err(Error::in_folder(name))?;
    }
    Ok(())
}
