//! The commands that are timed, and what they must answer.

use std::collections::BTreeSet;
use std::slice;

use anyhow::{Context, ensure};

use super::folder::{Folder, SEEN, number_after};

const LISTED: usize = 50;

#[derive(Clone, Copy, Debug)]
pub enum Command {
    Select,
    Status,
    Newest50,
    Qresync,
}

impl Command {
    pub const ALL: [Self; 4] = [Self::Select, Self::Status, Self::Newest50, Self::Qresync];

    pub fn text(self, folder: &Folder) -> String {
        match self {
            Self::Select => "SELECT INBOX".into(),
            Self::Status => "STATUS INBOX (MESSAGES UNSEEN UIDNEXT UIDVALIDITY)".into(),
            Self::Newest50 => {
                let first = folder.messages.len() - LISTED + 1;
                format!("FETCH {first}:* (UID FLAGS INTERNALDATE RFC822.SIZE ENVELOPE)")
            }
            Self::Qresync => {
                let (validity, modseq) = (folder.uid_validity, folder.old_modseq);
                format!("SELECT INBOX (QRESYNC ({validity} {modseq}))")
            }
        }
    }

    /// Nothing changes the folder, so all its answers must be the same.
    pub fn check(self, folder: &Folder, answers: &[Vec<String>]) -> anyhow::Result<()> {
        let lines = answers.first().context("no answer")?;
        ensure!(
            answers.iter().all(|it| it == lines),
            "the answers to {self:?} differ"
        );
        (self.check_one(folder, lines)).with_context(|| format!("{self:?} answered {lines:#?}"))
    }

    fn check_one(self, folder: &Folder, lines: &[String]) -> anyhow::Result<()> {
        let messages = &folder.messages;
        let (uid_next, count) = (
            messages.keys().last().map_or(1, |uid| uid + 1),
            messages.len(),
        );
        match self {
            Self::Select | Self::Qresync => ensure!(lines.contains(&format!("* {count} EXISTS"))),
            Self::Status => {
                let unseen = messages.values().filter(|it| !it.flags.contains(SEEN));
                ensure!(number_after("UNSEEN ", lines)? == unseen.count() as u64);
                ensure!(number_after("MESSAGES ", lines)? == count as u64);
            }
            Self::Newest50 => {
                let newest = messages.keys().rev().take(LISTED).copied().collect();
                ensure!(fetched(folder, lines, true)? == newest);
                return Ok(());
            }
        }
        ensure!(number_after("UIDNEXT ", lines)? == u64::from(uid_next));
        ensure!(number_after("UIDVALIDITY ", lines)? == folder.uid_validity);
        if let Self::Qresync = self {
            ensure!(fetched(folder, lines, false)? == folder.changed_since);
            ensure!(vanished(lines)? == folder.expunged_since);
        }
        Ok(())
    }
}

/// Checks each FETCH response, and returns their UIDs.
fn fetched(folder: &Folder, lines: &[String], has_subjects: bool) -> anyhow::Result<BTreeSet<u32>> {
    let in_order: Vec<_> = folder.messages.keys().collect();
    let mut uids = BTreeSet::new();
    for line in lines.iter().filter(|line| line.contains(" FETCH (")) {
        let uid = number_after("UID ", slice::from_ref(line))?.try_into()?;
        let message = folder.messages.get(&uid).context("no such UID")?;
        let sequence_number = number_after("* ", slice::from_ref(line))?;
        ensure!(in_order.partition_point(|&&it| it <= uid) as u64 == sequence_number);
        let flags = line
            .split_once("FLAGS (")
            .and_then(|it| it.1.split_once(')'));
        let flags = flags.context("no flags")?.0.split_whitespace();
        ensure!(message.flags == flags.filter(|&it| it != "\\Recent").collect());
        ensure!(!has_subjects || line.contains(&format!("\"Report {}\"", message.number)));
        ensure!(uids.insert(uid));
    }
    Ok(uids)
}

fn vanished(lines: &[String]) -> anyhow::Result<BTreeSet<u32>> {
    let sets = lines
        .iter()
        .filter_map(|it| it.strip_prefix("* VANISHED (EARLIER) "));
    let mut uids = BTreeSet::new();
    for range in sets.flat_map(|set| set.split(',')) {
        let (first, last) = range.split_once(':').unwrap_or((range, range));
        uids.extend(first.parse::<u32>()?..=last.parse()?);
    }
    Ok(uids)
}
