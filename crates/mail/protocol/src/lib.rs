//! LMTP, IMAP, POP3, ManageSieve and SASL sessions. They run on the node that holds the client's connection, and know
//! nothing of databases, copies or failover: a [`MailService`] hides all that.

mod alarm;
mod contained;
pub mod filter;
pub mod imap;
pub mod intake;
mod kick;
pub mod lmtp;
pub mod managesieve;
mod pace;
mod patience;
pub mod pop3;
pub mod sasl;
mod service;
mod transport;

pub use contained::is_panic_contained;
pub use kick::{Kick, Kickable};
pub use patience::Patience;
pub use service::{Caller, Claim, Denial, Login, Lookout, MailService, Pass, Push, outcome_of};
pub use transport::{Tls, Transport};
