//! The settings of logging in, and of finding a recipient's account.

use std::path::PathBuf;

use serde::Deserialize;
use toml::Value;

/// Guesses are counted for the cluster, and connections for each node. A limit of zero is none.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Logins {
    /// Slows down and then refuses those who keep giving wrong passwords.
    pub throttle: bool,
    /// That have not logged in yet.
    pub connections_per_address: u32,
    /// On this node. 0 means no limit.
    pub connections_per_account: u32,
}

#[derive(Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Delivery {
    /// Any of these characters begins the detail of `user+detail@domain`.
    pub delimiters: Delimiters,
    /// Puts such mail into the folder that the detail names, if it exists.
    // Files `user+lists` into the folder `lists` with no Sieve script. Off, since any sender could
    // then choose the folder. Turn it on if users had that on their old server. Nothing was
    // measured, and it has no journal entry: see docs/operating/accounts.md.
    pub detail_folders: bool,
    /// A Sieve script that runs before each account's own.
    pub site_script: Option<PathBuf>,
    /// A folder of `NAME.sieve`, for `include :global`.
    pub global_scripts: Option<PathBuf>,
    pub spam_score: Option<SpamScore>,
    /// The SMTP server for Sieve's redirect and vacation, as `host:port`.
    pub relay: Option<RelayAddress>,
}

/// Where `spamtest` finds a message's score, and from which one on it is certainly spam.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpamScore {
    /// The field in which `spamtest` finds the score.
    pub header: String,
    /// From this score on, a message is certainly spam.
    pub max: std::num::NonZeroU32,
}

#[derive(Clone, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct RelayAddress(String);

#[derive(Clone, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Delimiters(String);

impl Logins {
    pub const UNLIMITED: Self = Self {
        throttle: false,
        connections_per_address: 0,
        connections_per_account: 0,
    };

    pub(super) fn to_toml(self) -> String {
        format!(
            "[logins]
# Slows down and then refuses those who keep giving wrong passwords.
throttle = {}
# IMAP connections to this node, from one address before login and of one account after it.
# 0 means no limit. Behind a proxy, all clients have one address unless it sends PROXY headers.
connections_per_address = {}
connections_per_account = {}
",
            self.throttle, self.connections_per_address, self.connections_per_account
        )
    }
}

impl Default for Logins {
    fn default() -> Self {
        Self {
            throttle: true,
            connections_per_address: 200,
            connections_per_account: 100,
        }
    }
}

impl Delivery {
    pub(super) fn to_toml(&self) -> String {
        format!(
            "[delivery]
# Any of these characters begins the detail of user+detail@domain.
delimiters = {}
# Puts such mail into the folder that the detail names, if it exists, instead of INBOX.
detail_folders = {}
# A Sieve script that runs before each account's own. It is read when the node starts.
{}
# A folder with the scripts for `include :global`, each as NAME.sieve. It is read then too.
{}
# For `spamtest`: the field with the spam filter's score, and the score of certain spam.
{}
# The SMTP server for Sieve's redirect and vacation. Without one, scripts that use them are refused.
{}
",
            Value::from(self.delimiters.0.as_str()),
            self.detail_folders,
            match &self.site_script {
                Some(file) => format!("site_script = {}", Value::from(&*file.to_string_lossy())),
                None => "# site_script = \"/etc/candor/site.sieve\"".into(),
            },
            match &self.global_scripts {
                Some(folder) => format!(
                    "global_scripts = {}",
                    Value::from(&*folder.to_string_lossy())
                ),
                None => "# global_scripts = \"/etc/candor/global\"".into(),
            },
            match &self.spam_score {
                Some(SpamScore { header, max }) => format!(
                    "spam_score = {{ header = {}, max = {max} }}",
                    Value::from(&**header)
                ),
                None => "# spam_score = { header = \"X-Spam-Score\", max = 10 }".into(),
            },
            match &self.relay {
                Some(RelayAddress(it)) => format!("relay = {}", Value::from(it.as_str())),
                None => "# relay = \"localhost:25\"".into(),
            },
        )
    }
}

impl Default for Delivery {
    fn default() -> Self {
        Self {
            delimiters: Delimiters("+".into()),
            detail_folders: false,
            site_script: None,
            global_scripts: None,
            spam_score: None,
            relay: None,
        }
    }
}

impl TryFrom<String> for Delimiters {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match text
            .chars()
            .all(|it| it.is_ascii_punctuation() && it != '@')
        {
            true => Ok(Self(text)),
            false => Err("expected punctuation other than @, such as \"+\" or \"+-\", or \"\""),
        }
    }
}

impl From<Delimiters> for String {
    fn from(Delimiters(text): Delimiters) -> Self {
        text
    }
}

impl TryFrom<String> for RelayAddress {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match text.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(Self(text)),
            _ => Err("expected a host and a port, such as \"localhost:25\""),
        }
    }
}

impl From<RelayAddress> for String {
    fn from(RelayAddress(text): RelayAddress) -> Self {
        text
    }
}
