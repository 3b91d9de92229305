//! LOGIN, and AUTHENTICATE PLAIN (RFC 4616).

use std::net::SocketAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use candor_mail::{Address, Incarnation, Refusal};

use crate::imap::connection::{Connection, Limits};
use crate::imap::outcome::Failure;
use crate::imap::syntax::Credentials;
use crate::{Denial, Login, Transport};

/// Who the client says that it is.
pub struct Claim {
    /// Absent if the name is no address.
    account: Option<Address>,
    password: Vec<u8>,
}

pub async fn read_claim(
    connection: &mut Connection<impl Transport>,
    limits: Limits,
    credentials: Credentials,
) -> Result<Claim, Failure> {
    if !connection.may_carry_passwords() {
        return Err(Failure::NEEDS_TLS);
    }
    match credentials {
        Credentials::Given { user, password } => Ok(Claim {
            account: address(&user),
            password,
        }),
        Credentials::Plain(Some(response)) => plain(&response),
        Credentials::Plain(None) => match &connection.challenge(limits).await?[..] {
            b"*" => Err(Failure::Bad("Authentication was cancelled")),
            response => plain(response),
        },
        Credentials::OtherMechanism => Err(Failure::No("CANNOT", "The only mechanism is PLAIN")),
    }
}

pub async fn check(
    login: &mut impl Login,
    peer: SocketAddr,
    claim: Claim,
) -> Result<(Address, Incarnation), Denial> {
    let Some(account) = claim.account else {
        // Not the name itself: people type their passwords there. And not as news, since nothing
        // slows down a client that keeps doing this.
        tracing::debug!(%peer, "an IMAP login named no address");
        return Err(Denial::Wrong);
    };
    let incarnation = login.check(&account, &claim.password).await?;
    Ok((account, incarnation))
}

fn plain(response: &[u8]) -> Result<Claim, Failure> {
    let message = BASE64_STANDARD.decode(response);
    let message = message.or(Err(Failure::Bad("The response is not in base64")))?;
    let fields: Vec<_> = message.split(|&byte| byte == 0).collect();
    let [acting_as, user, password] = fields[..] else {
        return Err(Failure::No(
            "AUTHENTICATIONFAILED",
            "PLAIN takes three fields",
        ));
    };
    let account = address(user);
    if !acting_as.is_empty() && address(acting_as) != account {
        return Err(Failure::No(
            "AUTHORIZATIONFAILED",
            "Nobody may act as another user",
        ));
    }
    Ok(Claim {
        account,
        password: password.to_vec(),
    })
}

fn address(name: &[u8]) -> Option<Address> {
    str::from_utf8(name).ok()?.parse().ok()
}

impl From<Denial> for Failure {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Wrong => Self::No("AUTHENTICATIONFAILED", "Wrong user name or password"),
            Denial::Throttled => Self::No("UNAVAILABLE", "Too many failed logins; try again later"),
            Denial::TooManySessions => Self::No("LIMIT", "The account has too many connections"),
            Denial::Unavailable => Self::Refused(Refusal::Unavailable),
        }
    }
}
