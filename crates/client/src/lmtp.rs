//! A small LMTP client. Callers set the time limits, and drop a client that has failed.

use std::net::SocketAddr;

use anyhow::ensure;

use crate::connection::{Connection, connect};

pub struct Lmtp(Connection);

impl Lmtp {
    pub async fn connect(server: SocketAddr) -> anyhow::Result<Self> {
        let mut client = Self(Connection::over(connect(server).await?));
        client.expect("220").await?;
        client.0.send(b"LHLO bench.example.test\r\n").await?;
        client.expect("250").await?;
        Ok(client)
    }

    /// `Ok` means saved. The message must end with CRLF.
    pub async fn deliver(&mut self, recipient: &str, message: &[u8]) -> anyhow::Result<()> {
        let envelope =
            format!("MAIL FROM:<bench@example.test>\r\nRCPT TO:<{recipient}>\r\nDATA\r\n");
        self.0.send(envelope.as_bytes()).await?;
        for code in ["250", "250", "354"] {
            self.expect(code).await?;
        }
        self.0.send(&stuffed(message)).await?;
        self.expect("250").await
    }

    async fn expect(&mut self, code: &str) -> anyhow::Result<()> {
        loop {
            let line = self.0.line().await?;
            ensure!(line.starts_with(code), "LMTP answered: {line}");
            if line.as_bytes().get(3) != Some(&b'-') {
                return Ok(());
            }
        }
    }
}

fn stuffed(message: &[u8]) -> Vec<u8> {
    let mut data = Vec::with_capacity(message.len() + 64);
    let mut from = 0;
    for dot in memchr::memchr_iter(b'.', message) {
        if dot == 0 || message[..dot].ends_with(b"\r\n") {
            data.extend_from_slice(&message[from..=dot]);
            from = dot;
        }
    }
    data.extend_from_slice(&message[from..]);
    data.extend_from_slice(b".\r\n");
    data
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_dots_that_start_a_line_are_doubled() {
        assert_eq!(super::stuffed(b".a.\r\n.\r\n"), b"..a.\r\n..\r\n.\r\n");
    }
}
