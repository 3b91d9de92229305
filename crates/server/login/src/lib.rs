//! Who may log in.
//!
//! The `gate` takes each attempt past the `throttle` to `passwords`, which remembers right ones, asks
//! their keepers over `peers`, and has the `pool` work out the rest. `schemes` knows the kinds of
//! hash, and `seats` counts connections. LDAP and OAuth are among the `authorities`.
//! Those who have got in are listed in `sessions`.

mod authorities;
mod gate;
mod names;
pub mod passwd_file;
mod passwords;
mod peers;
mod pool;
mod schemes;
mod seats;
mod sessions;
mod throttle;

use candor_mail::{Access, Account, Address, Answer, Incarnation, Operation, Query, Refusal};
use candor_protocol::MailService;

pub use authorities::Authorities;
pub use gate::{Gate, Master, Visitor};
pub use names::{Meaning, NamedAccount, retire_name, shown_validities};
pub use passwords::{Passwords, Undecided, Verdict};
pub use peers::start_keepers;
pub use pool::Rank;
pub use schemes::{BadPassword, EXTERNAL, Secret, with_key_id, without_key_id};
pub use sessions::{Session, Sessions, SessionsOf};

/// All that a database knows of who may use an account.
pub struct Record {
    pub account: Account,
    pub access: Access,
    pub incarnation: Incarnation,
}

pub async fn read_record(service: &impl MailService, account: &Address) -> Result<Record, Refusal> {
    match service
        .ask(account, Operation::Query(Query::Access))
        .await?
    {
        Answer::Access(account, access, incarnation) => Ok(Record {
            account,
            access,
            incarnation,
        }),
        _ => Err(Refusal::Unavailable),
    }
}
