//! POP3 (RFC 1939). Only QUIT changes anything: its `+OK` means saved, and `-ERR [SYS/TEMP]` means try again.
//!
//! There is no lock. Each session numbers the messages that INBOX had at its login, and knows them by
//! their UIDs: journal/pop3.md.

mod command;
mod login;
mod maildrop;
mod room;
mod stuffing;
mod transaction;
pub mod uidls;

use std::time::Duration;

use candor_events::{Event, EventId, Kind, Outcome, Uids, timings};
use candor_mail::{Flags, INBOX, Refusal};
use tokio::time::Instant;

use crate::lmtp::connection::{Connection, Ending};
use crate::{Login, MailService, Tls, Transport, outcome_of};
use command::Command;
use maildrop::Maildrop;
pub use room::Room;
use transaction::Transaction;

/// From connecting until the client has logged in.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10 * 60);
const WRITE_TIMEOUT: Duration = Duration::from_secs(5 * 60);
/// For a token.
const MAX_LINE_BYTES: usize = 16 << 10;
const MAX_ERRORS_BEFORE_LOGIN: usize = 10;

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// No password is taken on a connection without TLS.
    pub requires_tls: bool,
    pub room: Room,
}

struct Session<T, S, L> {
    connection: Connection<T>,
    settings: Settings,
    service: S,
    login: L,
    login_deadline: Instant,
    /// From a USER that was the last command.
    user: Option<Vec<u8>>,
    maildrop: Option<Maildrop<S>>,
}

enum Failure {
    /// The text of an `-ERR`.
    Wrong(&'static str),
    Refused(Refusal),
    Over(Ending),
}

impl From<&'static str> for Failure {
    fn from(text: &'static str) -> Self {
        Self::Wrong(text)
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl From<Ending> for Failure {
    fn from(ending: Ending) -> Self {
        Self::Over(ending)
    }
}

/// Serves one client until it leaves or is sent away.
pub async fn serve(
    stream: impl Transport,
    settings: Settings,
    service: impl MailService,
    login: impl Login,
) {
    let mut session = Session {
        connection: Connection::new(stream, WRITE_TIMEOUT).with_lines_of(MAX_LINE_BYTES),
        settings,
        service,
        login,
        login_deadline: Instant::now() + LOGIN_TIMEOUT,
        user: None,
        maildrop: None,
    };
    session.connection.put_line("+OK Candor ready");
    let Err(ending) = session.run().await;
    if !matches!(ending, Ending::Closed | Ending::Broken(_)) {
        drop(session.maildrop);
        _ = session.connection.close().await;
    }
}

impl<T: Transport, S: MailService, L: Login> Session<T, S, L> {
    async fn run(&mut self) -> Result<std::convert::Infallible, Ending> {
        let mut errors = 0;
        while errors < MAX_ERRORS_BEFORE_LOGIN {
            let line = self.read().await?;
            let command = line
                .as_deref()
                .map_or(Err("The line is too long"), command::parse);
            let mut is_last = command == Ok(Command::Quit);
            if let Err(failure) = async { self.answer(command?).await }.await {
                errors += usize::from(self.maildrop.is_none());
                self.connection.put_line(&match failure {
                    Failure::Over(ending) => return Err(ending),
                    Failure::Wrong(text) => format!("-ERR {text}"),
                    Failure::Refused(refusal) => {
                        use Refusal::*;
                        is_last |= matches!(
                            refusal,
                            NoSuchAccount | PasswordChanged | Suspended | Kicked | NewTimeline
                        );
                        let code = if refusal.is_temporary() {
                            "[SYS/TEMP] "
                        } else {
                            ""
                        };
                        format!("-ERR {code}{refusal}")
                    }
                });
            }
            if is_last {
                return Err(Ending::Quit);
            }
        }
        Err(Ending::TooManyErrors)
    }

    async fn read(&mut self) -> Result<Option<Vec<u8>>, Ending> {
        let deadline = match self.maildrop {
            Some(_) => self.login.idle_deadline(IDLE_TIMEOUT),
            None => self.login_deadline,
        };
        tokio::task::coop::consume_budget().await;
        let line = self.connection.line(deadline).await?;
        match self.login.has_expired() {
            true => Err(self.part_with("[AUTH] The token has expired; log in again")),
            false => Ok(line),
        }
    }

    fn part_with(&mut self, error: &str) -> Ending {
        self.connection.put_line(&format!("-ERR {error}"));
        Ending::Quit
    }

    async fn answer(&mut self, command: Command<'_>) -> Result<(), Failure> {
        let (user, connection) = (self.user.take(), &mut self.connection);
        match (command, &mut self.maildrop) {
            (Command::Capa, _) => self.capabilities(),
            (Command::Quit, _) => self.quit().await?,
            (Command::Mail(command), Some(maildrop)) => {
                return timed(
                    Transaction {
                        connection,
                        maildrop,
                    }
                    .answer(command),
                )
                .await;
            }
            (Command::Mail(_), None) => return Err("Log in first".into()),
            (_, Some(_)) => return Err("You are logged in already".into()),
            (Command::Stls, None) if connection.tls() == Tls::Offered => {
                connection.put_line("+OK Ready for TLS");
                connection.start_tls().await.map_err(Ending::from)?;
            }
            (Command::Stls, None) => return Err("TLS is on already, or not offered".into()),
            (Command::User(name), None) => self.name_user(name)?,
            (Command::Pass(password), None) => self.check_password(user, password).await?,
            (Command::Auth(name, response), None) => self.authenticate(name, response).await?,
        }
        Ok(())
    }

    async fn quit(&mut self) -> Result<(), Failure> {
        if let Some(maildrop) = &self.maildrop {
            if !maildrop.deleted.is_empty() {
                timed(remove_deleted(maildrop, &self.login)).await?;
            }
            // A mailbox that takes no changes can still be read. An error would make clients fetch it all again.
            _ = maildrop
                .add_flag(&maildrop.retrieved - &maildrop.deleted, Flags::SEEN)
                .await;
        }
        self.connection.put_line("+OK Bye");
        Ok(())
    }
}

async fn remove_deleted(
    maildrop: &Maildrop<impl MailService>,
    login: &impl Login,
) -> Result<(), Failure> {
    let removed = maildrop.remove_deleted().await;
    let is_undone = removed.as_ref().is_err_and(|it| *it != Refusal::InDoubt);
    let uids = removed.as_ref().unwrap_or(&maildrop.deleted);
    // A deleted account's events have been erased, and its address may be another's by now.
    let is_ousted = matches!(
        removed,
        Err(Refusal::NoSuchAccount | Refusal::PasswordChanged)
    );
    if !uids.is_empty() && !is_ousted && !is_undone {
        candor_events::record(Event {
            id: EventId::draw(),
            account: Some(maildrop.account().as_str()),
            client: &login.describe_client(),
            outcome: if removed.is_ok() {
                Outcome::Ok
            } else {
                Outcome::InDoubt
            },
            reason: None,
            kind: Kind::Expunge {
                folder: INBOX,
                uids: Some(Uids::new(uids, uids.len())),
            },
        });
    }
    Ok(removed.map(drop)?)
}

async fn timed(command: impl Future<Output = Result<(), Failure>>) -> Result<(), Failure> {
    let (began, result) = (Instant::now(), command.await);
    let outcome = match &result {
        Ok(()) => Outcome::Ok,
        Err(Failure::Refused(refusal)) => outcome_of(refusal),
        Err(_) => Outcome::Refused,
    };
    timings::note(timings::Operation::Pop3, outcome, began.elapsed());
    result
}
