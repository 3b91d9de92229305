//! `POST /v1/users/<address>/restore`: puts back the messages that an account had at some time, and
//! has no longer.
//!
//! A message is still there if it has its old UID, or if some message that is new since then has
//! its date and bytes. So one that was moved is not doubled, and a second run goes on where the
//! first stopped.

mod reader;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use candor_archive::UnixMs;
use candor_mail::{AccessEdit, Address, Answer, Change, Folder, Offline, Query, Refusal};
use candor_protocol::intake::{Budget, Intake, Target};
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::{Admin, ApiError, Shared};
use crate::cli::restore::parse_time;
use reader::{Inventory, Message, Reader};

/// Two runs for one account would each put the same messages back.
static ONE_AT_A_TIME: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreUser {
    /// As RFC 3339 spells it.
    pub at: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct UserRestored {
    pub account_created: bool,
    pub folders_created: Vec<String>,
    pub messages: u64,
    pub bytes: u64,
}

pub(super) async fn run(
    State(admin): Shared,
    Path(address): Path<String>,
    body: Bytes,
) -> Result<Json<UserRestored>, ApiError> {
    let (address, RestoreUser { at }) = (address.parse()?, parse_body(&body)?);
    let at = parse_time(&at).map_err(ApiError::BadRequest)?;
    let runtime = admin.host().archive().ok_or(ApiError::NoArchive)?.1.clone();
    // It ends with its request, when the set is dropped.
    let mut task = tokio::task::JoinSet::new();
    task.spawn_on(restore(admin, address, at), &runtime);
    match task.join_next().await {
        Some(Ok(outcome)) => outcome.map(Json),
        _ => Err(Refusal::Unavailable.into()),
    }
}

async fn restore(admin: Arc<Admin>, user: Address, at: UnixMs) -> Result<UserRestored, ApiError> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let (host, mut done) = (admin.host(), UserRestored::default());
    let (history, database) = (
        host.archive().ok_or(ApiError::NoArchive)?.0,
        host.database_of(&user),
    );
    // The last seconds are not there yet. An older time needs no flush, so its failure can be borne.
    let flushed = super::archive::flush_one(host, database).await;
    let snapshot = history
        .snapshot(database, host.identity(database), at)
        .await?;
    if !snapshot.has_later_changes() {
        flushed?;
    }
    let pages = Offline::new(snapshot.timeline());
    let mut then = Reader::Then(Box::new((snapshot, pages)), &user);
    let (account, access) = match then.ask(Query::Access).await {
        Ok(Answer::Access(account, access, _)) => (account, access),
        Ok(_) | Err(ApiError::Refused(Refusal::NoSuchAccount)) => {
            return Err(ApiError::BadRequest(format!(
                "{user} did not exist at {at}"
            )));
        }
        Err(error) => return Err(error),
    };
    let old = then.inventory().await?;
    let create = Change::CreateAccounts(vec![(user.clone(), account)]);
    done.account_created = admin.change(&user, create).await? != Answer::Created(0);
    if done.account_created {
        let passwords = access
            .app_passwords
            .into_iter()
            .map(AccessEdit::AddAppPassword);
        for edit in access
            .is_suspended
            .then_some(AccessEdit::Suspend)
            .into_iter()
            .chain(passwords)
        {
            admin.change(&user, Change::EditAccess(edit)).await?;
        }
    }
    let mut now = Reader::Now(host, &user);
    let present = now.inventory().await?;

    let gone = find_gone((&mut then, &old), (&mut now, &present)).await?;
    let budget = Budget::default();
    for folder in &old.folders {
        let messages = Vec::from_iter(gone.iter().filter(|it| it.folder == folder.id));
        if messages.is_empty() && !done.account_created {
            continue;
        }
        let name = match present.folders.iter().find(|it| it.id == folder.id) {
            Some(renamed) if !done.account_created => &renamed.name,
            _ => {
                let is_new = create_folder(&admin, &user, folder, &old, done.account_created);
                (done.folders_created).extend(is_new.await?.then(|| folder.name.clone()));
                &folder.name
            }
        };
        for message in messages {
            let target = Target {
                account: user.clone(),
                incarnation: None,
                folder: name.clone(),
                prefix: Bytes::new(),
                flags: message.flags.clone(),
                date: message.date,
                watch: None,
            };
            let mut intake = Intake::new(admin.service.clone(), budget.clone(), vec![target]);
            let mut offset = 0;
            while offset < message.bytes {
                let piece = intake.wait_for(then.piece(message, offset)).await?;
                intake.write(&piece).await;
                offset += piece.len() as u64;
            }
            if let Some(Err(refusal)) = intake.finish().await.pop() {
                return Err(ApiError::Archive(format!(
                    "{refusal}. {} messages are back so far; run this again for the rest",
                    done.messages
                )));
            }
            (done.messages, done.bytes) = (done.messages + 1, done.bytes + message.bytes);
        }
    }
    Ok(done)
}

/// By folder, then by UID.
async fn find_gone<'i>(
    (then, old): (&mut Reader<'_>, &'i Inventory),
    (now, present): (&mut Reader<'_>, &Inventory),
) -> Result<Vec<&'i Message>, ApiError> {
    let outline = |it: &Message| (it.date, it.bytes);
    // A forced activation may have given a UID to another message.
    let is_in = |other: &Inventory, it: &Message| {
        let same_place = other.messages.get(&(it.folder.0, it.uid));
        same_place.is_some_and(|found| outline(found) == outline(it))
    };
    let mut unread = BTreeMap::<_, Vec<_>>::new();
    for message in present.messages.values().filter(|it| !is_in(old, it)) {
        unread.entry(outline(message)).or_default().push(message);
    }
    let (mut digests, mut gone) = (BTreeMap::<_, BTreeMap<_, u32>>::new(), Vec::new());
    for message in old.messages.values().filter(|it| !is_in(present, it)) {
        for alike in unread.remove(&outline(message)).unwrap_or_default() {
            let digest = now.digest(alike).await?;
            *(digests.entry(outline(message)).or_default().entry(digest)).or_default() += 1;
        }
        let unclaimed = match digests.get_mut(&outline(message)) {
            Some(alike) => alike.get_mut(&then.digest(message).await?),
            None => None,
        };
        match unclaimed {
            Some(count @ 1..) => *count -= 1,
            _ => gone.push(message),
        }
    }
    Ok(gone)
}

/// Returns false if there is one of that name.
async fn create_folder(
    admin: &Admin,
    user: &Address,
    folder: &Folder,
    old: &Inventory,
    is_new_account: bool,
) -> Result<bool, ApiError> {
    let name = || folder.name.clone();
    let listed = old.names.iter().find(|it| it.name == folder.name);
    let uses = listed.map(|it| it.uses).unwrap_or_default();
    let is_new = match admin
        .change(user, Change::CreateFolder { name: name(), uses })
        .await
    {
        Err(Refusal::FolderExists) => false,
        created => created.map(|_| true)?,
    };
    if (is_new || is_new_account) && listed.is_some_and(|it| it.is_subscribed) {
        admin
            .change(user, Change::Subscribe { name: name() })
            .await?;
    }
    Ok(is_new)
}
