//! From a connection to a session that has logged in.

use std::collections::BTreeSet;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use candor_dial::Destination;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio_rustls::TlsConnector;

use super::connection::{Connection, Stream, in_time};
use super::response::{Response, Value};
use crate::{Error, Result};

#[derive(Clone)]
pub struct Server {
    pub host: String,
    pub port: u16,
    pub security: Security,
    pub tls: Arc<ClientConfig>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Security {
    /// From the first byte.
    Tls,
    StartTls,
    StartTlsIfOffered,
    /// Unless the server takes no password that way.
    Clear,
}

#[derive(Clone)]
pub struct Credentials {
    pub user: String,
    /// Logs in on the user's behalf. Then the password is this one's.
    pub master_user: Option<String>,
    pub password: String,
}

/// In upper case.
pub(super) type Capabilities = BTreeSet<String>;

impl Credentials {
    /// As SASL's PLAIN sends them.
    pub(crate) fn plain(&self) -> String {
        let Self { user, password, .. } = self;
        STANDARD.encode(match &self.master_user {
            Some(master) => format!("{user}\0{master}\0{password}"),
            None => format!("\0{user}\0{password}"),
        })
    }
}

impl Server {
    pub(crate) async fn open(&self) -> Result<Box<dyn Stream>> {
        let source = Destination::new(format!("{}:{}", self.host, self.port));
        let stream = in_time(source.connect()).await?;
        stream.set_nodelay(true)?;
        match self.security {
            Security::Tls => self.shake_hands(Box::new(stream)).await,
            _ => Ok(Box::new(stream)),
        }
    }

    pub(crate) fn wants_starttls(&self, is_offered: bool, takes_password: bool) -> Result<bool> {
        let is_wanted = match self.security {
            Security::Tls => false,
            Security::StartTls => true,
            Security::StartTlsIfOffered => is_offered,
            Security::Clear => !takes_password,
        };
        if is_wanted && !is_offered {
            let why = "the source offers no STARTTLS, so the password was not sent. \
                       Use imaps://, or --allow-cleartext on a network that you trust";
            return Err(Error::Unsupported(why.into()));
        }
        Ok(is_wanted)
    }

    pub(super) async fn connect(&self) -> Result<(Connection, Capabilities)> {
        let (mut connection, offered) = greet(self.open().await?).await?;
        if !self.wants_starttls(
            offered.contains("STARTTLS"),
            !offered.contains("LOGINDISABLED"),
        )? {
            return Ok((connection, offered));
        }
        (connection.run("STARTTLS", &[b"STARTTLS"], |_| Ok(()))).await?;
        let mut connection = Connection::new(self.shake_hands(connection.into_stream()?).await?);
        let offered = capabilities(&mut connection).await?;
        Ok((connection, offered))
    }

    pub(crate) async fn shake_hands(&self, stream: Box<dyn Stream>) -> Result<Box<dyn Stream>> {
        let name = ServerName::try_from(self.host.clone()).map_err(std::io::Error::other)?;
        let handshake = TlsConnector::from(self.tls.clone()).connect(name, stream);
        Ok(Box::new(in_time(handshake).await?))
    }
}

pub(super) async fn greet(stream: Box<dyn Stream>) -> Result<(Connection, Capabilities)> {
    let mut connection = Connection::new(stream);
    match connection.receive().await? {
        Response::Status(status) if status.tag == "*" && status.word == "OK" => {}
        // After PREAUTH we could neither start TLS nor choose the account.
        _ => return Err(Error::protocol("its greeting is not OK")),
    }
    let offered = capabilities(&mut connection).await?;
    Ok((connection, offered))
}

pub(super) async fn capabilities(connection: &mut Connection) -> Result<Capabilities> {
    let mut offered = Capabilities::new();
    let note = |response| {
        if let Response::Data(values) = response
            && values.first().is_some_and(|it| it.is("CAPABILITY"))
        {
            let words = values.iter().filter_map(Value::bytes);
            offered = (words.map(|it| String::from_utf8_lossy(it).to_ascii_uppercase())).collect();
        }
        Ok(())
    };
    connection.run("CAPABILITY", &[b"CAPABILITY"], note).await?;
    Ok(offered)
}

pub(super) async fn log_in(
    connection: &mut Connection,
    offered: &Capabilities,
    credentials: &Credentials,
) -> Result<()> {
    let Credentials { user, password, .. } = credentials;
    let lines = match (&credentials.master_user, offered.contains("AUTH=PLAIN")) {
        (_, true) => vec![b"AUTHENTICATE PLAIN".to_vec(), credentials.plain().into()],
        (Some(_), false) => {
            let why = "a master user needs AUTH=PLAIN, which the source does not offer";
            return Err(Error::Unsupported(why.into()));
        }
        (None, false) if offered.contains("LOGINDISABLED") => {
            let why = "the source takes no password on this connection";
            return Err(Error::Unsupported(why.into()));
        }
        (None, false) => command("LOGIN", &[user, password], ""),
    };
    let lines = Vec::from_iter(lines.iter().map(Vec::as_slice));
    connection.run("the login", &lines, |_| Ok(())).await
}

/// The lines of a command. A string that can't be quoted goes as a literal.
pub(super) fn command(verb: &str, strings: &[&str], end: &str) -> Vec<Vec<u8>> {
    let (mut lines, mut line) = (Vec::new(), verb.to_owned());
    for string in strings {
        if string.bytes().all(|byte| matches!(byte, b' '..=b'~')) {
            line += &format!(" \"{}\"", string.replace('\\', "\\\\").replace('"', "\\\""));
        } else {
            lines.push(format!("{line} {{{}}}", string.len()).into());
            line = (*string).to_owned();
        }
    }
    lines.push((line + end).into());
    lines
}
