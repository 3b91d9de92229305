//! The host, as sessions know it.

use std::sync::Arc;

use candor_host::Host;
use candor_mail::{Address, Refusal, Reply, Request};
use candor_protocol::{Lookout, MailService, Push};

use super::floor::Floor;

#[derive(Clone)]
pub struct HostService {
    pub host: Host,
    pub floor: Arc<Floor>,
}

pub struct HostLookout(candor_host::Lookout);

impl MailService for HostService {
    async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        let _busy = self.floor.busy();
        self.host.call(request).await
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
