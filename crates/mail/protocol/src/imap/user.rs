use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use candor_events::Client;
use candor_mail::{Address, Answer, Change, Incarnation, Operation, Refusal, Reply, Request};
use candor_mail::{Namespace, Query, Watch};
use tokio::time::Instant;

use super::connection::{Connection, Fetcher};
use super::outcome::{Done, Failure, Outcome};
use super::outflow::{Outflow, Reader};
use super::output::Output;
use super::recording::Recorded;
use super::view::View;
use crate::contained::uncontained;
use crate::{MailService, Transport};

const LOGIN_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// The way to the mail of the account that has logged in, and to no other's.
#[derive(Clone)]
pub struct User<S> {
    pub service: S,
    pub account: Address,
    pub incarnation: Incarnation,
    pub client: Arc<Client>,
    /// Of the token that it has logged in with. Nothing is read after that.
    pub expiry: Option<Instant>,
    outflow: Outflow,
    reader: OnceLock<Arc<Reader>>,
}

impl<S: MailService> User<S> {
    pub fn new(
        service: S,
        account: Address,
        incarnation: Incarnation,
        client: Client,
        outflow: Outflow,
    ) -> Self {
        Self {
            service,
            account,
            incarnation,
            client: client.into(),
            expiry: None,
            outflow,
            reader: OnceLock::new(),
        }
    }

    /// `None` if it is the plain one. The session can't go on without knowing it.
    pub async fn own_namespace(&self) -> Result<Option<Box<Namespace>>, Failure> {
        if !self.incarnation.has_namespace() {
            return Ok(None);
        }
        match self.ask(Operation::Query(Query::Namespace)).await {
            Ok(Answer::Namespace(namespace)) => Ok(Some(namespace.into())),
            _ => Err(Failure::Bye("[UNAVAILABLE] Try again later")),
        }
    }

    /// As a response code or an item of STATUS.
    pub fn mailbox_id(&self, folder: &candor_mail::Folder, salt: u64) -> String {
        format!(
            "MAILBOXID ({})",
            self.incarnation
                .folder_object_id(&self.account, folder, salt)
        )
    }

    pub fn reader(&self) -> &Arc<Reader> {
        (self.reader).get_or_init(|| self.outflow.reader(&self.account))
    }

    pub fn ask(&self, operation: Operation) -> impl Future<Output = Result<Answer, Refusal>> {
        self.ask_holding(operation, 0)
    }

    /// For a session that keeps `held_bytes` of mail in memory meanwhile.
    pub async fn ask_holding(
        &self,
        operation: Operation,
        held_bytes: usize,
    ) -> Result<Answer, Refusal> {
        let reply = self.call(self.request(operation, None), held_bytes).await?;
        Ok(reply.answer)
    }

    /// Brings the view, if there is one, up to date in the same round trip.
    pub async fn ask_watching(
        &self,
        operation: Operation,
        view: Option<&mut View>,
        out: &mut Output,
    ) -> Result<Answer, Refusal> {
        let request = self.request(operation, view.as_deref());
        let reply = self.call(request, out.held_bytes()).await?;
        Ok(take_news(reply, view, out))
    }

    /// Like [`Self::ask_watching`], for a change that the client asked for.
    ///
    /// To a client, a closed connection means "try again", and it may save more on another one. So
    /// the connection is checked each time before a destructive change is sent.
    pub async fn change(
        &self,
        change: Change,
        view: Option<&mut View>,
        connection: &mut Connection<impl Transport>,
    ) -> Result<Answer, Refusal> {
        let reply = self
            .send_change(change, view.as_deref(), connection)
            .await?;
        if let Some(view) = view {
            view.absorb_or_miss(reply.news, &mut connection.out);
        }
        Ok(reply.answer)
    }

    /// Like [`Self::change`], for one that destroys mail. The command may be late, and its client gone.
    /// So `checked` goes first, which answers `Done` rather than destroy what the client can't have
    /// meant. Then `unchecked` goes, but only for a client that shows that it still waits.
    pub async fn destroy(
        &self,
        checked: Change,
        unchecked: Change,
        mut view: Option<&mut View>,
        connection: &mut Connection<impl Transport>,
    ) -> Result<Answer, Refusal> {
        let answer = self
            .change(checked, view.as_deref_mut(), connection)
            .await?;
        if answer != Answer::Done {
            return Ok(answer);
        }
        connection.reaches_untold_mail = true;
        self.change(unchecked, view, connection).await
    }

    /// Like [`Self::change`], but the news is left to the caller.
    pub async fn send_change(
        &self,
        change: Change,
        view: Option<&View>,
        connection: &mut Connection<impl Transport>,
    ) -> Result<Reply, Refusal> {
        let (is_destructive, recorded) = (change.is_destructive(), Recorded::of(&change));
        let request = self.request(Operation::Change(change), view);
        let result = match is_destructive {
            true => {
                connection.drain().await?;
                self.service.call_for(request, connection).await
            }
            false => connection.keep_alive(self.service.call(request)).await,
        };
        let answer = result.as_ref().ok().map(|it| &it.answer);
        if let Some(kind) =
            (recorded.as_ref()).and_then(|it| it.kind(&connection.selected_name, answer))
        {
            self.record(kind, result.as_ref().err());
        }
        result
    }

    /// Like [`Self::change`], in the middle of a FETCH.
    pub async fn change_in_fetch(
        &self,
        change: Change,
        view: &mut View,
        connection: &mut Connection<impl Transport>,
    ) -> Result<Answer, Refusal> {
        let request = self.request(Operation::Change(change), Some(view));
        let mut fetcher = Fetcher(connection);
        // The call has no time to wait for that.
        fetcher.make_way_for_probe().await;
        let reply = uncontained(pin!(self.service.call_for(request, &mut fetcher))).await?;
        view.absorb_or_miss(reply.news, &mut connection.out);
        Ok(reply.answer)
    }

    pub fn request(&self, operation: Operation, view: Option<&View>) -> Request {
        Request {
            account: self.account.clone(),
            incarnation: Some(self.incarnation),
            operation,
            watch: view.map(View::watch),
        }
    }

    /// For a command that tells nothing, and so need not wait long for a database that is away.
    pub async fn check_login(&self) -> Outcome {
        let call = self.call(self.request(Operation::Query(Query::Nothing), None), 0);
        let refusal = tokio::time::timeout(LOGIN_CHECK_TIMEOUT, call)
            .await
            .ok()
            .and_then(Result::err);
        match refusal.map(Failure::from) {
            Some(failure) if failure.ends_session() => Err(failure),
            _ => Ok(Done::Plainly),
        }
    }

    /// For a reply that may be thrown away, and so must claim no \Recent.
    pub fn peek_request(&self, operation: Operation, watch: Option<Watch>) -> Request {
        let claims_recent = false;
        Request {
            watch: watch.map(|it| Watch {
                claims_recent,
                ..it
            }),
            ..self.request(operation, None)
        }
    }

    pub async fn call(&self, mut request: Request, held_bytes: usize) -> Result<Reply, Refusal> {
        if self.expiry.is_some_and(|it| Instant::now() >= it) {
            // It ends the session, which then names the true reason.
            return Err(Refusal::PasswordChanged);
        }
        let turn = match &mut request.operation {
            Operation::Query(query) if Reader::must_admit(query) => {
                Some(self.reader().admit(query, held_bytes).await?)
            }
            _ => None,
        };
        let call = pin!(self.service.call(request));
        let call = pin!(uncontained(call));
        match turn {
            Some(turn) => turn.spend_on(call).await,
            None => call.await,
        }
    }
}

pub fn take_news(reply: Reply, view: Option<&mut View>, out: &mut Output) -> Answer {
    if let (Some(view), Some(news)) = (view, reply.news) {
        view.absorb(news, out);
    }
    reply.answer
}
