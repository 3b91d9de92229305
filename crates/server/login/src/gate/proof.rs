//! Judges a claim. The account is read every time, so a change to it holds at once, everywhere.
//!
//! | the account | a password is checked against |
//! |---|---|
//! | has a hash | its app passwords, then that hash |
//! | is external | its app passwords, if LDAP confirms its entry; then LDAP; without LDAP it is wrong |
//! | does not exist | LDAP, if that may create it; otherwise it is wrong, after as much work |
//!
//! Only an account's present name logs in. An alias or a former name counts as one that does not exist.

use std::time::Duration;

use candor_auth::app_password;
use candor_auth::ldap::Outcome;
use candor_auth::oauth::Rejection;
use candor_mail::{Account, Address, Answer, Change, NameEdit, Operation, Query, Refusal};
use candor_protocol::{Claim, Denial, MailService};
use futures_util::future::try_join_all;
use tokio::time::{Instant, timeout};

use super::{Client, Gate, Holder};
use crate::schemes::EXTERNAL;
use crate::{Meaning, NamedAccount, Undecided, Verdict};

const LOOKUPS_AT_ONCE: usize = 32;
const REHASH_TIMEOUT: Duration = Duration::from_secs(2);
/// No clock can count to every `exp`.
const MAX_TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 60 * 60);

#[derive(PartialEq)]
enum Proof {
    Password,
    AppPassword,
}

pub(super) struct Entry {
    /// Whose mail is opened.
    pub holder: Holder,
    pub master: Option<Holder>,
    pub expiry: Option<Instant>,
    pub new_name: Option<Address>,
}

impl<Service: MailService> Gate<Service> {
    /// `known` is given the claim's account, if there is one.
    pub(super) async fn check(
        &self,
        client: Client,
        claim: Claim,
        known: &mut Option<Address>,
    ) -> Result<Entry, Denial> {
        let (account, password, acting_as) = match claim {
            Claim::Token { account, token } => {
                return self.check_token(client, account, &token, known).await;
            }
            Claim::Password {
                account,
                password,
                acting_as,
            } => (account, password, acting_as),
        };
        // First, so that no credit is held while a database fails over.
        let found = self.find(&account).await?;
        *known = found.as_ref().map(|it| it.first_address.clone());
        let proof = self
            .judge(client, &account, &password, found.as_ref())
            .await;
        if let Err(denial @ (Denial::Wrong | Denial::Throttled)) = proof {
            // No other name: people type their password there, and it may have an @ in it.
            let account = found.is_some().then(|| tracing::field::display(&account));
            tracing::info!(client = %client.address, ?denial, account, "an {} login failed", client.protocol);
        }
        let proof = proof?;
        if found.is_none() {
            // Boxed, or every session's future would have room for it.
            Box::pin(self.require_unsuspended_entry(client, &account)).await?;
        }
        let own = self.let_in(client, account, found).await?;
        let Some(other) = acting_as else {
            return Ok(own);
        };
        let opened = self.act_as(client, &own, proof, other).await?;
        Ok(Entry {
            master: Some(own.holder),
            ..opened
        })
    }

    /// A token cannot be guessed, so it is not throttled: one that has expired must lock nobody out.
    async fn check_token(
        &self,
        client: Client,
        wanted: Option<Address>,
        token: &str,
        known: &mut Option<Address>,
    ) -> Result<Entry, Denial> {
        let refuse = |why: &str| {
            tracing::info!(client = %client.address, why, "an {} login's token was refused", client.protocol);
            Denial::Wrong
        };
        let issuer = self.authorities.issuer.as_ref().ok_or(Denial::Wrong)?;
        let unix_seconds = (self.service.unix_seconds().await).ok_or(Denial::Unavailable)?;
        let checked_at = Instant::now();
        let bearer = match issuer.check(token, unix_seconds).await {
            Ok(bearer) => bearer,
            Err(Rejection::Invalid(why)) => return Err(refuse(why)),
            Err(Rejection::Undecided) => return Err(Denial::Unavailable),
        };
        let expiry = checked_at + bearer.lifetime.min(MAX_TOKEN_LIFETIME);
        let account: Address =
            (bearer.address.parse()).map_err(|_| refuse("it names no address"))?;
        if wanted.is_some_and(|wanted| wanted != account) {
            return Err(refuse("it is for another user"));
        }
        let found = self.find(&account).await?;
        *known = found.as_ref().map(|it| it.first_address.clone());
        if found.is_none() {
            if !self.authorities.creates_accounts {
                return Err(refuse("its user has no account"));
            }
            Box::pin(self.require_unsuspended_entry(client, &account)).await?;
        }
        Ok(Entry {
            expiry: Some(expiry),
            ..self.let_in(client, account, found).await?
        })
    }

    async fn find(&self, name: &Address) -> Result<Option<NamedAccount>, Denial> {
        let meaning = (Meaning::of(&self.service, name).await).or(Err(Denial::Unavailable))?;
        // A forcing or a restore may have undone the account, a lockout, or the name's passing to another person.
        let behind_alias = meaning.alias().map(|it| &it.account);
        for address in behind_alias.into_iter().chain([name]) {
            (self.service.require_open(address).await).or(Err(Denial::Unavailable))?;
        }
        Ok(meaning.into_account().filter(|it| it.name() == name))
    }

    /// For a client that has proved who it is.
    async fn let_in(
        &self,
        client: Client,
        account: Address,
        found: Option<NamedAccount>,
    ) -> Result<Entry, Denial> {
        let record = match found {
            Some(record) => record,
            None => Box::pin(self.create(&account)).await?,
        };
        if record.profile.access.is_suspended {
            tracing::info!(client = %client.address, %account, "a suspended account tried to log in");
            return Err(Denial::Suspended);
        }
        self.open(record).await
    }

    /// The only way from an account to an entry, so that no session sees a UIDVALIDITY that has fallen.
    async fn open(&self, account: NamedAccount) -> Result<Entry, Denial> {
        let raising = self.service.raise_validities(&account.first_address);
        raising.await.or(Err(Denial::Unavailable))?;
        Ok(Entry {
            holder: (account.first_address, account.profile.incarnation),
            master: None,
            expiry: None,
            new_name: account.profile.naming.name,
        })
    }

    async fn create(&self, address: &Address) -> Result<NamedAccount, Denial> {
        assert!(
            self.authorities.creates_accounts,
            "nothing else proves a missing account"
        );
        self.vacate(address).await.or(Err(Denial::Unavailable))?;
        let account = Account {
            password_hash: EXTERNAL.into(),
            quota_bytes: None,
        };
        let create = Change::CreateAccounts(vec![(address.clone(), account)]);
        let created = self.service.ask(address, Operation::Change(create)).await;
        let is_new = created.or(Err(Denial::Unavailable))? != Answer::Created(0);
        if is_new {
            tracing::info!(account = %address, "created an account at its first login");
        }
        match self.find(address).await? {
            // An operator may have been quicker, and given it a password that LDAP has no say over.
            Some(it) if it.profile.account.password_hash == EXTERNAL => Ok(it),
            // It is an alias, or a former name.
            None if !is_new => Err(Denial::Wrong),
            _ => Err(Denial::Unavailable),
        }
    }

    /// Frees a name that a deleted account has left. It refuses while a forcing or a restore may have
    /// undone an account, an alias or a rename that had the address.
    async fn vacate(&self, address: &Address) -> Result<(), Refusal> {
        let are_confirmed = Operation::Query(Query::AccountsConfirmed);
        self.service.ask(address, are_confirmed).await?;
        match Meaning::of(&self.service, address).await? {
            Meaning::Orphan {
                is_in_doubt: true, ..
            } => Err(Refusal::AccountsInDoubt),
            Meaning::Orphan { alias, .. } if alias.claimed_at.is_some() => {
                crate::retire_name(&self.service, address, &alias).await?;
                let (from, to) = (Some(alias), None);
                let removal =
                    Operation::Change(Change::EditNames(NameEdit::SwapAlias { from, to }));
                self.service.ask(address, removal).await.map(drop)
            }
            _ => Ok(()),
        }
    }

    /// An LDAP entry may have several addresses, and a new account must be no way around a suspension.
    async fn require_unsuspended_entry(
        &self,
        client: Client,
        name: &Address,
    ) -> Result<(), Denial> {
        let Some(directory) = &self.authorities.directory else {
            return Ok(());
        };
        let all = directory.addresses_of_entry(name.as_str()).await;
        let all = all.ok_or(Denial::Unavailable)?;
        let others = all.iter().filter_map(|it| it.parse::<Address>().ok());
        let others = Vec::from_iter(others.filter(|it| it != name));
        for some in others.chunks(LOOKUPS_AT_ONCE) {
            let meanings = try_join_all(some.iter().map(|it| Meaning::of(&self.service, it))).await;
            let meanings = meanings.or(Err(Denial::Unavailable))?;
            let mut accounts = meanings.into_iter().filter_map(Meaning::into_account);
            if let Some(it) = accounts.find(|it| it.profile.access.is_suspended) {
                tracing::info!(client = %client.address, account = %it.name(), %name, "a suspended user tried to log in under another address");
                return Err(Denial::Suspended);
            }
        }
        Ok(())
    }

    /// A suspended account is open to a master, who may have to look into it or move it.
    async fn act_as(
        &self,
        client: Client,
        own: &Entry,
        proof: Proof,
        account: Address,
    ) -> Result<Entry, Denial> {
        let master = &own.holder.0;
        // The admin API guards a master's account only under the address in the config.
        let is_master = own.new_name.is_none() && self.authorities.masters.contains(master);
        let (client, protocol) = (client.address, client.protocol);
        // An app password lies on a device, and is for that user's own mail.
        if proof != Proof::Password || !is_master {
            tracing::info!(%client, protocol, user = %master, "refused to let a user act as another");
            return Err(Denial::NotMaster);
        }
        let record = self.find(&account).await?.ok_or(Denial::NotMaster)?;
        let opened = self.open(record).await?;
        tracing::warn!(%client, protocol, %master, %account, "a master user logged in");
        Ok(opened)
    }

    async fn judge(
        &self,
        client: Client,
        account: &Address,
        password: &[u8],
        found: Option<&NamedAccount>,
    ) -> Result<Proof, Denial> {
        let app_passwords = found.iter().flat_map(|it| &it.profile.access.app_passwords);
        let is_app_password = app_password::fits_any(app_passwords.map(|it| &it.digest), password);
        let stored = found.map(|it| it.profile.account.password_hash.as_str());
        let hash = stored.filter(|&it| it != EXTERNAL);
        let subject = hash.unwrap_or(account.as_str());
        // In this order, so that an app password is no quicker than a guess.
        let is_known_right =
            async { self.passwords.recall(subject, password).await || is_app_password };
        let (origin, is_shared) = (client.address.into(), client.is_shared);
        let attempt = (self.throttle).begin(origin, account, is_shared, password, is_known_right);
        // Boxed, or every session's future would have room for it.
        let attempt = Box::pin(attempt).await?;
        if is_app_password {
            attempt.succeed();
            let (None, Some(directory)) = (hash, &self.authorities.directory) else {
                return Ok(Proof::AppPassword);
            };
            return match directory.check_entry(account.as_str()).await {
                Outcome::Right => Ok(Proof::AppPassword),
                Outcome::Wrong => Err(Denial::Wrong),
                Outcome::Undecided { .. } => Err(Denial::Unavailable),
            };
        }
        // Boxed, or every session's future would have room for it.
        let attempt = Box::pin(self.throttle.admit_password(attempt, password)).await?;
        let (passwords, rank) = (&self.passwords, attempt.rank);
        let guess = passwords.fingerprint(subject, password);
        let (name, exists) = (account.as_str(), found.is_some());
        let may_enter = exists || self.authorities.creates_accounts;
        let verdict = match (hash, &self.authorities.directory) {
            // Also for a name that cannot enter, or an outage would tell who has an account.
            (None, Some(directory)) => match directory.check(name, password).await {
                Outcome::Right if may_enter => Ok(Verdict::Right),
                Outcome::Right | Outcome::Wrong => Ok(Verdict::Wrong),
                Outcome::Undecided { was_tried } => Err(Undecided {
                    was_guess: was_tried,
                }),
            },
            // A repetition runs up no debt, so it must not cost a hash either.
            _ if attempt.is_known_wrong(guess) => Ok(Verdict::Wrong),
            (Some(hash), _) => passwords.verify(hash, password, rank).await,
            (None, None) => passwords.pretend_to_verify(account, password, rank).await,
        };
        match verdict {
            Ok(Verdict::Wrong) => {
                attempt.fail(guess);
                Err(Denial::Wrong)
            }
            Ok(verdict) => {
                attempt.succeed();
                if let (Verdict::RightButWeak(better), Some((hash, found))) =
                    (verdict, hash.zip(found))
                {
                    self.rehash(&found.first_address, hash.into(), better).await;
                }
                Ok(Proof::Password)
            }
            // It is not noted as wrong, since the right one may have been remembered only just now.
            Err(Undecided { was_guess: true }) => {
                let stand_in = passwords.fingerprint(&format!("undecided {subject}"), password);
                attempt.leave_undecided(stand_in);
                Err(Denial::Unavailable)
            }
            Err(Undecided { was_guess: false }) => {
                attempt.withdraw();
                Err(Denial::Unavailable)
            }
        }
    }

    async fn rehash(&self, account: &Address, from: String, to: String) {
        let change = Operation::Change(Change::Rehash { from, to });
        // If this fails, the next login tries again.
        let _ = timeout(REHASH_TIMEOUT, self.service.ask(account, change)).await;
    }
}
