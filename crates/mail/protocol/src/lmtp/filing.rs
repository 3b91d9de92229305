//! The end of a delivery for which a script runs.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use candor_mail::{MAX_FILINGS, Operation, Refusal, Request};
use futures_util::stream::{self, StreamExt};
use tokio::time::Instant;

use super::recipient::Recipient;
use super::recording::Fate;
use crate::MailService;
use crate::filter::{Filtering, Settings, Transcript, Verdict};
use crate::intake::Intake;

const MAX_ACCOUNTS_AT_ONCE: usize = 16;
/// By the site's script and by its account's.
const MAX_REDIRECTS_OF_RECIPIENT: usize = 2 * candor_sieve::MAX_REDIRECTS;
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
    let twins = twins(recipients);
    let carried = hand_redirects_to_filers(&twins, &mut verdicts);
    let (message_id, mut results) = intake.file(&verdicts, &twins).await;
    for (result, recipient) in results.iter_mut().zip(recipients) {
        // The address may have another account by now, which the next try will find.
        if recipient.incarnation.is_some() && matches!(result, Err(Refusal::NoSuchAccount)) {
            *result = Err(Refusal::Unavailable);
        }
    }
    for (place, filer) in carried {
        if results[filer].is_err() {
            results[place] = Err(Refusal::Unavailable);
        }
    }
    make_later_changes(service, recipients, &verdicts, |place| {
        results[place].is_ok()
    })
    .await;
    let fates = verdicts.into_iter().zip(results).map(|pair| match pair {
        (Verdict::Reject(line), _) => Fate::Rejected(line, Vec::new()),
        (_, Err(refusal)) => Fate::Refused(refusal),
        (Verdict::File(filings, _, mut remarks), Ok(places)) => {
            if let Some(reason) = &remarks.rejection {
                return Fate::Rejected(rejection(reason), places);
            }
            let wanted = filings.iter().map(|it| &it.folder);
            remarks.has_failed |= !wanted.eq(places.iter().map(|it| &it.folder));
            Fate::Accepted(places, Some(remarks))
        }
        (_, Ok(places)) => Fate::Accepted(places, None),
    });
    (message_id, fates.collect())
}

/// For each recipient, the place of the first that is its twin, or else its own.
fn twins(recipients: &[Recipient]) -> Vec<usize> {
    let mut firsts = HashMap::<_, Vec<usize>>::new();
    let first_of = |(place, recipient): (usize, &Recipient)| {
        let firsts = firsts.entry(recipient.account.clone()).or_default();
        let twin = (firsts.iter().copied()).find(|&it| recipients[it].is_twin_of(recipient));
        twin.unwrap_or_else(|| {
            firsts.push(place);
            place
        })
    };
    recipients.iter().enumerate().map(first_of).collect()
}

/// A redirect that is given up brings its message to INBOX, unless it was queued with a filing. So
/// those of a twin that keeps nothing, or shares an earlier one's copy, go with that other's filing.
/// This gives the places of both.
fn hand_redirects_to_filers(twins: &[usize], verdicts: &mut [Verdict]) -> Vec<(usize, usize)> {
    let mut carried = Vec::new();
    for place in 0..verdicts.len() {
        if verdicts[place].redirects().is_empty() {
            continue;
        }
        let kept = HashSet::<_>::from_iter(verdicts[place].lasting_folders());
        let is_filer = |&other: &usize| {
            twins[other] == twins[place]
                && verdicts[other].redirects().len() + MAX_REDIRECTS_OF_RECIPIENT <= MAX_FILINGS
                && (verdicts[other].lasting_folders())
                    .any(|it| kept.is_empty() || (other < place && kept.contains(it)))
        };
        if let Some(filer) = (0..verdicts.len()).find(is_filer)
            && let Ok([Verdict::File(_, own, _), Verdict::File(_, theirs, _)]) =
                verdicts.get_disjoint_mut([place, filer])
        {
            theirs.append(own);
            carried.push((place, filer));
        }
    }
    carried
}

/// One that fails only lets a duplicate pass, so saved mail does not wait long for it. An account
/// gets none if any of its addresses is to be sent the message again.
async fn make_later_changes(
    service: &impl MailService,
    recipients: &[Recipient],
    verdicts: &[Verdict],
    is_saved: impl Fn(usize) -> bool,
) {
    let unsaved = (0..recipients.len()).filter(|&place| !is_saved(place));
    let unsaved = HashSet::<_>::from_iter(unsaved.map(|place| &recipients[place].account));
    let mut calls = Vec::new();
    for (recipient, verdict) in recipients.iter().zip(verdicts) {
        if let Verdict::File(.., remarks) = verdict
            && !unsaved.contains(&recipient.account)
        {
            for change in &remarks.later_changes {
                calls.push(service.call(Request {
                    account: recipient.account.clone(),
                    incarnation: recipient.incarnation,
                    operation: Operation::Change(change.clone()),
                    watch: None,
                }));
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
