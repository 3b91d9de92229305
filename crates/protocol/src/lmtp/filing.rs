//! The end of a delivery for which a script runs.

use futures_util::stream::{self, StreamExt};

use super::reply::Reply;
use crate::MailService;
use crate::filter::{Filtering, Settings, Transcript, Verdict};
use crate::intake::Intake;

const MAX_FILTERED_AT_ONCE: usize = 16;

/// For each recipient its reply, or the line that rejects the message.
pub(super) async fn file<S: MailService>(
    intake: Intake<S>,
    filterings: Vec<Filtering>,
    transcript: Transcript,
    service: &S,
    settings: &Settings,
) -> Vec<Result<Reply, String>> {
    let content = transcript.finish();
    let filtered = stream::iter(filterings).map(|it| it.filter(service, settings, &content));
    let verdicts: Vec<_> = filtered.buffered(MAX_FILTERED_AT_ONCE).collect().await;
    drop(content);
    let results = intake.file(&verdicts).await;
    let replies = verdicts.into_iter().zip(results).map(|pair| match pair {
        (Verdict::Reject(reason), _) => Err(rejection(&reason)),
        (_, result) => Ok(Reply::to_saving(result)),
    });
    replies.collect()
}

/// The reply for a message that a script has rejected (RFC 5429, section 2.1.1).
fn rejection(reason: &str) -> String {
    const MAX_REASON_CHARACTERS: usize = 400;
    let words = Vec::from_iter(reason.split_whitespace()).join(" ");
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
