//! The states of a session, and the order of what it says around each command.

use std::net::SocketAddr;

use candor_events::timings;
use candor_mail::MAX_BATCH_BYTES;
use tokio::time::Instant;

use super::commands::{
    append, copy, expunge, fetch, folders, id, idle, list, login, quota, search, select, status,
    store,
};
use super::compression_limit::CompressionPermit;
use super::connection::{Connection, Frame, Limits};
use super::outcome::{Done, Failure, Outcome, put_completion};
use super::selection::Selection;
use super::syntax::{self, Command, Credentials, Key, Malformed, Numbering};
use super::user::User;
use super::view::View;
use super::{capability, enabled, recording};
use crate::intake::Budget;
use crate::{Denial, Login, Pass, Push, Tls, Transport};

const MAX_BAD_COMMANDS_IN_A_ROW: u32 = 20;
const MAX_FAILED_LOGINS: u32 = 5;

pub struct Session<T, S, L> {
    connection: Connection<T>,
    peer: SocketAddr,
    service: S,
    login: L,
    budget: Budget,
    user: Option<User<S>>,
    selected: Option<View>,
    login_deadline: Instant,
    failed_logins: u32,
    bad_commands_in_a_row: u32,
    has_logged_out: bool,
    /// Of those that need a database.
    is_first_command: bool,
    /// The handshake follows the tagged OK.
    is_starting_tls: bool,
    /// So does compression.
    compression_permit: Option<CompressionPermit>,
}

impl<T: Transport, S: Push, L: Login> Session<T, S, L> {
    pub fn new(
        connection: Connection<T>,
        peer: SocketAddr,
        service: S,
        login: L,
        budget: Budget,
    ) -> Self {
        Self {
            login_deadline: Instant::now() + connection.settings.login_timeout,
            connection,
            peer,
            service,
            login,
            budget,
            user: None,
            selected: None,
            failed_logins: 0,
            bad_commands_in_a_row: 0,
            has_logged_out: false,
            is_first_command: true,
            is_starting_tls: false,
            compression_permit: None,
        }
    }

    pub async fn run(&mut self) {
        match self.converse().await {
            // No shutdown either: it could wait on a client that has stopped reading.
            Err(Failure::Broken) => return,
            Err(mut farewell) => {
                if self.login.has_expired() {
                    farewell = Failure::TOKEN_EXPIRED;
                }
                tracing::debug!(peer = %self.peer, ?farewell, "ending an IMAP session");
                put_completion(&mut self.connection.out, b"*", &Err(farewell));
            }
            Ok(()) => {}
        }
        if self.connection.send().await.is_ok() {
            self.connection.close().await;
        }
    }

    async fn converse(&mut self) -> Result<(), Failure> {
        self.connection.out.put("* OK [");
        self.put_capabilities();
        self.connection.out.put("] Candor ready\r\n");
        while !self.has_logged_out {
            // Before the reply goes: once the client has it, all time that passes must count, even
            // if this machine is suspended before the session runs again.
            let limits = self.limits();
            self.connection
                .pipeline
                .drop_stale_reads(self.selected.as_ref());
            match self.connection.pipeline.has_next() {
                true => self.connection.make_room().await?,
                false => self.connection.send().await?,
            }
            let frame = self.connection.read_command(limits).await?;
            if self.login.has_expired() {
                return Err(Failure::TOKEN_EXPIRED);
            }
            self.answer(frame).await?;
            if std::mem::take(&mut self.is_starting_tls) {
                Box::pin(self.connection.start_tls()).await?;
            }
            if let Some(permit) = self.compression_permit.take() {
                Box::pin(self.connection.compress(permit)).await?;
            }
            if self.selected.as_ref().is_some_and(View::is_folder_gone) {
                return Err(Failure::FOLDER_GONE);
            }
            if self.bad_commands_in_a_row == MAX_BAD_COMMANDS_IN_A_ROW {
                return Err(Failure::Bye("Too many invalid commands"));
            }
            if self.failed_logins == MAX_FAILED_LOGINS {
                return Err(Failure::Bye("Too many failed logins"));
            }
            // The deadline on reading never stops a client that always has more to give.
            if self.user.is_none() && !self.has_logged_out && Instant::now() > self.login_deadline {
                return Err(Failure::Bye("No login in time"));
            }
        }
        Ok(())
    }

    fn put_capabilities(&mut self) {
        let text = match self.user {
            None => capability::before_login(&self.connection, self.login.takes_tokens()),
            Some(_) => capability::text(&self.connection.settings),
        };
        self.connection.out.put(text);
    }

    fn accept_start_tls(&mut self) -> Outcome {
        match (self.connection.tls(), &self.user) {
            (Tls::Unavailable, _) => Err(Failure::Bad("This server has no TLS")),
            (Tls::Active, _) => Err(Failure::Bad("TLS is already active")),
            (Tls::Offered, Some(_)) => Err(Failure::Bad("Already logged in")),
            (Tls::Offered, None) => {
                self.is_starting_tls = true;
                Ok(Done::Plainly)
            }
        }
    }

    fn limits(&self) -> Limits {
        let settings = &self.connection.settings;
        match self.user {
            None => Limits {
                // The longest ID that RFC 2971 allows has 30 values of 1,024 bytes.
                command_bytes: 33 * 1024,
                literal_bytes: 1024,
                skipped_bytes: 16 * 1024,
                deadline: self.login_deadline,
            },
            Some(_) => Limits {
                command_bytes: 256 * 1024,
                literal_bytes: 64 * 1024,
                skipped_bytes: settings.max_message_bytes.saturating_mul(2).max(1 << 20),
                deadline: self.login.idle_deadline(settings.idle_timeout),
            },
        }
    }

    /// Fails only if the session must end.
    async fn answer(&mut self, frame: Frame) -> Result<(), Failure> {
        let command = match frame.is_cut_short {
            true => Err(Malformed::LONG_LITERAL.into()),
            false => syntax::parse(&frame.text).map_err(Failure::from),
        };
        let may_renumber = command.as_ref().is_ok_and(may_renumber);
        let timed = (command.as_ref().ok())
            .and_then(|it| recording::operation_of(it, self.selected.is_some()));
        let began = Instant::now();
        self.connection.client_time = Default::default();
        let mut _pass = None;
        let overwrites_mail = command.as_ref().is_ok_and(overwrites_mail);
        (self.connection).begin_command(self.selected.as_ref().map(View::watch), overwrites_mail);
        let answers_left = self.connection.pipeline.answers_left();
        let outcome = match command {
            Ok(command) => match self.admit(&command).await {
                Ok(pass) => {
                    _pass = pass;
                    self.execute(command).await
                }
                Err(failure) => Err(failure),
            },
            Err(failure) => Err(failure),
        };
        self.connection.pipeline.end_command(answers_left)?;
        if let Some(operation) = timed {
            let took = began.elapsed().saturating_sub(self.connection.client_time);
            timings::note(operation, recording::classify(&outcome), took);
        }
        let mut outcome = match outcome {
            Err(failure) if failure.ends_session() => return Err(failure),
            outcome => outcome,
        };
        if let (Err(failure), Some(view)) = (&mut outcome, &mut self.selected)
            && syntax::saves_result(&frame.text)
        {
            search::fail_to_save(view, failure);
        }
        self.bad_commands_in_a_row = match outcome {
            Err(Failure::Bad(_)) => self.bad_commands_in_a_row + 1,
            _ => 0,
        };
        self.tell_news(may_renumber, outcome.is_ok()).await?;
        if let Some(view) = &mut self.selected {
            view.conclude(&mut outcome, &mut self.connection.out);
            self.connection.end_command(view);
        }
        let tag = syntax::tag(&frame.text).unwrap_or(b"*");
        put_completion(&mut self.connection.out, tag, &outcome);
        Ok(())
    }

    /// Before any of the command's work, and before APPEND asks for its message.
    async fn admit(&mut self, command: &Command) -> Result<Option<Pass>, Failure> {
        let is_change = changes_mail(command, self.selected.is_some());
        let Some((user, is_change)) = self.user.as_ref().zip(is_change) else {
            return Ok(None);
        };
        // To refuse it would waste the handshake and the login, and the client would repeat them.
        if std::mem::take(&mut self.is_first_command) {
            return Ok(None);
        }
        // The work was done under the pass of its run's first command.
        if self.connection.pipeline.has_next() {
            return Ok(None);
        }
        let pass = self.service.admit(&user.account, is_change).await;
        if pass.is_err() {
            match command {
                Command::Select(_) => select::close(&mut self.selected, &mut self.connection.out),
                // Its messages may be on their way, and the client must get to hear the refusal.
                Command::Append(_) => self.connection.excused_bytes = MAX_BATCH_BYTES,
                _ => {}
            }
        }
        Ok(Some(pass?))
    }

    async fn tell_news(&mut self, may_renumber: bool, may_ask: bool) -> Result<(), Failure> {
        let Ok(mut selection) = self.selection() else {
            return Ok(());
        };
        // The command's outcome stands. News that can't be had now comes with a later command.
        if may_ask && let Err(Failure::Broken) = selection.catch_up().await {
            return Err(Failure::Broken);
        }
        selection.tell_flag_changes().await?;
        if may_renumber {
            selection.tell_expunges().await?;
        }
        Ok(())
    }

    fn selection(&mut self) -> Result<Selection<'_, T, S>, Failure> {
        match (&self.user, &mut self.selected) {
            (Some(user), Some(view)) => Ok(Selection {
                connection: &mut self.connection,
                user,
                view,
            }),
            _ => Err(Failure::Bad("No folder is selected")),
        }
    }

    /// The rarer commands are boxed, because an idle session is as large as its largest future.
    async fn execute(&mut self, command: Command) -> Outcome {
        let (connection, selected) = (&mut self.connection, &mut self.selected);
        let out = &mut connection.out;
        match (command, &self.user) {
            (Command::Capability, _) => {
                out.put("* ");
                self.put_capabilities();
                self.connection.out.put("\r\n");
                Ok(Done::Plainly)
            }
            (Command::StartTls, _) => self.accept_start_tls(),
            (Command::Logout, _) => {
                out.put("* BYE Logging out\r\n");
                (*selected, self.has_logged_out) = (None, true);
                Ok(Done::Plainly)
            }
            (Command::Noop, Some(user)) if selected.is_none() => Box::pin(user.check_login()).await,
            (Command::Noop, None) => Ok(Done::Plainly),
            (Command::Id((client, app)), user) => {
                if client.is_some() && user.is_none() {
                    self.login.name_client(client);
                }
                if let Some(app) = app {
                    self.login.name_app(&app);
                    if let Some(user) = &mut self.user {
                        user.client = self.login.describe_client().into();
                    }
                }
                Ok(id::id(out))
            }
            (Command::Login(credentials), None) => Box::pin(self.log_in(credentials)).await,
            (Command::Login(_), Some(_)) => Err(Failure::Bad("Already logged in")),
            (_, None) => Err(Failure::Bad("Log in first")),
            (Command::Enable(asked), _) => {
                enabled::enable(out, asked);
                Ok(Done::Plainly)
            }
            (Command::List(command), Some(user)) => {
                Box::pin(list::list(connection, user, selected.as_mut(), command)).await
            }
            (Command::Compress, _) => {
                self.compression_permit = Some(connection.admit_to_compression()?);
                Ok(Done::Plainly)
            }
            (Command::Namespace, _) => folders::namespace(out),
            (Command::Folder(command), Some(user)) => {
                Box::pin(folders::change(connection, user, selected, command)).await
            }
            (Command::Status(name, items), Some(user)) => {
                status::status(connection, user, selected.as_mut(), name, &items).await
            }
            (Command::Select(command), Some(user)) => {
                select::select(connection, user, selected, command).await
            }
            (Command::Quota(command), Some(user)) => {
                Box::pin(quota::quota(out, user, selected.as_mut(), command)).await
            }
            (Command::Append(command), Some(user)) => {
                let (view, budget) = (selected.as_mut(), self.budget.clone());
                Box::pin(append::append(connection, user, view, budget, command)).await
            }
            (Command::Idle, Some(user)) => {
                let deadline = self.login.idle_deadline(connection.settings.idle_timeout);
                Box::pin(idle::idle(connection, user, selected.as_mut(), deadline)).await
            }
            (Command::Close, Some(user)) if selected.is_some() => {
                expunge::close(connection, user, selected).await
            }
            (Command::Unselect, _) if selected.is_some() => {
                *selected = None;
                Ok(Done::Plainly)
            }
            (Command::Close | Command::Unselect, _) => Err(Failure::Bad("No folder is selected")),
            (Command::Noop | Command::Check, _) => {
                self.selection()?.refresh().await.map(|()| Done::Plainly)
            }
            (Command::Fetch(command), _) => fetch::fetch(&mut self.selection()?, &command).await,
            (Command::Store(command), _) => store::store(&mut self.selection()?, command).await,
            (Command::Search(command), _) => {
                Box::pin(search::search(&mut self.selection()?, &command)).await
            }
            (Command::Expunge(target), _) => expunge::expunge(&mut self.selection()?, target).await,
            (Command::Copy(target, to), _) => copy::copy(&mut self.selection()?, target, to).await,
            (Command::Move(target, to), _) => {
                copy::move_to(&mut self.selection()?, target, to).await
            }
        }
    }

    async fn log_in(&mut self, credentials: Credentials) -> Outcome {
        let limits = self.limits();
        match login::log_in(&mut self.connection, limits, &mut self.login, credentials).await? {
            Ok((account, incarnation)) => {
                let (service, settings) = (self.service.clone(), &self.connection.settings);
                let (client, outflow) = (self.login.describe_client(), settings.outflow.clone());
                let (mut user, done) = (
                    User::new(service, account, incarnation, client, outflow),
                    capability::text(settings),
                );
                self.connection.out.own_namespace = user.own_namespace().await?;
                user.expiry = self.login.expiry();
                self.user = Some(user);
                Ok(Done::With(done))
            }
            Err(denial) => {
                self.failed_logins += u32::from(denial != Denial::Unavailable);
                Err(denial.into())
            }
        }
    }
}

/// `None` if the command needs no database, or lasts as long as its client likes.
fn changes_mail(command: &Command, has_selected: bool) -> Option<bool> {
    use Command::*;
    match command {
        Capability | Logout | StartTls | Id(_) | Login(_) | Namespace | Enable(_) | Idle
        | Unselect | Compress => None,
        Quota(_) | List(_) | Select(_) | Status(..) => Some(false),
        Folder(_) | Append(_) => Some(true),
        Noop | Check | Fetch(_) | Search(_) => has_selected.then_some(false),
        Close | Expunge(_) | Store(_) | Copy(..) | Move(..) => has_selected.then_some(true),
    }
}

fn overwrites_mail(command: &Command) -> bool {
    matches!(
        command,
        Command::Store(_) | Command::Expunge(_) | Command::Close | Command::Move(..)
    )
}

/// Whether EXPUNGE responses may be sent. Around some commands, the client could not tell which
/// numbering the sequence numbers belong to.
fn may_renumber(command: &Command) -> bool {
    let by_sequence =
        |key: &Key| matches!(key, Key::Among(target) if target.has_sequence_numbers());
    match command {
        Command::Fetch(fetch) => !fetch.target.is_by_sequence(),
        Command::Store(store) => !store.target.is_by_sequence(),
        Command::Search(search) => {
            search.numbering == Numbering::Uid && !search.criteria.key.any_leaf(&by_sequence)
        }
        _ => true,
    }
}
