//! What the LMTP and IMAP clients have in common.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const MAX_LINE_BYTES: u64 = 64 << 10;
const MAX_LITERAL_BYTES: usize = 256 << 20;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Sync + 'static {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync + 'static> Stream for T {}

pub async fn connect(server: SocketAddr) -> anyhow::Result<TcpStream> {
    let stream = (TcpStream::connect(server).await)
        .with_context(|| format!("cannot connect to {server}"))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

pub(crate) struct Connection(BufReader<Box<dyn Stream>>);

impl Connection {
    pub fn over(stream: impl Stream) -> Self {
        Self(BufReader::new(Box::new(stream)))
    }

    pub fn into_stream(self) -> Box<dyn Stream> {
        self.0.into_inner()
    }

    pub async fn send(&mut self, bytes: &[u8]) -> anyhow::Result<()> {
        self.0.write_all(bytes).await?;
        Ok(self.0.flush().await?)
    }

    /// Without its ending.
    pub async fn line(&mut self) -> anyhow::Result<String> {
        let mut line = String::new();
        let mut limited = (&mut self.0).take(MAX_LINE_BYTES);
        limited.read_line(&mut line).await?;
        ensure!(line.ends_with("\r\n"), "the server broke off: {line:?}");
        line.truncate(line.len() - 2);
        Ok(line)
    }

    pub async fn literal(&mut self, length: usize) -> anyhow::Result<Vec<u8>> {
        ensure!(length <= MAX_LITERAL_BYTES, "a literal of {length} bytes");
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).await?;
        Ok(bytes)
    }
}
