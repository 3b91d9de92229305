//! `candor user import`.
//!
//! The lines are first dealt into parts by their account's slot. So only one part is in memory at a
//! time, a repeated address meets its twin, and a request's accounts lie in few databases and pages.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::path::PathBuf;

use anyhow::{Context, bail};
use candor_admin_api::import::{Imported, Lines, MAX_ENTRIES};
use candor_login::Secret;
use candor_login::passwd_file::{self, BadLine, Defaults, PasswdFile};
use candor_process::{complain, say};
use candor_text::MAX_LIST_BYTES;
use futures_util::future::join_all;
use reqwest::Method;
use tempfile::SpooledTempFile;

use super::client::Client;

const PARTS: usize = 256;
const SLOTS_A_PART: usize = (1 << u16::BITS) / PARTS;
/// Beyond this a part goes to a temporary file that has no name.
const PART_MEMORY_BYTES: usize = 128 << 10;
const REQUESTS_AT_ONCE: usize = 16;
/// This many are named in the order of their lines.
const SORTED_BAD_LINES: usize = 100_000;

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
    good: usize,
    bad: usize,
    has_clear_passwords: bool,
    created: usize,
    existing: usize,
}

/// Lines, each after its number and a space.
struct Part(BufWriter<SpooledTempFile>);

impl Part {
    fn read(&mut self) -> anyhow::Result<String> {
        let text = (self.0.rewind()).and_then(|()| io::read_to_string(self.0.get_mut()));
        text.context("cannot use a temporary file; set TMPDIR to a folder with room")
    }
}

impl Import {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let mut parts =
            (self.deal()).with_context(|| format!("cannot read {}", self.file.display()))?;
        let mut tally = self.check(&mut parts)?;
        let outcome = self.send_all(client, parts, &mut tally).await;
        let Tally {
            good,
            bad,
            created,
            existing,
            ..
        } = tally;
        say(format_args!(
            "created: {created}, existed already: {existing}, bad lines: {bad}"
        ));
        let left = good.saturating_sub(created + existing);
        outcome.with_context(|| format!("up to {left} are still to do; run the same command again"))
    }

    fn deal(&self) -> io::Result<Vec<Part>> {
        let new_part = |_| Part(BufWriter::new(SpooledTempFile::new(PART_MEMORY_BYTES)));
        let mut parts = Vec::from_iter((0..PARTS).map(new_part));
        candor_text::for_each_line(File::open(&self.file)?, MAX_LIST_BYTES, |number, line| {
            let index = match passwd_file::address(line, &self.defaults) {
                Ok(address) => usize::from(address.slot().0) / SLOTS_A_PART,
                Err(_) => number % PARTS,
            };
            writeln!(parts[index].0, "{number} {line}").map_err(|error| {
                io::Error::other(format!(
                    "no room to sort it ({error}); set TMPDIR to another folder"
                ))
            })
        })?;
        Ok(parts)
    }

    fn parse<'a>(&self, part: &'a str) -> PasswdFile<'a> {
        let lines = part.lines().map(|line| {
            let (number, line) = line.split_once(' ').expect("`deal` wrote it");
            (number.parse().expect("`deal` wrote it"), line)
        });
        PasswdFile::of_lines(lines, &self.defaults)
    }

    fn check(&self, parts: &mut [Part]) -> anyhow::Result<Tally> {
        let (mut tally, mut bad_lines, mut ignored) =
            (Tally::default(), Vec::new(), BTreeSet::new());
        for part in parts {
            let text = part.read()?;
            let file = self.parse(&text);
            tally.good += file.entries.len();
            tally.bad += file.bad_lines.len();
            tally.has_clear_passwords |=
                (file.entries.iter()).any(|it| matches!(it.secret, Secret::Clear(_)));
            ignored.extend(file.ignored.into_iter().map(String::from));
            bad_lines.extend(file.bad_lines);
            if bad_lines.len() > SORTED_BAD_LINES {
                self.name(std::mem::take(&mut bad_lines));
            }
        }
        self.name(bad_lines);
        if tally.bad > 0 && !self.skip_bad_lines {
            bail!("nothing was imported; mend those lines, or give --skip-bad-lines");
        }
        if tally.good + tally.bad == 0 {
            bail!("{} names no account", self.file.display());
        }
        if !ignored.is_empty() {
            let fields = Vec::from_iter(ignored).join(", ");
            complain(format_args!(
                "these fields mean nothing here, and are ignored: {fields}"
            ));
        }
        Ok(tally)
    }

    fn name(&self, mut bad_lines: Vec<BadLine>) {
        bad_lines.sort_by_key(|it| it.number);
        for line in bad_lines {
            complain(format_args!("{}, {line}", self.file.display()));
        }
    }

    async fn send_all(
        &self,
        client: &Client,
        parts: Vec<Part>,
        tally: &mut Tally,
    ) -> anyhow::Result<()> {
        // One request's hashing keeps a node busy.
        let requests = if tally.has_clear_passwords {
            1
        } else {
            REQUESTS_AT_ONCE
        };
        let mut lines = Vec::new();
        for mut part in parts {
            let text = part.read()?;
            let mut entries = self.parse(&text).entries;
            entries.sort_by(|one, other| one.address.cmp(&other.address));
            for entry in entries {
                lines.push(entry.line.to_owned());
                if lines.len() == requests * MAX_ENTRIES {
                    self.send(client, &std::mem::take(&mut lines), tally)
                        .await?;
                }
            }
        }
        self.send(client, &lines, tally).await
    }

    /// Counts every answer, also after a failure.
    async fn send(
        &self,
        client: &Client,
        lines: &[String],
        tally: &mut Tally,
    ) -> anyhow::Result<()> {
        let post = async |batch: &[String]| {
            let (text, defaults) = (batch.join("\n"), self.defaults.clone());
            let body = Lines { text, defaults };
            let answer = client.change(Method::POST, &["passwd-file"], &body).await?;
            anyhow::Ok(answer.json::<Imported>().await?)
        };
        let mut outcome = Ok(());
        for answer in join_all(lines.chunks(MAX_ENTRIES).map(post)).await {
            outcome = outcome.and(answer.and_then(|imported| tally.count(&imported)));
        }
        outcome
    }
}

impl Tally {
    fn count(&mut self, imported: &Imported) -> anyhow::Result<()> {
        self.created += imported.created;
        self.existing += imported.existing.len();
        for address in &imported.existing {
            complain(format_args!(
                "{address} exists already, and was left as it is"
            ));
        }
        if let Some(address) = imported.unsure.first() {
            bail!("the database of {address} does not answer; see `candor status`");
        }
        Ok(())
    }
}
