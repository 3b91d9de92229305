//! Where the accounts come from, and which they are.

use std::collections::HashSet;
use std::io::{self, IsTerminal};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use candor_mail::Address;
use candor_transfer::imap::{Security, Server};
use reqwest::Url;

/// Where Debian, Red Hat and Alpine keep the public CAs.
const SYSTEM_CAS: [&str; 3] = [
    "/etc/ssl/certs/ca-certificates.crt",
    "/etc/pki/tls/certs/ca-bundle.crt",
    "/etc/ssl/cert.pem",
];

pub enum Origin {
    Imap(Server),
    /// A path with Dovecot's `%u`, `%n` and `%d`.
    Maildir(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub address: Address,
    pub source_user: String,
    pub password: Option<String>,
}

/// How the command line wants every connection to the source protected.
#[derive(Clone, Copy, Default)]
pub struct Protection<'a> {
    pub ca: Option<&'a Path>,
    pub requires_tls: bool,
    pub allows_cleartext: bool,
}

impl Origin {
    pub fn parse(from: &str, protection: Protection) -> anyhow::Result<Self> {
        if let Some(path) = from.strip_prefix("maildir:") {
            return Ok(Self::Maildir(
                path.strip_prefix("//").unwrap_or(path).into(),
            ));
        }
        let rule = "--from takes imap://HOST[:PORT], imaps://HOST[:PORT] or maildir:PATH";
        (protection.server(from, &[("imap", 143), ("imaps", 993)], rule)).map(Self::Imap)
    }
}

impl Protection<'_> {
    /// `schemes` have their usual ports. With one that ends in `s`, TLS comes first.
    pub fn server(
        self,
        url: &str,
        schemes: &[(&str, u16)],
        rule: &'static str,
    ) -> anyhow::Result<Server> {
        let url = Url::parse(url).ok().filter(|url| {
            url.username().is_empty() && url.password().is_none() && matches!(url.path(), "" | "/")
        });
        let url = url.context(rule)?;
        let (scheme, usual_port) = schemes
            .iter()
            .find(|it| it.0 == url.scheme())
            .context(rule)?;
        let host = url.host_str().context(rule)?.trim_matches(['[', ']']);
        let is_local = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        let security = match scheme.ends_with('s') {
            true => Security::Tls,
            _ if self.requires_tls || self.ca.is_some() => Security::StartTls,
            _ if is_local => Security::Clear,
            _ if self.allows_cleartext => Security::StartTlsIfOffered,
            _ => Security::StartTls,
        };
        let system = SYSTEM_CAS.iter().map(Path::new).find(|it| it.exists());
        Ok(Server {
            host: host.into(),
            port: url.port().unwrap_or(*usual_port),
            security,
            tls: Arc::new(candor_tls::verifying_client(self.ca.or(system))?),
        })
    }
}

impl Entry {
    pub fn maildir(&self, pattern: &str) -> PathBuf {
        let user = &self.source_user[..];
        let (name, domain) = user.rsplit_once('@').unwrap_or((user, ""));
        let mut parts = pattern.split('%');
        let mut path = parts.next().unwrap_or_default().to_owned();
        for part in parts {
            path.extend(match part.split_at_checked(1) {
                Some(("u", rest)) => [user, rest],
                Some(("n", rest)) => [name, rest],
                Some(("d", rest)) => [domain, rest],
                _ => ["%", part],
            });
        }
        path.into()
    }
}

pub fn check_paths_differ(entries: &[Entry], pattern: &str, what: &str) -> anyhow::Result<()> {
    let paths = HashSet::<PathBuf>::from_iter(entries.iter().map(|it| it.maildir(pattern)));
    ensure!(
        paths.len() == entries.len(),
        "two accounts would get the same {what}; put %u, or %n and %d, in its path"
    );
    Ok(())
}

/// Each line has an address, and after tabs perhaps the source's user name and its password.
pub fn parse_list(text: &str) -> anyhow::Result<Vec<Entry>> {
    let (mut entries, mut known) = (Vec::new(), HashSet::new());
    for (line, number) in text.lines().zip(1..) {
        if line.trim().is_empty() || line.starts_with('#') {
            continue;
        }
        let mut fields = line.splitn(3, '\t');
        let spelled = fields.next().unwrap_or_default().trim();
        // The line is not quoted, since it may hold a password.
        // Other separators would make the whole line pass for an address.
        let address: Address = (spelled.parse().ok())
            .filter(|_| !spelled.contains([',', ';', ':', '|', '"']))
            .with_context(|| format!("line {number} does not start with an address and a tab"))?;
        if !known.insert(address.to_string()) {
            bail!("line {number} names {address} again");
        }
        let source_user = fields.next().map(str::trim).filter(|it| !it.is_empty());
        entries.push(Entry {
            address,
            source_user: source_user.unwrap_or(spelled).into(),
            password: fields.next().filter(|it| !it.is_empty()).map(String::from),
        });
    }
    ensure!(!entries.is_empty(), "it names no account");
    Ok(entries)
}

pub fn ask_for_password() -> anyhow::Result<String> {
    if io::stdin().is_terminal() {
        return Ok(rpassword::prompt_password("Password at the source: ")?);
    }
    let line = candor_text::read_first_line(io::stdin().lock());
    (line.context("cannot read the password from standard input")?)
        .context("give --source-password, or a line on standard input")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_machine_is_spared_starttls() {
        for (from, requires_tls, expected) in [
            ("imap://127.0.0.1:1", false, Some((Security::Clear, 1))),
            ("imap://[::1]", true, Some((Security::StartTls, 143))),
            ("imap://old", false, Some((Security::StartTls, 143))),
            ("imaps://old/", false, Some((Security::Tls, 993))),
            ("imap://ann:secret@old", false, None),
            ("imap://old/INBOX", false, None),
            ("old:143", false, None),
        ] {
            let found = match Origin::parse(
                from,
                Protection {
                    requires_tls,
                    ..Default::default()
                },
            ) {
                Ok(Origin::Imap(server)) => Some((server.security, server.port)),
                _ => None,
            };
            assert_eq!(found, expected, "{from}");
        }
        let protection = Protection {
            allows_cleartext: true,
            ..Default::default()
        };
        let Ok(Origin::Imap(server)) = Origin::parse("imap://old", protection) else {
            panic!("it is no server");
        };
        assert_eq!(server.security, Security::StartTlsIfOffered);
    }

    #[test]
    fn a_list_has_addresses_names_and_passwords() {
        let list = parse_list("# old\nann@x.test\n\nbob@x.test\tb%d\t a\tb\n").unwrap();
        let paths = Vec::from_iter(list.iter().map(|it| it.maildir("/m/%d/%n/%x")));
        assert_eq!(paths, ["/m/x.test/ann/%x", "/m//b%d/%x"].map(PathBuf::from));
        assert_eq!(list[1].password.as_deref(), Some(" a\tb"));
        assert!(parse_list("ann@x.test\nANN@x.test").is_err());
        for text in [
            "ann secret",
            "ann@x.test,ann,secret",
            "ann@x.test;;secret",
            "# secret",
        ] {
            assert!(!format!("{:#}", parse_list(text).unwrap_err()).contains("secret"));
        }
        let padded = &parse_list("ann@x.test \t ann \t").unwrap()[0];
        assert_eq!((&padded.source_user[..], &padded.password), ("ann", &None));
    }
}
