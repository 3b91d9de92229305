//! Answers each query.

use candor_store::{Epoch, ReadPages};

use super::replies::reply;
use crate::account::mailbox::Mailbox;
use crate::account::{accounts, aliases, directory, doubt, name_changes, scripts};
use crate::folder::marks::Mark;
use crate::folder::{conversion, marks};
use crate::job::{Result, Stop};
use crate::message::{cooling, fetch};
use crate::schema::{Header, level};
use crate::{Answer, Query, Refusal, Reply, Request, SlotReport, UidSet, handover, outbox};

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
    let mut open = |pages: &mut dyn ReadPages| {
        let mailbox = match salvaging {
            Some(_) => Mailbox::open_for_salvage(pages, address, is_quarantined)?,
            None if is_of_scripts(request, query) => {
                return Mailbox::open_for_delivery(pages, address, listing.as_ref());
            }
            None => *opened.insert(Mailbox::open_beside(pages, address, listing.as_ref())?),
        };
        mailbox.heeding_floor(pages, timeline)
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
            open(pages)?.hidden_content(pages, id, offset)?.into()
        }
        Query::Retention(it) => Answer::Retention(crate::retention::query(pages, address, it)?),
        Query::Quota => Answer::Quota(accounts::quota(pages, address)?),
        &Query::LastQuota(was) => {
            Answer::Quota(crate::account::former::last_quota(pages, address, was)?)
        }
        &Query::Fits { bytes } => {
            let fits = accounts::fits(pages, address, bytes).map(Answer::Fits);
            doubt::unless_in_doubt(pages, timeline, fits)?
        }
        Query::Recipient => {
            let recipient = scripts::recipient(pages, address, None, timeline);
            doubt::unless_in_doubt(pages, timeline, recipient)?
        }
        &Query::RecipientOfAlias(id) => {
            doubt::require_open(pages, timeline)?;
            scripts::recipient(pages, address, Some(id), timeline)?
        }
        Query::AccountsOpen => doubt::require_open(pages, timeline).map(|()| Answer::Done)?,
        Query::Restraint => {
            let listing = directory::require(pages, address)?;
            Answer::Restraint(listing.are_scripts_restrained(pages, timeline)?)
        }
        &Query::Profile(id) => aliases::profile(pages, address, id, timeline)?,
        Query::ShownValidities => {
            Answer::ShownValidities(name_changes::shown(pages, address, timeline)?)
        }
        Query::ValiditySurvey { after } => Answer::ValiditySurvey(
            crate::account::validity_survey::take(pages, after.as_ref(), timeline)?,
        ),
        &Query::Timeline { piece } => {
            Answer::Timeline(crate::account::timeline::report(pages, timeline, piece)?)
        }
        Query::AccountsConfirmed => match doubt::are_confirmed(pages, timeline)? {
            true => Answer::Done,
            false => return Err(Refusal::AccountsInDoubt.into()),
        },
        &Query::StandIns { timeline } => Answer::StandIns(open(pages)?.stand_ins(pages, timeline)?),
        &Query::Seen { id, unix_seconds } => {
            let mailbox = Mailbox::open_for_delivery(pages, address, listing.as_ref())?;
            Answer::Seen(mailbox.has_seen(pages, id, unix_seconds)?)
        }
        &Query::Uidls { part } => Answer::Uidls(open(pages)?.uidls(pages, part)?),
        Query::Scripts => Answer::Scripts(open(pages)?.scripts(pages)?),
        Query::ScriptEdits => Answer::ScriptEdits(open(pages)?.header.script_edits),
        Query::RunningScript => {
            let listing = directory::require(pages, address)?;
            Answer::RunningScript {
                source: scripts::running(pages, address, &listing)?,
                outbox_stops: listing.outbox_stops,
            }
        }
        Query::Script { name } => {
            let source = open(pages)?.script(pages, name)?;
            Answer::Script(source.ok_or(crate::ScriptRefusal::NoSuchScript))
        }
        Query::Accounts { after } => {
            Answer::Accounts(directory::list_taken(pages, after.as_ref())?)
        }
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
            open(pages)?.outbox_content(pages, id, offset)?.into()
        }
        Query::Quarantined => Answer::Quarantined(is_quarantined),
        Query::Slots => {
            Answer::Slots(SlotReport::new(handover::table::read(pages)?, timeline, skips).into())
        }
        Query::Export(_) => return Err(Stop::invalid("only a running database exports")),
        Query::MissingCommits(_) => {
            return Err(Stop::invalid("only a running database knows its log"));
        }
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
        Query::NamesStarting {
            start,
            with_subscriptions,
        } => open(pages)?.list_starting(pages, start, *with_subscriptions)?,
        Query::Subscribed => open(pages)?.list_subscribed(pages)?,
        Query::Folders { names } => Answer::Folders(open(pages)?.describe_folders(pages, names)?),
        Query::HasFolder { name } => {
            let mailbox = Mailbox::open_for_delivery(pages, address, listing.as_ref())?;
            let named = mailbox.named(pages, &crate::canonical_name(name))?;
            named.map(|_| Answer::Done).ok_or(Refusal::NoSuchFolder)?
        }
        Query::Folder { name } => Answer::Folder(open(pages)?.describe_folder(pages, name)?),
        Query::Open { name } | Query::Select { name } => {
            Answer::Opened(open(pages)?.open_folder(pages, name, skips)?)
        }
        Query::FoldersWithSalts { names } => {
            let mailbox = open(pages)?;
            let folders = mailbox.describe_folders(pages, names)?;
            let salts = folders.iter().map(|it| mailbox.salt_of(pages, it));
            let salts = salts.collect::<Result<_>>()?;
            Answer::FoldersWithSalts(folders, salts)
        }
        Query::OpenWithSalt { name, .. } => {
            let mailbox = open(pages)?;
            let opened = mailbox.open_folder(pages, name, skips)?;
            let salt = mailbox.salt_of(pages, &opened.folder)?;
            Answer::OpenedWithSalt(opened, salt)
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
        Query::EmailIds { folder, uids } => {
            open(pages)?.email_ids(pages, *folder, uids, timeline)?
        }
        &Query::UidHistory { folder } => {
            Answer::UidHistory(open(pages)?.uid_history(pages, folder, timeline)?)
        }
        Query::IdsGiven => Answer::IdsGiven(open(pages)?.header.ids_given()),
        Query::PastEvents(asked) => Answer::PastEvents(open(pages)?.noted_events(pages, asked)?),
        Query::StoredIds { folder, uids } => open(pages)?.stored_ids(pages, *folder, uids)?,
        Query::Sizes { folder, uids } => open(pages)?.sizes(pages, *folder, uids)?,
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
        } => (open(pages)?.content(pages, folder, uid, offset, length)?).into(),
        Query::Scan(scan) => {
            Answer::Scanned(crate::scan::answer(pages, scan, &mut Default::default())?.into())
        }
        Query::Withdrawal(it) => crate::withdrawal::query(pages, address, it)?,
        Query::Cold(it) => cooling::query(pages, address, it)?,
    };
    reply(pages, request, opened, timeline, answer)
}

/// What running a script or sending its mail needs. That waits for no long change, not even a RENAME.
fn is_of_scripts(request: &Request, query: &Query) -> bool {
    match query {
        Query::Names {
            with_subscriptions: false,
            even_if_many: true,
        } => !request.incarnation.is_some_and(|it| it.is_of_login()),
        Query::Scripts
        | Query::Script { .. }
        | Query::ScriptEdits
        | Query::Outbox { .. }
        | Query::OutboxContent { .. } => true,
        _ => false,
    }
}
