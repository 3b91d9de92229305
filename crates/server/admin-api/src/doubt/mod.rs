//! The databases whose accounts an operator has yet to confirm, since a forcing or a restore.

pub mod confirming;
mod making_up;
mod steps;
mod stories;

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use candor_cluster::Safeguard;
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::Refusal;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{ApiError, Shared};
pub use steps::Step;
use stories::Stories;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const ACCOUNTS_AT_ONCE: usize = 64;

pub const ADVICE: &str = "Mail and logins get \"try again\" until you confirm the accounts, since \
    an address may have gone back to an earlier holder, or a lockout may be undone. Run \
    `candor database undone`, do what it says, and then run `candor database confirm-accounts --all`.";
pub const ADVICE_FOR_LOST_ACCOUNTS: &str = "Mail for unknown addresses, user+detail among them, \
    gets \"try again\" for now. Add the missing accounts and aliases, and then run \
    `candor database confirm-accounts --all`.";

#[derive(Default, Serialize, Deserialize)]
pub struct AccountsInDoubt {
    pub databases: Vec<DatabaseId>,
    /// Those that did not answer, or whose list could not be made.
    pub unknown: Vec<DatabaseId>,
    /// All that is known to be undone, in the order in which to repeat it.
    #[serde(default)]
    pub steps: Vec<Step>,
    /// Any list may lack the last orders, and those of large imports. These databases' are likely to lack more.
    #[serde(default)]
    pub incomplete: Vec<DatabaseId>,
    /// The orders for which confirming will suspend or hold an account.
    #[serde(default)]
    pub undone: Vec<UndoneOrder>,
    /// All their mail and logins wait. In the others only the mail for unknown addresses does.
    #[serde(default)]
    pub closed_to_logins: Vec<DatabaseId>,
    /// The accounts of which a restore could not tell whether they lack an order. Confirming opens them.
    #[serde(default)]
    pub uncertain: Vec<(DatabaseId, String)>,
    /// The renames that a forcing has undone, each with the first address and the name. Confirming repeats them.
    #[serde(default)]
    pub renames: Vec<(DatabaseId, String, String)>,
    /// The orders of the withdrawals that were undone. Confirming repeats them.
    #[serde(default)]
    pub withdrawals: Vec<(DatabaseId, String)>,
}

#[derive(Serialize, Deserialize)]
pub struct UndoneOrder {
    pub database: DatabaseId,
    /// Its first address.
    pub account: String,
    /// In words, such as `new password`.
    pub order: String,
    /// Confirming places it again. After any other order, confirming suspends the account.
    pub is_hold: bool,
    /// The account's creation was undone too. Confirming adds it, with no password that fits.
    #[serde(default)]
    pub lacks_account: bool,
}

fn describe(order: &Safeguard) -> String {
    match order {
        Safeguard::NewPassword => "new password".into(),
        Safeguard::RevokedAppPassword(name) => format!("revocation of the app password {name:?}"),
        Safeguard::Suspension => "suspension".into(),
        Safeguard::ScriptOff => "order to switch the script off".into(),
        Safeguard::Withdrawal(order) => format!("withdrawal {order}"),
        Safeguard::Deletion => "deletion".into(),
        Safeguard::LegalHold => "legal hold".into(),
        Safeguard::GivenUpName(name) => format!("rename from {name}"),
        Safeguard::NewName(name) => format!("rename to {name}"),
        Safeguard::TakenBy(account) => format!("rename of {account}"),
        Safeguard::LeadsTo(_) => "change of holder".into(),
        Safeguard::Unknown => "unknown order".into(),
    }
}

pub(super) async fn list(State(admin): Shared) -> Result<Json<AccountsInDoubt>, ApiError> {
    let (host, all) = (admin.host(), admin.all_databases().await?);
    let mut found = ask(host, all, ANSWER_TIMEOUT).await;
    let stories = Stories::new(&admin);
    let look = async |id| (id, timeout(ANSWER_TIMEOUT, stories.of(id)).await);
    for (id, read) in join_all(found.databases.clone().into_iter().map(look)).await {
        let Ok(Ok(undone)) = read else {
            found.unknown.push(id);
            continue;
        };
        let notes = &undone.notes;
        let unknown = notes
            .all_notes()
            .filter(|it| it.safeguard == Safeguard::Unknown);
        let unknown = Vec::from_iter(unknown.map(|it| (id, it.account.clone())));
        (found.incomplete).extend((!unknown.is_empty() || !notes.dropped.is_empty()).then_some(id));
        found.uncertain.extend(unknown);
        let withdrawals = BTreeSet::from_iter(notes.withdrawals());
        (found.withdrawals).extend(withdrawals.into_iter().map(|it| (id, it.to_owned())));
        if steps::add(&stories, id, &mut found).await.is_err() {
            found.unknown.push(id);
        }
    }
    steps::add_stranded_aliases(&stories, &mut found).await;
    steps::sort(&mut found.steps);
    Ok(Json(found))
}

pub(super) async fn ask(
    host: &Host,
    databases: Vec<DatabaseId>,
    limit: Duration,
) -> AccountsInDoubt {
    let mut found = AccountsInDoubt::default();
    let ask = async |id| {
        let is_in_doubt = host.calls().are_accounts_in_doubt(id).await?;
        match is_in_doubt {
            true => host.calls().require_open(id).await.map(|()| true),
            false => Ok(false),
        }
    };
    let ask_in_time = async |id| (id, timeout(limit, ask(id)).await);
    for (id, answer) in join_all(databases.into_iter().map(ask_in_time)).await {
        match answer {
            Ok(Ok(is_in_doubt)) => found.databases.extend(is_in_doubt.then_some(id)),
            Ok(Err(Refusal::AccountsInDoubt)) => {
                found.databases.push(id);
                found.closed_to_logins.push(id);
            }
            _ => found.unknown.push(id),
        }
    }
    found
}
