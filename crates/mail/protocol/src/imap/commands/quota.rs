//! QUOTA (RFC 9208). An account that has a quota has one root, named "", over all its folders.

use candor_mail::{Answer, Operation, Query, Quota};

use crate::MailService;
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::output::Output;
use crate::imap::syntax::{Name, QuotaCommand};
use crate::imap::user::User;
use crate::imap::view::View;

const UNIT_BYTES: u64 = 1024;

pub async fn quota(
    out: &mut Output,
    user: &User<impl MailService>,
    view: Option<&mut View>,
    command: QuotaCommand,
) -> Outcome {
    let answer = user.ask_watching(Operation::Query(Query::Quota), view, out);
    let quota = match answer.await? {
        Answer::Quota(quota) => quota,
        other => return Err(Failure::unexpected(other)),
    };
    match (command, quota) {
        (QuotaCommand::Set, _) => {
            return Err(Failure::No("NOPERM", "Only the operator sets quotas"));
        }
        (QuotaCommand::Get(root), Some(quota)) if root.is_empty() => put_quota(out, quota),
        (QuotaCommand::Get(_), _) => return Err(Failure::No("NONEXISTENT", "No such quota root")),
        // The folder need not exist.
        (QuotaCommand::GetRoot(Name(folder)), quota) => {
            out.put("* QUOTAROOT ").atom_or_string(&folder);
            out.put(if quota.is_some() { " \"\"\r\n" } else { "\r\n" });
            if let Some(quota) = quota {
                put_quota(out, quota);
            }
        }
    }
    Ok(Done::Plainly)
}

/// Rounded so as never to promise room that is not there.
fn put_quota(out: &mut Output, quota: Quota) {
    out.put("* QUOTA \"\" (STORAGE ");
    out.number(quota.used_bytes.div_ceil(UNIT_BYTES)).put(" ");
    out.number(quota.limit_bytes / UNIT_BYTES).put(")\r\n");
}
