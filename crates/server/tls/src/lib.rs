//! Certificates, their reloading, and TLS handshakes. Knows nothing of mail or of clusters.
//!
//! - [`Authority`] is a cluster's own CA.
//! - [`Acceptor`] faces clients; [`Mutual`] joins nodes; [`Connector`] reaches a service.
//! - Each of the three reads files, and reads them again through [`Reload`].

mod acceptor;
mod authority;
mod by_name;
mod connector;
mod dateless;
mod error;
mod handshakes;
mod material;
mod mutual;
mod reload;
mod ticket_keys;
mod tickets;

pub use acceptor::Acceptor;
pub use authority::{Authority, Issued};
pub use by_name::NamedCertificates;
pub use connector::{Connector, system_cas, verifying_client};
pub use error::TlsError;
pub use material::{PairFiles, provider};
pub use mutual::{Mutual, has_name};
pub use reload::{Expiry, Reload, Reloaded};
pub use ticket_keys::TicketKeys;
pub use tokio_rustls::TlsStream;
