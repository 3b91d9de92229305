//! A small LMTP client. Callers set the time limits, and drop a client that has failed.

use std::net::SocketAddr;

use anyhow::ensure;

use crate::connection::{Connection, Stream, connect};

pub struct Lmtp(Connection);

impl Lmtp {
    pub async fn connect(server: SocketAddr) -> anyhow::Result<Self> {
        Self::greet(connect(server).await?).await
    }

    pub async fn greet(stream: impl Stream) -> anyhow::Result<Self> {
        let mut client = Self(Connection::over(stream));
        client.expect("220").await?;
        client.say_hello().await?;
        Ok(client)
    }

    /// Greets, and goes on with STARTTLS. `handshake` is given the connection for that.
    pub async fn greet_with_tls<S: Stream, F: Future<Output = std::io::Result<S>>>(
        stream: impl Stream,
        handshake: impl FnOnce(Box<dyn Stream>) -> F,
    ) -> anyhow::Result<Self> {
        let mut plain = Self::greet(stream).await?;
        plain.0.send(b"STARTTLS\r\n").await?;
        plain.expect("220").await?;
        let mut client = Self(Connection::over(handshake(plain.0.into_stream()).await?));
        client.say_hello().await?;
        Ok(client)
    }

    async fn say_hello(&mut self) -> anyhow::Result<()> {
        self.0.send(b"LHLO bench.example.test\r\n").await?;
        self.expect("250").await
    }

    /// `Ok` means saved. The message must end with CRLF.
    pub async fn deliver(&mut self, recipient: &str, message: &[u8]) -> anyhow::Result<()> {
        self.deliver_to_all(&[recipient], message).await
    }

    /// One transaction. After an error, any of the recipients may have the message.
    pub async fn deliver_to_all(
        &mut self,
        recipients: &[&str],
        message: &[u8],
    ) -> anyhow::Result<()> {
        let mut envelope = String::from("MAIL FROM:<bench@example.test>\r\n");
        for recipient in recipients {
            envelope.extend(["RCPT TO:<", recipient, ">\r\n"]);
        }
        envelope.push_str("DATA\r\n");
        self.0.send(envelope.as_bytes()).await?;
        for _ in 0..=recipients.len() {
            self.expect("250").await?;
        }
        self.expect("354").await?;
        self.0.send(&stuffed(message)).await?;
        for _ in recipients {
            self.expect("250").await?;
        }
        Ok(())
    }

    /// Whether it was saved. After a `4xx` the connection is still good. The message is written
    /// only if the server asks for it.
    pub async fn offer(
        &mut self,
        recipient: &str,
        message: impl FnOnce() -> Vec<u8>,
    ) -> anyhow::Result<bool> {
        let envelope =
            format!("RSET\r\nMAIL FROM:<bench@example.test>\r\nRCPT TO:<{recipient}>\r\nDATA\r\n");
        self.0.send(envelope.as_bytes()).await?;
        self.expect("250").await?;
        self.expect("250").await?;
        if !self.is_accepted().await? {
            return self.expect("5").await.map(|()| false);
        }
        self.expect("354").await?;
        self.0.send(&stuffed(&message())).await?;
        self.is_accepted().await
    }

    async fn is_accepted(&mut self) -> anyhow::Result<bool> {
        let line = self.0.line().await?;
        ensure!(line.starts_with(['2', '4']), "LMTP answered: {line}");
        Ok(line.starts_with('2'))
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
