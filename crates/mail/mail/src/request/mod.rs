//! Answers each request, as a job over pages.

mod add_each;
pub(crate) mod receipts;
pub(crate) mod replies;
mod store_each;

use candor_store::{Epoch, PageId, ReadPages, WritePages};
use candor_tree::Progress;

use crate::account::mailbox::Mailbox;
use crate::account::{accounts, directory, doubt, former, graveyard, scripts, stamping};
use crate::folder::marks::Mark;
use crate::folder::{conversion, marks};
use crate::job::{Result, Stop, Stride, Time, meter};
use crate::message::{fetch, uploads};
use crate::quarantine::{giving_up, ledger};
use crate::schema::{
    Advance, BUSY_RECEIPTS_LEVEL, Batch, Edit, Header, Plan, Receipt, Task, level,
};
use crate::{Address, Answer, Call, Change, Query, Refusal, Reply, Request, UidSet};
use crate::{SlotReport, handover, long_change, outbox, transfer};
use replies::{repeat, reply};

pub(crate) fn query(
    pages: &mut dyn ReadPages,
    request: &Request,
    query: &Query,
    timeline: Epoch,
    skips: u64,
    is_quarantined: bool,
) -> Result<Reply> {
    directory::check_timeline(pages, request, timeline)?;
    let listing = directory::check_incarnation(pages, request, timeline)?;
    let address = &request.account;
    let mut opened = None;
    let salvaging = match query {
        Query::Salvage(it) => Some(it.clone().plain()),
        _ => None,
    };
    let mut open = |pages: &mut dyn ReadPages| match salvaging {
        Some(_) => Mailbox::open_for_salvage(pages, address, is_quarantined),
        None => Mailbox::open_beside(pages, address, listing.as_ref())
            .inspect(|&mailbox| opened = Some(mailbox)),
    };
    let answer = match salvaging.as_ref().unwrap_or(query) {
        Query::Salvage(_) => unreachable!("it has been unwrapped"),
        Query::Account => {
            let listing = directory::require(pages, address)?;
            let incarnation = listing.incarnation(timeline);
            Answer::Account(listing.account, incarnation)
        }
        Query::FirstIncarnation => {
            let listing = directory::require(pages, address)?;
            let incarnation = listing.first_incarnation();
            Answer::Account(listing.account, incarnation)
        }
        Query::Access => {
            let listing = directory::require(pages, address)?;
            let incarnation = listing.incarnation(timeline);
            Answer::Access(listing.account, listing.access, incarnation)
        }
        Query::Namespace => Answer::Namespace(directory::require(pages, address)?.namespace),
        &Query::Hidden { after } => Answer::Hidden(open(pages)?.list_hidden(pages, after)?),
        &Query::HiddenContent { id, offset } => {
            Answer::Content(open(pages)?.hidden_content(pages, id, offset)?)
        }
        Query::Quota => Answer::Quota(accounts::quota(pages, address)?),
        Query::Recipient => {
            let recipient = scripts::recipient(pages, address);
            doubt::unless_in_doubt(pages, timeline, recipient)?
        }
        Query::AccountsConfirmed => match doubt::are_confirmed(pages, timeline)? {
            true => Answer::Done,
            false => return Err(Refusal::AccountsInDoubt.into()),
        },
        &Query::StandIns { timeline } => Answer::StandIns(open(pages)?.stand_ins(pages, timeline)?),
        &Query::Seen { id, unix_seconds } => {
            Answer::Seen(open(pages)?.has_seen(pages, id, unix_seconds)?)
        }
        &Query::Uidls { part } => Answer::Uidls(open(pages)?.uidls(pages, part)?),
        Query::Scripts => Answer::Scripts(open(pages)?.scripts(pages)?),
        Query::Script { name } => {
            let source = open(pages)?.script(pages, name)?;
            Answer::Script(source.ok_or(crate::ScriptRefusal::NoSuchScript))
        }
        Query::Accounts { after } => Answer::Accounts(directory::list(pages, after.as_ref())?),
        Query::DueRedirects {
            unix_seconds,
            after,
        } => Answer::DueRedirects(outbox::schedule::list(
            pages,
            *unix_seconds,
            after.as_ref(),
        )?),
        &Query::Outbox { only } => Answer::Redirects(open(pages)?.outbox(pages, only, timeline)?),
        &Query::OutboxContent { id, offset } => {
            Answer::Content(open(pages)?.outbox_content(pages, id, offset)?)
        }
        Query::Quarantined => Answer::Quarantined(is_quarantined),
        Query::Slots => {
            Answer::Slots(SlotReport::new(handover::table::read(pages)?, timeline, skips).into())
        }
        Query::Export(_) => return Err(Stop::invalid("only a running database exports")),
        Query::Level => Answer::Level(level::of(pages)?),
        Query::Converting => Answer::Converting(conversion::under_way(pages)?.is_some()),
        Query::Nothing => open(pages).map(|_| Answer::Done)?,
        Query::LastLogin => open(pages)?.last_login(),
        Query::Usage => {
            let Header {
                messages, bytes, ..
            } = Mailbox::open_with(pages, address, listing.as_ref())?.header;
            Answer::Usage { messages, bytes }
        }
        &Query::Names {
            with_subscriptions,
            even_if_many,
        } => match open(pages)? {
            mailbox if !even_if_many && mailbox.has_many_names() => Answer::ManyNames,
            mailbox => Answer::Names(mailbox.list_names(pages, with_subscriptions)?),
        },
        Query::Subscribed => open(pages)?.list_subscribed(pages)?,
        Query::Folders { names } => Answer::Folders(open(pages)?.describe_folders(pages, names)?),
        Query::Folder { name } => Answer::Folder(open(pages)?.describe_folder(pages, name)?),
        Query::Open { name } | Query::Select { name } => {
            Answer::Opened(open(pages)?.open_folder(pages, name, skips)?)
        }
        &Query::Expunges { folder, after } => {
            let mailbox = open(pages)?;
            let folder = mailbox.folder(pages, folder)?;
            Answer::Expunges(mailbox.recorded_expunges(pages, &folder, after)?)
        }
        Query::Origins { names } => Answer::Origins(
            open(pages)?
                .with_closed_folders()
                .origins(pages, names, skips)?,
        ),
        &Query::Inventory { folder, from } => {
            let (mailbox, mut uids) = (open(pages)?.with_closed_folders(), UidSet::new());
            uids.insert_range(from.0..mailbox.folder(pages, folder)?.uid_next.0);
            mailbox.messages(pages, folder, &uids, fetch::Wanted::default())?
        }
        Query::Summaries {
            folder,
            kind,
            uids,
            part,
        } => {
            let mut summaries = open(pages)?.summaries(pages, *folder, kind, uids, part)?;
            summaries.filling.take_if(|_| is_quarantined);
            Answer::Summaries(summaries)
        }
        Query::Matching { folder, uids, test } => {
            let mailbox = open(pages)?;
            let folder = mailbox.folder(pages, *folder)?;
            let (uids, next) = mailbox.matching(pages, &folder, uids, &|flags, modseq| {
                test.holds(flags, modseq)
            })?;
            Answer::Matching { uids, next }
        }
        Query::SaveDates { folder, uids } => open(pages)?.save_dates(pages, *folder, uids)?,
        Query::Marked { folder } => {
            let mailbox = open(pages)?;
            let folder = mailbox.folder(pages, *folder)?;
            Answer::Marked {
                unseen: mailbox.marked(pages, &folder, Mark::Unseen, marks::ALL)?,
                deleted: mailbox.marked(pages, &folder, Mark::Deleted, marks::ALL)?,
            }
        }
        &Query::Messages {
            folder,
            ref uids,
            changed_since,
            with_structure,
            content_bytes,
        } => {
            let wanted = fetch::Wanted {
                changed_since,
                with_structure,
                content_bytes,
            };
            open(pages)?.messages(pages, folder, uids, wanted)?
        }
        &Query::Content {
            folder,
            uid,
            offset,
            length,
        } => Answer::Content(open(pages)?.content(pages, folder, uid, offset, length)?),
    };
    reply(pages, request, opened, timeline, answer)
}

/// Applies the change, or repeats its first answer. `None` means that a long change has only been
/// begun: call again, and get `Unfinished`, or in the end its answer. A quarantined mailbox only
/// repeats answers, lets its access be changed, and sends its redirects.
pub(crate) fn change(
    pages: &mut dyn WritePages,
    call: &Call,
    change: &Change,
    now: Time,
    stride: Stride,
    is_quarantined: bool,
) -> Result<Option<Reply>> {
    directory::check_timeline(pages, &call.request, now.timeline)?;
    let answer = match receipts::find(pages, call.id)? {
        Some(Receipt::Answered(effect)) => {
            return repeat(pages, &call.request, now.timeline, effect.into()).map(Some);
        }
        Some(Receipt::FolderTaken) => {
            let answer = transfer::taken_folder(pages, &call.request.account, change)?;
            return repeat(pages, &call.request, now.timeline, answer).map(Some);
        }
        Some(Receipt::Refused(reason)) => return Err(Refusal::from(reason).into()),
        Some(Receipt::Begun) => {
            Mailbox::open(pages, &call.request.account)?;
            // The account may have been deleted under the change, and made again.
            directory::check_incarnation(pages, &call.request, now.timeline)?;
            return Err(Stop::broken("a long change has ended with no answer"));
        }
        // New accounts have nothing to do with the address that brought them here.
        None if is_quarantined
            && !change.controls_access()
            && !matches!(change, Change::CreateAccounts(_))
            && !outbox::sends_queued(pages, &call.request.account, change)? =>
        {
            return Err(Refusal::Unavailable.into());
        }
        None => {
            stamping::begin(pages, now.cluster_level.unwrap_or(0))?;
            conversion::begin(pages, now.cluster_level.unwrap_or(0))?;
            level::enter(pages, now.cluster_level)?;
            let Some(answer) = apply(pages, call, change, now, stride, is_quarantined)? else {
                receipts::leave(pages, call.id, &Receipt::Begun)?;
                return Ok(None);
            };
            if !change.is_about_upload() {
                receipts::leave(pages, call.id, &Receipt::of_answer(answer.clone())?)?;
            }
            answer
        }
    };
    reply(pages, &call.request, None, now.timeline, answer).map(Some)
}

/// Whether [`change`] would apply the call now, rather than repeat an answer or wait for a long change.
pub(crate) fn would_apply(pages: &mut dyn ReadPages, call: &Call) -> Result<bool> {
    if receipts::find(pages, call.id)?.is_some() {
        return Ok(false);
    }
    if call.request.operation.controls_access() {
        return Ok(true);
    }
    match Mailbox::find(pages, &call.request.account)? {
        Some(mailbox) if mailbox.header.has_long_change => match &call.request.operation {
            crate::Operation::Change(it) => {
                Mailbox::open_for(pages, mailbox.address, None, it).map(|_| true)
            }
            crate::Operation::Query(_) => Err(Stop::Unfinished),
        },
        _ => Ok(true),
    }
}

/// Whether the mailbox's long change is this call's own.
pub(crate) fn has_begun(pages: &mut dyn ReadPages, call: &Call) -> Result<bool> {
    match receipts::find(pages, call.id) {
        Err(Stop::Refused(_)) => Ok(false),
        found => Ok(matches!(found?, Some(Receipt::Begun))),
    }
}

/// Leaves a receipt for a change that was refused, so that no other copy of the call succeeds.
pub(crate) fn refuse(pages: &mut dyn WritePages, call: &Call, refusal: &Refusal) -> Result<()> {
    match receipts::find(pages, call.id)? {
        Some(_) => Ok(()),
        None if *refusal == Refusal::Busy && !level::allows(pages, BUSY_RECEIPTS_LEVEL)? => {
            Err(Refusal::Unavailable.into())
        }
        None => receipts::leave(pages, call.id, &Receipt::of_refusal(refusal.clone())?),
    }
}

/// Takes the account's long change, if it has one, one bounded step further.
pub(crate) fn resume(
    pages: &mut dyn WritePages,
    address: &Address,
    stride: Stride,
) -> Result<Progress> {
    match Mailbox::find(pages, address)? {
        Some(mailbox) if mailbox.header.has_long_change => {
            level::enter(pages, None)?;
            long_change::resume(pages, mailbox, stride)
        }
        _ => Ok(Progress::Done),
    }
}

/// Frees some of the space of expunged mail, deleted accounts and forgotten uploads. It leaves
/// alone the trees whose root `is_fenced`. A schedule of redirects that lost a page comes first.
pub(crate) fn tidy(
    pages: &mut dyn WritePages,
    now: Time,
    is_fenced: &dyn Fn(PageId) -> bool,
) -> Result<Progress> {
    if outbox::schedule::rebuild(pages, is_fenced)? == Progress::More
        || stamping::step(pages, now)? == Progress::More
    {
        return Ok(Progress::More);
    }
    let pages: &mut dyn WritePages = &mut ledger::Fenced { pages, is_fenced };
    let pages = &mut meter::Meter::new(pages);
    match uploads::reclaim(pages, now)? {
        Progress::More => Ok(Progress::More),
        Progress::Done => match graveyard::clear(pages)? {
            Progress::More => Ok(Progress::More),
            Progress::Done => transfer::expiry::expire(pages, now),
        },
    }
}

fn apply(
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
            matches!(step, crate::Step::PutBack { .. } | crate::Step::Unhide(_))
        }
        _ => true,
    };
    let saving_unix_seconds = crate::message::append::saving_unix_seconds(pages, now)?;
    // It serves one opening. An account's first change gives it a tree, and so another listing.
    let fresh_listing = std::cell::Cell::new(listing.as_ref());
    let open = |pages: &mut dyn WritePages| {
        Mailbox::open_for(pages, address, fresh_listing.take(), change).map(|mut mailbox| {
            mailbox.saving_unix_seconds = saving_unix_seconds;
            mailbox.skips = u64::from(heeds_skips) * mailbox.arrival.skips(now.skips);
            mailbox
        })
    };
    let begin = |pages: &mut dyn WritePages, mailbox, task| {
        crate::summaries::forget_before(pages, address, &task)?;
        long_change::begin(pages, mailbox, call.id, task, stride)
    };
    match change {
        Change::CreateAccounts(new) => {
            let created = accounts::create(pages, new, now)?;
            return Ok(Some(Answer::Created(created)));
        }
        &Change::RaiseLevel { to } => {
            stamping::begin(pages, to)?;
            conversion::begin(pages, to)?;
            level::raise(pages, to)?;
        }
        Change::Handover(timeline, step) => handover::take(pages, *timeline, step, now)?,
        Change::ConfirmAccounts => doubt::confirm(pages, now)?,
        Change::GiveUpAccounts { page, from } => giving_up::accounts(pages, *page, from, now)?,
        Change::SetPassword { hash } => accounts::set_password(pages, address, hash)?,
        Change::Rehash { from, to } => accounts::rehash(pages, address, from, to)?,
        Change::EditAccess(edit) => accounts::edit_access(pages, address, edit)?,
        Change::SetQuota { bytes } => accounts::set_quota(pages, address, *bytes)?,
        Change::DeleteAccount => accounts::delete(pages, address, now, is_quarantined)?,
        Change::ReviveAccount { was, locked } => {
            let revival = former::revive(pages, address, (*was, locked), now)?;
            return Ok(Some(Answer::Revival(revival)));
        }
        Change::CreateFolder { name, uses } => open(pages)?.create_folder(pages, name, *uses)?,
        Change::DeleteFolder { name } => {
            let mut mailbox = open(pages)?;
            let task = mailbox.begin_removal(pages, name)?;
            return begin(pages, mailbox, task);
        }
        Change::RenameFolder { from, to } => {
            let mut mailbox = open(pages)?;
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
        Change::File {
            filings,
            redirects,
            message,
        } => {
            let filed = open(pages)?.file(pages, filings, redirects, message, now.timeline);
            return filed.map(Some);
        }
        Change::EditOutbox { id, step } => {
            let mailbox = directory::find(pages, address)?.map(|_| open(pages));
            outbox::edit(pages, address, mailbox.transpose()?, *id, step)?
        }
        &Change::GiveUpRedirect { id } => open(pages)?.unqueue(pages, id)?,
        Change::EditScripts(edit) => {
            return open(pages)?.edit_scripts(pages, address, edit).map(Some);
        }
        &Change::NoteSeen {
            id,
            unix_seconds,
            kept_seconds,
        } => open(pages)?.note_seen(pages, id, unix_seconds, kept_seconds)?,
        Change::KeepUidls { part, uidls } => open(pages)?.keep_uidls(pages, *part, uidls)?,
        &Change::NoteSending { id, step } => {
            return open(pages)?.note_sending(pages, id, step).map(Some);
        }
        Change::AppendBatch { folder, batch } => {
            let mut mailbox = open(pages)?;
            let (batch, bytes) = Batch::claim(pages, &mut mailbox, folder, batch, now)?;
            long_change::put_off(
                pages,
                mailbox,
                call.id,
                Task::Append(batch),
                Advance::admitted(bytes),
            )?;
            return Ok(None);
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
            return begin(pages, mailbox, Task::Messages(plan));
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
        Change::Copy {
            folder,
            uids,
            to,
            remove,
        } => {
            let mailbox = open(pages)?;
            let plan = Plan::copy(pages, &mailbox, *folder, uids, to, *remove)?;
            return begin(pages, mailbox, Task::Messages(plan));
        }
        Change::Expunge { folder, uids } => {
            let mailbox = open(pages)?;
            let plan = Plan::expunge(pages, &mailbox, *folder, uids.as_ref())?;
            return begin(pages, mailbox, Task::Messages(plan));
        }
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
