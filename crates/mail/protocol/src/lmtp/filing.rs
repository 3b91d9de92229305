//! The end of a delivery for which a script runs.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use candor_mail::{Flags, Operation, Refusal};
use futures_util::stream::{self, StreamExt};
use tokio::time::Instant;

use super::recipient::Recipient;
use super::recording::Fate;
use crate::MailService;
use crate::filter::{Filtering, Settings, Transcript, Verdict};
use crate::intake::Intake;

const MAX_ACCOUNTS_AT_ONCE: usize = 16;
/// A recipient whose scripts have not begun by then is put off, and the others get their replies.
const FILTERING_TIMEOUT: Duration = Duration::from_secs(20);
const LATER_CHANGES_TIMEOUT: Duration = Duration::from_secs(2);

/// Gives the Message-ID, and a fate for each recipient.
pub(super) async fn file<S: MailService>(
    intake: Intake<S>,
    recipients: &[Recipient],
    filterings: Vec<Filtering>,
    transcript: Transcript,
    service: &S,
    settings: &Settings,
) -> (Option<Bytes>, Vec<Fate>) {
    let content = transcript.finish();
    let deadline = Instant::now() + FILTERING_TIMEOUT;
    let shared = &content;
    let filter = |filtering: Filtering| async move {
        if !filtering.scripts.is_empty() && Instant::now() > deadline {
            return (Verdict::Defer(Refusal::Busy), None);
        }
        match filtering.filter(service, settings, shared).await {
            Verdict::Reject(reason) => (Verdict::Reject(rejection(&reason)), None),
            verdict => match settings.memory.claim(verdict.bytes()) {
                Ok(claim) => (verdict, claim),
                Err(refusal) => (Verdict::Defer(refusal), None),
            },
        }
    };
    // The details of one account go one after another, so that each sees what the last has sent.
    let filter = &filter;
    let filtered = stream::iter(by_account(filterings)).map(|details| async move {
        let mut done = Vec::new();
        for (place, filtering) in details {
            done.push((place, filter(filtering).await));
        }
        done
    });
    let mut done = filtered
        .buffer_unordered(MAX_ACCOUNTS_AT_ONCE)
        .concat()
        .await;
    done.sort_unstable_by_key(|(place, _)| *place);
    let (mut verdicts, _claims): (Vec<_>, Vec<_>) = done.into_iter().map(|(_, it)| it).unzip();
    drop(content);
    let shared = share_copies(recipients, &mut verdicts);
    let (message_id, mut results) = intake.file(&verdicts).await;
    for &(place, twin) in &shared {
        if results[twin].is_err() {
            results[place] = results[twin].clone();
        }
    }
    make_later_changes(service, &verdicts, |place| results[place].is_ok()).await;
    let fates = verdicts.into_iter().zip(results).map(|pair| match pair {
        (Verdict::Reject(line), _) => Fate::Rejected(line),
        (_, Err(refusal)) => Fate::Refused(refusal),
        (Verdict::File(filings, _, mut remarks), Ok(places)) => {
            let wanted = filings.iter().map(|it| &it.folder);
            remarks.has_failed |= !wanted.eq(places.iter().map(|it| &it.folder));
            Fate::Accepted(places, Some(remarks))
        }
        (_, Ok(places)) => Fate::Accepted(places, None),
    });
    let mut fates = Vec::from_iter(fates);
    for (place, twin) in shared {
        if let Ok([Fate::Accepted(own, _), Fate::Accepted(others, _)]) =
            fates.get_disjoint_mut([place, twin])
            && own.is_empty()
        {
            own.clone_from(others);
        }
    }
    (message_id, fates)
}

/// A folder gets one copy for all the addresses of its account. So this takes out each filing that
/// an earlier twin makes too, and gives the places of both: the later is saved only if the earlier is.
fn share_copies(recipients: &[Recipient], verdicts: &mut [Verdict]) -> Vec<(usize, usize)> {
    let (mut shared, mut filers) = (Vec::new(), HashMap::<_, Vec<usize>>::new());
    for (place, (recipient, verdict)) in recipients.iter().zip(verdicts).enumerate() {
        let (Verdict::File(filings, ..), Some(_)) = (verdict, recipient.incarnation) else {
            continue;
        };
        filings.retain(|filing| {
            let is_doomed = filing.flags.system & Flags::DELETED != 0;
            let earlier = filers
                .entry((&recipient.account, filing.folder.clone(), is_doomed))
                .or_default();
            let twin = (earlier.iter().copied()).find(|&it| recipients[it].is_twin_of(recipient));
            match twin {
                Some(twin) => shared.push((place, twin)),
                None => earlier.push(place),
            }
            twin.is_none()
        });
    }
    shared
}

/// One that fails only lets a duplicate pass, so saved mail does not wait long for it.
async fn make_later_changes(
    service: &impl MailService,
    verdicts: &[Verdict],
    is_saved: impl Fn(usize) -> bool,
) {
    let mut calls = Vec::new();
    for (place, verdict) in verdicts.iter().enumerate() {
        if let Verdict::File(.., remarks) = verdict
            && is_saved(place)
        {
            for (account, change) in &remarks.later_changes {
                calls.push(service.ask(account, Operation::Change(change.clone())));
            }
        }
    }
    _ = tokio::time::timeout(LATER_CHANGES_TIMEOUT, futures_util::future::join_all(calls)).await;
}

/// Each with its place among the recipients.
fn by_account(filterings: Vec<Filtering>) -> Vec<Vec<(usize, Filtering)>> {
    let mut accounts = HashMap::<_, Vec<_>>::new();
    for (place, filtering) in filterings.into_iter().enumerate() {
        let details = accounts.entry(filtering.account.clone()).or_default();
        details.push((place, filtering));
    }
    accounts.into_values().collect()
}

/// The reply for a message that a script has rejected (RFC 5429, section 2.1.1).
fn rejection(reason: &str) -> String {
    const MAX_REASON_CHARACTERS: usize = 400;
    let words = Vec::from_iter(reason.split_whitespace().take(MAX_REASON_CHARACTERS)).join(" ");
    let plain = |it: char| {
        if it.is_ascii_graphic() || it == ' ' {
            it
        } else {
            '?'
        }
    };
    let reason: String = words
        .chars()
        .take(MAX_REASON_CHARACTERS)
        .map(plain)
        .collect();
    format!("550 5.7.1 Rejected by the recipient: {reason}")
}
