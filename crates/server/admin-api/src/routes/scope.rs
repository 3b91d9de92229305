//! What a token that is limited to one domain may reach: journal/tokens-for-one-domain.md.
//!
//! | the request names | the token is refused |
//! |---|---|
//! | an address in another domain | before anything is looked up, so it learns nothing of that address |
//! | a master user | likewise, since that password opens every account |
//! | an address of its own domain that leads into another | after a look-up. Only an unlimited token can have made it |

use std::collections::BTreeMap;

use axum::body::Bytes;
use axum::extract::{Query, Request};
use candor_login::Meaning;
use candor_mail::{Address, Refusal};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::About;
use crate::tokens::DOMAINS_LEVEL;
use crate::user_list::parse_domain;
use crate::{Admin, ApiError};

const LOOKUPS_AT_ONCE: usize = 64;
/// The parts of a path and the parameters that name an account or an alias.
const NAMING: [&str; 3] = ["address", "alias", "account"];

/// Every route declares one.
#[derive(Clone, Copy)]
pub(super) enum Scope {
    /// No domain's token may call it.
    Cluster,
    /// It shows nothing that such a token may not see.
    NoData,
    /// It reaches only the `{address}` or `{alias}` in its path.
    Names,
    /// It also reaches the addresses that this finds in its body.
    NamesWith(fn(&Bytes) -> Result<Vec<Address>, ApiError>),
    /// It keeps to the `{domain}` in its path, or to its parameter `domain`, which is filled in for such a token.
    /// Its answer must name no other domain's address, not even as a cursor.
    Domain,
}

impl Scope {
    pub fn name(self) -> &'static str {
        match self {
            Self::Cluster => "cluster",
            Self::NoData => "none",
            Self::Names | Self::NamesWith(_) => "addresses",
            Self::Domain => "domain",
        }
    }
}

/// Holds one request to its token's domain.
pub(super) struct DomainCheck<'a> {
    admin: &'a Admin,
    scope: Scope,
    domain: &'a str,
    /// They are spelled within the domain, but have not been looked up yet.
    named: Vec<Address>,
}

impl<'a> DomainCheck<'a> {
    /// Checks all that comes before the body, and asks no database.
    pub fn begin(
        admin: &'a Admin,
        about: &About,
        domain: &'a str,
        path_parts: &BTreeMap<String, String>,
        request: &mut Request,
    ) -> Result<Self, ApiError> {
        let mut check = Self {
            admin,
            scope: about.scope,
            domain,
            named: Vec::new(),
        };
        if matches!(about.scope, Scope::Cluster) {
            return Err(check.refusal());
        }
        let query = Query::<Vec<(String, String)>>::try_from_uri(request.uri());
        let Query(query) = query.map_err(|it| ApiError::BadRequest(it.body_text()))?;
        let mut names_domain = false;
        for (name, value) in path_parts.clone().into_iter().chain(query) {
            if NAMING.contains(&name.as_str()) {
                check.add(value.parse()?)?;
            } else if name == "domain" {
                check.require(parse_domain(&value)? == domain)?;
                names_domain = true;
            } else if let ("after", Ok(cursor)) = (name.as_str(), value.parse::<Address>()) {
                check.require(cursor.domain() == domain)?;
            }
        }
        match about.scope {
            Scope::Domain if !names_domain => {
                check.require(about.parameters().contains_key("domain"))?;
                add_domain_parameter(request, domain)?;
            }
            Scope::Names => check.require(!check.named.is_empty())?,
            _ => {}
        }
        Ok(check)
    }

    /// Checks the body, and where each address leads.
    pub async fn finish(mut self, body: &Bytes) -> Result<(), ApiError> {
        // Below that level a listing's cursor can be any domain's address.
        self.admin.host().node().await_level().await?;
        if self.admin.host().node().level() < DOMAINS_LEVEL {
            return Err(Refusal::Unavailable.into());
        }
        if let Scope::NamesWith(find) = self.scope {
            find(body)?.into_iter().try_for_each(|it| self.add(it))?;
        }
        let lookups = Vec::from_iter(self.named.iter().map(|it| self.look_up(it)));
        stream::iter(lookups)
            .buffer_unordered(LOOKUPS_AT_ONCE)
            .try_collect()
            .await
    }

    fn add(&mut self, address: Address) -> Result<(), ApiError> {
        self.require(self.owns(&address))?;
        self.named.push(address);
        Ok(())
    }

    /// An account belongs to the domain of its present name.
    async fn look_up(&self, address: &Address) -> Result<(), ApiError> {
        self.require(match self.admin.meaning(address).await? {
            Meaning::Unused => true,
            Meaning::FirstAddress(account) | Meaning::Alias(_, account) => {
                self.owns(account.name())
                    && !self.admin.master_users.contains(&account.first_address)
            }
            Meaning::Orphan { alias, .. } => self.owns(&alias.account),
        })
    }

    fn owns(&self, address: &Address) -> bool {
        address.domain() == self.domain && !self.admin.master_users.contains(address)
    }

    fn require(&self, is_allowed: bool) -> Result<(), ApiError> {
        is_allowed.then_some(()).ok_or_else(|| self.refusal())
    }

    fn refusal(&self) -> ApiError {
        ApiError::OutsideDomain(self.domain.into())
    }
}

fn add_domain_parameter(request: &mut Request, domain: &str) -> Result<(), ApiError> {
    let escaped = String::from_iter(domain.bytes().map(|it| format!("%{it:02X}")));
    let (path, rest) = (
        request.uri().path(),
        request.uri().query().unwrap_or_default(),
    );
    let uri = format!("{path}?domain={escaped}&{rest}").parse();
    *request.uri_mut() = uri.map_err(|_| ApiError::BadRequest("the URL is too long".into()))?;
    Ok(())
}
