//! The server's side of SASL, for any protocol that carries it: PLAIN (RFC 4616), LOGIN,
//! OAUTHBEARER (RFC 7628) and XOAUTH2.

pub mod dovecot;
#[cfg(test)]
mod tests;

use candor_mail::{Address, Incarnation};

use crate::{Claim, Denial, Login};

/// As in Dovecot: `user@example.org*master@example.org`.
const MASTER_SEPARATOR: u8 = b'*';
const FIELD_SEPARATOR: char = '\x01';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mechanism {
    Plain,
    Login,
    OAuthBearer,
    XOAuth2,
}

/// One attempt, up to the claim.
pub struct Exchange {
    mechanism: Mechanism,
    /// LOGIN's first response.
    name: Option<Vec<u8>>,
}

pub enum Step {
    Challenge(&'static str),
    Done(Result<Claim, Denial>),
}

impl Mechanism {
    pub const ALL: [Self; 4] = [Self::Plain, Self::Login, Self::OAuthBearer, Self::XOAuth2];

    pub fn named(name: &str) -> Option<Self> {
        (Self::ALL.into_iter()).find(|it| it.name().eq_ignore_ascii_case(name))
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Plain => "PLAIN",
            Self::Login => "LOGIN",
            Self::OAuthBearer => "OAUTHBEARER",
            Self::XOAuth2 => "XOAUTH2",
        }
    }

    pub fn carries_token(self) -> bool {
        matches!(self, Self::OAuthBearer | Self::XOAuth2)
    }

    /// Has `login` check what an exchange has given, or record that it gave no claim.
    pub async fn check(
        self,
        claim: Result<Claim, Denial>,
        login: &mut impl Login,
    ) -> Result<(Address, Incarnation), Denial> {
        match claim {
            Ok(claim) => login.check(claim).await,
            Err(denial) => {
                login.refuse_malformed(self.carries_token()).await;
                Err(denial)
            }
        }
    }

    /// What must be sent, and answered, before the client is told of `denial`. It makes the client
    /// fetch a new token, so it is not for a denial that a new token would not mend.
    pub fn last_challenge(self, denial: Denial) -> Option<&'static str> {
        match (self, denial) {
            (Self::OAuthBearer, Denial::Wrong) => Some(r#"{"status":"invalid_token"}"#),
            (Self::XOAuth2, Denial::Wrong) => Some(r#"{"status":"401","schemes":"bearer"}"#),
            _ => None,
        }
    }
}

impl Exchange {
    pub fn new(mechanism: Mechanism) -> Self {
        let name = None;
        Self { mechanism, name }
    }

    /// Only the first `response` may be absent. There are two challenges at most.
    pub fn step(&mut self, response: Option<&[u8]>) -> Step {
        Step::Done(match (self.mechanism, response) {
            (Mechanism::Login, None) => return Step::Challenge("Username:"),
            (_, None) => return Step::Challenge(""),
            (Mechanism::Login, Some(response)) => match &self.name {
                Some(name) => password_claim(name, response),
                None => {
                    self.name = Some(response.into());
                    return Step::Challenge("Password:");
                }
            },
            (Mechanism::Plain, Some(response)) => plain(response),
            (Mechanism::OAuthBearer, Some(response)) => bearer(response).ok_or(Denial::Wrong),
            (Mechanism::XOAuth2, Some(response)) => xoauth2(response).ok_or(Denial::Wrong),
        })
    }
}

pub fn password_claim(name: &[u8], password: &[u8]) -> Result<Claim, Denial> {
    let pair = memchr::memrchr(MASTER_SEPARATOR, name)
        .and_then(|at| Some((address(&name[at + 1..])?, Some(address(&name[..at])?))));
    let Some((account, acting_as)) = pair.or_else(|| Some((address(name)?, None))) else {
        return Err(Denial::Wrong);
    };
    Ok(Claim::Password {
        acting_as: acting_as.filter(|it| *it != account),
        account,
        password: password.into(),
    })
}

fn plain(response: &[u8]) -> Result<Claim, Denial> {
    let fields: Vec<_> = response.splitn(4, |&byte| byte == 0).collect();
    let [acting_as, name, password] = fields[..] else {
        return Err(Denial::Wrong);
    };
    if acting_as.is_empty() || acting_as == name {
        return password_claim(name, password);
    }
    let wanted = address(acting_as).ok_or(Denial::NotMaster)?;
    match password_claim(name, password) {
        // A master may name the user in both places.
        Ok(Claim::Password {
            account,
            acting_as,
            password,
        }) if acting_as.as_ref().is_none_or(|it| *it == wanted) => Ok(Claim::Password {
            acting_as: (wanted != account).then_some(wanted),
            account,
            password,
        }),
        _ => Err(Denial::NotMaster),
    }
}

fn bearer(response: &[u8]) -> Option<Claim> {
    let (header, fields) = str::from_utf8(response).ok()?.split_once(FIELD_SEPARATOR)?;
    // PEAR's Net_SMTP and Net_Sieve, which Roundcube uses, have left out the comma at the end.
    let (binding, name) = header.split_once(',')?;
    let name = name.strip_suffix(',').unwrap_or(name);
    // "p=" would ask for channel binding, which this mechanism lacks.
    if !matches!(binding, "n" | "y") {
        return None;
    }
    let account = match name {
        "" => None,
        _ => {
            let name = name.strip_prefix("a=")?.replace("=2C", ",");
            Some(name.replace("=3D", "=").parse().ok()?)
        }
    };
    let token = token(fields)?;
    Some(Claim::Token { account, token })
}

fn xoauth2(response: &[u8]) -> Option<Claim> {
    let fields = str::from_utf8(response).ok()?;
    let (account, token) = (Some(field(fields, "user=")?.parse().ok()?), token(fields)?);
    Some(Claim::Token { account, token })
}

fn token(fields: &str) -> Option<String> {
    let (scheme, token) = field(fields, "auth=")?.split_once(' ')?;
    (scheme.eq_ignore_ascii_case("Bearer")).then(|| token.trim_start().into())
}

fn field<'a>(fields: &'a str, key: &str) -> Option<&'a str> {
    (fields.split(FIELD_SEPARATOR)).find_map(|field| field.strip_prefix(key))
}

fn address(name: &[u8]) -> Option<Address> {
    str::from_utf8(name).ok()?.parse().ok()
}
