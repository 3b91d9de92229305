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

use std::net::{IpAddr, Ipv6Addr};

use candor_mail::{Account, Address, Answer, Incarnation, Operation, Query, Refusal, Request};
use candor_protocol::MailService;

pub use gate::{Gate, Visitor};
pub use passwords::{Passwords, Verdict};
pub use pool::Rank;
pub use schemes::{BadPassword, Secret};

/// What one client can be taken to control: an IPv4 address, or an IPv6 /64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Origin(IpAddr);

impl From<IpAddr> for Origin {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

pub async fn read_account(
    service: &impl MailService,
    account: &Address,
) -> Result<(Account, Incarnation), Refusal> {
    match ask(service, account, Operation::Query(Query::Account)).await? {
        Answer::Account(account, incarnation) => Ok((account, incarnation)),
        _ => Err(Refusal::Unavailable),
    }
}

async fn ask(
    service: &impl MailService,
    account: &Address,
    operation: Operation,
) -> Result<Answer, Refusal> {
    let request = Request {
        account: account.clone(),
        incarnation: None,
        operation,
        watch: None,
    };
    Ok(service.call(request).await?.answer)
}
