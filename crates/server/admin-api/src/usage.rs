//! `GET /v1/usage`: every account's usage, for billing. It is sent as the databases give it.

use std::convert::Infallible;

use axum::body::{Body, Bytes};
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, Finding, MailUsage, Operation, Query as MailQuery};
use candor_mail::{Refusal, Scanned, ScannedAccount, Sought};
use candor_protocol::MailService;
use candor_service::scan::ClusterScan;
use futures_util::future::join_all;
use futures_util::stream;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::messages::Within;
use crate::user_list::parse_domain;
use crate::{Admin, ApiError, Shared};

/// Each has the lines of one answer of a database.
const MAX_WAITING_PIECES: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct UsageLine {
    pub address: Address,
    /// These two are null if the mailbox did not answer.
    pub messages: Option<u64>,
    pub bytes: Option<u64>,
    pub quota_bytes: Option<u64>,
    pub suspended: bool,
}

/// The last line. Without it, the answer has been cut off.
#[derive(Default, Serialize, Deserialize)]
pub struct UsageEnd {
    pub accounts: u64,
    /// Those of them whose mailboxes did not answer.
    pub unknown: u64,
    /// Some or all of their accounts are missing.
    pub unreached_databases: Vec<DatabaseId>,
}

pub(crate) async fn export(
    State(admin): Shared,
    Query(within): Query<Within>,
) -> Result<Response, ApiError> {
    let domain = within.domain.as_deref().map(parse_domain).transpose()?;
    admin.prepare_scan().await?;
    let (sender, mut pieces) = mpsc::channel(MAX_WAITING_PIECES);
    tokio::spawn(async move {
        tokio::select! {
            () = send_all(&admin, domain.as_deref(), &sender) => {}
            () = sender.closed() => {}
        }
    });
    let pieces = stream::poll_fn(move |context| {
        (pieces.poll_recv(context)).map(|it| it.map(Ok::<_, Infallible>))
    });
    let kind = [(CONTENT_TYPE, "application/x-ndjson")];
    Ok((kind, Body::from_stream(pieces)).into_response())
}

async fn send_all(admin: &Admin, domain: Option<&str>, sender: &mpsc::Sender<Bytes>) {
    let end = Mutex::new(UsageEnd::default());
    let send = |lines: Vec<UsageLine>| {
        let mut end = end.lock();
        end.accounts += lines.len() as u64;
        end.unknown += lines.iter().filter(|it| it.bytes.is_none()).count() as u64;
        let piece = encode(&lines);
        async move {
            if !piece.is_empty() {
                _ = sender.send(piece).await;
            }
        }
    };
    let unreached_databases = scan_usage(admin, domain, send).await;
    let end = UsageEnd {
        unreached_databases,
        ..end.into_inner()
    };
    _ = sender.send(encode(&[end])).await;
}

fn encode(lines: &[impl Serialize]) -> Bytes {
    let mut text = Vec::new();
    for line in lines {
        serde_json::to_writer(&mut text, line).expect("it is plain data");
        text.push(b'\n');
    }
    text.into()
}

/// Returns the databases that did not answer.
pub(crate) async fn scan_usage<Take: Future<Output = ()>>(
    admin: &Admin,
    domain: Option<&str>,
    take: impl Fn(Vec<UsageLine>) -> Take,
) -> Vec<DatabaseId> {
    let take = &take;
    let visit = |scanned: Scanned| async move {
        let (mut lines, mut unknown) = (Vec::new(), Vec::new());
        for account in scanned.found {
            match account.finding {
                Finding::Usage(usage) if usage.mail.is_none() => unknown.push(ask(admin, account)),
                _ => lines.extend(line_of(account)),
            }
        }
        lines.extend(join_all(unknown).await.into_iter().flatten());
        take(lines).await
    };
    let scan = ClusterScan::new(admin.host(), domain, Sought::Usage);
    scan.run(visit).await
}

/// This call waits for a long change to end, or for a repair.
async fn ask(admin: &Admin, mut account: ScannedAccount) -> Option<UsageLine> {
    let query = Operation::Query(MailQuery::Usage);
    let answer = admin.service.ask(&account.first_address, query).await;
    match (answer, &mut account.finding) {
        (Err(Refusal::NoSuchAccount), _) => return None,
        (Ok(Answer::Usage { messages, bytes }), Finding::Usage(usage)) => {
            usage.mail = Some(MailUsage { messages, bytes })
        }
        _ => {}
    }
    line_of(account)
}

fn line_of(account: ScannedAccount) -> Option<UsageLine> {
    let Finding::Usage(usage) = account.finding else {
        return None;
    };
    Some(UsageLine {
        address: account.name.unwrap_or(account.first_address),
        messages: usage.mail.map(|it| it.messages),
        bytes: usage.mail.map(|it| it.bytes),
        quota_bytes: usage.quota_bytes,
        suspended: usage.is_suspended,
    })
}
