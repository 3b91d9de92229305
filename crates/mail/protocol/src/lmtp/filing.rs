//! The end of a delivery for which a script runs.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use candor_mail::Refusal;
use futures_util::stream::{self, StreamExt};
use tokio::time::Instant;

use super::recipient::Recipient;
use super::recording::Fate;
use crate::MailService;
use crate::filter::{Filtering, Settings, Transcript, Verdict};
use crate::intake::{Filed, Intake, Orders};

const MAX_ACCOUNTS_AT_ONCE: usize = 16;
/// A recipient whose scripts have not begun by then is put off, and the others get their replies.
const FILTERING_TIMEOUT: Duration = Duration::from_secs(20);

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
            return (Err(Refusal::Busy), None);
        }
        let claimed =
            |verdict: Verdict| Ok((settings.memory.claim(verdict.wish.bytes())?, verdict));
        match filtering
            .filter(service, settings, shared)
            .await
            .and_then(claimed)
        {
            Ok((claim, verdict)) => (Ok(verdict), claim),
            Err(refusal) => (Err(refusal), None),
        }
    };
    // The addresses of one account go one after another, since it runs one script at a time.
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
    let (verdicts, _claims): (Vec<_>, Vec<_>) = done.into_iter().map(|(_, it)| it).unzip();
    drop(content);
    let orders = Orders {
        verdicts: &verdicts,
    };
    let (message_id, mut results) = intake.file(&orders).await;
    for (result, recipient) in results.iter_mut().zip(recipients) {
        // The address may have another account by now, which the next try will find.
        if recipient.incarnation.is_some() && matches!(result, Err(Refusal::NoSuchAccount)) {
            *result = Err(Refusal::Unavailable);
        }
    }
    let fates = verdicts.into_iter().zip(results).map(fate);
    (message_id, fates.collect())
}

fn fate(outcome: (Result<Verdict, Refusal>, Filed)) -> Fate {
    let (Verdict { wish, mut remarks }, copies) = match outcome {
        (Err(refusal), _) | (_, Err(refusal)) => return Fate::Refused(refusal),
        (Ok(verdict), Ok(copies)) => (verdict, copies),
    };
    if let Some(remarks) = &mut remarks {
        if let Some(reason) = &remarks.rejection {
            return Fate::Rejected(rejection(reason), copies.places);
        }
        let wanted = wish.filings.iter().map(|it| &it.folder);
        remarks.has_failed |= !wanted.eq(copies.places.iter().map(|it| &it.folder));
    }
    Fate::Accepted(copies, remarks)
}

/// For each recipient, the place of the first with which it shares its copies, or else its own.
pub(super) fn groups(recipients: &[Recipient]) -> Vec<usize> {
    let mut firsts = HashMap::<_, Vec<usize>>::new();
    let first_of = |(place, recipient): (usize, &Recipient)| {
        let firsts = firsts.entry(recipient.account.clone()).or_default();
        let shares = |&it: &usize| recipients[it].shares_copies_with(recipient);
        firsts.iter().copied().find(shares).unwrap_or_else(|| {
            firsts.push(place);
            place
        })
    };
    recipients.iter().enumerate().map(first_of).collect()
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
