//! Who may log in.

mod passwords;

use candor_mail::{Account, Address, Answer, Incarnation, Operation, Query, Refusal, Request};
use candor_protocol::{Login, MailService};

pub use passwords::Passwords;

/// Reads the account at every login, so a changed password or a deletion holds at once, everywhere.
#[derive(Clone)]
pub struct StoredLogin<Service> {
    pub service: Service,
    pub passwords: Passwords,
}

impl<Service: MailService> Login for StoredLogin<Service> {
    async fn check(
        &self,
        account: &Address,
        password: &[u8],
    ) -> Result<Option<Incarnation>, Refusal> {
        match read_account(&self.service, account).await {
            Ok((stored, incarnation)) => {
                let is_right = self
                    .passwords
                    .verify(&stored.password_hash, password)
                    .await?;
                Ok(is_right.then_some(incarnation))
            }
            Err(Refusal::NoSuchAccount) => {
                self.passwords.pretend_to_verify(account, password).await?;
                Ok(None)
            }
            Err(_) => Err(Refusal::Unavailable),
        }
    }
}

pub async fn read_account(
    service: &impl MailService,
    account: &Address,
) -> Result<(Account, Incarnation), Refusal> {
    let request = Request {
        account: account.clone(),
        incarnation: None,
        operation: Operation::Query(Query::Account),
        watch: None,
    };
    match service.call(request).await?.answer {
        Answer::Account(account, incarnation) => Ok((account, incarnation)),
        _ => Err(Refusal::Unavailable),
    }
}
