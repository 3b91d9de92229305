//! Hands one message to the site's SMTP relay (RFC 5321), which must trust this node by its address.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_dial::Destination;
use futures_util::TryFutureExt;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use crate::alarm::within;
use crate::pace;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For all that comes before the final dot.
const STAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// For the reply to the final dot (RFC 5321, section 4.5.3.2.6). To give up sooner sends the message twice.
const END_TIMEOUT: Duration = Duration::from_secs(10 * 60);
const MAX_REPLY_BYTES: u64 = 16 << 10;
const WRITTEN_AT_ONCE_BYTES: usize = 32 << 10;

#[derive(Clone, Debug)]
pub struct Relay {
    /// As `host:port`.
    pub address: String,
    /// This node's.
    pub hostname: String,
    connections: Arc<Semaphore>,
}

pub(super) struct Mail<'a> {
    pub from: &'a str,
    pub to: &'a str,
    pub parts: Vec<&'a [u8]>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("the relay refused it with {0}")]
    Refused(u16),
    /// The relay works, but does not take this message now.
    #[error("the relay put it off with {0}")]
    PutOff(u16),
    #[error("{0}")]
    Down(#[from] io::Error),
    /// The relay may have taken the message.
    #[error("no reply came to the end of the message: {0}")]
    Unanswered(io::Error),
    #[error("the relay is still busy with it")]
    UnderWay,
    #[error("an administrator had suspended the account, or switched its filter off")]
    Stopped,
}

struct Connection(BufReader<TcpStream>);

impl Relay {
    /// At once, from a relay and its clones. Postfix allows a client 50.
    pub const MAX_CONNECTIONS: usize = 48;

    pub fn new(address: String, hostname: String) -> Self {
        Self {
            address,
            hostname,
            connections: Semaphore::new(Self::MAX_CONNECTIONS).into(),
        }
    }

    pub(super) async fn send(&self, mail: &Mail<'_>) -> Result<(), Failure> {
        let place = self.connections.clone().acquire_owned();
        let _place = within(CONNECT_TIMEOUT, place.map_err(io::Error::other)).await?;
        let relay = Destination::new(self.address.clone());
        let stream = within(CONNECT_TIMEOUT, relay.connect()).await?;
        stream.set_nodelay(true)?;
        let mut connection = Connection(BufReader::new(stream));
        within(STAGE_TIMEOUT, async {
            Ok(connection.offer(&self.hostname, mail).await)
        })
        .await??;
        let end = within(END_TIMEOUT, connection.ask(".\r\n")).await;
        _ = connection.0.get_ref().try_write(b"QUIT\r\n");
        expect(250, end.map_err(Failure::Unanswered)?.0)
    }
}

fn expect(wanted: u16, code: u16) -> Result<(), Failure> {
    match code {
        _ if code / 10 == wanted / 10 => Ok(()),
        500..600 => Err(Failure::Refused(code)),
        // A 421 is about the relay itself.
        400..500 if code != 421 => Err(Failure::PutOff(code)),
        _ => Err(io::Error::other(format!("the relay answered {code}")).into()),
    }
}

impl Connection {
    /// All but the final dot.
    async fn offer(&mut self, hostname: &str, mail: &Mail<'_>) -> Result<(), Failure> {
        expect(220, self.ask("").await?.0)?;
        let (code, extensions) = self.ask(&format!("EHLO {hostname}\r\n")).await?;
        expect(250, code)?;
        let Mail { from, to, parts } = mail;
        let mut opening = format!("MAIL FROM:<{from}>");
        if extensions.contains("8BITMIME") {
            opening += " BODY=8BITMIME";
        }
        if !from.is_ascii() || !to.is_ascii() {
            opening += " SMTPUTF8";
        }
        for (command, wanted) in [
            (opening, 250),
            (format!("RCPT TO:<{to}>"), 250),
            ("DATA".into(), 354),
        ] {
            expect(wanted, self.ask(&(command + "\r\n")).await?.0)?;
        }
        let (mut stuffer, mut output) = (Stuffer { last: b'\n' }, Vec::new());
        for slice in parts.iter().flat_map(|it| it.chunks(WRITTEN_AT_ONCE_BYTES)) {
            pace::spend(slice.len()).await;
            stuffer.stuff(slice, &mut output);
            self.0.write_all(&output).await?;
            output.clear();
        }
        if !stuffer.is_at_line_start() {
            self.0.write_all(b"\r\n").await?;
        }
        Ok(())
    }

    /// The reply's code, and its lines in upper case.
    async fn ask(&mut self, command: &str) -> io::Result<(u16, String)> {
        self.0.write_all(command.as_bytes()).await?;
        let (mut input, mut reply) = ((&mut self.0).take(MAX_REPLY_BYTES), Vec::new());
        loop {
            let start = reply.len();
            input.read_until(b'\n', &mut reply).await?;
            let line = String::from_utf8_lossy(&reply[start..]);
            let code = line.get(..3).and_then(|it| it.parse().ok());
            match code.filter(|_| line.ends_with('\n')) {
                None => {
                    return Err(io::Error::other(
                        "the relay closed, or sent what is no reply",
                    ));
                }
                Some(_) if line[3..].starts_with('-') => {}
                Some(code) => return Ok((code, String::from_utf8_lossy(&reply).to_uppercase())),
            }
        }
    }
}

/// Doubles leading dots, and ends every line with CRLF. A bare CR or LF could otherwise end the
/// message early at a lenient relay, which would take the rest for commands.
struct Stuffer {
    last: u8,
}

impl Stuffer {
    fn is_at_line_start(&self) -> bool {
        matches!(self.last, b'\r' | b'\n')
    }

    fn stuff(&mut self, bytes: &[u8], output: &mut Vec<u8>) {
        for &byte in bytes {
            match byte {
                b'\n' if self.last == b'\r' => {}
                b'\r' | b'\n' => output.extend(b"\r\n"),
                b'.' if self.is_at_line_start() => output.extend(b".."),
                _ => output.push(byte),
            }
            self.last = byte;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_silent_relay_gets_only_so_many_connections() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay = Relay::new(listener.local_addr().unwrap().to_string(), "node".into());
        let mail = Mail {
            from: "",
            to: "a@b",
            parts: Vec::new(),
        };
        let sendings = join_all((0..=Relay::MAX_CONNECTIONS).map(|_| relay.send(&mail)));
        let count = async {
            let mut open = Vec::new();
            while open.len() < Relay::MAX_CONNECTIONS {
                open.push(listener.accept().await.unwrap());
            }
            let another = tokio::time::timeout(Duration::from_millis(100), listener.accept());
            assert!(another.await.is_err());
        };
        tokio::select! {
            _ = sendings => panic!("the relay has not answered"),
            () = count => {}
        }
    }
}
