//! LMTP and IMAP sessions. They run on the node that holds the client's connection, and know
//! nothing of databases, copies or failover: a [`MailService`] hides all that.

mod alarm;
pub mod imap;
pub mod intake;
pub mod lmtp;
mod pace;
mod service;
mod transport;

pub use service::{Caller, Denial, Login, Lookout, MailService, Push};
pub use transport::{Tls, Transport};
