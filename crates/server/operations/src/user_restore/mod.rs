//! Puts back the messages that an account had at some time, and
//! has no longer.

pub(crate) mod archived;
mod comparing;
mod fenced;
mod folders;
mod hidden;
mod outbox;
pub(crate) mod reader;
mod refused;
mod revival;
pub mod set_aside;
mod shared_places;
mod source;
#[cfg(test)]
mod tests;
mod withheld;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use candor_archive::UnixMs;
use candor_mail::{AccountId, Address, Answer, Change, Folder, Refusal};
use candor_mail::{AccountPart, INBOX, Query, Revival, ScriptEdit};
use candor_protocol::intake::{Budget, Intake, Target};
use serde::{Deserialize, Serialize};

use crate::OperationError;
use comparing::{find_gone, inventories};
use fenced::Fenced;
use folders::{
    create_folder, find_again, homes, spare_from_expiry, spares_other_folders,
    those_with_mail_first, uses_of,
};
use reader::{Inventory, Message, Reader};
use refused::Refused;
pub use revival::{Directory, present_account};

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
    /// Each comes with why it was refused.
    pub folders_left_out: Vec<(String, String)>,
    /// So many of the messages were only in the outbox. They are in INBOX, and are not redirected.
    pub unsent_redirects: u64,
    /// So many of the messages were hidden. They are in the folders that they were taken out of.
    pub unhidden: u64,
    pub messages: u64,
    pub bytes: u64,
    /// What the account has lost, and this run did not bring back, in words.
    #[serde(default)]
    pub not_restored: Vec<String>,
}

impl UserRestored {
    fn count(&mut self, message: &Message) {
        (self.messages, self.bytes) = (self.messages + 1, self.bytes + message.bytes);
    }
}

/// A restore, as it was asked for.
pub struct Order {
    /// Whether a deleted account may get its name back, and a refusal may name it.
    pub may_rename: bool,
    /// Of a token for one domain. The account must have been in it, and no hold is mentioned.
    pub domain: Option<String>,
    /// As it was given, and the first address that it stands for today.
    pub name: Address,
    pub user: Address,
    /// The account that was there at that moment. If there was one, no other is filled or made.
    pub meant: Option<AccountId>,
    pub at: UnixMs,
    pub is_same_owner: bool,
}

/// Runs on the archive's threads, and ends if its future is dropped.
pub async fn run(
    directory: Arc<impl Directory>,
    order: Order,
) -> Result<UserRestored, OperationError> {
    let archive = directory.service().host.archiving().archive();
    let runtime = archive.ok_or(OperationError::NoArchive)?.1.clone();
    let mut task = tokio::task::JoinSet::new();
    let work = candor_cluster::requester::inherited(restore(directory, order));
    task.spawn_on(work, &runtime);
    match task.join_next().await {
        Some(Ok(outcome)) => outcome,
        _ => Err(Refusal::Unavailable.into()),
    }
}

async fn restore(
    directory: Arc<impl Directory>,
    order: Order,
) -> Result<UserRestored, OperationError> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let (host, user, mut done) = (
        &directory.service().host,
        &order.user,
        UserRestored::default(),
    );
    let (source, mut archived) = source::find(host, &order.name, user, order.at).await?;
    let (mut then, mut now) = (
        Reader::Then(&mut archived, &source),
        Reader::Now(host, user),
    );
    let timeline = match then.timeline().await {
        Err(OperationError::Refused(Refusal::NoSuchAccount)) => Err(OperationError::NoAccountThen),
        found => found,
    }?;
    let (service, revival) =
        revival::prepare(&*directory, &order, (&mut then, &source), &mut done).await?;
    service.begin(user).await?;
    let is_other_account = revival == Revival::Taken;
    let (old, present) = inventories(&mut then, &mut now, is_other_account).await?;

    let is_made_anew = revival != Revival::NeverDeleted;
    let is_same_timeline = timeline == service.timeline();
    let stand_in_key = folders::key_of_stand_ins(timeline, &source, user);
    let stand_ins = now.stand_ins(stand_in_key).await?;
    let as_it_is_now = |folder: &Folder| {
        let same = find_again(folder, &old, &present, is_same_timeline).filter(|_| !is_made_anew);
        let stand_in = stand_ins.get(&folder.id.0);
        same.or_else(|| present.folders.iter().find(|it| Some(&it.id) == stand_in))
    };
    let homes = homes(&old, &present, as_it_is_now);
    let gone = find_gone((&mut then, &old), (&mut now, &present), &homes).await?;
    let (budget, mut refused) = (Budget::default(), Refused::default());
    for folder in those_with_mail_first(&old.folders, &gone) {
        let messages = Vec::from_iter(gone.iter().filter(|it| it.folder == folder.id));
        let name = match as_it_is_now(folder) {
            Some(renamed) => &renamed.name,
            None => {
                let uses = uses_of(folder, &old, &present, is_made_anew);
                match create_folder(&service, user, folder, uses, &old, &mut done.not_restored)
                    .await
                {
                    // It must not keep other folders' mail from coming back.
                    Err(OperationError::Refused(why))
                        if messages.is_empty() && !why.is_temporary() =>
                    {
                        (done.not_restored)
                            .push(format!("the empty folder {:?}: {why}", folder.name));
                        (done.folders_left_out).push((folder.name.clone(), why.to_string()));
                    }
                    Err(OperationError::Refused(why)) if spares_other_folders(&why) => {
                        let (name, count) = (&folder.name, messages.len());
                        done.not_restored.push(format!(
                            "the folder {name:?} and its messages, {count} in all: {why}"
                        ));
                        (done.folders_left_out).push((name.clone(), why.to_string()));
                        continue;
                    }
                    Ok(true) => {
                        let (gone, name) = ((stand_in_key, folder.id), folder.name.clone());
                        done.folders_created.push(name.clone());
                        (service.change(user, Change::NoteStandIn { gone, name })).await?;
                    }
                    existing => _ = existing?,
                }
                &folder.name
            }
        };
        let kind = format!("messages of {name:?}");
        for message in messages {
            let saved = put_back(&service, &budget, (user, name), &mut then, message).await?;
            if refused.is_saved(saved, &kind, &done)? {
                done.count(message);
            }
        }
    }
    // An account that has lived on has sent its redirects, and has its hidden mail unless that was to go.
    let has_broken_off = is_made_anew || !is_same_timeline;
    let mut held = Vec::new();
    for part in AccountPart::ALL {
        match part {
            // They are back by now.
            AccountPart::Settings | AccountPart::Folders => {}
            AccountPart::Namespace if is_made_anew => {
                let was = then.ask(Query::Namespace).await?;
                if revival == Revival::Taken
                    && was != now.ask(Query::Namespace).await?
                    && let Answer::Namespace(was) = was
                {
                    (done.not_restored).push(format!("its {was}; see `candor user namespace`"));
                }
            }
            AccountPart::SpecialUses if is_made_anew => {
                let names = now.folders().await?.0;
                (done.not_restored).extend(spare_from_expiry(&service, user, &old, &names).await?);
            }
            AccountPart::Outbox if has_broken_off => {
                for message in outbox::find_gone(&mut then, (&mut now, &present)).await? {
                    let saved =
                        put_back(&service, &budget, (user, INBOX), &mut then, &message).await?;
                    if refused.is_saved(saved, "messages of the outbox", &done)? {
                        done.count(&message);
                        done.unsent_redirects += 1;
                    }
                }
            }
            AccountPart::Subscriptions if is_made_anew => {
                let renamed = (old.folders.iter())
                    .filter(|it| as_it_is_now(it).is_some_and(|now| now.name != it.name));
                let subscribed = present.names.iter().filter(|it| it.is_subscribed);
                let settled = (renamed.map(|it| &it.name)).chain(subscribed.map(|it| &it.name));
                let settled = settled.cloned().collect();
                restore_subscriptions((&service, user), &old, settled, &mut done).await?;
            }
            AccountPart::Uidls => {
                let now = (&mut now, &present.shared);
                withheld::mark_again((&service, user), (&mut then, &old), now).await?;
                if is_made_anew && then.has_kept_uidls().await? {
                    let uidls = "the names that a former POP3 server gave to its messages. POP3 apps will fetch them again";
                    done.not_restored.push(uidls.to_owned());
                }
            }
            AccountPart::Scripts => {
                let readers = (&mut then, &mut now);
                restore_scripts((&service, user), readers, is_made_anew, &mut done).await?;
            }
            AccountPart::HiddenMail if has_broken_off => {
                let mut hidden = hidden::find_gone((&mut then, &old), (&mut now, &present)).await?;
                held.extend(hidden.extract_if(.., |it| it.is_kept_by_hold()));
                for gone in hidden {
                    let saved = gone.put_back(&service, &budget, user, &mut then).await?;
                    if refused.is_saved(saved, "hidden messages", &done)? && !gone.is_withdrawn() {
                        done.count(&gone.message);
                        done.unhidden += 1;
                    }
                }
            }
            AccountPart::HeldMail if has_broken_off => {
                if hidden::is_held(&mut now).await? {
                    for gone in &held {
                        let saved = gone.keep_again(&service, &budget, user, &mut then).await?;
                        refused.is_saved(saved, "messages that a legal hold had kept", &done)?;
                    }
                } else if order.domain.is_none() && hidden::is_held(&mut then).await? {
                    done.not_restored.push(format!(
                        "its legal hold, and the messages that it had kept, {} in all. To have them, run \
                         `candor hold place`, and then this again",
                        held.len()
                    ));
                }
            }
            // The account still has its own.
            AccountPart::Namespace
            | AccountPart::SpecialUses
            | AccountPart::Outbox
            | AccountPart::Subscriptions
            | AccountPart::HiddenMail
            | AccountPart::HeldMail => {}
        }
    }
    done.not_restored.extend(refused.into_words());
    Ok(done)
}

/// But for the `settled` names, and those of the folders that this run has made or left out.
async fn restore_subscriptions(
    (service, user): (&Fenced, &Address),
    old: &Inventory,
    mut settled: BTreeSet<String>,
    done: &mut UserRestored,
) -> Result<(), OperationError> {
    let left_out = done.folders_left_out.iter().map(|it| &it.0);
    settled.extend(done.folders_created.iter().chain(left_out).cloned());
    for listed in &old.names {
        if !listed.is_subscribed || settled.contains(&listed.name) {
            continue;
        }
        let name = listed.name.clone();
        match service.change(user, Change::Subscribe { name }).await {
            Err(why @ Refusal::OverLimit(_)) => {
                (done.not_restored).push(format!("the subscription to {:?}: {why}", listed.name));
            }
            other => _ = other?,
        }
    }
    Ok(())
}

async fn restore_scripts(
    (service, user): (&Fenced, &Address),
    (then, now): (&mut Reader<'_>, &mut Reader<'_>),
    is_made_anew: bool,
    done: &mut UserRestored,
) -> Result<(), OperationError> {
    let (mut names, present) = (then.scripts().await?.names, now.scripts().await?.names);
    names.retain(|it| !present.contains(it));
    for name in names {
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
        match service.change(user, Change::EditScripts(put)).await? {
            Answer::Script(Ok(_)) => done.scripts_put_back.push(name),
            _ => {
                (done.not_restored).push(format!("the Sieve script {name:?}, for want of room"));
                done.scripts_left_out.push(name);
            }
        }
    }
    Ok(())
}

/// The outer error is for reading the message, and the inner one for saving it.
async fn put_back(
    service: &Fenced,
    budget: &Budget,
    (user, folder): (&Address, &str),
    then: &mut Reader<'_>,
    message: &Message,
) -> Result<Result<(), Refusal>, OperationError> {
    let target = Target {
        may_be_redirected: false,
        shares_with: None,
        account: user.clone(),
        incarnation: None,
        folder: folder.to_owned(),
        prefix: Bytes::new(),
        flags: then.flags(message).await?,
        date: message.date,
        watch: None,
    };
    let mut intake = Intake::new(service.clone(), budget.clone(), vec![target]);
    let mut offset = 0;
    while offset < message.bytes {
        let piece = match intake.wait_for(then.piece(message, offset)).await {
            // It must not keep the other mail out.
            Err(OperationError::Refused(lost @ Refusal::ObjectLost)) => return Ok(Err(lost)),
            piece => piece?,
        };
        intake.write(&piece).await;
        offset += piece.len() as u64;
    }
    Ok(intake.finish().await.pop().transpose().map(drop))
}

pub fn parse_time(text: &str) -> Result<UnixMs, String> {
    let time = text.parse::<jiff::Timestamp>().ok();
    let ms = time.and_then(|time| u64::try_from(time.as_millisecond()).ok());
    (ms.map(UnixMs)).ok_or_else(|| "expected a time such as 2027-01-05T09:30:00Z".to_owned())
}
