//! Who may log in.
//!
//! The `gate` takes each attempt past the `throttle` to `passwords`, which remembers right ones and
//! has the `pool` work out the rest. `schemes` knows the kinds of hash, and `seats` counts
//! connections.

mod gate;
pub mod passwd_file;
mod passwords;
mod pool;
mod schemes;
mod seats;
mod throttle;

use candor_mail::{Account, Address, Answer, Incarnation, Operation, Query, Refusal};
use candor_protocol::MailService;

pub use gate::{Gate, Visitor};
pub use passwords::{Passwords, Verdict};
pub use pool::Rank;
pub use schemes::{BadPassword, Secret};

pub async fn read_account(
    service: &impl MailService,
    account: &Address,
) -> Result<(Account, Incarnation), Refusal> {
    match service
        .ask(account, Operation::Query(Query::Account))
        .await?
    {
        Answer::Account(account, incarnation) => Ok((account, incarnation)),
        _ => Err(Refusal::Unavailable),
    }
}
