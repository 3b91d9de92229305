//! `candor user import`.

use std::path::PathBuf;

use anyhow::{Context, bail};
use candor_admin_api::import::{Imported, Lines, MAX_ENTRIES};
use candor_login::passwd_file::{Defaults, Entry, PasswdFile};
use candor_process::{complain, say};
use candor_text::{MAX_LIST_BYTES, Text};
use reqwest::Method;

use super::client::Client;

#[derive(clap::Args)]
pub struct Import {
    file: PathBuf,
    #[command(flatten)]
    defaults: Defaults,
    /// Import the good lines even if there are bad ones
    // Imports the rest of a flawed file. Off, since mail for the users that are left out would
    // bounce. Give it once you have read the lines that a first run names. Nothing was measured,
    // and it has no journal entry: see docs/operating/accounts.md.
    #[arg(long)]
    skip_bad_lines: bool,
}

#[derive(Default)]
struct Tally {
    created: usize,
    existing: usize,
}

impl Import {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let name = self.file.display();
        let text = Text::read(&self.file, MAX_LIST_BYTES)
            .with_context(|| format!("cannot read {name}"))?;
        let file = PasswdFile::parse(&text, &self.defaults);
        for line in &file.bad_lines {
            complain(format_args!("{name}, {line}"));
        }
        let bad = file.bad_lines.len();
        if bad > 0 && !self.skip_bad_lines {
            bail!("nothing was imported; mend those lines, or give --skip-bad-lines");
        }
        if file.entries.is_empty() && bad == 0 {
            bail!("{name} names no account");
        }
        if !file.ignored.is_empty() {
            let fields = Vec::from_iter(file.ignored).join(", ");
            complain(format_args!(
                "these fields mean nothing here, and are ignored: {fields}"
            ));
        }
        let mut tally = Tally::default();
        let outcome = self.send(client, &file.entries, &mut tally).await;
        let Tally { created, existing } = tally;
        say(format_args!(
            "created: {created}, existed already: {existing}, bad lines: {bad}"
        ));
        let left = file.entries.len().saturating_sub(created + existing);
        outcome.with_context(|| format!("up to {left} are still to do; run the same command again"))
    }

    async fn send(
        &self,
        client: &Client,
        entries: &[Entry<'_>],
        tally: &mut Tally,
    ) -> anyhow::Result<()> {
        for batch in entries.chunks(MAX_ENTRIES) {
            let lines = Lines {
                text: batch.iter().flat_map(|it| [it.line, "\n"]).collect(),
                defaults: self.defaults.clone(),
            };
            let answer = client
                .change(Method::POST, &["passwd-file"], &lines)
                .await?;
            let imported: Imported = answer.json().await?;
            tally.created += imported.created;
            tally.existing += imported.existing.len();
            for address in &imported.existing {
                complain(format_args!(
                    "{address} exists already, and was left as it is"
                ));
            }
            if let Some(address) = imported.unsure.first() {
                bail!("the database of {address} does not answer; see `candor status`");
            }
        }
        Ok(())
    }
}
