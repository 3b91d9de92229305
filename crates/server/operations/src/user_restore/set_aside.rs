//! Puts back the mail that only a set-aside copy has.
//!
//! It only adds messages, their folders, and scripts. Like a restore from the archive it doubles
//! none, so it can be run again.

mod deleted;
mod open_copy;
mod parting;
mod past_events;
mod report;
mod settings;
mod undone;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{AccountPart, Address, Answer, Folder, INBOX, Query, Refusal};
use candor_protocol::intake::Budget;
use candor_replica::NodeId;
use candor_service::HostService;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::comparing::{displaced, find_gone_among, inventories, place};
use super::fenced::Fenced;
use super::folders::{
    create_folder, find_again, homes, newly_expiring, spares_other_folders, those_with_mail_first,
    uses_of,
};
use super::reader::{Message, Reader, unexpected};
use super::{ONE_AT_A_TIME, hidden, outbox, put_back};
use crate::OperationError;
use deleted::Verdict;
use parting::Parting;
use past_events::{folders_with_expiry, put_back_notes};
use undone::Sides;

pub(crate) use open_copy::OpenCopy;
pub use report::{AccountReport, PutBackReport};

const UNDECIDED: &str = "nothing tells whether the undecided messages were lost or deleted. \
    Give --with-undecided to put them back, or --without-undecided to give them up";

#[derive(Clone, Serialize, Deserialize)]
pub struct SetAsideCopy {
    pub node: NodeId,
    pub path: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct SetAsideCopies {
    pub copies: Vec<SetAsideCopy>,
    /// They may have more.
    pub silent: Vec<NodeId>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PutBack {
    pub copy: SetAsideCopy,
    /// Only this account. Without it, the next few after `after`.
    pub user: Option<Address>,
    pub after: Option<Address>,
    #[serde(default)]
    pub dry_run: bool,
    /// Also the messages that the database had too, and has lost or deleted since.
    #[serde(default)]
    pub with_deleted: bool,
    /// The operator vouches that an account which was added since is the same person's.
    #[serde(default)]
    pub same_owner: bool,
    /// Whether to put back the messages that may be lost or deleted. Without it they are a problem.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub with_undecided: Option<bool>,
}

pub async fn list(host: &Host, database: DatabaseId) -> SetAsideCopies {
    let ask = async |&node| {
        (
            node,
            host.set_aside().set_aside_copies(node, database).await,
        )
    };
    let mut found = SetAsideCopies::default();
    for (node, paths) in join_all(host.node().nodes().iter().map(ask)).await {
        found.silent.extend(paths.is_none().then_some(node));
        (found.copies).extend(
            paths
                .into_iter()
                .flatten()
                .map(|path| SetAsideCopy { node, path }),
        );
    }
    found
}

pub async fn run(
    cluster: &HostService,
    database: DatabaseId,
    order: PutBack,
) -> Result<PutBackReport, OperationError> {
    let _turn = ONE_AT_A_TIME.lock().await;
    let mut copy = OpenCopy::new(&cluster.host, database, &order.copy).await?;
    let user = match &order.user {
        Some(name) => Some(copy.first_address(cluster, name).await?),
        None => None,
    };
    let addresses = match &user {
        // In a cluster that has grown, it may have moved since.
        Some(user)
            if cluster.host.layout().added.count() == 0
                && cluster.host.calls().database_of(user) != database =>
        {
            let its = cluster.host.calls().database_of(user);
            return Err(OperationError::BadRequest(format!(
                "{user} belongs to database {its}"
            )));
        }
        Some(user) => vec![user.clone()],
        None => copy.accounts(order.after.clone()).await?,
    };
    let next = addresses.last().filter(|_| order.user.is_none()).cloned();
    let mut accounts = Vec::new();
    for address in addresses {
        let mut report = AccountReport {
            address,
            messages: 0,
            bytes: 0,
            deleted: 0,
            undecided: 0,
            failed: 0,
            problem: None,
            scripts: Vec::new(),
            differences: Vec::new(),
        };
        if let Err(error) = put_back_account(cluster, &mut copy, &order, &mut report).await {
            report.problem = Some(error.to_string());
        }
        if report.undecided > 0 && order.with_undecided.is_none() {
            report.problem.get_or_insert(UNDECIDED.to_owned());
        }
        let has_lines = !(report.scripts.is_empty() && report.differences.is_empty());
        if has_lines
            || report.messages + report.deleted + report.undecided > 0
            || report.problem.is_some()
        {
            accounts.push(report);
        }
    }
    let (SetAsideCopy { node, path }, host) = (&order.copy, &cluster.host);
    // A read of no page checks the log.
    let damage = host
        .set_aside()
        .read_set_aside(*node, database, path, &[])
        .await
        .err();
    Ok(PutBackReport {
        accounts,
        next,
        damage,
    })
}

async fn put_back_account(
    cluster: &HostService,
    copy: &mut OpenCopy,
    order: &PutBack,
    report: &mut AccountReport,
) -> Result<(), OperationError> {
    let user = &report.address.clone();
    let (mut then, mut now) = (
        Reader::SetAside(copy, user),
        Reader::Now(&cluster.host, user),
    );
    let was = match then.ask(Query::FirstIncarnation).await {
        Ok(Answer::Account(_, was)) => was,
        Err(OperationError::Refused(Refusal::NoSuchAccount)) => {
            report
                .differences
                .extend(settings::alias_difference(cluster, &mut then, user).await?);
            // Another copy may have it. But an address that the database lacks too may be mistyped.
            if order.user.is_some() {
                now.ask(Query::Account).await?;
            }
            return Ok(());
        }
        other => return Err(other.err().unwrap_or_else(unexpected)),
    };
    // Whose the account is counts only if it was asked after the account was pinned down.
    let service = match Fenced::new(cluster, user).await {
        Err(Refusal::NoSuchAccount | Refusal::AccountsInDoubt) => {
            let why =
                "there is no such account now. If there should be, add it, and give --same-owner";
            return leave_out(&mut then, why, report).await;
        }
        service => service?,
    };
    let Answer::Account(_, is) = now.ask(Query::FirstIncarnation).await? else {
        return Err(unexpected());
    };
    let is_made_anew = (was.inbox(), was.timeline()) != (is.inbox(), is.timeline());
    if is_made_anew && !order.same_owner {
        let why =
            "the account was added since, and may be another person's. If not, give --same-owner";
        return leave_out(&mut then, why, report).await;
    }
    if !order.dry_run {
        service.begin(user).await?;
    }
    let (old, mut present) = inventories(&mut then, &mut now, is_made_anew).await?;
    let parting = match is_made_anew {
        true => Parting::default(),
        false => Parting::find((&mut then, &old), (&mut now, &present)).await?,
    };
    // The two histories may have given one id to different folders.
    let as_it_is_now = |it: &Folder| {
        let is_common = parting.was_common(it.id) == Some(true);
        find_again(it, &old, &present, is_common).filter(|_| !is_made_anew)
    };
    let homes = homes(&old, &present, as_it_is_now);
    let mut missing = displaced(&old, &present);
    let with_expiry = folders_with_expiry(&mut now, &present).await?;
    let sides = Sides {
        old: &old,
        present: &present,
        parting: &parting,
        homes: &homes,
        with_expiry: &with_expiry,
    };
    let all_lost = || BTreeMap::from_iter(missing.iter().map(|it| (place(it), Verdict::Lost)));
    let verdicts = match is_made_anew {
        true => all_lost(),
        false => match deleted::judge(&mut then, &sides, &missing).await {
            // Here verdicts only tell equal messages apart, so a damaged record must keep no mail out.
            Err(_) if order.with_deleted => all_lost(),
            verdicts => verdicts?,
        },
    };
    let mut wanted = missing.clone();
    wanted.retain(|it| order.with_deleted || verdicts[&place(it)] != Verdict::Deleted);
    let notes = put_back_notes(&mut then, &mut now, &wanted).await?;
    let notes = BTreeMap::from_iter(wanted.iter().map(|it| place(it)).zip(notes));
    let note = |it: &Message| notes.get(&place(it)).cloned().unwrap_or_default();
    let judge_returned = deleted::judge_returned(&sides);
    let verdict = |it: &Message| judge_returned(it, note(it).returned, verdicts[&place(it)]);
    // What an earlier run has put back must not stand for a message that it left out.
    missing.sort_by_key(|it| (!note(it).is_saved(), verdict(it)));
    // Only a message that the database has had can have been moved there.
    let rank = |it: &Message| Reverse((note(it).is_saved(), verdict(it)));
    let mut gone = find_gone_among(
        missing,
        (&mut then, &old),
        (&mut now, &present),
        &homes,
        rank,
    )
    .await?;
    gone.retain(|it| report.takes(order, verdict(it)));
    let budget = Budget::default();
    for folder in those_with_mail_first(&old.folders, &gone) {
        let messages = Vec::from_iter(gone.iter().filter(|it| it.folder == folder.id));
        // A folder that an earlier run has made may have got the same id as the copy's.
        let is_old = as_it_is_now(folder)
            .is_some_and(|it| it.name != folder.name || parting.was_common(it.id) != Some(false));
        if !messages.is_empty() && !order.dry_run && !is_old {
            let uses = uses_of(folder, &old, &present, is_made_anew);
            match create_folder(&service, user, folder, uses, &old, &mut report.differences).await {
                Err(OperationError::Refused(why)) if spares_other_folders(&why) => {
                    (report.problem).get_or_insert(format!("the folder {:?}: {why}", folder.name));
                    continue;
                }
                created => _ = created?,
            }
        }
        let target = (user, as_it_is_now(folder).unwrap_or(folder).name.as_str());
        for message in messages {
            let saving = async {
                let service = note(message).service(&service)?;
                put_back(&service, &budget, target, &mut then, message).await
            };
            report.count(order, message, saving).await?;
        }
    }
    // This run may have given folders their uses and subscriptions.
    present.names = now.folders().await?.0;
    // A script that cannot be read must not keep hidden mail out.
    let (mut held, mut scripts) = (Vec::new(), Ok(()));
    for part in AccountPart::ALL {
        match part {
            // The operator has chosen the settings of an account that was added since.
            AccountPart::Settings if is_made_anew => {}
            AccountPart::Settings => {
                let found = settings::differences(cluster, (&mut then, &mut now), user).await?;
                report.differences.extend(found);
            }
            // It is compared with the settings.
            AccountPart::Namespace => {}
            // They are compared with the folders.
            AccountPart::Subscriptions => {}
            AccountPart::Folders if is_made_anew => {}
            AccountPart::Folders => {
                let sides = Sides {
                    old: &old,
                    present: &present,
                    parting: &parting,
                    homes: &homes,
                    with_expiry: &with_expiry,
                };
                // What only a comparison needs must not keep mail out.
                match sides.undone((&mut then, &mut now), &gone).await {
                    Ok(undone) => report.differences.extend(undone),
                    Err(error) => _ = report.problem.get_or_insert(error.to_string()),
                }
            }
            AccountPart::SpecialUses => {
                let expiring = newly_expiring(&old, &present, &homes);
                report.differences.extend(expiring.iter().map(|name| {
                    format!("the mail in {name:?} does not expire; see `candor user special-use`")
                }));
            }
            AccountPart::Outbox => {
                let unsent = outbox::find_gone(&mut then, (&mut now, &present)).await?;
                let unsent = Vec::from_iter(&unsent);
                let notes = put_back_notes(&mut then, &mut now, &unsent).await?;
                for (message, note) in unsent.into_iter().zip(notes) {
                    if !report.takes(order, judge_returned(message, note.returned, Verdict::Lost)) {
                        continue;
                    }
                    let saving = async {
                        let service = note.service(&service)?;
                        put_back(&service, &budget, (user, INBOX), &mut then, message).await
                    };
                    report.count(order, message, saving).await?;
                }
            }
            AccountPart::Uidls if order.dry_run => {}
            // The names go by UIDs, and what is put back gets new ones.
            AccountPart::Uidls => {
                let (then, now) = ((&mut then, &old), (&mut now, &present.shared));
                super::withheld::mark_again((&service, user), then, now).await?
            }
            AccountPart::Scripts => {
                let service = Some(&service).filter(|_| !order.dry_run);
                scripts = settings::put_back_scripts(service, (&mut then, &mut now), report).await;
            }
            // Nothing records that an operator has destroyed it.
            AccountPart::HiddenMail => {
                let mut hidden = hidden::find_gone((&mut then, &old), (&mut now, &present)).await?;
                held.extend(hidden.extract_if(.., |it| it.is_kept_by_hold()));
                let messages = Vec::from_iter(hidden.iter().map(|it| &it.message));
                let notes = put_back_notes(&mut then, &mut now, &messages).await?;
                let verdict = match is_made_anew {
                    true => Verdict::Lost,
                    false => Verdict::Undecided,
                };
                for (gone, note) in hidden.iter().zip(notes) {
                    if report.takes(order, judge_returned(&gone.message, note.returned, verdict)) {
                        let saving = async {
                            let service = note.service(&service)?;
                            gone.put_back(&service, &budget, user, &mut then).await
                        };
                        report.count(order, &gone.message, saving).await?;
                    }
                }
            }
            AccountPart::HeldMail => {
                if hidden::is_held(&mut now).await? {
                    for gone in &held {
                        let saving = gone.keep_again(&service, &budget, user, &mut then);
                        report.count(order, &gone.message, saving).await?;
                    }
                } else if hidden::is_held(&mut then).await? {
                    let advice = "it was under a legal hold in that copy. Unless that was released, run `candor hold place`, and then this again";
                    report.problem.get_or_insert(advice.into());
                }
            }
        }
    }
    scripts
}

/// An account that has nothing to put back is only a difference.
async fn leave_out(
    then: &mut Reader<'_>,
    why: &str,
    report: &mut AccountReport,
) -> Result<(), OperationError> {
    let count: u64 = (then.folders().await?.1.iter())
        .map(|it| u64::from(it.messages))
        .sum();
    if count == 0
        && !hidden::is_held(then).await?
        && outbox::list(then).await?.is_empty()
        && hidden::list(then).await?.is_empty()
        && then.scripts().await?.names.is_empty()
    {
        report
            .differences
            .push("it is an account without mail".to_owned());
        return Ok(());
    }
    Err(OperationError::BadRequest(format!(
        "its messages, {count} in all, and any scripts were left out: {why}"
    )))
}
