//! The work that was under way at a restore's time, and that the new cluster would go on with.
//!
//! A long change cannot be undone, so its account is named. A queued redirect
//! that the relay has taken since leaves its outbox.

use std::collections::BTreeMap;

use candor_archive::{ArchiveError, UnixMs};
use candor_disk::FileKind;
use candor_host::NewCopies;
use candor_mail::{DueRedirect, Offline};

use super::{AccountState, Latest, RestoredPages, addresses, unless_damaged};

/// A redirect is tried for five days, and the note that it was sent stays for seven.
const SENT_AND_STILL_NOTED_MS: u64 = 6 * 24 * 3600 * 1000;

/// Returns lines for the operator.
pub async fn settle_work_under_way(copies: NewCopies<'_>) -> Result<Vec<String>, ArchiveError> {
    if copies.at == UnixMs::LATEST {
        return Ok(Vec::new());
    }
    let mut report = name_long_changes(&copies);
    report.extend(unqueue_sent_redirects(&copies).await?);
    Ok(report)
}

fn name_long_changes(copies: &NewCopies) -> Vec<String> {
    let mut pages = RestoredPages::new(copies.disks[0], copies.config);
    let (mut report, mut accounts) = (Vec::new(), Vec::new());
    // Only a loss that the operator has accepted makes a page unreadable.
    while let Some(next) = pages.read(|it| addresses(it, accounts.last()))
        && !next.is_empty()
    {
        accounts = next;
        for account in &accounts {
            if pages.read(|it| it.long_change(account)).flatten().is_none() {
                continue;
            }
            report.push(format!(
                "{account} gets all of a long change that had only begun by then"
            ));
        }
    }
    report
}

async fn unqueue_sent_redirects(copies: &NewCopies<'_>) -> Result<Option<String>, ArchiveError> {
    let mut pages = RestoredPages::new(copies.disks[0], copies.config);
    let mut queued = Vec::new();
    while let Some(next) = pages.read(|it| it.redirects(queued.last()))
        && !next.is_empty()
    {
        queued.extend(next);
    }
    let (all, mut removed) = (queued.len(), 0);
    // A lost page would be read as an empty or an older one.
    if !copies.has_lost_pages {
        for redirect in sent_since(copies, queued).await? {
            removed += usize::from(pages.read(|it| it.unqueue(&redirect)) == Some(true));
        }
    }
    match pages.amended() {
        Some(images) if removed > 0 => {
            let file = copies.config.file(FileKind::Pages);
            for disk in copies.disks {
                for (page, it) in &images {
                    disk.write(file, page.offset(), std::slice::from_ref(it.image()))?;
                }
                disk.sync(file)?;
            }
        }
        _ => removed = 0,
    }
    Ok((all > 0).then(|| {
        format!(
            "queued redirects: {removed} left out as sent since, and {} to be sent as possible repeats",
            all - removed
        )
    }))
}

/// Only the restored history counts. Another may be a rehearsal's, whose relay sends nothing on.
async fn sent_since(
    copies: &NewCopies<'_>,
    mut unknown: Vec<DueRedirect>,
) -> Result<Vec<DueRedirect>, ArchiveError> {
    let mut sent = Vec::new();
    let last_noted = UnixMs(copies.at.0.saturating_add(SENT_AND_STILL_NOTED_MS));
    let soon_after = Some(last_noted).filter(|&it| it < UnixMs::now());
    let history = copies.history.anchored();
    for at in soon_after.into_iter().chain([UnixMs::LATEST]) {
        if unknown.is_empty() {
            break;
        }
        let later = Latest::as_of(&history, copies.config.database, at);
        let Some(mut later) = later.if_readable().await? else {
            continue;
        };
        sent.extend(take_sent(&mut later, copies.at, &mut unknown).await?);
    }
    let mut by_account = BTreeMap::<_, Vec<_>>::new();
    for it in unknown {
        by_account.entry(it.account.clone()).or_default().push(it);
    }
    let as_of = |at| Latest::as_of(&history, copies.config.database, at);
    let (mut restored, mut latest) = (as_of(copies.at), as_of(UnixMs::LATEST));
    for (account, mut unknown) in by_account {
        let Some(then) = unless_damaged(restored.state_of(&account).await)?.flatten() else {
            continue;
        };
        let id = |it: &AccountState| it.profile.incarnation.account_id();
        let is_same = |it: Option<AccountState>| it.is_some_and(|it| id(&it) == id(&then));
        if unless_damaged(latest.state_of(&account).await)?.is_none_or(is_same) {
            continue;
        }
        // The account's notes were deleted with it, so this bisects towards its last moment.
        let (mut alive, mut gone) = (copies.at.0, last_noted.0.min(UnixMs::now().0));
        while !unknown.is_empty() && alive + 1 < gone {
            let middle = alive.midpoint(gone);
            let mut later = as_of(UnixMs(middle));
            if unless_damaged(later.state_of(&account).await)?.is_some_and(is_same) {
                sent.extend(take_sent(&mut later, copies.at, &mut unknown).await?);
                alive = middle;
            } else {
                gone = middle;
            }
        }
    }
    Ok(sent)
}

/// Takes those out of `unknown` that `later` has noted as sent.
async fn take_sent(
    later: &mut Latest<'_>,
    restored_at: UnixMs,
    unknown: &mut Vec<DueRedirect>,
) -> Result<Vec<DueRedirect>, ArchiveError> {
    let mut sent = Vec::new();
    for redirect in std::mem::take(unknown) {
        let was_sent = async {
            let home = later.home_of(&redirect.account).await?;
            let job = |it: &mut Offline| it.was_sent(&redirect, restored_at.0 / 1000);
            later.read(home, job).await
        };
        match unless_damaged(was_sent.await)? {
            Some(true) => sent.push(redirect),
            _ => unknown.push(redirect),
        }
    }
    Ok(sent)
}
