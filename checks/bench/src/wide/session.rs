//! An IMAP client that does next to nothing while the clock runs: it only finds the answer's end.

use std::net::SocketAddr;

use anyhow::ensure;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::cluster::{PASSWORD, user_address};

const BUFFER_BYTES: usize = 256 << 10;

pub struct Session {
    input: BufReader<OwnedReadHalf>,
    output: OwnedWriteHalf,
    /// The untagged responses to the last commands.
    pub answer: Vec<u8>,
}

impl Session {
    pub async fn open(server: SocketAddr, user: usize) -> anyhow::Result<Self> {
        let (input, output) = candor_client::connect(server).await?.into_split();
        let (mut input, mut answer) = (BufReader::with_capacity(BUFFER_BYTES, input), Vec::new());
        input.read_until(b'\n', &mut answer).await?;
        let mut session = Self {
            input,
            output,
            answer,
        };
        session
            .run(&[format!("LOGIN {} {PASSWORD}", user_address(user))])
            .await?;
        Ok(session)
    }

    /// Sends them all at once. Each must succeed.
    pub async fn run(&mut self, commands: &[impl AsRef<str>]) -> anyhow::Result<()> {
        self.exchange(&request(commands), commands.len()).await
    }

    pub async fn exchange(&mut self, request: &str, mut commands: usize) -> anyhow::Result<()> {
        let Self {
            input,
            output,
            answer,
        } = self;
        answer.clear();
        let read = async {
            let mut follows_literal = false;
            while commands > 0 {
                let start = answer.len();
                ensure!(
                    input.read_until(b'\n', answer).await? > 0,
                    "the server broke off"
                );
                let line = &answer[start..];
                let literal = literal_bytes(line);
                if let Some(bytes) = literal {
                    (&mut *input).take(bytes).read_to_end(answer).await?;
                } else if !follows_literal && line.starts_with(b"t") {
                    let line = String::from_utf8_lossy(line);
                    ensure!(
                        line.split(' ').nth(1) == Some("OK"),
                        "IMAP answered: {line}"
                    );
                    answer.truncate(start);
                    commands -= 1;
                }
                follows_literal = literal.is_some();
            }
            Ok(())
        };
        let write = async { Ok(output.write_all(request.as_bytes()).await?) };
        tokio::try_join!(write, read).map(drop)
    }
}

pub fn request(commands: &[impl AsRef<str>]) -> String {
    let lines = commands.iter().enumerate();
    lines
        .map(|(tag, it)| format!("t{tag} {}\r\n", it.as_ref()))
        .collect()
}

fn literal_bytes(line: &[u8]) -> Option<u64> {
    let digits = line
        .strip_suffix(b"}\r\n")?
        .rsplit(|&it| it == b'{')
        .next()?;
    str::from_utf8(digits).ok()?.parse().ok()
}
