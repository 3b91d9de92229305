//! The operator's list: what was undone, for which account, and the command that repeats it.

use candor_cluster::{Holder, Safeguard, SafeguardNote};
use candor_disk::DatabaseId;
use candor_login::Meaning;
use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

use super::making_up::{Lack, find_lack};
use super::stories::{Case, Stories, Wanted};
use super::{ACCOUNTS_AT_ONCE, AccountsInDoubt, UndoneOrder, describe};
use crate::ApiError;

#[derive(Serialize, Deserialize)]
pub struct Step {
    pub database: DatabaseId,
    pub address: String,
    /// What had happened, as a sentence.
    pub what: String,
    /// The words after `candor`. It is empty if confirming does all, or if only the operator can tell what to do.
    pub command: Vec<String>,
    #[serde(skip)]
    stage: Stage,
}

/// Addresses are freed before they are given again, and accounts are added before anything is done to them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    DeleteAccount,
    GiveUpName,
    DeleteAlias,
    AddAccount,
    AddAlias,
    Rename,
    #[default]
    Order,
}

pub(super) fn sort(steps: &mut [Step]) {
    steps.sort_by_key(|it| it.stage);
}

/// What one address adds to the list.
struct Entries {
    database: DatabaseId,
    address: String,
    found: AccountsInDoubt,
}

impl Entries {
    fn add(&mut self, stage: Stage, what: String, command: &[&str]) {
        self.found.steps.push(Step {
            database: self.database,
            address: self.address.clone(),
            what,
            command: command.iter().map(|&it| it.into()).collect(),
            stage,
        });
    }
}

pub(super) async fn add(
    stories: &Stories<'_>,
    database: DatabaseId,
    all: &mut AccountsInDoubt,
) -> Result<(), ApiError> {
    for some in stories.cases(database).await?.chunks(ACCOUNTS_AT_ONCE) {
        let listings = Vec::from_iter(some.iter().map(|it| list_case(stories, database, it)));
        for found in try_join_all(listings).await? {
            all.steps.extend(found.steps);
            all.undone.extend(found.undone);
            all.renames.extend(found.renames);
        }
    }
    Ok(())
}

async fn list_case(
    stories: &Stories<'_>,
    database: DatabaseId,
    case: &Case,
) -> Result<AccountsInDoubt, ApiError> {
    let mut entries = Entries {
        database,
        address: case.address.to_string(),
        found: AccountsInDoubt::default(),
    };
    let wanted = stories.wanted(case).await?;
    free_address(stories, case, &wanted, &mut entries).await?;
    give_address(case, &wanted, &mut entries);
    let address = case.address.as_str();
    let is_anothers = (case.present).is_some_and(|it| case.story.has_changed_hands(it));
    if is_anothers && case.story.ends_in_revival() {
        // Any order that the operator repeated now could open one person's mail to the other.
        return Ok(entries.found);
    }
    let has_account = case.present.is_some() && !case.was_deleted();
    let will_have_account = has_account || matches!(wanted, Wanted::NewAccount);
    if let Some(name) = case.lacking_name().filter(|_| will_have_account) {
        let what = format!("{address} had been renamed to {name}");
        entries.add(
            Stage::Rename,
            what,
            &["user", "rename", address, name.as_str()],
        );
        let rename = (database, address.to_owned(), name.to_string());
        entries.found.renames.extend(has_account.then_some(rename));
    }
    for note in &case.story.orders {
        let lack = find_lack(stories.admin, case, note).await?;
        // Confirming takes that name away again, and so suspends nobody.
        let is_renamed_again = matches!(&note.safeguard, Safeguard::GivenUpName(old)
            if has_account && case.lacking_name().is_some_and(|it| it.as_str() != old));
        let is_lacking = !matches!(lack, Lack::Nothing) && !is_renamed_again;
        if is_lacking {
            entries.found.undone.push(UndoneOrder {
                database,
                account: address.into(),
                order: describe(&note.safeguard),
                is_hold: note.safeguard == Safeguard::LegalHold,
                lacks_account: matches!(lack, Lack::OrderAndAccount),
            });
        }
        let is_listed = if will_have_account && !has_account {
            case.story.binds(note, None)
                && !note.safeguard.is_of_rename()
                && !matches!(note.safeguard, Safeguard::GivenUpName(_))
        } else {
            !case.was_deleted() && (is_lacking || note.safeguard == Safeguard::Unknown)
        };
        if is_listed {
            list_order(note, has_account, will_have_account, &mut entries);
        }
    }
    Ok(entries.found)
}

async fn free_address(
    stories: &Stories<'_>,
    case: &Case,
    wanted: &Wanted,
    entries: &mut Entries,
) -> Result<(), ApiError> {
    let (address, wrong) = (case.address.as_str(), case.wrong_recipient(wanted));
    if case.was_deleted() {
        let mut what = format!("The account that {address} has now had been deleted");
        if stories.admin.is_held(&case.address).await? {
            what += ", after the release of its hold";
        }
        if wrong.is_some() {
            what += ", and the address given to somebody else. If that is the same person, confirm with --keep instead";
        }
        entries.add(Stage::DeleteAccount, what, &["user", "delete", address]);
    }
    if let Some(orphan) = case.orphan_in_the_way(wanted) {
        let what = format!("{address} was no longer an alias of {}", orphan.account);
        entries.add(Stage::DeleteAlias, what, &["alias", "delete", address]);
    }
    let (Some(account), Meaning::Alias(..)) = (wrong, &case.meaning) else {
        return Ok(());
    };
    let first = account.first_address.as_str();
    let owner = stories.case(account.first_address.clone()).await?;
    // Its last name may not be free yet, and its first address always is.
    if *account.name() == case.address && !owner.was_deleted() {
        let what = format!("{first} had given up the name {address}");
        entries.add(Stage::GiveUpName, what, &["user", "rename", first, first]);
    }
    let what = format!("{address} was no longer an alias of {first}");
    entries.add(Stage::DeleteAlias, what, &["alias", "delete", address]);
    Ok(())
}

fn give_address(case: &Case, wanted: &Wanted, entries: &mut Entries) {
    let address = case.address.as_str();
    if !case.leads_nowhere() && case.wrong_recipient(wanted).is_none() {
        return;
    }
    if case.story.ends_in_revival() {
        let what = match case.present {
            Some(_) => format!(
                "`user restore` had given {address} an earlier account than the one it has now. If that is \
                 another person's, delete this one and repeat the restore. Otherwise confirm with --keep"
            ),
            None => format!("`user restore` had brought back {address}. Repeat that"),
        };
        return entries.add(Stage::AddAccount, what, &[]);
    }
    if case.present.is_some() && !case.was_deleted() {
        let what = format!(
            "{address} may have passed to somebody else, or that note may be older than its account. See \
             `candor user history`, and delete the account or confirm with --keep"
        );
        return entries.add(Stage::DeleteAccount, what, &[]);
    }
    let account = match wanted {
        Wanted::AsItIs | Wanted::Nowhere => return,
        Wanted::NewAccount => {
            let what = format!("{address} had been given a new account");
            return entries.add(Stage::AddAccount, what, &["user", "add", address]);
        }
        Wanted::AliasOfUnknown(account) => {
            let what = format!(
                "{address} had become an alias or the name of {account}, which may have had another holder then"
            );
            return entries.add(Stage::AddAlias, what, &[]);
        }
        Wanted::AliasOf(account) if *account.name() == case.address => {
            let first = account.first_address.as_str();
            let what = format!("{address} had become the name of {first}");
            return entries.add(Stage::AddAlias, what, &["user", "rename", first, address]);
        }
        Wanted::AliasOf(account) => account.first_address.as_str(),
        Wanted::AliasOfLost(account) => account.as_str(),
    };
    let what = format!("{address} had become an alias of {account}");
    entries.add(Stage::AddAlias, what, &["alias", "add", address, account]);
}

fn list_order(
    note: &SafeguardNote,
    has_account: bool,
    will_have_account: bool,
    entries: &mut Entries,
) {
    let (address, order) = (note.account.as_str(), describe(&note.safeguard));
    let whose = match has_account {
        true => address.to_owned(),
        false => format!("The last account of {address}"),
    };
    let lacks = format!("{whose} lacks its {order}");
    let (what, command) = match &note.safeguard {
        Safeguard::Unknown => (
            format!("{whose} may lack a later password, revocation or deletion"),
            vec![],
        ),
        Safeguard::Deletion => (
            format!(
                "A deletion of {address} got no answer, or was for an earlier account. Confirming suspends this one"
            ),
            vec![],
        ),
        _ if !will_have_account => (lacks, vec![]),
        Safeguard::NewPassword => (lacks, vec!["user", "passwd", address]),
        Safeguard::Suspension => (lacks, vec!["user", "suspend", address]),
        Safeguard::LegalHold => (lacks, vec!["hold", "place", address]),
        Safeguard::ScriptOff => (lacks, vec!["user", "script", "off", address]),
        Safeguard::RevokedAppPassword(name) if has_account => {
            (lacks, vec!["user", "app-password", "revoke", address, name])
        }
        _ => (lacks, vec![]),
    };
    entries.add(Stage::Order, what, &command);
}

/// An alias outlasts the forcing of its account's database, but does not lead to an account that is added anew.
pub(super) async fn add_stranded_aliases(stories: &Stories<'_>, all: &mut AccountsInDoubt) {
    let admin = stories.admin;
    let list = async |database| {
        let mut steps = Vec::new();
        for note in admin.coordinator.safeguards(database).await?.notes {
            let Some(Holder::AliasOf(account, id)) = note.holder() else {
                continue;
            };
            let home = admin.host().calls().database_of(&account.parse()?);
            if !all.databases.contains(&home) {
                continue;
            }
            let case = stories.case(note.account.parse()?).await?;
            let is_stranded = matches!(&case.meaning, Meaning::Orphan { alias, .. }
                if alias.account.as_str() == account && alias.id.to_bits() == *id);
            if is_stranded
                && case.story.last_holder().is_none()
                && let Wanted::AliasOfLost(_) | Wanted::AliasOf(_) =
                    stories.alias_to(account.parse()?, *id).await?
            {
                steps.push(Step {
                    database: home,
                    what: format!("{} had become an alias of {account}", note.account),
                    command: ["alias", "add", &note.account, account]
                        .map(String::from)
                        .into(),
                    address: note.account.clone(),
                    stage: Stage::AddAlias,
                });
            }
        }
        Ok::<_, ApiError>(steps)
    };
    let (mut steps, mut unknown) = (Vec::new(), Vec::new());
    let others = Vec::from_iter(admin.host().layout().database_ids());
    let is_needed = !all.databases.is_empty() && admin.coordinator.is_reachable();
    for some in others.chunks(ACCOUNTS_AT_ONCE).filter(|_| is_needed) {
        let answering = Vec::from_iter(some.iter().filter(|it| !all.unknown.contains(it)));
        let found = join_all(Vec::from_iter(answering.iter().map(|&&it| list(it)))).await;
        for (&database, found) in answering.into_iter().zip(found) {
            match found {
                Ok(found) => steps.extend(found),
                Err(_) => unknown.push(database),
            }
        }
    }
    all.steps.extend(steps);
    all.unknown.extend(unknown);
}
