//! `[tls]` and `[security]`: the certificates, and what may go without them.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use candor_tls::PairFiles;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq)]
pub struct TlsFiles {
    /// For IMAP and LMTP.
    pub mail: Option<PairFiles>,
    /// Instead of `mail`, for clients that ask for one of their names.
    pub sni: Vec<PairFiles>,
    /// For peers and the admin API.
    pub node: Option<NodeFiles>,
}

#[derive(Clone, PartialEq)]
pub struct NodeFiles {
    pub ca: PathBuf,
    pub own: PairFiles,
}

/// Whatever is left out is safe.
#[derive(Clone, PartialEq, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Security")]
pub struct Security {
    /// Who may deliver mail. LMTP has no login, so list your own mail servers alone
    #[arg(long, value_name = "NETWORK,..", value_delimiter = ',')]
    #[arg(default_values_t = Security::default().lmtp_networks)]
    pub lmtp_networks: Vec<Network>,
    /// Put mail off until its sender has used STARTTLS
    // Keeps mail from crossing the network in the clear. Off, since only loopback may deliver by
    // default, and a sender without STARTTLS would get 451 for good. Turn it on with any wider
    // `lmtp_networks`. Its cost was not measured, and it has no journal entry: see docs/operating/tls.md.
    #[arg(long)]
    pub lmtp_requires_tls: bool,
    /// Take IMAP passwords without TLS
    // Lets clients without TLS log in. Off, since anyone on the path reads the password. Turn it on
    // behind a proxy that ends TLS, on a trusted network. No gain in speed was measured, and it has
    // no journal entry: see docs/operating/tls.md.
    #[arg(long)]
    pub allow_cleartext_passwords: bool,
    /// Answer plain HTTP on the admin port too, where it shows the token
    // Serves tools that cannot use TLS. Off, since the token opens every account. Turn it on only
    // if the admin port is on loopback or a trusted network. No gain in speed was measured, and it
    // has no journal entry: see docs/operating/tls.md.
    #[arg(long)]
    pub allow_cleartext_admin: bool,
    /// Send all mail between the nodes without TLS
    // Needs no node certificates, and saves 2.5 to 3.6 ms of CPU for each MB delivered, to which
    // TLS adds 13 to 26% (journal/tls.md). Off, since anyone on the path could read or alter mail.
    // Turn it on, on all nodes, only on a network that nobody else can reach.
    #[arg(long)]
    pub cleartext_between_nodes: bool,
}

/// An address, or a range of them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Network(IpNet);

impl Default for Security {
    fn default() -> Self {
        let v4 = IpNet::new_assert(Ipv4Addr::LOCALHOST.into(), 8).trunc();
        let v6 = IpAddr::from(Ipv6Addr::LOCALHOST).into();
        Self {
            lmtp_networks: vec![Network(v4), Network(v6)],
            lmtp_requires_tls: false,
            allow_cleartext_passwords: false,
            allow_cleartext_admin: false,
            cleartext_between_nodes: false,
        }
    }
}

impl Security {
    /// For a cluster that has no certificates.
    pub fn cleartext() -> Self {
        Self {
            allow_cleartext_passwords: true,
            allow_cleartext_admin: true,
            cleartext_between_nodes: true,
            ..Self::default()
        }
    }

    pub fn check_against(&self, files: &TlsFiles) -> Result<(), &'static str> {
        match (&files.mail, &files.node) {
            (None, _) if self.lmtp_requires_tls => {
                Err("lmtp_requires_tls needs mail_certificate and mail_key in [tls]")
            }
            (None, _) if !self.allow_cleartext_passwords => Err(
                "nobody could log in: give mail_certificate and mail_key in [tls], \
                 or set allow_cleartext_passwords = true in [security]",
            ),
            (_, None) if !self.allow_cleartext_admin || !self.cleartext_between_nodes => Err(
                "peers and the admin API need TLS: give ca, node_certificate and node_key in \
                 [tls], or set both cleartext_between_nodes and allow_cleartext_admin to true \
                 in [security]",
            ),
            _ => Ok(()),
        }
    }
}

impl Network {
    pub fn contains(&self, address: IpAddr) -> bool {
        // A listener on `::` sees IPv4 clients as `::ffff:a.b.c.d`.
        self.0.contains(&address.to_canonical())
    }
}

impl FromStr for Network {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let network = (text.parse().ok()).or_else(|| Some(text.parse::<IpAddr>().ok()?.into()));
        (network.map(Self)).ok_or("expected an address or a network: 10.0.0.7, 10.0.0.0/24")
    }
}

impl TryFrom<String> for Network {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Network> for String {
    fn from(network: Network) -> Self {
        network.to_string()
    }
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The `[tls]` table as it is written.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TlsTable {
    /// For the mail protocols, in PEM. All these files are read again when they change.
    mail_certificate: Option<PathBuf>,
    /// Its key.
    mail_key: Option<PathBuf>,
    /// The cluster's CA.
    ca: Option<PathBuf>,
    /// For peers and the admin API. `candor certify` renews it.
    node_certificate: Option<PathBuf>,
    /// Its key.
    node_key: Option<PathBuf>,
    /// More certificates for the mail protocols. A client gets the one that has the name it asks for.
    #[serde(default)]
    sni: Vec<SniTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SniTable {
    /// The full chain, in PEM.
    certificate: PathBuf,
    /// Its key.
    key: PathBuf,
}

impl TlsTable {
    /// Relative paths start at `folder`.
    pub fn check(&self, folder: &Path) -> Result<TlsFiles, &'static str> {
        let pair = |certificate, key| PairFiles {
            certificate: folder.join(certificate),
            key: folder.join(key),
        };
        let mail = match (&self.mail_certificate, &self.mail_key) {
            (Some(certificate), Some(key)) => Some(pair(certificate, key)),
            (None, None) => None,
            _ => return Err("give both mail_certificate and mail_key"),
        };
        let node = match (&self.ca, &self.node_certificate, &self.node_key) {
            (Some(ca), Some(certificate), Some(key)) => Some(NodeFiles {
                ca: folder.join(ca),
                own: pair(certificate, key),
            }),
            (None, None, None) => None,
            _ => return Err("give all of ca, node_certificate and node_key"),
        };
        if mail.is_none() && !self.sni.is_empty() {
            return Err("[[tls.sni]] needs mail_certificate and mail_key, for all other names");
        }
        let sni = Vec::from_iter(self.sni.iter().map(|it| pair(&it.certificate, &it.key)));
        Ok(TlsFiles { mail, sni, node })
    }
}
