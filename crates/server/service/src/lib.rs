//! The host, as sessions know it.

mod domain_limits;
mod outboxes;
pub mod scan;
mod spellings;

use std::sync::Arc;
use std::time::Duration;

use candor_host::{Client, Cost, Host, Meter, Turn};
use candor_login::Master;
use candor_mail::{Address, Operation, Query, Refusal, Reply, Request};
use candor_protocol::{Caller, Lookout, MailService, Pass, Patience, Push};

pub use domain_limits::Claims;
pub use outboxes::send_due_redirects;

#[derive(Clone)]
pub struct HostService {
    pub host: Host,
    pub master: Master,
    /// Only a mail server's calls have one.
    pub patience: Option<Patience>,
    /// Only a connection's calls, and background work's, are weighed.
    pub meter: Option<Arc<Meter>>,
    /// Its changes are not held to their domains' limits.
    pub is_beyond_limits: bool,
}

pub struct HostLookout {
    account: candor_host::Lookout,
    /// For a master's session, which ends when the master is locked out. With the call that checks that.
    master: Option<Box<(candor_host::Lookout, Request)>>,
}

struct HostCaller<'a, C>(&'a mut C);

impl<C: Caller> candor_host::Caller for HostCaller<'_, C> {
    fn still_waits(&mut self, awake: Duration) -> impl Future<Output = bool> + Send {
        self.0.still_waits(awake)
    }

    fn client(&self) -> Option<Client> {
        Some(Client::Person)
    }
}

impl candor_host::Caller for &HostService {
    async fn still_waits(&mut self, _: Duration) -> bool {
        true
    }

    fn is_patient(&self) -> bool {
        self.patience.as_ref().is_none_or(Patience::lasts)
    }

    fn client(&self) -> Option<Client> {
        Some((self.patience.as_ref()).map_or(Client::Person, |_| Client::MailServer))
    }
}

impl HostService {
    /// For one connection, whose calls must end when its master's own sessions would.
    pub fn under(self, master: Master) -> Self {
        Self {
            master,
            ..self.metered()
        }
    }

    /// For one connection, whose large operations go behind others' small ones.
    pub fn metered(self) -> Self {
        let meter = Some(Arc::default());
        Self { meter, ..self }
    }

    async fn take_turn(&self, request: &Request) -> Result<Option<Turn<'_>>, Refusal> {
        match &self.meter {
            Some(meter) => self.host.calls().take_turn(meter, Cost::of(request)).await,
            None => Ok(None),
        }
    }

    /// A call that is refused once the master's own sessions have ended.
    fn master_check(&self) -> Option<Request> {
        let (account, incarnation) = self.master.get()?;
        Some(Request {
            account: account.clone(),
            incarnation: Some(*incarnation),
            operation: Operation::Query(Query::Account),
            watch: None,
        })
    }

    async fn check_master(&self) -> Result<(), Refusal> {
        let Some(request) = self.master_check() else {
            return Ok(());
        };
        // Boxed, or every session's future would have room for it.
        Box::pin(self.host.accounts().call(request)).await.map(drop)
    }
}

impl MailService for HostService {
    async fn admit(&self, account: &Address, is_change: bool) -> Result<Pass, Refusal> {
        let meter = self.meter.clone().unwrap_or_default();
        let pass = self.host.calls().admit(meter, account, is_change);
        Ok(Box::new(pass.await?))
    }

    async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        let _turn = self.take_turn(&request).await?;
        // A master is checked before a change and after a read, which may have waited.
        if let Operation::Change(change) = &request.operation {
            self.check_master().await?;
            let spellings = spellings::new_spellings(&request);
            if !spellings.is_empty() {
                Box::pin(self.note_spellings(spellings)).await?;
            }
            if domain_limits::may_add_to_domain(change) {
                return Box::pin(self.change_within_limits(request)).await;
            }
            return self.host.accounts().call_for(request, self).await;
        }
        let reply = self.host.accounts().call_for(request, self).await?;
        self.meter.iter().for_each(|it| it.count_reply(&reply));
        self.check_master().await.map(|()| reply)
    }

    async fn call_for(&self, request: Request, caller: &mut impl Caller) -> Result<Reply, Refusal> {
        let _turn = self.take_turn(&request).await?;
        self.check_master().await?;
        self.host
            .accounts()
            .call_for(request, HostCaller(caller))
            .await
    }

    async fn unix_seconds(&self) -> Option<u64> {
        self.host.node().await_agreed_unix_seconds().await
    }

    fn level(&self) -> u64 {
        self.host.node().level()
    }

    fn may_have_cold_mail(&self) -> bool {
        self.host.cold().mail().is_some() && self.level() >= candor_mail::COLD_LEVEL
    }

    async fn require_open(&self, address: &Address) -> Result<(), Refusal> {
        let calls = self.host.calls();
        Box::pin(calls.require_open(calls.database_of(address))).await
    }

    async fn raise_validities(&self, account: &Address) -> Result<(), Refusal> {
        Box::pin(self.host.accounts().raise_validities(account)).await
    }

    fn in_background(&self) -> Self {
        Self {
            meter: Some(Arc::new(Meter::in_background())),
            ..self.clone()
        }
    }

    fn with_patience(&self, patience: Patience) -> Self {
        Self {
            patience: Some(patience),
            ..self.clone()
        }
    }
}

impl Push for HostService {
    type Lookout = HostLookout;

    fn lookout(&self, account: &Address) -> HostLookout {
        HostLookout {
            account: self.host.calls().lookout(account),
            master: (self.master_check())
                .map(|it| Box::new((self.host.calls().lookout(&it.account), it))),
        }
    }
}

impl Lookout for HostLookout {
    async fn call(&mut self, request: Request) -> Result<Reply, Refusal> {
        let reply = self.account.call(request).await?;
        if let Some((master, check)) = self.master.as_deref_mut() {
            Box::pin(master.call(check.clone())).await?;
        }
        Ok(reply)
    }

    async fn stirred(&mut self) {
        let Some((master, _)) = self.master.as_deref_mut() else {
            return self.account.stirred().await;
        };
        // Boxed, or every idling session would have room for both.
        let both = [&mut self.account, master].map(|it| Box::pin(it.stirred()));
        futures_util::future::select_all(both).await;
    }
}
