//! Answers a *run* of pipelined commands of one kind from one call: `journal/pipelined-commands.md`.
//!
//! The first command looks at those that have already arrived behind it, makes the call for all, and
//! leaves each its part. They then run one by one as ever, but find their answers here. One call sees
//! one moment, so the run is as if nothing else had happened between its commands.
//!
//! If that call fails, each command makes its own, and so gets its own outcome.

mod appends;
mod copies;
mod fetches;
mod statuses;
mod stores;

use std::collections::VecDeque;

use candor_mail::{
    Answer, Changes, Expunged, Folder, Message, ModSeq, News, Refusal, UidSet, Watch,
};

pub use appends::append;
pub use copies::copy;
pub use fetches::fetch;
pub use statuses::status;
use stores::Stored;
pub use stores::store;

use super::outcome::Failure;
use super::rows::held_bytes;
use super::view::View;
use crate::intake::Saved;

#[derive(Default)]
pub struct Pipeline {
    /// One for each of the next commands, in order.
    parts: VecDeque<Part>,
    /// The view's, when the parts were read.
    read_at: Option<Watch>,
    /// So many more commands begin no run.
    left_alone: usize,
}

enum Part {
    /// With its salt. `None` if there is no such folder.
    Status(Option<(Folder, u64)>),
    Fetch(Vec<Message>),
    Store(Box<Stored>),
    Append(Box<Saved>),
    Copy(Box<(Answer, Option<News>)>),
}

impl Pipeline {
    /// Whether the next command's answer is here.
    pub fn has_next(&self) -> bool {
        !self.parts.is_empty()
    }

    pub fn answers_left(&self) -> usize {
        self.parts.len()
    }

    /// `answers_left` is from before the command. One that has ended without taking its part must not leave it to the next.
    pub fn end_command(&mut self, answers_left: usize) -> Result<(), Failure> {
        if answers_left == 0 || self.parts.len() < answers_left {
            return Ok(());
        }
        match std::mem::take(&mut self.parts).front() {
            // The run's other commands read for themselves.
            Some(Part::Status(_) | Part::Fetch(_)) | None => Ok(()),
            // The change has been made, so no other outcome of the command is true.
            Some(Part::Store(_) | Part::Append(_) | Part::Copy(_)) => {
                tracing::error!(
                    "a pipelined command has not reported the change that was made for it"
                );
                Err(Failure::Bye(Failure::IN_DOUBT))
            }
        }
    }

    /// Call it between commands. No answer may be older than news that the client has had.
    pub fn drop_stale_reads(&mut self, view: Option<&View>) {
        let is_kept = match self.parts.front() {
            Some(Part::Store(_) | Part::Append(_) | Part::Copy(_)) => true,
            Some(_) => view.map(View::watch) == self.read_at,
            None => false,
        };
        if !is_kept {
            self.parts = VecDeque::new();
        }
    }

    pub fn held_bytes(&self) -> usize {
        let of_part = |part: &Part| match part {
            Part::Status(folder) => folder.as_ref().map_or(0, |it| it.0.name.len()),
            Part::Fetch(messages) => messages.iter().map(held_bytes).sum(),
            Part::Append(_) | Part::Copy(_) => 0,
            Part::Store(stored) => stored.unchanged.iter().flatten().map(held_bytes).sum(),
        };
        self.parts.iter().map(of_part).sum()
    }

    fn may_begin_run(&mut self) -> bool {
        let may = self.left_alone == 0;
        self.left_alone = self.left_alone.saturating_sub(1);
        may
    }

    /// The run's other commands go alone too, or each would try the same again.
    fn give_up_run(&mut self, commands: usize) {
        self.left_alone = commands - 1;
    }

    /// Fails if the refusal is the first command's own: that has had its wait. Any other may be due to a later one.
    fn give_up_changes(&mut self, commands: usize, refusal: Refusal) -> Result<(), Refusal> {
        self.give_up_run(commands);
        match refusal.is_temporary() && refusal != Refusal::NoRoom {
            true => Err(refusal),
            false => Ok(()),
        }
    }
}

/// The news, if it is of nothing but so many changes of the run's own, which came after `before`.
fn own_news(news: &Option<News>, before: Watch, changes: u64) -> Option<&Changes> {
    let Some(News::Changes(news)) = news else {
        return None;
    };
    (news.complete && news.watch.known.0.0 == before.known.0.0 + changes).then_some(news)
}

/// Tells of nothing, but takes the view as far as `known`.
fn empty_news(news: &Changes, known: ModSeq) -> Changes {
    Changes {
        added: UidSet::new(),
        expunged: Expunged::These(UidSet::new()),
        flags: Vec::new(),
        watch: Watch {
            known: (known, news.watch.known.1),
            ..news.watch
        },
        ..*news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_its_command_left_goes_to_no_other() {
        let holding = |part: fn() -> Part| Pipeline {
            parts: [part(), part()].into(),
            ..Pipeline::default()
        };
        let mut reads = holding(|| Part::Status(None));
        assert!(reads.end_command(3).is_ok() && reads.has_next());
        assert!(reads.end_command(2).is_ok() && !reads.has_next());
        let mut changes = holding(|| Part::Copy((Answer::Done, None).into()));
        assert!(matches!(
            changes.end_command(2),
            Err(Failure::Bye(Failure::IN_DOUBT))
        ));
    }
}
