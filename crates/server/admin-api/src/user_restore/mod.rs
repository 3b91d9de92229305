//! `POST /v1/users/<address>/restore`: puts back the messages that an account had at some time, and
//! has no longer.
//!
//! A message is still there if it has its old UID, or if some message that is new since then has
//! its date and bytes. So one that was moved is not doubled, and a second run goes on where the
//! first stopped.

pub(crate) mod archived;
mod fenced;
mod hidden;
mod outbox;
pub(crate) mod reader;
pub mod set_aside;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use candor_archive::{ArchiveError, UnixMs};
use candor_login::EXTERNAL;
use candor_mail::{Account, Address, Answer, Change, Folder, Query, Refusal};
use candor_mail::{INBOX, InternalDate, Revival, SEPARATOR, ScriptEdit, Uses};
use candor_protocol::intake::{Budget, Intake, Target};
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::{Admin, ApiError, Shared};
use archived::Archived;
use fenced::Fenced;
use reader::{Inventory, Message, Reader};

/// Bounds the memory, and spares runs through this node being [`Fenced`] off by each other.
static ONE_AT_A_TIME: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreUser {
    /// As RFC 3339 spells it.
    pub at: String,
    /// The operator vouches that an account which was added since is the same person's.
    #[serde(default)]
    pub same_owner: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct UserRestored {
    pub account_created: bool,
    /// Of a renamed account that was made again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<Address>,
    /// Its last passwords are not known, so it is suspended and has none.
    pub is_locked: bool,
    /// Sieve scripts that are back, but not active, and those that were left in the archive.
    pub scripts_put_back: Vec<String>,
    pub scripts_left_out: Vec<String>,
    pub folders_created: Vec<String>,
    /// Each has no mail to put back, and comes with why it was refused.
    pub folders_left_out: Vec<(String, String)>,
    /// So many of the messages were only in the outbox. They are in INBOX, and are not redirected.
    pub unsent_redirects: u64,
    /// So many of the messages were hidden. They are in the folders that they were taken out of.
    pub unhidden: u64,
    pub messages: u64,
    pub bytes: u64,
}

pub(super) async fn run(
    State(admin): Shared,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<Json<UserRestored>, ApiError> {
    let (address, RestoreUser { at, same_owner }) = (address.parse()?, parse_body(&body)?);
    let at = parse_time(&at).map_err(ApiError::BadRequest)?;
    let runtime = admin.host().archive().ok_or(ApiError::NoArchive)?.1.clone();
    // It ends with its request, when the set is dropped.
    let mut task = tokio::task::JoinSet::new();
    let work = candor_cluster::requester::inherited(restore(admin, address, at, same_owner));
    task.spawn_on(work, &runtime);
    match task.join_next().await {
        Some(Ok(outcome)) => outcome.map(Json),
        _ => Err(Refusal::Unavailable.into()),
    }
}

async fn restore(
    admin: Arc<Admin>,
    user: Address,
    at: UnixMs,
    is_same_owner: bool,
) -> Result<UserRestored, ApiError> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let (host, mut done) = (admin.host(), UserRestored::default());
    let history = host.archive().ok_or(ApiError::NoArchive)?.0;
    let database = crate::growth::archived::database_at(host, history, &user, at).await?;
    // The last seconds are not there yet. An older time needs no flush, so its failure can be borne.
    let flushed = super::archive::flush_one(host, database).await;
    let snapshot = match history
        .snapshot(database, host.identity(database), at)
        .await
    {
        Err(error @ ArchiveError::NoRestorePoint { .. }) => {
            return Err(ApiError::Archive(format!(
                "{error}. Only this cluster's own history was read. If `candor restore` made the \
                 cluster, earlier times are in the history that it came from: see docs/operating/archive.md"
            )));
        }
        snapshot => snapshot?,
    };
    // Another node may have done the flush, into a folder of which this one has a stale copy.
    if !snapshot.has_later_changes()
        && !history
            .reaches(database, host.identity(database), flushed?)
            .await?
    {
        let why = "the archive that this node sees lacks the last uploads, so nothing was changed. \
                   Is the folder the same on every node?";
        return Err(ApiError::Archive(why.to_owned()));
    }
    let mut archived = Archived::new(snapshot);
    let source = (history, database, host.identity(database));
    (archived.find_start_of_long_change(&user, at, source)).await?;
    let mut then = Reader::Then(&mut archived, &user);
    let (account, was) = match then.ask(Query::FirstIncarnation).await {
        Ok(Answer::Account(account, was)) => (account, was),
        Ok(_) | Err(ApiError::Refused(Refusal::NoSuchAccount)) => {
            return Err(ApiError::BadRequest(format!(
                "{user} did not exist at {at}"
            )));
        }
        Err(error) => return Err(error),
    };
    // An account that has moved is not in its database's timeline.
    let Answer::Account(_, incarnation) = then.ask(Query::Account).await? else {
        return Err(reader::unexpected());
    };
    let timeline = incarnation.timeline();
    let old = then.inventory().await?;
    let locked = Account {
        password_hash: EXTERNAL.into(),
        ..account
    };
    let revive = || {
        admin.change(
            &user,
            Change::ReviveAccount {
                was,
                locked: locked.clone(),
            },
        )
    };
    let Answer::Revival(revival) = revive().await? else {
        return Err(reader::unexpected());
    };
    if matches!(revival, Revival::Made | Revival::MadeLocked)
        && let Answer::Namespace(namespace) = then.ask(Query::Namespace).await?
    {
        admin.change(&user, Change::SetNamespace(namespace)).await?;
    }
    // Whose the account is counts only if it was asked after the account was pinned down.
    let service = Fenced::new(&admin.service, &user).await?;
    if !is_same_owner && revive().await? == Answer::Revival(Revival::Taken) {
        return Err(ApiError::BadRequest(format!(
            "{user} has been deleted and added again since {at}, and may be another person's now. \
             Nothing was changed. If it is the same person's, add --same-owner"
        )));
    }
    service.begin(&user).await?;
    done.account_created = matches!(revival, Revival::Made | Revival::MadeLocked);
    if let Answer::Profile(profile) = then.ask(Query::Profile(None)).await? {
        done.name = profile.naming.name.filter(|_| done.account_created);
    }
    done.is_locked = revival == Revival::MadeLocked;
    let is_made_anew = revival != Revival::NeverDeleted;
    let mut now = Reader::Now(host, &user);
    let present = now.inventory().await?;

    let is_same_timeline = timeline == service.timeline();
    let stand_ins = now.stand_ins(timeline).await?;
    let as_it_is_now = |folder: &Folder| {
        let same = find_again(folder, &old, &present, is_same_timeline).filter(|_| !is_made_anew);
        let stand_in = stand_ins.get(&folder.id.0);
        same.or_else(|| present.folders.iter().find(|it| Some(&it.id) == stand_in))
    };
    let homes = homes(&old, &present, as_it_is_now);
    let gone = find_gone((&mut then, &old), (&mut now, &present), &homes).await?;
    let budget = Budget::default();
    for folder in those_with_mail_first(&old.folders, &gone) {
        let messages = Vec::from_iter(gone.iter().filter(|it| it.folder == folder.id));
        let name = match as_it_is_now(folder) {
            Some(renamed) => &renamed.name,
            None => {
                let uses = uses_of(folder, &old, &present, is_made_anew);
                let is_new_account = done.account_created;
                let is_new = create_folder(&service, &user, folder, uses, &old, is_new_account);
                match is_new.await {
                    // It must not keep other folders' mail from coming back.
                    Err(ApiError::Refused(why)) if messages.is_empty() && !why.is_temporary() => {
                        (done.folders_left_out).push((folder.name.clone(), why.to_string()));
                    }
                    Ok(true) => {
                        let (gone, name) = ((timeline, folder.id), folder.name.clone());
                        done.folders_created.push(name.clone());
                        (service.change(&user, Change::NoteStandIn { gone, name })).await?;
                    }
                    existing => _ = existing?,
                }
                &folder.name
            }
        };
        for message in messages {
            if let Err(refusal) =
                put_back(&service, &budget, (&user, name), &mut then, message).await?
            {
                return Err(ApiError::Archive(format!(
                    "{refusal}. {} messages are back so far; run this again for the rest",
                    done.messages
                )));
            }
            (done.messages, done.bytes) = (done.messages + 1, done.bytes + message.bytes);
        }
    }
    // Otherwise its own outbox has seen to them.
    if is_made_anew || !is_same_timeline {
        for message in outbox::find_gone(&mut then, (&mut now, &present)).await? {
            put_back(&service, &budget, (&user, INBOX), &mut then, &message).await??;
            (done.messages, done.bytes) = (done.messages + 1, done.bytes + message.bytes);
            done.unsent_redirects += 1;
        }
    }
    let present_scripts = now.scripts().await?;
    for name in then
        .scripts()
        .await?
        .into_iter()
        .filter(|it| !present_scripts.contains(it))
    {
        if !is_made_anew {
            done.scripts_left_out.push(name);
            continue;
        }
        // None is made active: it may be a thief's, which its owner had removed since.
        let source = then.script(&name).await?;
        let put = ScriptEdit::Put {
            name: name.clone(),
            source,
        };
        match service.change(&user, Change::EditScripts(put)).await? {
            Answer::Script(Ok(_)) => done.scripts_put_back.push(name),
            _ => done.scripts_left_out.push(name),
        }
    }
    // Last, since no quota had counted it. An account that has lived on still has it, or let it expire.
    if is_made_anew || !is_same_timeline {
        for gone in hidden::find_gone((&mut then, &old), (&mut now, &present)).await? {
            if gone.is_kept_by_hold() {
                if hidden::is_held(&mut now).await? {
                    gone.keep_again(&service, &budget, &user, &mut then).await?;
                }
                continue;
            }
            gone.put_back(&service, &budget, &user, &mut then).await?;
            (done.messages, done.bytes) = (done.messages + 1, done.bytes + gone.message.bytes);
            done.unhidden += 1;
        }
    }
    Ok(done)
}

/// The present id of the folder into which each old one is restored, if that exists.
fn homes<'i>(
    old: &'i Inventory,
    present: &'i Inventory,
    as_it_is_now: impl Fn(&'i Folder) -> Option<&'i Folder>,
) -> BTreeMap<u32, u32> {
    let ids = BTreeMap::from_iter(present.folders.iter().map(|it| (&it.name, it.id.0)));
    let home = |it: &'i Folder| Some((it.id.0, *ids.get(&as_it_is_now(it).unwrap_or(it).name)?));
    old.folders.iter().filter_map(home).collect()
}

/// The outer error is for reading the message, and the inner one for saving it.
async fn put_back(
    service: &Fenced,
    budget: &Budget,
    (user, folder): (&Address, &str),
    then: &mut Reader<'_>,
    message: &Message,
) -> Result<Result<(), Refusal>, ApiError> {
    let target = Target {
        account: user.clone(),
        incarnation: None,
        folder: folder.to_owned(),
        prefix: Bytes::new(),
        flags: message.flags.clone(),
        date: message.date,
        watch: None,
    };
    let mut intake = Intake::new(service.clone(), budget.clone(), vec![target]);
    let mut offset = 0;
    while offset < message.bytes {
        let piece = intake.wait_for(then.piece(message, offset)).await?;
        intake.write(&piece).await;
        offset += piece.len() as u64;
    }
    Ok(intake.finish().await.pop().transpose().map(drop))
}

/// Empty folders must not take an account's last places. A parent stays ahead of its child, which
/// would make it without its use and subscription.
fn those_with_mail_first<'i>(folders: &'i [Folder], gone: &[&Message]) -> Vec<&'i Folder> {
    let with_mail = BTreeSet::from_iter(gone.iter().map(|it| it.folder.0));
    let mut needed = BTreeSet::new();
    for Folder { name, .. } in folders.iter().filter(|it| with_mail.contains(&it.id.0)) {
        needed.extend(name.match_indices(SEPARATOR).map(|(end, _)| &name[..end]));
        needed.insert(name);
    }
    let mut folders = Vec::from_iter(folders);
    folders.sort_by_key(|it| !needed.contains(it.name.as_str()));
    folders
}

/// The same folder as it is now, whatever its name.
fn find_again<'i>(
    folder: &Folder,
    old: &Inventory,
    present: &'i Inventory,
    is_same_timeline: bool,
) -> Option<&'i Folder> {
    // A forced activation may have given its id to another folder. Then only its mail can tell.
    let has_kept_mail =
        || (old.messages.values()).any(|it| it.folder == folder.id && is_in(present, it));
    let found = present.folders.iter().find(|it| it.id == folder.id);
    found.filter(|it| is_same_timeline || it.name == folder.name || has_kept_mail())
}

fn outline(message: &Message) -> (InternalDate, u64) {
    (message.date, message.bytes)
}

/// A forced activation may have given a UID to another message.
fn is_in(other: &Inventory, message: &Message) -> bool {
    let same_place = other.messages.get(&(message.folder.0, message.uid));
    same_place.is_some_and(|found| outline(found) == outline(message))
}

/// By folder, then by UID. `homes` has the present id of the folder into which each old one is restored.
async fn find_gone<'i>(
    (then, old): (&mut Reader<'_>, &'i Inventory),
    (now, present): (&mut Reader<'_>, &Inventory),
    homes: &BTreeMap<u32, u32>,
) -> Result<Vec<&'i Message>, ApiError> {
    let mut new = BTreeMap::<_, Vec<_>>::new();
    for message in present.messages.values().filter(|it| !is_in(old, it)) {
        new.entry(outline(message)).or_default().push(message);
    }
    // How many new messages have each date and content, by folder.
    let (mut twins, mut away) = (BTreeMap::<_, BTreeMap<u32, u32>>::new(), Vec::new());
    for message in old.messages.values().filter(|it| !is_in(present, it)) {
        let Some(unread) = new.get_mut(&outline(message)) else {
            away.push((message, None));
            continue;
        };
        for alike in std::mem::take(unread) {
            let key = (alike.date, now.digest(alike).await?);
            *twins
                .entry(key)
                .or_default()
                .entry(alike.folder.0)
                .or_default() += 1;
        }
        // Its own folder goes first: an earlier run may have put back one of two copies.
        let (key, home) = (
            (message.date, then.digest(message).await?),
            homes.get(&message.folder.0),
        );
        if !claim(
            twins
                .get_mut(&key)
                .zip(home)
                .and_then(|(it, home)| it.get_mut(home)),
        ) {
            away.push((message, Some(key)));
        }
    }
    away.retain(|(_, key)| {
        let anywhere = key.and_then(|it| twins.get_mut(&it));
        !claim(anywhere.and_then(|it| it.values_mut().find(|count| **count > 0)))
    });
    Ok(away.into_iter().map(|it| it.0).collect())
}

/// Takes one, if any is left.
fn claim(count: Option<&mut u32>) -> bool {
    count.filter(|it| **it > 0).map(|it| *it -= 1).is_some()
}

/// Without those for which the user has since chosen another folder.
fn uses_of(folder: &Folder, old: &Inventory, present: &Inventory, is_made_anew: bool) -> Uses {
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
    uses
}

/// Returns false if there is one of that name.
async fn create_folder(
    service: &Fenced,
    user: &Address,
    folder: &Folder,
    uses: Uses,
    old: &Inventory,
    is_new_account: bool,
) -> Result<bool, ApiError> {
    let name = || folder.name.clone();
    let listed = old.names.iter().find(|it| it.name == folder.name);
    let is_new = match service
        .change(user, Change::CreateFolder { name: name(), uses })
        .await
    {
        Err(Refusal::FolderExists) => false,
        created => created.map(|_| true)?,
    };
    if (is_new || is_new_account) && listed.is_some_and(|it| it.is_subscribed) {
        service
            .change(user, Change::Subscribe { name: name() })
            .await?;
    }
    Ok(is_new)
}

pub fn parse_time(text: &str) -> Result<UnixMs, String> {
    let time = text.parse::<jiff::Timestamp>().ok();
    let ms = time.and_then(|time| u64::try_from(time.as_millisecond()).ok());
    (ms.map(UnixMs)).ok_or_else(|| "expected a time such as 2027-01-05T09:30:00Z".to_owned())
}
