//! What the operator sees of a transfer.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytesize::ByteSize;
use candor_mail::HIDDEN_DAYS;
use candor_transfer::{Comparison, Omitted, Outcome, Progress};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use crate::cli::words::count;

const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Identical,
    /// All was copied, but apps know some of it by other names or numbers.
    Renumbered,
    /// All was copied, but the original has changed since.
    Behind,
    /// The original has, or may have, something that this pass could not copy.
    Incomplete,
    #[default]
    Failed,
}

impl State {
    pub fn of(outcome: &Outcome, comparison: &Comparison) -> Self {
        let has_kept = outcome.kept + outcome.kept_folders + outcome.kept_flags > 0;
        let gravest = outcome.left_out.iter().map(|it| it.kind).max();
        match (&comparison.differences[..], gravest) {
            (all, _) if has_kept || all.iter().any(|it| !it.is_newer) => Self::Failed,
            (_, Some(Omitted::Content)) => Self::Incomplete,
            ([_, ..], _) => Self::Behind,
            ([], Some(Omitted::Identity)) => Self::Renumbered,
            ([], Some(Omitted::Unwanted) | None) => Self::Identical,
        }
    }
}

#[derive(Default, Serialize)]
pub struct Report {
    pub address: String,
    pub state: State,
    /// Then the state is what a pass can be expected to give.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_dry_run: bool,
    /// Of a final pass: whether it has cut the account over.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub has_cut_over: Option<bool>,
    pub copied: u64,
    pub copied_bytes: u64,
    pub updated: u64,
    pub expunged: u64,
    pub deleted_folders: u64,
    pub hidden: u64,
    /// These two are what was compared.
    pub folders: u64,
    pub messages: u64,
    pub left_out: Vec<String>,
    pub problems: Vec<String>,
    /// POP3 refuses the account until the operator has said what the source's POP3 hid.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_pop3_undecided: bool,
}

impl Report {
    pub fn new(address: String, result: candor_transfer::Result<(Outcome, Comparison)>) -> Self {
        let (outcome, comparison) = match result {
            Ok(both) => both,
            Err(error) => {
                return Self {
                    address,
                    problems: vec![error.to_string()],
                    ..Self::default()
                };
            }
        };
        let (kept, kept_folders) = (outcome.kept, outcome.kept_folders);
        let kept = (kept + kept_folders > 0).then(|| {
            format!(
                "the account is cut over, so {kept} messages and {kept_folders} folders that the \
                 source lacks were kept. Take it off the list, or --allow-deletions hides them"
            )
        });
        let kept_flags = (outcome.kept_flags > 0).then(|| {
            format!(
                "the account is cut over, so {} lost no flag and did not get \\Deleted. \
                 Take it off the list, or --allow-deletions copies the source's flags",
                count(outcome.kept_flags, "message")
            )
        });
        Self {
            address,
            state: State::of(&outcome, &comparison),
            is_dry_run: false,
            has_cut_over: None,
            copied: outcome.copied,
            copied_bytes: outcome.copied_bytes,
            updated: outcome.updated,
            expunged: outcome.expunged,
            deleted_folders: outcome.deleted_folders,
            hidden: outcome.hidden,
            is_pop3_undecided: outcome.is_pop3_undecided,
            folders: comparison.folders,
            messages: comparison.messages,
            left_out: outcome.left_out.into_iter().map(|it| it.what).collect(),
            problems: (kept.into_iter().chain(kept_flags))
                .chain(comparison.differences.iter().map(ToString::to_string))
                .collect(),
        }
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self {
            address,
            folders,
            messages,
            copied,
            updated,
            expunged,
            deleted_folders,
            ..
        } = self;
        let done = format!(
            "{messages} messages in {folders} folders; copied {copied} ({}), \
             updated {updated}, expunged {expunged}, folders deleted {deleted_folders}",
            ByteSize(self.copied_bytes).display().si()
        );
        match self.state {
            State::Identical | State::Renumbered if self.is_dry_run => write!(
                out,
                "{address}: ready, {messages} messages in {folders} folders"
            )?,
            State::Identical => write!(out, "{address}: identical, {done}")?,
            State::Behind => write!(out, "{address}: behind, as it changed meanwhile; {done}")?,
            State::Renumbered => write!(
                out,
                "{address}: renumbered, so apps fetch some mail again; {done}"
            )?,
            State::Incomplete => write!(out, "{address}: INCOMPLETE, {done}")?,
            State::Failed => write!(out, "{address}: FAILED")?,
        }
        if self.hidden > 0 {
            let hidden = count(self.hidden, "message");
            write!(
                out,
                "\n  hidden for {HIDDEN_DAYS} days or more: {hidden}; see `candor user unhide`"
            )?;
        }
        for problem in &self.problems {
            write!(out, "\n  {}", one_line(problem))?;
        }
        for what in &self.left_out {
            write!(out, "\n  left out: {}", one_line(what))?;
        }
        if self.is_pop3_undecided {
            let refuses = if self.is_dry_run {
                "would refuse"
            } else {
                "refuses"
            };
            write!(
                out,
                "\n  POP3 {refuses} this account, since a keyword in INBOX may mean that POP3 had deleted that mail. \
                 If it uses POP3, give --uidls-from, --pop3-deleted-flag or --pop3-hid-nothing",
            )?;
        }
        if self.has_cut_over == Some(false) && self.state == State::Incomplete {
            out.write_str(
                "\n  this pass did not cut it over. Mend that and run again, or add --accept-incomplete",
            )?;
        }
        Ok(())
    }
}

/// A user chooses the names of the files in a Maildir, and must not write lines of a report with them.
fn one_line(text: &str) -> String {
    let spell = |it: char| match it.is_control() || matches!(it, '\u{2028}' | '\u{2029}') {
        true => it.escape_default().to_string(),
        false => it.to_string(),
    };
    text.chars().map(spell).collect()
}

/// It shows only on a terminal.
pub fn progress_bar() -> ProgressBar {
    let template = "{bar:30} {decimal_bytes} of {decimal_total_bytes} found, \
                    {decimal_bytes_per_sec} {msg}";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(0).with_style(style)
}

/// Keeps the bar up to date while the work goes on.
pub async fn showing<T>(
    bar: &ProgressBar,
    progress: &Progress,
    work: impl Future<Output = T>,
) -> T {
    let redraw = async {
        loop {
            bar.set_length(progress.wanted_bytes.load(Relaxed));
            bar.set_position(progress.done_bytes.load(Relaxed));
            tokio::time::sleep(REDRAW_INTERVAL).await;
        }
    };
    let result = tokio::select! {
        result = work => result,
        never = redraw => never,
    };
    bar.finish_and_clear();
    result
}
