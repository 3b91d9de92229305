//! Asking about messages, and reading the answers.

use std::fmt::Write;

use anyhow::{Context, ensure};
use candor_client::imap::Response;
use candor_client::letter;

use super::mailbox::{Mailbox, Missing, Moment, Shown, Uid};

#[derive(Clone, Copy, PartialEq)]
pub enum Items {
    Body,
    Summary,
    Flags,
    Everything,
}

impl Items {
    /// The UIDs are in order.
    pub fn command(self, uids: &[Uid]) -> String {
        let mut command = String::from("UID FETCH ");
        for run in uids.chunk_by(|one, next| one.0 + 1 == next.0) {
            let _ = match run {
                [first, .., last] => write!(command, "{}:{},", first.0, last.0),
                _ => write!(command, "{},", run[0].0),
            };
        }
        command.pop();
        command
            + match self {
                Self::Body => " BODY.PEEK[]",
                Self::Summary => " (FLAGS RFC822.SIZE INTERNALDATE ENVELOPE)",
                Self::Flags => " FLAGS",
                Self::Everything => " (FLAGS BODY.PEEK[])",
            }
    }

    fn are_in(self, shown: &Shown) -> bool {
        match self {
            Self::Body => shown.body.is_some(),
            Self::Summary => shown.flags.is_some() && shown.envelope_of.is_some(),
            Self::Flags => shown.flags.is_some(),
            Self::Everything => shown.flags.is_some() && shown.body.is_some(),
        }
    }

    /// Every message must be answered for, and rightly. News of other changes is passed over.
    pub fn check(
        self,
        mailbox: &mut Mailbox,
        asked: Moment,
        uids: &[Uid],
        responses: &[Response],
    ) -> anyhow::Result<()> {
        let mut are_answered = vec![false; uids.len()];
        for (uid, shown) in responses.iter().filter_map(read) {
            match uids.binary_search(&uid) {
                Ok(place) if self.are_in(&shown) => {
                    (mailbox.check(asked, uid, &shown)).with_context(|| format!("{uid:?}"))?;
                    are_answered[place] = true;
                }
                _ => ensure!(
                    shown.body.is_none() && shown.envelope_of.is_none(),
                    "{uid:?} was not asked for"
                ),
            }
        }
        let missing = uids
            .iter()
            .zip(are_answered)
            .find(|(_, is_answered)| !is_answered);
        missing.map_or(Ok(()), |(uid, _)| {
            Err(Missing(format!("{uid:?} is missing")).into())
        })
    }
}

/// Enough for our own mail, whose envelopes hold none of these words.
pub fn read(response: &Response) -> Option<(Uid, Shown<'_>)> {
    let (_, text) = response.text.split_once(" FETCH (")?;
    let value = |name| Some(text.split_once(name)?.1);
    let number = |name| value(name)?.split([' ', ')']).next()?.parse::<u32>().ok();
    let flags = value("FLAGS (").and_then(|it| it.split(')').next());
    let shown = Shown {
        flags: flags.map(|it| {
            it.split_whitespace()
                .filter(|&flag| flag != "\\Recent")
                .collect()
        }),
        stored_bytes: number("RFC822.SIZE ").map(|bytes| bytes as usize),
        envelope_of: value("ENVELOPE (").and_then(|it| letter::id_in(it.as_bytes())),
        body: value("BODY[] {").and(response.literals.last().map(Vec::as_slice)),
    };
    Some((Uid(number("UID ")?), shown))
}

#[cfg(test)]
mod tests {
    use candor_client::message::MessageId;

    use super::super::mailbox::Digest;
    use super::*;

    #[test]
    fn neighbours_are_asked_for_as_ranges() {
        let command = Items::Flags.command(&[1, 2, 3, 5, 7, 8].map(Uid));
        assert_eq!(command, "UID FETCH 1:3,5,7:8 FLAGS");
    }

    #[test]
    fn a_message_that_is_left_out_or_has_other_flags_is_a_wrong_answer() {
        let mut mailbox = Mailbox::default();
        mailbox.begin_delivery(MessageId(1), Digest::of(b""));
        mailbox.end_delivery(MessageId(1));
        let now = mailbox.now();
        let mut accepts = |items: Items, text: &str| {
            let response = Response {
                text: text.into(),
                literals: Vec::new(),
            };
            items
                .check(&mut mailbox, now, &[Uid(1)], &[response])
                .is_ok()
        };
        assert!(accepts(Items::Flags, "* 1 FETCH (FLAGS (\\Recent) UID 1)"));
        assert!(!accepts(Items::Flags, "* 1 FETCH (UID 1 FLAGS (\\Seen))"));
        assert!(!accepts(Items::Flags, "* 1 FETCH (UID 2 FLAGS ())"));
        assert!(!accepts(Items::Body, "* 1 FETCH (UID 1 FLAGS ())"));
    }
}
