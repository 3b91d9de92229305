//! Tokens with a name and a role. Their hashes are part of the `Membership`, so every node saves them,
//! and a coordinator that was restored gets the revocations back.
//!
//! A hash is stored after the *seal* of the operator's token that made it, and counts
//! only while the configs have that token. So whoever stole it keeps nothing once it is replaced.
//! Older ones get the seal of the day on which the upgrade was finished.

use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::{Extension, Json};
use candor_cluster::{Membership, NamedToken, Orders};
use candor_config::{OPERATOR, new_token, token_hash};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::error::parse_body;
use crate::routes::{Holder, Role};
use crate::{Admin, ApiError, Shared};

pub const ROLES: [Role; 3] = [Role::ReadOnly, Role::Helpdesk, Role::Admin];
/// Only from then on does every node hide other tokens' events from a domain's token.
pub(crate) const DOMAINS_LEVEL: u64 = 7;
const PREFIX: &str = "candor_";
const MIN_SECRET_DIGITS: usize = 32;
const MAX_NAME_BYTES: usize = 64;
const MAX_TOKENS: usize = 500;
/// A revoked one's hash is kept for ever, in a record that must fit in etcd.
const MAX_TOKENS_EVER: usize = 4000;
const RECHECK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Named {
    pub name: String,
    pub role: String,
    /// It reaches only this domain's accounts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domain: Option<String>,
}

/// The only time that it is shown.
#[derive(Serialize, Deserialize)]
pub struct MadeToken {
    pub token: String,
}

#[derive(Serialize, Deserialize)]
pub struct Tokens {
    pub tokens: Vec<ListedToken>,
}

#[derive(Serialize, Deserialize)]
pub struct ListedToken {
    pub name: String,
    pub role: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub domain: Option<String>,
    pub created_unix_seconds: i64,
}

/// A domain is stored as part of the role, as in `admin@example.org`. A release that knows no domains
/// refuses such a role. It would drop a field of its own, and take the token for an unlimited one.
impl From<NamedToken> for ListedToken {
    fn from(stored: NamedToken) -> Self {
        let (role, domain) = match stored.role.split_once('@') {
            Some((role, domain)) => (role.into(), Some(domain.into())),
            None => (stored.role, None),
        };
        Self {
            name: stored.name,
            role,
            domain,
            created_unix_seconds: stored.created_unix_seconds,
        }
    }
}

/// Requests that wait together share one.
#[derive(Default)]
pub struct LastRecheck {
    /// When the last successful read of the coordinator began.
    began: Mutex<Option<Instant>>,
    /// How many connections to the coordinator had been made when the peers were last asked.
    connections: Mutex<Option<u64>>,
}

impl Admin {
    pub(crate) async fn holder_of(&self, token: &str, needed: Role) -> Result<Holder, ApiError> {
        let (holder, is_unrevoked) = self.last_known_holder(token, needed).await?;
        is_unrevoked.map(|()| holder)
    }

    /// With a refusal if the token may have been revoked since, and so must not be obeyed.
    pub(crate) async fn last_known_holder(
        &self,
        token: &str,
        needed: Role,
    ) -> Result<(Holder, Result<(), ApiError>), ApiError> {
        let surely = |name, role| {
            Ok((
                Holder {
                    name,
                    role,
                    domain: None,
                },
                Ok(()),
            ))
        };
        if self.overseer.shared_token().is_some() {
            self.events.gather_tokens_after_start().await;
        }
        let hash = token_hash(OPERATOR, token).1;
        let is_listed = |members: &Membership| members.token_hashes.iter().any(|it| it.1 == hash);
        if is_listed(&self.coordinator.seen_orders().borrow().members)
            && !is_listed(&self.overseer.membership())
        {
            self.events.gather_tokens().await;
        }
        match self.overseer.holder_of(token).await {
            Some(OPERATOR) => return surely("the operator".into(), Role::Operator),
            Some(node) => return surely(format!("node {node}"), Role::Admin),
            None if token.starts_with(PREFIX) => {}
            None => return Err(ApiError::BadToken),
        }
        // Monitors must see an outage of the coordinator. All else waits until revocations are known.
        let is_looking = needed == Role::ReadOnly;
        let is_current =
            (!is_looking || self.coordinator.is_reachable()) && self.recheck_tokens().await;
        let seals = self.overseer.operator_seals();
        let older = self
            .overseer
            .has_seal_of_older_tokens()
            .then(|| hash.clone());
        let keys = Vec::from_iter(seals.iter().map(|it| sealed(it, &hash)).chain(older));
        let find = || keys.iter().find_map(|it| self.overseer.named_token(it));
        let is_listed = |key| {
            matches!(
                self.coordinator
                    .seen_orders()
                    .borrow()
                    .members
                    .named_tokens
                    .get(key),
                Some(Some(_))
            )
        };
        if find().is_none() && keys.iter().any(is_listed) {
            self.events.gather_tokens().await;
        }
        let known = find();
        let ListedToken {
            name, role, domain, ..
        } = known.ok_or(ApiError::BadToken)?.into();
        let role = role_named(&role).ok_or(ApiError::BadToken)?;
        let is_unrevoked = (is_current || is_looking)
            .then_some(())
            .ok_or(ApiError::TokenUnchecked);
        Ok((Holder { name, role, domain }, is_unrevoked))
    }

    async fn recheck_tokens(&self) -> bool {
        let asked = Instant::now();
        let recheck = async {
            let mut last = self.last_recheck.began.lock().await;
            if last.is_none_or(|it| it < asked) {
                let began = Instant::now();
                self.overseer
                    .learn(&self.coordinator.orders().await.ok()?.members);
                *last = Some(began);
            }
            drop(last);
            // The coordinator may have gone back since the last connection.
            let connections = Some(*self.coordinator.connections_made().borrow());
            let mut checked = self.last_recheck.connections.lock().await;
            if *checked != connections {
                self.events.gather_revocations().await.then_some(())?;
                *checked = connections;
            }
            Some(())
        };
        tokio::time::timeout(RECHECK_TIMEOUT, recheck).await == Ok(Some(()))
    }
}

/// Cuts the path off where it has a token, as when an operator gives that in place of its name.
pub(crate) fn without_secret(path: &str) -> &str {
    let is_secret =
        |text: &str| text.bytes().take_while(u8::is_ascii_hexdigit).count() >= MIN_SECRET_DIGITS;
    match path.split_once(PREFIX) {
        Some((_, rest)) if is_secret(rest) => &path[..path.len() - rest.len()],
        _ => path,
    }
}

/// As long as a plain hash, so that as many fit in the record.
fn sealed(seal: &str, hash: &str) -> String {
    format!("{seal}_{}", &hash[seal.len() + 1..])
}

/// Those that are not revoked, and have not ended with the operator's token.
fn valid<'a>(members: &'a Membership, seals: &[String]) -> impl Iterator<Item = &'a NamedToken> {
    let counts = |key: &str| {
        let own = key.split_once('_').map(|it| it.0);
        own.or(members.seal_of_older_tokens.as_deref())
            .is_none_or(|seal| seals.iter().any(|it| it == seal))
    };
    (members.named_tokens.iter())
        .filter_map(move |(key, token)| token.as_ref().filter(|_| counts(key)))
}

/// For `upgrade finish`.
pub(crate) fn seal_older_tokens(admin: &Admin, orders: &mut Orders) {
    orders.recall(&admin.overseer.membership());
    let members = &mut orders.members;
    let has_unsealed = members.named_tokens.keys().any(|it| !it.contains('_'));
    if has_unsealed && members.seal_of_older_tokens.is_none() {
        members.seal_of_older_tokens = admin.overseer.operator_seals().into_iter().next();
    }
}

fn role_named(name: &str) -> Option<Role> {
    ROLES.into_iter().find(|it| it.name() == name)
}

pub(crate) async fn show_own(Extension(holder): Extension<Holder>) -> Json<Named> {
    Json(Named {
        name: holder.name,
        role: holder.role.name().into(),
        domain: holder.domain,
    })
}

pub(crate) async fn list(State(admin): Shared) -> Result<Json<Tokens>, ApiError> {
    let listed = admin.coordinator.orders().await?.members;
    admin.overseer.learn(&listed);
    admin.events.gather_tokens_of(&listed).await;
    let (members, seals) = (admin.overseer.membership(), admin.overseer.operator_seals());
    let mut tokens = Vec::from_iter(valid(&members, &seals).cloned().map(ListedToken::from));
    tokens.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(Json(Tokens { tokens }))
}

pub(crate) async fn add(
    State(admin): Shared,
    body: Bytes,
) -> Result<(StatusCode, Json<MadeToken>), ApiError> {
    let Named { name, role, domain } = parse_body(&body)?;
    let refuse = |why: String| Err(ApiError::BadRequest(why));
    let is_plain = |it: u8| it.is_ascii_alphanumeric() || b"-_.@".contains(&it);
    if name.len() > MAX_NAME_BYTES
        || !name.starts_with(char::is_alphanumeric)
        || !name.bytes().all(is_plain)
    {
        refuse(format!(
            "a name has up to {MAX_NAME_BYTES} letters, digits and `-_.@`, and begins with a letter or digit"
        ))?;
    }
    if role_named(&role).is_none() {
        refuse(format!(
            "the roles are {}",
            ROLES.map(Role::name).join(", ")
        ))?;
    }
    let role = match domain {
        Some(domain) => format!("{role}@{}", checked_domain(&admin, &domain).await?),
        None => role,
    };
    let (token, known) = (
        format!("{PREFIX}{}", new_token()),
        admin.overseer.membership(),
    );
    let (hash, seals) = (
        token_hash(OPERATOR, &token).1,
        admin.overseer.operator_seals(),
    );
    let new = NamedToken {
        name,
        role,
        created_unix_seconds: jiff::Timestamp::now().as_second(),
    };
    let insert = |orders: &mut Orders| {
        orders.recall(&known);
        let key = match seals.first() {
            Some(seal) => sealed(seal, &hash),
            None => hash.clone(),
        };
        let members = &mut orders.members;
        if [&key, &hash]
            .iter()
            .any(|it| members.named_tokens.contains_key(*it))
        {
            return Ok(());
        }
        if valid(members, &seals).any(|it| it.name == new.name) {
            return Err(ApiError::TokenExists(new.name.clone()));
        }
        if valid(members, &seals).count() >= MAX_TOKENS
            || members.named_tokens.len() >= MAX_TOKENS_EVER
        {
            refuse(format!(
                "a cluster has at most {MAX_TOKENS} tokens, and {MAX_TOKENS_EVER} with the revoked ones"
            ))?;
        }
        members.named_tokens.insert(key, Some(new.clone()));
        Ok(())
    };
    let listed = admin.coordinator.change_orders(insert).await?.members;
    admin.overseer.learn(&listed);
    let keys = seals
        .iter()
        .map(|it| sealed(it, &hash))
        .chain([hash.clone()]);
    let keys = keys.filter(|it| listed.named_tokens.contains_key(it));
    let made = Membership {
        named_tokens: keys.map(|it| (it, Some(new.clone()))).collect(),
        ..Membership::default()
    };
    admin.events.vouch_for(&made).await;
    Ok((StatusCode::CREATED, Json(MadeToken { token })))
}

async fn checked_domain(admin: &Admin, text: &str) -> Result<String, ApiError> {
    let domain = crate::user_list::parse_domain(text)?;
    if crate::names::check_plain(&format!("a@{domain}").parse()?).is_err() {
        return Err(ApiError::BadRequest(
            "give one plain domain, such as example.org".into(),
        ));
    }
    admin.host().node().await_level().await?;
    match admin.host().node().level() >= DOMAINS_LEVEL {
        true => Ok(domain),
        false => Err(ApiError::DomainTokenTooEarly),
    }
}

pub(crate) async fn revoke(
    State(admin): Shared,
    Path(name): Path<String>,
) -> Result<StatusCode, ApiError> {
    let (known, mut hashes) = (admin.overseer.membership(), Vec::new());
    let revoke = |orders: &mut Orders| {
        orders.recall(&known);
        for (hash, token) in &mut orders.members.named_tokens {
            hashes.extend(token.take_if(|it| it.name == name).map(|_| hash.clone()));
        }
        Ok::<_, ApiError>(())
    };
    admin
        .overseer
        .learn(&admin.coordinator.change_orders(revoke).await?.members);
    // Also if no token has the name, since this may be the second try.
    if !admin.events.spread_revocations().await {
        return Err(ApiError::RevocationUnsaved);
    }
    if hashes.is_empty() {
        return Err(ApiError::NoSuchToken);
    }
    Ok(StatusCode::NO_CONTENT)
}
