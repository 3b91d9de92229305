//! Checks a password against an LDAP directory: searches for the user's entry, and binds as it.
//!
//! No password is remembered, so a change in the directory holds at once. Only the directory's own
//! "no" is a wrong password. All other trouble decides nothing.

mod spelling;
#[cfg(test)]
mod tests;
mod wire;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use candor_dial::Destination;
use parking_lot::Mutex;
use reqwest::Url;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;

use crate::{BadSetting, Warnings};
use wire::{INVALID_CREDENTIALS, NO_PASSWORD, Reply, SUCCESS};

const MAX_CONNECTIONS: usize = 32;
/// For connecting to one server and all that a login asks of it.
const SERVER_TIMEOUT: Duration = Duration::from_secs(3);
/// After this a new connection is tried too.
const REUSE_HEAD_START: Duration = Duration::from_secs(1);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// A firewall may have forgotten an older one, and using it would take the whole timeout.
const MAX_IDLE: Duration = Duration::from_secs(60);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The servers, as `ldaps://` or `ldap://`.
    pub urls: Vec<String>,
    /// The CA of their certificates. Without it, the system's.
    pub ca: Option<PathBuf>,
    /// Otherwise `ldap://` uses STARTTLS.
    // Reaches a directory that has no TLS. Off, since each password would cross the network in the
    // clear. Turn it on for a server on loopback. No gain in speed was measured. LDAP is in
    // journal/other-ways-to-log-in.md.
    #[serde(default)]
    pub cleartext: bool,
    /// For the search. Empty is anonymous.
    #[serde(default)]
    pub bind_dn: String,
    /// That of `bind_dn`.
    #[serde(default)]
    pub bind_password: String,
    /// Where the search begins.
    pub base: String,
    /// `%u` is the address, `%n` its user and `%d` its domain.
    #[serde(default = "default_filter")]
    pub filter: String,
}

fn default_filter() -> String {
    "(mail=%u)".into()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Right,
    Wrong,
    Undecided {
        /// A server got the password. It may be slow just because that was wrong.
        was_tried: bool,
    },
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

type Connection = wire::Connection<Box<dyn Stream>>;

struct Server {
    name: ServerName<'static>,
    destination: Destination,
    starts_with_tls: bool,
    /// With when each was last used.
    idle: Mutex<Vec<(Connection, Instant)>>,
}

struct Question<'a> {
    address: &'a str,
    filter: Vec<u8>,
    attributes: Vec<&'a str>,
    /// Without one, it is enough that there is an entry.
    password: Option<&'a [u8]>,
    was_tried: bool,
    /// Is given the values of the entry that is found.
    values: &'a mut Vec<String>,
}

pub struct Directory {
    settings: Settings,
    tls: TlsConnector,
    servers: Vec<Server>,
    /// The server that answered last is asked first.
    preferred: AtomicUsize,
    turns: Semaphore,
    warnings: Warnings,
}

impl Settings {
    pub fn check(&self) -> Result<(), BadSetting> {
        let problem = if self.urls.is_empty() {
            "urls names no server"
        } else if self.bind_dn.is_empty() != self.bind_password.is_empty() {
            "give both bind_dn and bind_password, or neither"
        } else if self.filter_for("a@b").is_none() {
            "filter is no LDAP filter, such as (mail=%u)"
        } else if self.filter_for("a@b") == self.filter_for("c@b") {
            "filter must have %u or %n, or one password would open every account"
        } else {
            return (self.urls.iter()).try_for_each(|url| Server::at(url).map(drop));
        };
        Err(BadSetting(problem.into()))
    }

    fn filter_for(&self, address: &str) -> Option<Vec<u8>> {
        let (user, domain) = address.rsplit_once('@')?;
        let (mut text, mut characters) = (String::new(), self.filter.chars());
        while let Some(character) = characters.next() {
            if character != '%' {
                text.push(character);
                continue;
            }
            text += &ldap3::ldap_escape(match characters.next()? {
                'u' => address,
                'n' => user,
                'd' => domain,
                '%' => "%",
                _ => return None,
            });
        }
        wire::compile_filter(&text)
    }
}

impl Server {
    fn at(url: &str) -> Result<Self, BadSetting> {
        let parse = || {
            let url = Url::parse(url).ok()?;
            let (starts_with_tls, usual_port) = match url.scheme() {
                "ldap" => (false, 389),
                "ldaps" => (true, 636),
                _ => return None,
            };
            let (host, port) = (url.host_str()?, url.port().unwrap_or(usual_port));
            Some(Self {
                name: host.trim_matches(['[', ']']).to_owned().try_into().ok()?,
                destination: Destination::new(format!("{host}:{port}")),
                starts_with_tls,
                idle: Mutex::default(),
            })
        };
        parse().ok_or_else(|| BadSetting(format!("{url} is not ldap://HOST or ldaps://HOST")))
    }

    fn take_idle(&self) -> Option<Connection> {
        let mut idle = self.idle.lock();
        idle.retain(|(_, used)| used.elapsed() < MAX_IDLE);
        idle.pop().map(|(connection, _)| connection)
    }
}

impl Directory {
    pub fn new(settings: Settings, tls: ClientConfig) -> Result<Self, BadSetting> {
        settings.check()?;
        let servers = settings.urls.iter().map(|url| Server::at(url));
        Ok(Self {
            servers: servers.collect::<Result<_, _>>()?,
            settings,
            tls: Arc::new(tls).into(),
            preferred: AtomicUsize::new(0),
            turns: Semaphore::new(MAX_CONNECTIONS),
            warnings: Warnings::default(),
        })
    }

    pub async fn check(&self, address: &str, password: &[u8]) -> Outcome {
        // A bind without a password succeeds, as nobody. Some servers end a password at a NUL.
        match password.is_empty() || password.contains(&0) {
            true => Outcome::Wrong,
            false => self.ask_any(address, Some(password), &mut Vec::new()).await,
        }
    }

    /// Whether a user who has proved who they are still has an entry.
    pub async fn check_entry(&self, address: &str) -> Outcome {
        self.ask_any(address, None, &mut Vec::new()).await
    }

    /// All addresses of the entry that has this one. Empty if there is no entry, and `None` if no server says.
    pub async fn addresses_of_entry(&self, address: &str) -> Option<Vec<String>> {
        let mut values = Vec::new();
        match self.ask_any(address, None, &mut values).await {
            Outcome::Right => Some(spelling::addresses_in(&values, address)),
            Outcome::Wrong => Some(Vec::new()),
            Outcome::Undecided { .. } => None,
        }
    }

    async fn ask_any(
        &self,
        address: &str,
        password: Option<&[u8]>,
        values: &mut Vec<String>,
    ) -> Outcome {
        let spellings = spelling::spellings(address);
        let filters = spellings.iter().map(|it| self.settings.filter_for(it));
        let Some(filters) = filters.collect::<Option<Vec<_>>>() else {
            return Outcome::Wrong;
        };
        let was_tried = false;
        let Ok(_turn) = timeout(QUEUE_TIMEOUT, self.turns.acquire()).await else {
            return Outcome::Undecided { was_tried };
        };
        let mut question = Question {
            address,
            filter: wire::any_of(&filters),
            attributes: spelling::compared_attributes(&self.settings.filter),
            password,
            was_tried,
            values,
        };
        let (first, mut failures) = (self.preferred.load(Ordering::Relaxed), Vec::new());
        for number in (first..self.servers.len()).chain(0..first) {
            let asking = timeout(
                SERVER_TIMEOUT,
                self.ask(&self.servers[number], &mut question),
            );
            let answer = asking.await.unwrap_or_else(|elapsed| Err(elapsed.into()));
            match answer {
                Ok(outcome) => {
                    self.preferred.store(number, Ordering::Relaxed);
                    return outcome;
                }
                Err(error) => failures.push(format!("{}: {error}", self.settings.urls[number])),
            }
        }
        if self.warnings.is_due() {
            tracing::warn!(
                ?failures,
                "LDAP cannot decide a login; the client is told to try again"
            );
        }
        let was_tried = question.was_tried;
        Outcome::Undecided { was_tried }
    }

    async fn ask(&self, server: &Server, question: &mut Question<'_>) -> io::Result<Outcome> {
        let mut connection = self.reuse_or_connect(server).await?;
        let outcome = decide(&mut connection, &self.settings.base, question).await?;
        server.idle.lock().push((connection, Instant::now()));
        Ok(outcome)
    }

    /// A connection that the server has closed fails at the bind. One that a firewall has forgotten
    /// stays silent, which must not fail the login.
    async fn reuse_or_connect(&self, server: &Server) -> io::Result<Connection> {
        let Some(mut idle) = server.take_idle() else {
            return self.connect(server).await;
        };
        let mut reuse = Box::pin(async { self.bind_for_search(&mut idle).await.map(|()| idle) });
        match timeout(REUSE_HEAD_START, &mut reuse).await {
            Ok(Ok(reused)) => Ok(reused),
            Ok(Err(_)) => self.connect(server).await,
            Err(_) => tokio::select! {
                Ok(reused) = reuse => Ok(reused),
                Ok(fresh) = self.connect(server) => Ok(fresh),
                else => Err(io::Error::other("neither the old connection nor a new one took the bind")),
            },
        }
    }

    async fn connect(&self, server: &Server) -> io::Result<Connection> {
        let attempt = |address| self.connect_at(server, address);
        server.destination.first_success(attempt).await
    }

    async fn connect_at(&self, server: &Server, address: SocketAddr) -> io::Result<Connection> {
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn Stream> = if self.settings.cleartext && !server.starts_with_tls {
            Box::new(socket)
        } else {
            if !server.starts_with_tls {
                succeeded(
                    "STARTTLS",
                    wire::Connection::new(&mut socket).start_tls().await?,
                )?;
            }
            Box::new(self.tls.connect(server.name.clone(), socket).await?)
        };
        let mut connection = Connection::new(stream);
        self.bind_for_search(&mut connection).await?;
        Ok(connection)
    }

    async fn bind_for_search(&self, connection: &mut Connection) -> io::Result<()> {
        let (name, password) = (&self.settings.bind_dn, &self.settings.bind_password);
        let reply = connection
            .bind(name.as_bytes(), password.as_bytes())
            .await?;
        succeeded("the bind as bind_dn", reply).map(drop)
    }
}

async fn decide(
    connection: &mut wire::Connection<impl Stream>,
    base: &str,
    question: &mut Question<'_>,
) -> io::Result<Outcome> {
    let mut found = succeeded(
        "the search",
        connection
            .search(base, &question.filter, &question.attributes)
            .await?,
    )?;
    (found.entries).retain(|it| spelling::is_spelled_alike(question.address, &it.values));
    let entry = match &mut found.entries[..] {
        [] => return Ok(Outcome::Wrong),
        [entry] if !entry.name.is_empty() => entry,
        _ => return Err(io::Error::other("the filter does not find one entry alone")),
    };
    *question.values = std::mem::take(&mut entry.values);
    let Some(password) = question.password else {
        return Ok(Outcome::Right);
    };
    question.was_tried = true;
    let reply = connection.bind(&entry.name, password).await?;
    match reply.code {
        INVALID_CREDENTIALS | NO_PASSWORD => Ok(Outcome::Wrong),
        _ => succeeded("the user's bind", reply).map(|_| Outcome::Right),
    }
}

fn succeeded(what: &str, reply: Reply) -> io::Result<Reply> {
    match reply.code {
        SUCCESS => Ok(reply),
        code => Err(io::Error::other(format!(
            "{what} gave result {code} {}",
            reply.text
        ))),
    }
}

/// Takes `replies` as all that a server sends for a search and a bind.
#[cfg(any(test, feature = "fuzzing"))]
pub async fn replay(replies: &[u8]) -> Option<Outcome> {
    let mut connection = wire::Connection::new(tokio::io::join(replies, tokio::io::sink()));
    let mut question = Question {
        address: "a@b",
        filter: Vec::new(),
        attributes: Vec::new(),
        password: Some(b"secret"),
        was_tried: false,
        values: &mut Vec::new(),
    };
    decide(&mut connection, "", &mut question).await.ok()
}
