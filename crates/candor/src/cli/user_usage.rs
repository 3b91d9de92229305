//! `candor user usage`.

use std::io::{self, Write};

use anyhow::{Context, ensure};
use candor_admin_api::messages::Within;
use candor_admin_api::usage::UsageEnd;

use super::client::Client;

const CUT_OFF: &str = "the answer was cut off, so accounts are missing; run this again";

#[derive(clap::Args)]
pub struct Options {
    /// Only this domain's
    #[arg(long)]
    domain: Option<String>,
}

impl Options {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let within = Within {
            domain: self.domain,
        };
        let mut answer = client.read_at_length(&["usage"], &within).await?;
        // The last line is no account's, so the latest is always held back.
        let mut held = Vec::new();
        while let Some(piece) = answer.chunk().await.context(CUT_OFF)? {
            held.extend_from_slice(&piece);
            let before_last = &held[..held.len().saturating_sub(1)];
            let end = before_last.iter().rposition(|&it| it == b'\n');
            let end = end.map_or(0, |it| it + 1);
            match io::stdout().write_all(&held[..end]) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                written => written?,
            }
            held.drain(..end);
        }
        let end: UsageEnd = serde_json::from_slice(&held).context(CUT_OFF)?;
        let unreached = Vec::from_iter(end.unreached_databases.iter().map(|it| it.0));
        ensure!(
            unreached.is_empty(),
            "databases {unreached:?} did not answer, so accounts are missing"
        );
        ensure!(
            end.unknown == 0,
            "{} mailboxes did not answer. Their messages and bytes are null",
            end.unknown
        );
        Ok(())
    }
}
