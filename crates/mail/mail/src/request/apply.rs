//! Makes each change, once its receipt has shown that it is new.

use candor_store::WritePages;

use super::{add_each, raising, store_each};
use crate::account::mailbox::Mailbox;
use crate::account::{accounts, aliases, directory, doubt, former, timeline};
use crate::job::{Result, Stride, Time};
use crate::message::{cooling, uploads};
use crate::quarantine::giving_up;
use crate::retention::legal_hold;
use crate::schema::{Advance, Batch, Edit, Plan, Task};
use crate::{Answer, Call, Change, RetentionChange, handover, long_change, outbox, transfer};

pub(super) fn apply(
    pages: &mut dyn WritePages,
    call: &Call,
    change: &Change,
    now: Time,
    stride: Stride,
    is_quarantined: bool,
) -> Result<Option<Answer>> {
    let listing = directory::check_incarnation(pages, &call.request, now.timeline)?;
    let address = &call.request.account;
    // A transfer brings its source's numbers. What a restore puts back gets new ones.
    let heeds_skips = match change {
        Change::Transfer { step, .. } => {
            matches!(
                step,
                crate::Step::PutBack { .. }
                    | crate::Step::PutBackAndNote { .. }
                    | crate::Step::Unhide(_)
            )
        }
        _ => true,
    };
    // It serves one opening. An account's first change gives it a tree, and so another listing.
    let fresh_listing = std::cell::Cell::new(listing.as_ref());
    let open = |pages: &mut dyn WritePages| {
        if crate::folder::floor::save_in_listing(pages, address, now.timeline)? {
            fresh_listing.take();
        }
        let mut mailbox = Mailbox::open_for(pages, address, fresh_listing.take(), change)?;
        mailbox.saving_unix_seconds = now.unix_seconds;
        mailbox.allowed_uid_ranges = now.allowed_uid_ranges;
        mailbox.id_salt = mailbox.arrival.skips(now.skips);
        mailbox.skips = u64::from(heeds_skips) * mailbox.arrival.skips(now.skips);
        let timeline = mailbox.arrival.timeline(now.timeline);
        mailbox
            .header
            .enter(timeline, mailbox.arrival.skips(now.skips));
        mailbox.invite_sweep(pages, change).map(|()| mailbox)
    };
    let begin_at = |pages: &mut dyn WritePages, mailbox, task, advance| {
        crate::summaries::forget_before(pages, address, &task)?;
        long_change::begin(pages, mailbox, call.id, (task, advance), stride)
    };
    let begin = |pages: &mut dyn WritePages, mailbox, task| {
        begin_at(pages, mailbox, task, Advance::default())
    };
    let expunge = |pages: &mut dyn WritePages, mailbox, plan| {
        let start = Mailbox::start_of_expunge(&mailbox, pages, &plan, now)?;
        begin_at(pages, mailbox, Task::Messages(plan), start)
    };
    // Its recipient may have been looked up before a forcing. An incarnation would show that.
    if call.request.incarnation.is_none()
        && matches!(change, Change::Append { .. } | Change::Deliver(_))
    {
        doubt::require_open(pages, now.timeline)?;
    }
    match change {
        Change::CreateAccounts(new) => {
            let created = accounts::create(pages, new, &[], now)?;
            return Ok(Some(Answer::Created(created)));
        }
        Change::CreateAccountsWith(new, folders) => {
            let created = accounts::create(pages, new, folders, now)?;
            return Ok(Some(Answer::Created(created)));
        }
        &Change::RaiseLevel { to } => raising::raise(pages, to)?,
        Change::Handover(timeline, step) => handover::take(pages, *timeline, step, now)?,
        Change::Timeline(meant, step) => timeline::take(pages, *meant, step, now.timeline)?,
        Change::Cold(change) => cooling::apply(pages, address, change, now.epoch)?,
        Change::Withdrawal(it) => return crate::withdrawal::apply(pages, &open, it).map(Some),
        Change::ConfirmAccounts => doubt::confirm(pages, now)?,
        &Change::OperatorsWord(word) => doubt::take(pages, address, word, now.timeline)?,
        Change::GiveUpAccounts { page, from } => giving_up::accounts(pages, *page, from, now)?,
        Change::SetPassword { hash } => accounts::set_password(pages, address, hash)?,
        Change::Rehash { from, to } => accounts::rehash(pages, address, from, to)?,
        Change::EditAccess(edit) => accounts::edit_access(pages, address, edit)?,
        Change::SetQuota { bytes } => accounts::set_quota(pages, address, *bytes)?,
        Change::DeleteAccount => {
            aliases::check_deletion(pages, &call.request)?;
            accounts::delete(pages, address, now, is_quarantined)?
        }
        Change::EditNames(edit) => {
            return aliases::edit(pages, address, edit, now).map(Some);
        }
        Change::ReviveAccount { was, locked } => {
            let revival = former::revive(pages, address, (*was, locked), now)?;
            return Ok(Some(Answer::Revival(revival)));
        }
        Change::ReviveAs {
            was,
            locked,
            name,
            namespace,
        } => {
            let revival = former::revive(pages, address, (*was, locked), now)?;
            if matches!(revival, crate::Revival::Made | crate::Revival::MadeLocked) {
                let mut listing = directory::require(pages, address)?;
                listing.naming.has_aliases |= name.is_some();
                (listing.naming.name, listing.namespace) = (name.clone(), namespace.clone());
                directory::put(pages, address, &listing)?;
            }
            return Ok(Some(Answer::Revival(revival)));
        }
        Change::CreateFolder { name, uses } => {
            let named = open(pages)?.create_folder(pages, name, *uses)?;
            return Ok(Some(Answer::FolderCreated(named.id, named.id_salt)));
        }
        Change::DeleteFolder { name } => {
            let mut mailbox = open(pages)?;
            mailbox.store_default_folders(pages)?;
            let start = mailbox.start_of_removal(pages, name, now)?;
            let task = mailbox.begin_removal(pages, name)?;
            return begin_at(pages, mailbox, task, start);
        }
        Change::RenameFolder { from, to } => {
            let mut mailbox = open(pages)?;
            mailbox.store_default_folders(pages)?;
            let task = mailbox.begin_renaming(pages, from, to)?;
            return begin(pages, mailbox, task);
        }
        Change::Subscribe { name } => open(pages)?.set_subscribed(pages, name, true)?,
        Change::NoteLogin { unix_day } => open(pages)?.note_login(pages, *unix_day)?,
        Change::NoteStandIn { gone, name } => open(pages)?.note_stand_in(pages, *gone, name)?,
        Change::Unsubscribe { name } => open(pages)?.set_subscribed(pages, name, false)?,
        Change::Upload {
            upload,
            offset,
            piece,
            mail_bytes,
        } => uploads::add_piece(pages, address, *upload, *offset, piece, *mail_bytes, now)?,
        Change::RenewUpload { upload } => uploads::renew(pages, address, *upload, now)?,
        Change::AbandonUpload { upload } => uploads::abandon(pages, address, *upload)?,
        Change::Append { folder, message } => {
            return open(pages)?.append(pages, folder, message).map(Some);
        }
        Change::AppendIfPlain { message } => {
            crate::account::scripts::require_plain_recipient(pages, address, now.timeline)?;
            return open(pages)?.append(pages, crate::INBOX, message).map(Some);
        }
        Change::File {
            filings,
            redirects,
            message,
        } => {
            let redirects = Vec::from_iter(redirects.iter().map(outbox::Outgoing::put_off));
            let uids = open(pages)?.file(pages, filings, &redirects, message, now.timeline)?;
            return Ok(Some(Answer::Filed(uids)));
        }
        Change::DeliverAtLevelSix(_) => return Err(crate::Refusal::Unavailable.into()),
        Change::Deliver(delivery) => {
            let delivered = open(pages)?.deliver(pages, delivery, now)?;
            return Ok(Some(Answer::Delivered(delivered)));
        }
        Change::EditOutbox { id, step } => {
            let mailbox = directory::find(pages, address)?.map(|_| open(pages));
            outbox::edit(pages, address, mailbox.transpose()?, *id, step)?
        }
        &Change::GiveUpRedirect { id } => open(pages)?.unqueue(pages, id)?,
        Change::EditScripts(edit) => {
            return open(pages)?
                .edit_scripts(pages, address, edit, now.timeline)
                .map(Some);
        }
        &Change::NoteSeen {
            id,
            unix_seconds,
            kept_seconds,
        } => open(pages)?.note_seen(pages, id, unix_seconds, kept_seconds)?,
        Change::EditKnownScripts { edit, known } => {
            let mailbox = open(pages)?;
            mailbox.require_script_edits(pages, *known)?;
            return mailbox
                .edit_scripts(pages, address, edit, now.timeline)
                .map(Some);
        }
        Change::KeepUidls { part, uidls } => open(pages)?.keep_uidls(pages, *part, uidls)?,
        &Change::NoteSending { id, step } => {
            return open(pages)?.note_sending(pages, id, step).map(Some);
        }
        Change::AppendBatch { folder, batch } => {
            let mailbox = open(pages)?;
            return Batch::begin(pages, mailbox, (folder, batch), call.id, (now, stride));
        }
        Change::Store {
            folder,
            uids,
            edit,
            flags,
            unchanged_since,
        } => {
            let mailbox = open(pages)?;
            let edit = Edit::new(*edit, flags)?;
            let plan = Plan::store(pages, &mailbox, *folder, uids, edit, *unchanged_since)?;
            let mut start = Advance::default();
            if let (Some(_), Some(watch)) = (unchanged_since, call.request.watch) {
                start.conflicts = plan.missing_among(uids, watch.uid_next)?;
            }
            return begin_at(pages, mailbox, Task::Messages(plan), start);
        }
        Change::AppendEach { folder, messages } => {
            return add_each::append(pages, &open, folder, messages).map(Some);
        }
        Change::CopyEach {
            folder,
            sets,
            to,
            remove,
        } => {
            return add_each::copy(pages, &open, (*folder, sets), to, *remove, stride).map(Some);
        }
        Change::StoreEach { folder, changes } => {
            let mailbox = open(pages)?;
            return store_each::apply(pages, mailbox, *folder, changes, stride).map(Some);
        }
        Change::StoreKnown {
            folder,
            changes,
            known,
        } => {
            let mailbox = open(pages)?;
            if store_each::changes_only_known(pages, &mailbox, *folder, changes, *known)? {
                let [only] = &changes[..] else {
                    return store_each::apply(pages, mailbox, *folder, changes, stride).map(Some);
                };
                let edit = Edit::new(only.edit, &only.flags)?;
                let plan = Plan::store(pages, &mailbox, *folder, &only.uids, edit, None)?;
                return begin(pages, mailbox, Task::Messages(plan));
            }
        }
        Change::Copy {
            folder,
            uids,
            to,
            remove,
        }
        | Change::CopyAll {
            folder,
            uids,
            to,
            remove,
        } => {
            let mailbox = open(pages)?;
            let plan = Plan::copy(pages, &mailbox, *folder, uids, to, *remove)?;
            if matches!(change, Change::CopyAll { .. }) && plan.uids.len() < uids.len() {
                return Err(crate::Refusal::NoSuchMessage.into());
            }
            return begin(pages, mailbox, Task::Messages(plan));
        }
        Change::Expunge { folder, uids } => {
            let mailbox = open(pages)?;
            let plan = Plan::expunge(pages, &mailbox, *folder, uids.as_ref())?;
            return expunge(pages, mailbox, plan);
        }
        Change::ExpungeKnown {
            folder,
            uids,
            known,
        } => {
            let mailbox = open(pages)?;
            let plan = Plan::expunge(pages, &mailbox, *folder, uids.as_ref())?;
            if plan.is_unchanged_since(pages, &mailbox, *known)? {
                return expunge(pages, mailbox, plan);
            }
        }
        Change::Remove { folder, uids } => {
            let mailbox = open(pages)?;
            let plan = Plan::remove(pages, &mailbox, *folder, uids)?;
            return expunge(pages, mailbox, plan);
        }
        Change::Retention(change) => match change {
            RetentionChange::PlaceHold => legal_hold::place(pages, address, now)?,
            RetentionChange::ReleaseHold => legal_hold::release(pages, address, now)?,
            RetentionChange::KeepAgain { folder, message } => {
                return open(pages)?.keep_again(pages, folder, message).map(Some);
            }
            RetentionChange::NoteArrivals(sweep) => {
                open(pages)?.note_arrivals(pages, *sweep, now)?
            }
            RetentionChange::Expire { folder, sweep } => {
                let mailbox = open(pages)?;
                let (folder, uids) = mailbox.expired(pages, folder, *sweep, now)?;
                if !uids.is_empty() {
                    mailbox.note_expiry(pages, folder.id)?;
                }
                return expunge(pages, mailbox, Plan::expunge_present(&folder, uids)?);
            }
            RetentionChange::CountTimeServed => transfer::expiry::save_served_seconds(pages, now)?,
        },
        Change::GiveUp { folder, uid } => {
            let mailbox = open(pages)?;
            let plan = Plan::give_up(pages, &mailbox, folder, *uid)?;
            // One message takes one step, so `Losses` sees it gone.
            return begin(pages, mailbox, Task::Messages(plan));
        }
        &Change::GiveUpHidden(id) => {
            if let Some(tree) = open(pages)?.tree {
                transfer::hidden::destroy(pages, tree, id)?;
            }
        }
        Change::SetNamespace(namespace) => accounts::set_namespace(pages, address, namespace)?,
        Change::SetUses { name, uses } => open(pages)?.set_uses(pages, name, *uses)?,
        Change::SaveSummary {
            folder,
            filling,
            kind,
            summary,
        } => open(pages)?.save_summary(pages, (*folder, *filling), kind, summary)?,
        Change::Transfer { transfer, step } => {
            crate::summaries::discard(pages, address)?;
            let mut mailbox = open(pages)?.with_closed_folders();
            let transfer = transfer::Transfer {
                mailbox: &mut mailbox,
                address,
                id: *transfer,
                now,
            };
            return match transfer.take(pages, step)? {
                transfer::Outcome::Answered(answer) => Ok(Some(*answer)),
                transfer::Outcome::Begun(task) => begin(pages, mailbox, *task),
            };
        }
    }
    Ok(Some(Answer::Done))
}
