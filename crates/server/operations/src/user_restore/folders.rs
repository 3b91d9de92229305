//! Finding an old folder in the present account, or making it again.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Address, Change, Folder, ListedName, Refusal, SEPARATOR, Uses, can_expire};
use candor_mail::{Answer, Operation, Query, Uid};
use candor_protocol::MailService;
use candor_store::Epoch;

use super::comparing::is_in;
use super::fenced::Fenced;
use super::reader::{Inventory, Message};
use crate::OperationError;

/// The present id of the folder into which each old one is restored, if that exists.
pub(super) fn homes<'i>(
    old: &'i Inventory,
    present: &'i Inventory,
    as_it_is_now: impl Fn(&'i Folder) -> Option<&'i Folder>,
) -> BTreeMap<u32, u32> {
    let ids = BTreeMap::from_iter(present.folders.iter().map(|it| (&it.name, it.id.0)));
    let home = |it: &'i Folder| Some((it.id.0, *ids.get(&as_it_is_now(it).unwrap_or(it).name)?));
    old.folders.iter().filter_map(home).collect()
}

/// Empty folders must not take an account's last places. A parent stays ahead of its child, which
/// would make it without its use and subscription.
pub(super) fn those_with_mail_first<'i>(
    folders: &'i [Folder],
    gone: &[&Message],
) -> Vec<&'i Folder> {
    let with_mail = BTreeSet::from_iter(gone.iter().map(|it| it.folder.0));
    let mut needed = BTreeSet::new();
    for Folder { name, .. } in folders.iter().filter(|it| with_mail.contains(&it.id.0)) {
        needed.extend(with_parents(name));
    }
    let mut folders = Vec::from_iter(folders);
    folders.sort_by_key(|it| !needed.contains(it.name.as_str()));
    folders
}

pub(super) fn with_parents(name: &str) -> impl Iterator<Item = &str> {
    let parents = name.match_indices(SEPARATOR).map(|(end, _)| &name[..end]);
    parents.chain([name])
}

/// Under what `user` notes the folders that it has made for those of `source` in that timeline. The ids
/// of folders repeat across databases, so another address gets a key of its own.
pub(super) fn key_of_stand_ins(timeline: Epoch, source: &Address, user: &Address) -> Epoch {
    if source == user {
        return timeline;
    }
    let hash = blake3::hash(format!("{timeline} {source}").as_bytes());
    Epoch(u32::from_be_bytes(
        *hash.as_bytes().first_chunk().expect("a hash is longer"),
    ))
}

/// The same folder as it is now, whatever its name.
pub(super) fn find_again<'i>(
    folder: &Folder,
    old: &Inventory,
    present: &'i Inventory,
    is_same_timeline: bool,
) -> Option<&'i Folder> {
    // A forced activation may have given its id to another folder. Then only its mail can tell.
    let has_kept_mail = || {
        old.shared
            .get(&folder.id.0)
            .is_some_and(|it| !it.is_empty())
            || (old.messages.values()).any(|it| it.folder == folder.id && is_in(present, it))
    };
    let found = present.folders.iter().find(|it| it.id == folder.id);
    found.filter(|it| is_same_timeline || it.name == folder.name || has_kept_mail())
}

/// Without those for which the user has since chosen another folder.
pub(super) fn uses_of(
    folder: &Folder,
    old: &Inventory,
    present: &Inventory,
    is_made_anew: bool,
) -> Uses {
    let uses_then = |name: &str| {
        let listed = old.names.iter().find(|it| it.name == name);
        listed.map(|it| it.uses).unwrap_or_default()
    };
    let mut uses = uses_then(&folder.name);
    for other in (present.names.iter()).filter(|it| !is_made_anew && it.uses != Uses::NONE) {
        let now = present.folders.iter().find(|it| it.name == other.name);
        let then = now.and_then(|now| old.folders.iter().find(|it| it.id == now.id));
        let mut had = uses_then(then.map_or(&other.name, |it| &it.name));
        // What its old name has brought it meanwhile was nobody's choice.
        if then.is_some_and(|it| it.name == other.name) {
            had = had.with(Uses::usual_for(&other.name));
        }
        uses = uses.without(other.uses.without(had));
    }
    // It may have rested on the name. Then a rename must save its mail from expiry, as before.
    let names = old.names.iter().chain(&present.names);
    match candor_mail::expires_by_name_alone(&folder.name, uses, names) {
        true => Uses::NONE,
        false => uses,
    }
}

/// Gives its old uses to each folder that would expire now and did not then, such as a default folder of its name.
/// Returns what could not be restored, in words.
pub(super) async fn spare_from_expiry(
    service: &Fenced,
    user: &Address,
    old: &Inventory,
    now: &[ListedName],
) -> Result<Vec<String>, Refusal> {
    let now = BTreeMap::from_iter(now.iter().map(|it| (&it.name, it)));
    let mut left_out = Vec::new();
    for was in (old.names.iter()).filter(|it| it.is_folder && !can_expire(it.uses)) {
        if let Some(is) = now.get(&was.name)
            && (can_expire(is.uses) || (may_be_exempt(was) && may_be_exempt(is)))
        {
            left_out.extend(set_uses(service, user, &was.name, was.uses).await?);
        }
    }
    Ok(left_out)
}

/// The present names of the folders whose mail can expire, and could not in the old account.
pub(super) fn newly_expiring(
    old: &Inventory,
    present: &Inventory,
    homes: &BTreeMap<u32, u32>,
) -> Vec<String> {
    let (then, mut now) = (expiring(old), expiring(present));
    let spared = homes.iter().filter(|(id, _)| !then.contains_key(id));
    spared.filter_map(|(_, home)| now.remove(home)).collect()
}

/// By id, the names of the folders whose mail can expire.
pub(super) fn expiring(side: &Inventory) -> BTreeMap<u32, String> {
    let listed = side.names.iter().filter(|it| can_expire(it.uses));
    let names = BTreeSet::from_iter(listed.map(|it| &it.name));
    let folders = side.folders.iter().filter(|it| names.contains(&it.name));
    BTreeMap::from_iter(folders.map(|it| (it.id.0, it.name.clone())))
}

/// A listing does not tell whether it was exempted, or only yields its usual use to another folder.
/// It is restored as exempt, which destroys nothing.
fn may_be_exempt(listed: &ListedName) -> bool {
    listed.is_folder && listed.uses == Uses::NONE && can_expire(Uses::usual_for(&listed.name))
}

/// Until an upgrade is finished, a usual use cannot be taken away. Then it returns that omission, in words.
async fn set_uses(
    service: &Fenced,
    user: &Address,
    folder: &str,
    uses: Uses,
) -> Result<Option<String>, Refusal> {
    let name = folder.to_owned();
    match service.change(user, Change::SetUses { name, uses }).await {
        Err(Refusal::Invalid(why)) if uses == Uses::NONE => Ok(Some(format!(
            "that folder {folder:?} has no special use: {why}"
        ))),
        other => other.map(|_| None),
    }
}

/// Whether other folders may be restored, after one could not be made for that reason.
pub(super) fn spares_other_folders(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::OverLimit(_) | Refusal::Invalid(_))
}

/// Returns false if there is one of that name. What it cannot restore is added to `left_out`.
pub(super) async fn create_folder(
    service: &Fenced,
    user: &Address,
    folder: &Folder,
    uses: Uses,
    old: &Inventory,
    left_out: &mut Vec<String>,
) -> Result<bool, OperationError> {
    let name = || folder.name.clone();
    let listed = old.names.iter().find(|it| it.name == folder.name);
    let is_new = match service
        .change(user, Change::CreateFolder { name: name(), uses })
        .await
    {
        Err(Refusal::FolderExists) => false,
        created => created.map(|_| true)?,
    };
    // An earlier run may have made it, and broken off.
    let is_unused = is_new || is_unused(service, user, folder).await?;
    // If no folder had the use that its name gives, it had been told to have none.
    let usual = Uses::usual_for(&folder.name);
    if (is_unused || can_expire(usual))
        && uses == Uses::NONE
        && usual != Uses::NONE
        && !old.names.iter().any(|it| it.uses.has(usual))
    {
        left_out.extend(set_uses(service, user, &folder.name, uses).await?);
    } else if listed.is_some_and(may_be_exempt) {
        // A cluster that refuses this has never had exemptions, so nothing is left out.
        set_uses(service, user, &folder.name, uses).await?;
    }
    if is_unused && listed.is_some_and(|it| it.is_subscribed) {
        service
            .change(user, Change::Subscribe { name: name() })
            .await?;
    }
    Ok(is_new)
}

/// Whether the present folder of that name has never had mail.
async fn is_unused(service: &Fenced, user: &Address, folder: &Folder) -> Result<bool, Refusal> {
    let name = folder.name.clone();
    let found = service.ask(user, Operation::Query(Query::Folder { name }));
    Ok(matches!(found.await?, Answer::Folder(it) if it.uid_next == Uid(1)))
}
