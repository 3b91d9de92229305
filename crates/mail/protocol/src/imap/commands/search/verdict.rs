//! Whether one message matches a search.

use candor_mail::Message;
use candor_mime::Structure;

use super::envelope::sent;
use crate::imap::further_items::FurtherItems;
use crate::imap::syntax::date::Day;
use crate::imap::syntax::flags::has_keyword;
use crate::imap::syntax::{Key, Numbering};
use crate::imap::view::View;

/// What `*` meant when the search began.
#[derive(Clone, Copy)]
pub struct Stars {
    sequence_number: u32,
    uid: u32,
}

impl Stars {
    pub fn of(view: &View) -> Self {
        Self {
            sequence_number: view.star(Numbering::Sequence),
            uid: view.star(Numbering::Uid),
        }
    }
}

/// What only the message's envelope or text can tell.
pub struct Text {
    sent: Option<Day>,
    /// For each of the search's strings, if its place has been read.
    has_string: Vec<Option<bool>>,
}

impl Text {
    pub fn new(structure: &Structure, has_string: Vec<Option<bool>>) -> Self {
        let sent = sent(&structure.envelope).map(Day::of);
        Self { sent, has_string }
    }
}

pub struct Facts<'a> {
    pub message: &'a Message,
    pub further: &'a FurtherItems,
    pub sequence_number: u32,
    pub view: &'a View,
    pub stars: Stars,
    pub text: Option<&'a Text>,
}

impl Facts<'_> {
    /// None if it depends on the text, and that has not been read.
    pub fn verdict(&self, key: &Key) -> Option<bool> {
        let message = self.message;
        Some(match key {
            Key::All => true,
            Key::Recent => self.view.recent().contains(message.uid.0),
            Key::Among(target)
                if target.set.has_saved() && self.view.saved.contains(message.uid.0) =>
            {
                true
            }
            Key::Among(target) => match target.numbering {
                Numbering::Uid => target.set.contains(message.uid.0, self.stars.uid),
                Numbering::Sequence => {
                    (target.set).contains(self.sequence_number, self.stars.sequence_number)
                }
            },
            Key::Flag(bit) => message.flags.has(*bit),
            Key::Keyword(keyword) => has_keyword(&message.flags.keywords, keyword),
            Key::Larger(bytes) => message.bytes > *bytes,
            Key::Smaller(bytes) => message.bytes < *bytes,
            Key::Arrived(relation, day) => relation.holds(Day::of(message.date), *day),
            Key::Sent(relation, day) => {
                (self.text?.sent).is_some_and(|sent| relation.holds(sent, *day))
            }
            Key::Saved(relation, day) => relation.holds(
                Day::of(self.further.save_date(message.uid).unwrap_or(message.date)),
                *day,
            ),
            Key::HasSaveDate => self.further.save_date(message.uid).is_some(),
            Key::EmailId(id) => id.is_some() && self.further.email_id(message.uid) == *id,
            Key::Contains(index) => self.text?.has_string[*index]?,
            Key::Changed(modseq) => message.modseq >= *modseq,
            Key::Not(key) => !self.verdict(key)?,
            Key::And(keys) => !self.any_is(false, keys)?,
            Key::Or(keys) => self.any_is(true, keys)?,
        })
    }

    fn any_is(&self, wanted: bool, keys: &[Key]) -> Option<bool> {
        let mut otherwise = Some(false);
        for key in keys {
            match self.verdict(key) {
                Some(verdict) if verdict == wanted => return Some(true),
                Some(_) => {}
                None => otherwise = None,
            }
        }
        otherwise
    }
}
