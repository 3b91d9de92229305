//! The databases that may lack accounts, since a forced activation or a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use candor_cluster::{Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_login::{Meaning, NamedAccount};
use candor_mail::{
    AccessEdit, Account, Address, Change, Operation, Query, Refusal, RetentionChange,
};
use candor_mail::{Answer, RetentionAnswer, RetentionQuery};
use candor_protocol::MailService;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::names::request_for;
use super::users::LOCKED_HASH;
use super::{Admin, ApiError, Shared};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const ACCOUNTS_AT_ONCE: usize = 64;

pub const ADVICE: &str = "Mail for unknown addresses, user+detail among them, gets \
    \"try again\" for now. So may logins, in case a new password, suspension or withdrawal was \
    undone. If the cluster has ever had a rename, all mail may too. Create the missing accounts, \
    repeat any new password, suspension, deletion, hold or withdrawal that was undone, then run \
    `candor database confirm-accounts --all`.";

#[derive(Default, Serialize, Deserialize)]
pub struct AccountsInDoubt {
    pub databases: Vec<DatabaseId>,
    /// Those that did not answer.
    pub unknown: Vec<DatabaseId>,
    /// What a forcing has undone, as far as that is known.
    #[serde(default)]
    pub undone: Vec<UndoneOrder>,
    /// Those that may lack further orders. All their logins wait.
    #[serde(default)]
    pub closed_to_logins: Vec<DatabaseId>,
    /// The accounts of which a restore could not tell whether they lack an order. Confirming opens them.
    #[serde(default)]
    pub uncertain: Vec<(DatabaseId, String)>,
    /// The renames that a forcing has undone, each with the first address and the name. Confirming repeats them.
    #[serde(default)]
    pub renames: Vec<(DatabaseId, String, String)>,
    /// The orders of the withdrawals that were undone. The database's logins wait, and confirming repeats them.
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

impl UndoneOrder {
    fn new(database: DatabaseId, note: SafeguardNote, lacks_account: bool) -> Self {
        Self {
            database,
            lacks_account,
            account: note.account,
            is_hold: note.safeguard == Safeguard::LegalHold,
            order: match note.safeguard {
                Safeguard::NewPassword => "new password".into(),
                Safeguard::RevokedAppPassword(name) => {
                    format!("revocation of the app password {name:?}")
                }
                Safeguard::Suspension => "suspension".into(),
                Safeguard::ScriptOff => "order to switch the script off".into(),
                Safeguard::Withdrawal(order) => format!("withdrawal {order}"),
                Safeguard::Deletion => "deletion".into(),
                Safeguard::LegalHold => "legal hold".into(),
                Safeguard::GivenUpName(name) => format!("rename from {name}"),
                Safeguard::NewName(name) => format!("rename to {name}"),
                Safeguard::TakenBy(account) => format!("rename of {account}"),
                Safeguard::Unknown => "unknown order".into(),
            },
        }
    }
}

pub(super) async fn list(State(admin): Shared) -> Result<Json<AccountsInDoubt>, ApiError> {
    let all = admin.all_databases().await?;
    let mut found = ask(admin.host(), all, ANSWER_TIMEOUT).await;
    let look = async |id| {
        (
            id,
            timeout(
                ANSWER_TIMEOUT,
                admin.host().order_notes().all_undone_safeguards(id),
            )
            .await,
        )
    };
    for (id, undone) in join_all(found.databases.clone().into_iter().map(look)).await {
        let Ok(Ok(undone)) = undone else {
            found.closed_to_logins.push(id);
            continue;
        };
        let unknown = undone
            .notes
            .iter()
            .filter(|it| it.safeguard == Safeguard::Unknown);
        let unknown = Vec::from_iter(unknown.map(|it| (id, it.account.clone())));
        let has_unknown = !unknown.is_empty();
        found.uncertain.extend(unknown);
        (found.closed_to_logins).extend((has_unknown || !undone.dropped.is_empty()).then_some(id));
        let withdrawals = BTreeSet::from_iter(undone.withdrawals());
        (found.withdrawals).extend(withdrawals.into_iter().map(|it| (id, it.to_owned())));
        let renames = admin.undone_renames(id, &undone).await.unwrap_or_default();
        (found.renames).extend(
            (renames.iter()).map(|(it, name)| (id, it.first_address.to_string(), name.to_string())),
        );
        let (notes, mut lacks) = (Vec::from_iter(undone.all_notes()), Vec::new());
        for some in notes.chunks(ACCOUNTS_AT_ONCE) {
            lacks.extend(join_all(some.iter().map(|it| find_lack(&admin, id, &undone, it))).await);
        }
        for (note, lack) in notes.into_iter().zip(lacks) {
            // Confirming takes that name away again, and so suspends nobody.
            let is_renamed_again = matches!(&note.safeguard, Safeguard::GivenUpName(old)
                if renames.iter().any(|(it, new)| it.first_address.as_str() == note.account && new.as_str() != old));
            if !matches!(lack, Ok(Lack::Nothing)) && !is_renamed_again {
                let lacks_account = matches!(lack, Ok(Lack::OrderAndAccount));
                found
                    .undone
                    .push(UndoneOrder::new(id, note.clone(), lacks_account));
            }
        }
    }
    Ok(Json(found))
}

pub(super) async fn ask(
    host: &Host,
    databases: Vec<DatabaseId>,
    limit: Duration,
) -> AccountsInDoubt {
    let mut found = AccountsInDoubt::default();
    let ask = async |id| {
        let asking = host
            .calls()
            .ask_database(id, Operation::Query(Query::AccountsConfirmed));
        (id, timeout(limit, asking).await)
    };
    for (id, answer) in join_all(databases.into_iter().map(ask)).await {
        match answer {
            Ok(Ok(_)) => {}
            Ok(Err(Refusal::AccountsInDoubt)) => found.databases.push(id),
            _ => found.unknown.push(id),
        }
    }
    found
}

/// Answers 202 if logins are open again, but unknown recipients must still wait.
pub(super) async fn confirm(
    State(admin): Shared,
    Path(id): Path<u32>,
) -> Result<StatusCode, ApiError> {
    let (host, database) = (admin.host(), admin.database(id)?);
    if !host.calls().are_accounts_in_doubt(database).await? {
        return Ok(StatusCode::NO_CONTENT);
    }
    admin.put_names_back(database).await?;
    admin.repeat_saved_renames(database).await?;
    admin.repeat_undone_renames(database).await?;
    admin.require_names(database).await?;
    let offline = admin.put_spelling_notes_back(database).await?;
    admin.raise_all_validities(database).await?;
    let undone = host.order_notes().all_undone_safeguards(database).await?;
    make_up_for_all(&admin, database, &undone).await?;
    for order in BTreeSet::from_iter(undone.withdrawals()) {
        admin.repeat_withdrawal(database, order).await?;
    }
    let present = host.calls().present_commit(database).await?;
    let forget = |noted: &mut Safeguards| noted.confirm(&undone, (present.epoch, present.position));
    (admin.coordinator.change_safeguards(database, forget)).await?;
    if !offline.is_empty() {
        tracing::warn!(%database, ?offline, "it stays in doubt until those databases answer");
        return Ok(StatusCode::ACCEPTED);
    }
    (host
        .calls()
        .ask_database(database, Operation::Change(Change::ConfirmAccounts)))
    .await?;
    Ok(StatusCode::NO_CONTENT)
}

impl Admin {
    /// A deleted account keeps its passwords for `user restore`. So one that lacks an order is suspended first.
    pub(crate) async fn settle_undone_orders_before_deletion(
        &self,
        name: &Address,
    ) -> Result<(), ApiError> {
        let (host, address) = (self.host(), self.first_address(name).await?);
        let database = host.calls().database_of(&address);
        if !host.node().has_gone_back(database)
            || !host.calls().are_accounts_in_doubt(database).await?
        {
            return Ok(());
        }
        let Safeguards {
            notes, inherited, ..
        } = host.order_notes().all_undone_safeguards(database).await?;
        let mut undone = Safeguards {
            notes,
            inherited,
            ..Safeguards::default()
        };
        for notes in [&mut undone.notes, &mut undone.inherited] {
            notes
                .retain(|it| it.account == address.as_str() && it.safeguard != Safeguard::Deletion);
        }
        for note in undone.all_notes() {
            if let Lack::Order(_) = find_lack(self, database, &undone, note).await? {
                make_up_for(self, database, &undone, note).await?;
            }
        }
        Ok(self
            .coordinator
            .change_safeguards(database, |it| it.remove(&undone))
            .await?)
    }
}

/// What a forcing has taken, of an order and its account.
enum Lack {
    /// The order no longer matters, or has moved to another database with its account.
    Nothing,
    Order(Box<NamedAccount>),
    OrderAndAccount,
    /// The address now leads to this account, which lacks the order, and may be another person's.
    OrderOfAlias(Address),
}

async fn find_lack(
    admin: &Admin,
    database: DatabaseId,
    undone: &Safeguards,
    note: &SafeguardNote,
) -> Result<Lack, ApiError> {
    if matches!(
        note.safeguard,
        Safeguard::Unknown | Safeguard::Withdrawal(_)
    ) || note.safeguard.is_of_rename()
    {
        return Ok(Lack::Nothing);
    }
    let address = note.account.parse()?;
    let meaning = admin.meaning(&address).await?;
    if admin.host().calls().database_of(&address) != database {
        return Ok(Lack::Nothing);
    }
    // No password opens an alias.
    let binds_alias = matches!(note.safeguard, Safeguard::Suspension | Safeguard::LegalHold);
    Ok(match meaning {
        Meaning::FirstAddress(account) if revokes_nothing(note, &account) => Lack::Nothing,
        Meaning::FirstAddress(account) if is_renamed_again(note, &account) => Lack::Nothing,
        Meaning::FirstAddress(account) => Lack::Order(Box::new(account)),
        _ if undone.has_later_deletion(note) || note.is_for_name() => Lack::Nothing,
        Meaning::Unused => Lack::OrderAndAccount,
        Meaning::Alias(_, account) if binds_alias => {
            match has_order(admin, &account, note).await? {
                true => Lack::Nothing,
                false => Lack::OrderOfAlias(account.name().clone()),
            }
        }
        Meaning::Orphan { alias, .. } if binds_alias => Lack::OrderOfAlias(alias.account),
        _ => Lack::Nothing,
    })
}

/// A refused revocation is noted too, since it may be a repeat. A locked account only stands in
/// for one that is lost, and tells nothing of its app passwords.
fn revokes_nothing(note: &SafeguardNote, account: &NamedAccount) -> bool {
    let Safeguard::RevokedAppPassword(name) = &note.safeguard else {
        return false;
    };
    let mut passwords = account.profile.access.app_passwords.iter();
    account.profile.account.password_hash != LOCKED_HASH && passwords.all(|it| it.name != *name)
}

fn is_renamed_again(note: &SafeguardNote, account: &NamedAccount) -> bool {
    matches!(&note.safeguard, Safeguard::GivenUpName(name) if account.name().as_str() != name)
}

/// For a suspension or a hold.
async fn has_order(
    admin: &Admin,
    account: &NamedAccount,
    note: &SafeguardNote,
) -> Result<bool, Refusal> {
    if note.safeguard == Safeguard::Suspension {
        return Ok(account.profile.access.is_suspended);
    }
    let query = Operation::Query(Query::Retention(RetentionQuery::HeldSince));
    let hold = admin.service.ask(&account.first_address, query).await?;
    Ok(matches!(
        hold,
        Answer::Retention(RetentionAnswer::HeldSince(Some(_)))
    ))
}

/// Otherwise a first login or an import would make the account later, without its order.
async fn add_locked_account(admin: &Admin, address: Address) -> Result<(), ApiError> {
    let account = Account {
        password_hash: LOCKED_HASH.into(),
        quota_bytes: None,
    };
    let create = Change::CreateAccounts(vec![(address.clone(), account)]);
    let service = admin.service.beyond_limits();
    service.ask(&address, Operation::Change(create)).await?;
    Ok(())
}

/// Accounts share commits. The orders of one account go one by one, since each ends its sessions.
async fn make_up_for_all(
    admin: &Admin,
    database: DatabaseId,
    undone: &Safeguards,
) -> Result<(), ApiError> {
    let mut by_account = BTreeMap::<_, Vec<_>>::new();
    for note in undone.all_notes() {
        by_account
            .entry(note.account.clone())
            .or_default()
            .push(note.clone());
    }
    let mut oldest_first = Vec::from_iter(by_account.into_values());
    oldest_first.sort_by_key(|notes| notes[0].commit);
    for some in oldest_first.chunks(ACCOUNTS_AT_ONCE) {
        let mut running = Vec::new();
        for notes in some {
            running.push(async move {
                for note in notes {
                    make_up_for(admin, database, undone, note).await?;
                }
                Ok(())
            });
        }
        (join_all(running).await.into_iter()).collect::<Result<(), ApiError>>()?;
    }
    Ok(())
}

/// A suspension stands in for every order that locked somebody out, since it destroys nothing.
async fn make_up_for(
    admin: &Admin,
    database: DatabaseId,
    undone: &Safeguards,
    note: &SafeguardNote,
) -> Result<(), ApiError> {
    if let Lack::OrderAndAccount = find_lack(admin, database, undone, note).await? {
        add_locked_account(admin, note.account.parse()?).await?;
    }
    let account = match find_lack(admin, database, undone, note).await? {
        Lack::Nothing => return Ok(()),
        Lack::Order(account) => account,
        Lack::OrderAndAccount => return Err(Refusal::Unavailable.into()),
        Lack::OrderOfAlias(account) => {
            let UndoneOrder { order, .. } = UndoneOrder::new(database, note.clone(), false);
            return Err(ApiError::UndoneOrderOfAlias {
                order,
                alias: note.account.parse()?,
                account,
            });
        }
    };
    let change = match note.safeguard {
        Safeguard::LegalHold => Change::Retention(RetentionChange::PlaceHold),
        _ => Change::EditAccess(AccessEdit::Suspend),
    };
    admin
        .host()
        .accounts()
        .call(request_for(&account, change))
        .await?;
    tracing::warn!(account = note.account, order = ?note.safeguard, "made up for an order that was undone");
    Ok(())
}
