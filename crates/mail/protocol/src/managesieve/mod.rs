//! ManageSieve (RFC 5804). An `OK` to a change means saved, and `NO (TRYLATER)` means try again.

mod editing;
mod strangers;
mod syntax;

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use candor_mail::{
    Address, Answer, Change, Incarnation, MAX_SCRIPT_BYTES, MAX_SCRIPTS, Operation, Query, Refusal,
    Request, ScriptEdit, ScriptRefusal, Scripts,
};
use candor_sieve::MAX_REDIRECTS;
use tokio::time::Instant;

use crate::filter::Turns;
use crate::imap::Shedding;
use crate::lmtp::connection::{Connection, Ending};
use crate::sasl::{Exchange, Mechanism, Step};
use crate::{Denial, Login, MailService, Tls, Transport};
pub use strangers::Strangers;
use syntax::{Status, literal, read_words, string};

/// From connecting until the client has logged in.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30 * 60);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// Before login, for a token.
const MAX_RESPONSE_BYTES: usize = 16 << 10;
const MAX_ERRORS_BEFORE_LOGIN: usize = 10;

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// No password is taken on a connection without TLS.
    pub requires_tls: bool,
    pub has_relay: bool,
    /// The same as for deliveries.
    pub turns: Turns,
    /// The same as for IMAP.
    pub shedding: Shedding,
    pub strangers: Strangers,
}

struct Session<T, S, L> {
    connection: Connection<T>,
    settings: Settings,
    service: S,
    login: L,
    login_deadline: Instant,
    stranger: Option<std::sync::Arc<strangers::Stranger>>,
    user: Option<(Address, Incarnation)>,
    /// The account's count of edits at the login, plus this session's own.
    known_edits: Option<u32>,
}

/// Serves one client until it leaves or is sent away.
pub async fn serve(
    stream: impl Transport,
    settings: Settings,
    service: impl MailService,
    login: impl Login,
) {
    let _counted = settings.shedding.count_session();
    let stranger = settings.strangers.add();
    let dismissal = stranger.dismissal.clone();
    let mut session = Session {
        stranger: Some(stranger),
        connection: Connection::new(stream, WRITE_TIMEOUT).with_lines_of(MAX_RESPONSE_BYTES),
        settings,
        service,
        login,
        login_deadline: Instant::now() + LOGIN_TIMEOUT,
        user: None,
        known_edits: None,
    };
    let Err(ending) = tokio::select! {
        ended = session.run() => ended,
        () = dismissal.notified() => return,
    };
    match ending {
        Ending::TimedOut if session.login.has_expired() => {
            (session.connection).put_line("BYE \"The token has expired; log in again\"");
        }
        Ending::TimedOut => session.connection.put_line("BYE \"Waited too long\""),
        Ending::TooManyErrors => session
            .connection
            .put_line("BYE \"Too many errors, or too long a line\""),
        Ending::ShuttingDown if !session.settings.shedding.is_stopping() => {
            (session.connection)
                .put_line("BYE (TRYLATER) \"This server is too busy; connect again\"");
        }
        Ending::ShuttingDown => {
            (session.connection)
                .put_line("BYE (TRYLATER) \"This server is stopping; connect again\"");
        }
        Ending::Broken(error) if crate::kick::is_kick(&error) => {
            (session.connection).put_line(&Status::from(candor_mail::Refusal::Kicked).0);
        }
        Ending::Quit => {}
        Ending::Closed | Ending::Broken(_) => return,
    }
    _ = session.connection.close().await;
}

impl<T: Transport, S: MailService, L: Login> Session<T, S, L> {
    async fn run(&mut self) -> Result<std::convert::Infallible, Ending> {
        let (mut status, mut errors) = (self.capabilities(), 0);
        loop {
            self.stranger.take_if(|_| self.user.is_some());
            self.connection.put_line(&status.0);
            errors += usize::from(self.user.is_none() && status.0.starts_with("NO"));
            if status.0.starts_with("BYE") {
                return Err(Ending::Quit);
            }
            if errors >= MAX_ERRORS_BEFORE_LOGIN {
                return Err(Ending::TooManyErrors);
            }
            status = match self.read().await? {
                _ if self.login.has_expired() => return Err(Ending::TimedOut),
                Ok(words) => self.command(&words).await?,
                Err(status) => status,
            };
        }
    }

    async fn read(&mut self) -> Result<Result<Vec<Vec<u8>>, Status>, Ending> {
        let (bytes, deadline) = match self.user {
            Some(_) => (MAX_SCRIPT_BYTES, self.login.idle_deadline(IDLE_TIMEOUT)),
            None => (MAX_RESPONSE_BYTES, self.login_deadline),
        };
        tokio::task::coop::consume_budget().await;
        // A reply that the stop cut short would be sent twice.
        self.connection.flush().await?;
        tokio::select! {
            words = read_words(&mut self.connection, bytes, deadline) => words,
            () = self.settings.shedding.await_turn() => Err(Ending::ShuttingDown),
        }
    }

    async fn command(&mut self, words: &[Vec<u8>]) -> Result<Status, Ending> {
        let Some((verb, arguments)) = words.split_first() else {
            return Ok(Status::no("Expected a command"));
        };
        let is_in = self.user.is_some();
        Ok(match (&verb.to_ascii_uppercase()[..], arguments) {
            (b"CAPABILITY", []) => self.capabilities(),
            (b"NOOP", []) => Status::ok("Done"),
            (b"NOOP", [tag]) => Status(format!(
                "OK (TAG {}) \"Done\"",
                string(&String::from_utf8_lossy(tag))
            )),
            (b"LOGOUT", []) => {
                self.connection.put_line(&Status::ok("Bye").0);
                return Err(Ending::Quit);
            }
            (b"STARTTLS", []) if !is_in && self.connection.tls() == Tls::Offered => {
                self.connection.put_line(&Status::ok("Ready for TLS").0);
                self.connection.start_tls().await?;
                self.capabilities()
            }
            (b"AUTHENTICATE", [mechanism, first @ ..]) if !is_in => {
                self.authenticate(mechanism, first.first().cloned()).await?
            }
            (verb, _) if is_in => self
                .manage(verb, arguments)
                .await
                .map_or_else(|it| it, |()| Status::ok("Done")),
            _ => Status::no("Unknown command, or one that needs a login first"),
        })
    }

    fn lacks_tls(&self) -> bool {
        self.settings.requires_tls && self.connection.tls() != Tls::Active
    }

    fn mechanisms(&self) -> impl Iterator<Item = Mechanism> {
        (Mechanism::ALL.into_iter())
            .filter(|it| !self.lacks_tls() && (!it.carries_token() || self.login.takes_tokens()))
    }

    fn capabilities(&mut self) -> Status {
        let has_relay = self.settings.has_relay;
        let extensions = Vec::from_iter(candor_sieve::extensions(has_relay));
        let mut lines = vec![
            ("IMPLEMENTATION", "Candor".into()),
            ("SIEVE", extensions.join(" ")),
            (
                "SASL",
                Vec::from_iter(self.mechanisms().map(Mechanism::name)).join(" "),
            ),
            (
                "MAXREDIRECTS",
                (if has_relay { MAX_REDIRECTS } else { 0 }).to_string(),
            ),
            ("VERSION", "1.0".into()),
        ];
        lines.extend(
            extensions
                .contains(&"enotify")
                .then(|| ("NOTIFY", "mailto".into())),
        );
        lines.extend(
            self.user
                .as_ref()
                .map(|(account, _)| ("OWNER", account.to_string())),
        );
        for (name, value) in lines {
            self.connection
                .put_line(&format!("\"{name}\" {}", string(&value)));
        }
        if self.user.is_none() && self.connection.tls() == Tls::Offered {
            self.connection.put_line("\"STARTTLS\"");
        }
        Status::ok("Candor ready")
    }

    async fn authenticate(
        &mut self,
        name: &[u8],
        mut response: Option<Vec<u8>>,
    ) -> Result<Status, Ending> {
        if self.lacks_tls() {
            return Ok(Status::coded("ENCRYPT-NEEDED", "Send STARTTLS first"));
        }
        let Some(mechanism) = self
            .mechanisms()
            .find(|it| it.name().as_bytes().eq_ignore_ascii_case(name))
        else {
            return Ok(Status::no("No such mechanism"));
        };
        let mut exchange = Exchange::new(mechanism);
        let claim = loop {
            let Ok(decoded) = response.map(|it| BASE64.decode(it)).transpose() else {
                return Ok(Status::no("Cancelled, or not base64"));
            };
            match exchange.step(decoded.as_deref()) {
                Step::Challenge(text) => response = Some(self.challenge(text).await?),
                Step::Done(claim) => break claim,
            }
        };
        let checked = mechanism.check(claim, &mut self.login).await;
        if let Some(text) = checked
            .as_ref()
            .err()
            .and_then(|&it| mechanism.last_challenge(it))
        {
            self.challenge(text).await?;
        }
        Ok(match checked {
            Ok(user) => {
                self.user = Some(user);
                self.learn_edits().await;
                Status::ok("Logged in")
            }
            Err(Denial::Wrong | Denial::NotMaster) => Status::no("Authentication failed"),
            Err(Denial::Suspended) => Status::no("The account is suspended"),
            Err(Denial::Throttled | Denial::TooManySessions | Denial::Unavailable) => {
                Status::coded("TRYLATER", "Cannot log in just now; try again")
            }
        })
    }

    /// Anything but one word cancels the exchange.
    async fn challenge(&mut self, text: &str) -> Result<Vec<u8>, Ending> {
        self.connection.put_line(&string(&BASE64.encode(text)));
        let words = self
            .read()
            .await?
            .ok()
            .and_then(|it| <[_; 1]>::try_from(it).ok());
        Ok(words.map_or_else(|| b"*".into(), |[word]| word))
    }

    async fn manage(&mut self, verb: &[u8], arguments: &[Vec<u8>]) -> Result<(), Status> {
        let text = |word: &[u8]| String::from_utf8(word.into()).or(Err(ScriptRefusal::BadName));
        let edit = match (verb, arguments) {
            (b"PUTSCRIPT", [name, source]) => {
                self.check(source).await?;
                ScriptEdit::Put {
                    name: text(name)?,
                    source: source.clone().into(),
                }
            }
            (b"SETACTIVE", [name]) => ScriptEdit::Activate {
                name: Some(text(name)?).filter(|it| !it.is_empty()),
            },
            (b"DELETESCRIPT", [name]) => ScriptEdit::Delete { name: text(name)? },
            (b"RENAMESCRIPT", [from, to]) => ScriptEdit::Rename {
                from: text(from)?,
                to: text(to)?,
            },
            (b"CHECKSCRIPT", [source]) => return self.check(source).await,
            (b"HAVESPACE", [name, bytes]) => {
                let bytes: u64 = text(bytes)?
                    .parse()
                    .map_err(|_| Status::no("Expected a number"))?;
                let names = self.scripts().await?.names;
                return if bytes > MAX_SCRIPT_BYTES as u64 {
                    Err(ScriptRefusal::TooLong.into())
                } else if names.len() >= MAX_SCRIPTS && !names.contains(&text(name)?) {
                    Err(ScriptRefusal::TooMany.into())
                } else {
                    Ok(())
                };
            }
            (b"LISTSCRIPTS", []) => {
                let Scripts { names, active } = self.scripts().await?;
                for name in names {
                    let mark = if active.as_ref() == Some(&name) {
                        " ACTIVE"
                    } else {
                        ""
                    };
                    self.connection.put_line(&(string(&name) + mark));
                }
                return Ok(());
            }
            (b"GETSCRIPT", [name]) => {
                let source = self
                    .script(Operation::Query(Query::Script { name: text(name)? }))
                    .await?;
                self.connection
                    .put_line(&literal(&String::from_utf8_lossy(&source)));
                return Ok(());
            }
            _ => return Err(Status::no("Unknown command, or the wrong arguments")),
        };
        self.edit(edit).await
    }

    async fn check(&mut self, source: &[u8]) -> Result<(), Status> {
        let (account, _) = self.user.as_ref().expect("only a user manages scripts");
        let turn = self.settings.turns.take(account).await?;
        let (source, has_relay) = (source.to_vec(), self.settings.has_relay);
        let checked =
            turn.long(move || candor_sieve::Script::compile(&source, has_relay).map(drop));
        (checked.await?.ok_or(Refusal::Unavailable)?).map_err(|it| Status::no(&it.to_string()))
    }

    async fn scripts(&mut self) -> Result<Scripts, Refusal> {
        match self.call(Operation::Query(Query::Scripts)).await? {
            Answer::Scripts(scripts) => Ok(scripts),
            _ => Err(Refusal::Unavailable),
        }
    }

    async fn script(&mut self, operation: Operation) -> Result<bytes::Bytes, Status> {
        match self.call(operation).await? {
            Answer::Script(result) => Ok(result?),
            _ => Err(Refusal::Unavailable.into()),
        }
    }

    async fn call(&mut self, operation: Operation) -> Result<Answer, Refusal> {
        let (account, incarnation) = self.user.clone().expect("only a user manages scripts");
        let is_change = matches!(operation, Operation::Change(_));
        let _pass = self.service.admit(&account, is_change).await?;
        let request = Request {
            account,
            incarnation: Some(incarnation),
            operation,
            watch: None,
        };
        let reply = match request.operation {
            Operation::Change(Change::EditScripts(_)) => {
                self.service.call_for(request, &mut self.connection).await
            }
            _ => self.service.call(request).await,
        };
        Ok(reply?.answer)
    }
}
