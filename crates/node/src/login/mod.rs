//! Who may log in.
//!
//! The `gate` takes each attempt past the `throttle` to `passwords`, which remembers right ones, asks
//! their keepers over `peers`, and has the `pool` work out the rest. `schemes` knows the kinds of
//! hash, and `seats` counts connections.

mod gate;
pub mod passwd_file;
mod passwords;
mod peers;
mod pool;
mod schemes;
mod seats;
mod throttle;

use candor_mail::{Account, Address, Answer, Incarnation, Operation, Query, Refusal};
use candor_protocol::MailService;

pub use gate::{Gate, Visitor};
pub use passwords::{Passwords, Undecided, Verdict};
pub use peers::start_keepers;
pub use pool::Rank;
pub use schemes::{BadPassword, Secret, with_key_id, without_key_id};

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
