//! Keeps a script to the account that it was read from, though the address may have another by now.

use candor_mail::{Address, Incarnation, Refusal, Reply, Request};

use crate::MailService;

/// Its calls for `account` are refused once that is no longer of this incarnation.
#[derive(Clone)]
pub(super) struct Pinned<S> {
    pub service: S,
    pub account: Address,
    pub incarnation: Option<Incarnation>,
}

impl<S: MailService> MailService for Pinned<S> {
    async fn call(&self, mut request: Request) -> Result<Reply, Refusal> {
        if request.account == self.account {
            request.incarnation = self.incarnation;
        }
        self.service.call(request).await
    }

    async fn unix_seconds(&self) -> Option<u64> {
        self.service.unix_seconds().await
    }

    fn level(&self) -> u64 {
        self.service.level()
    }
}
