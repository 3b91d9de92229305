//! LOGIN and AUTHENTICATE.

use base64::prelude::{BASE64_STANDARD, Engine};
use candor_mail::{Address, Incarnation, Refusal};

use crate::imap::connection::{Connection, Limits};
use crate::imap::outcome::Failure;
use crate::imap::syntax::Credentials;
use crate::sasl::{self, Exchange, Mechanism, Step};
use crate::{Denial, Login, Transport};

/// Fails outwardly if the client broke the exchange off, and so made no guess.
pub async fn log_in(
    connection: &mut Connection<impl Transport>,
    limits: Limits,
    login: &mut impl Login,
    credentials: Credentials,
) -> Result<Result<(Address, Incarnation), Denial>, Failure> {
    if !connection.may_carry_passwords() {
        return Err(Failure::NEEDS_TLS);
    }
    let (mechanism, claim) = match credentials {
        Credentials::Given { user, password } => {
            (Mechanism::Plain, sasl::password_claim(&user, &password))
        }
        Credentials::Sasl(Some(mechanism), initial) if offers(login, mechanism) => {
            let mut exchange = Exchange::new(mechanism);
            let mut response = initial.as_deref().map(decode).transpose()?;
            loop {
                match exchange.step(response.as_deref()) {
                    Step::Challenge(text) => response = Some(ask(connection, limits, text).await?),
                    Step::Done(claim) => break (mechanism, claim),
                }
            }
        }
        Credentials::Sasl(..) => {
            return Err(Failure::No("CANNOT", "That mechanism is not offered"));
        }
    };
    let outcome = mechanism.check(claim, login).await;
    if let Some(text) = outcome
        .as_ref()
        .err()
        .and_then(|&it| mechanism.last_challenge(it))
    {
        connection
            .challenge(&BASE64_STANDARD.encode(text), limits)
            .await?;
    }
    Ok(outcome)
}

/// IMAP has a command in place of the mechanism LOGIN.
fn offers(login: &impl Login, mechanism: Mechanism) -> bool {
    mechanism == Mechanism::Plain || mechanism.carries_token() && login.takes_tokens()
}

async fn ask(
    connection: &mut Connection<impl Transport>,
    limits: Limits,
    challenge: &str,
) -> Result<Vec<u8>, Failure> {
    match &connection
        .challenge(&BASE64_STANDARD.encode(challenge), limits)
        .await?[..]
    {
        b"*" => Err(Failure::Bad("Authentication was cancelled")),
        response => decode(response),
    }
}

fn decode(response: &[u8]) -> Result<Vec<u8>, Failure> {
    (BASE64_STANDARD.decode(response)).or(Err(Failure::Bad("The response is not in base64")))
}

impl From<Denial> for Failure {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Wrong => Self::No("AUTHENTICATIONFAILED", "Wrong user name or password"),
            Denial::NotMaster => Self::No("AUTHORIZATIONFAILED", "You may not act as that user"),
            Denial::Suspended => Self::Refused(Refusal::Suspended),
            Denial::Throttled => Self::No("UNAVAILABLE", "Too many failed logins; try again later"),
            Denial::TooManySessions => Self::No("LIMIT", "The account has too many connections"),
            Denial::Unavailable => Self::Refused(Refusal::Unavailable),
        }
    }
}
