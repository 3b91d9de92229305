//! The host, as sessions know it.

use std::sync::Arc;

use candor_host::Host;
use candor_mail::{Address, Refusal, Reply, Request};
use candor_protocol::{Caller, Lookout, MailService, Pass, Push};

use super::floor::Floor;

#[derive(Clone)]
pub struct HostService {
    pub host: Host,
    pub floor: Arc<Floor>,
}

pub struct HostLookout(candor_host::Lookout);

struct HostCaller<'a, C>(&'a mut C);

impl<C: Caller> candor_host::Caller for HostCaller<'_, C> {
    fn still_waits(&mut self) -> impl Future<Output = bool> + Send {
        self.0.still_waits()
    }
}

impl MailService for HostService {
    async fn admit(&self, account: &Address, is_change: bool) -> Result<Pass, Refusal> {
        Ok(Box::new(self.host.admit(account, is_change).await?))
    }

    async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        let _busy = self.floor.busy();
        self.host.call(request).await
    }

    async fn call_for(&self, request: Request, caller: &mut impl Caller) -> Result<Reply, Refusal> {
        let _busy = self.floor.busy();
        self.host.call_for(request, HostCaller(caller)).await
    }
}

impl Push for HostService {
    type Lookout = HostLookout;

    fn lookout(&self, account: &Address) -> HostLookout {
        HostLookout(self.host.lookout(account))
    }
}

impl Lookout for HostLookout {
    fn call(&mut self, request: Request) -> impl Future<Output = Result<Reply, Refusal>> + Send {
        self.0.call(request)
    }

    fn stirred(&mut self) -> impl Future<Output = ()> + Send {
        self.0.stirred()
    }
}
