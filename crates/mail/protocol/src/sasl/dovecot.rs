//! Dovecot's authentication protocol, with which Postfix checks those who submit mail.
//!
//! Lines have fields between tabs. After the handshake the client sends `AUTH id mechanism ..`, then
//! `CONT id response` for each `CONT` that it gets, until `OK id user=..` or `FAIL id`. Postfix has
//! one attempt at a time on a connection, so a new `AUTH` ends the one before.

use std::io::{self, ErrorKind};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::time::timeout;

use super::{Exchange, Mechanism, Step};
use crate::{Denial, Login};

const MAX_LINE_BYTES: u64 = 32 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Postfix keeps a connection while its `smtpd` lives, and makes a new one if it finds it reset.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
/// Postfix gives an attempt up after 10 s, and makes a new connection for the next. If we hung up sooner,
/// a balancer would pass that on as a plain close, and Postfix would fail its next client too.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);

enum Attempt {
    Going(Mechanism, Exchange),
    /// The client has yet to answer the last challenge.
    Refused,
}

struct Session<L> {
    login: L,
    attempt: Option<(u32, Attempt)>,
}

/// `login` is told of each attempt's client, and checks any number of claims.
pub async fn serve(mut stream: impl AsyncRead + AsyncWrite + Unpin, login: impl Login) {
    let attempt = None;
    if let Err(error) = (Session { login, attempt }).run(&mut stream).await {
        tracing::debug!(%error, "ending a SASL session");
        if error.kind() == ErrorKind::ResourceBusy {
            _ = timeout(SILENCE_TIMEOUT, stream.read_u8()).await;
        }
    }
}

impl<L: Login> Session<L> {
    async fn run(&mut self, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let mut stream = BufReader::new(stream);
        let (mut reply, mut has_version) = (self.greeting(), false);
        loop {
            timeout(WRITE_TIMEOUT, stream.write_all(reply.as_bytes())).await??;
            let (mut line, mut bounded) = (Vec::new(), (&mut stream).take(MAX_LINE_BYTES));
            let wait = if has_version {
                IDLE_TIMEOUT
            } else {
                HANDSHAKE_TIMEOUT
            };
            timeout(wait, bounded.read_until(b'\n', &mut line)).await??;
            let line = line.strip_suffix(b"\n").ok_or(ErrorKind::UnexpectedEof)?;
            let line = String::from_utf8_lossy(line);
            reply = match Vec::from_iter(line.split('\t'))[..] {
                ["VERSION", "1", _] => {
                    has_version = true;
                    String::new()
                }
                _ if !has_version => return Err(ErrorKind::InvalidData.into()),
                ["CPID", _] => String::new(),
                ["AUTH", id, name, ref parameters @ ..] => {
                    self.begin(number(id)?, name, parameters).await?
                }
                ["CONT", id, response, ..] => self.go_on(number(id)?, Some(response)).await?,
                ["CANCEL", id] => {
                    let id = number(id)?;
                    self.attempt.take_if(|(own, _)| *own == id);
                    String::new()
                }
                _ => return Err(ErrorKind::InvalidData.into()),
            };
        }
    }

    fn offers(&self, mechanism: Mechanism) -> bool {
        !mechanism.carries_token() || self.login.takes_tokens()
    }

    /// The mechanisms come before `SPID`, or Postfix takes this for Dovecot's master socket.
    fn greeting(&self) -> String {
        let offered = Mechanism::ALL.into_iter().filter(|&it| self.offers(it));
        let offers =
            String::from_iter(offered.map(|it| format!("MECH\t{}\tplaintext\n", it.name())));
        // The last three serve only Dovecot's own login processes.
        format!(
            "VERSION\t1\t2\n{offers}SPID\t1\nCUID\t1\nCOOKIE\t{:032}\nDONE\n",
            0
        )
    }

    async fn begin(&mut self, id: u32, name: &str, parameters: &[&str]) -> io::Result<String> {
        // Whatever follows the response may come from the client too.
        let end = parameters.iter().position(|it| it.starts_with("resp="));
        let (parameters, response) = parameters.split_at(end.unwrap_or(parameters.len()));
        let client = parameters.iter().find_map(|it| it.strip_prefix("rip="));
        self.login
            .name_client(client.and_then(|it| it.parse().ok()));
        let mechanism = Mechanism::named(name).filter(|&it| self.offers(it));
        self.attempt = mechanism.map(|it| (id, Attempt::Going(it, Exchange::new(it))));
        let response = response.first().and_then(|it| it.strip_prefix("resp="));
        self.go_on(id, response.filter(|it| !it.is_empty())).await
    }

    async fn go_on(&mut self, id: u32, response: Option<&str>) -> io::Result<String> {
        let attempt = self.attempt.take_if(|(own, _)| *own == id);
        let response = response.map(|it| BASE64_STANDARD.decode(it)).transpose();
        let (Some((_, Attempt::Going(mechanism, mut exchange))), Ok(response)) =
            (attempt, response)
        else {
            return Ok(format!("FAIL\t{id}\n"));
        };
        let (challenge, next) = match exchange.step(response.as_deref()) {
            Step::Challenge(challenge) => (challenge, Attempt::Going(mechanism, exchange)),
            Step::Done(claim) => match mechanism.check(claim, &mut self.login).await {
                // An address has no control character, so it needs no escaping.
                Ok((account, _)) => {
                    let new_name = self.login.describe_client().account_name;
                    let user = new_name.as_deref().unwrap_or(account.as_str());
                    return Ok(format!("OK\t{id}\tuser={user}\n"));
                }
                // Postfix 3.7 turns every `FAIL` into 535, which makes a mail app ask for
                // another password. Silence, or a lost connection, gives 454.
                Err(Denial::Unavailable | Denial::Throttled) => {
                    return Err(ErrorKind::ResourceBusy.into());
                }
                Err(Denial::Suspended) => {
                    return Ok(format!("FAIL\t{id}\treason=The account is suspended\n"));
                }
                Err(denial) => match mechanism.last_challenge(denial) {
                    Some(challenge) => (challenge, Attempt::Refused),
                    None => return Ok(format!("FAIL\t{id}\n")),
                },
            },
        };
        self.attempt = Some((id, next));
        Ok(format!(
            "CONT\t{id}\t{}\n",
            BASE64_STANDARD.encode(challenge)
        ))
    }
}

fn number(text: &str) -> io::Result<u32> {
    text.parse().or(Err(ErrorKind::InvalidData.into()))
}
