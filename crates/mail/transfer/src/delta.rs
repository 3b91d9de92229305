//! What differs between a folder of the source and its copy.

use candor_mail::{Flags, ModSeq, Uid, Update};

use crate::cut_over::{marks_deleted, only_add_flags};
use crate::guesses::Guesses;
use crate::source::{find, same_flags};
use crate::{Error, Listing, MigrationPass, Outcome, Result, Summary};

#[derive(Default)]
pub(crate) struct Delta {
    pub new: Vec<Summary>,
    pub updates: Vec<Update>,
    /// Their UIDs may name other messages than they do here.
    pub doubtful: Vec<Summary>,
    pub expunged: Vec<Summary>,
}

impl Delta {
    /// After the cut-over: drops all that would take something away, and counts it.
    pub fn only_add(&mut self, inventory: &[Summary], outcome: &mut Outcome) {
        outcome.kept += std::mem::take(&mut self.expunged).len() as u64;
        outcome.kept_flags += only_add_flags(&mut self.updates, inventory);
    }

    pub fn adds_keywords(&self, inventory: &[Summary]) -> bool {
        let adds = |update: &Update| {
            let had = find(inventory, update.uid).map_or(&[][..], |it| &it.flags.keywords);
            let is_new = |keyword: &String| !had.iter().any(|it| it.eq_ignore_ascii_case(keyword));
            update.flags.keywords.iter().any(is_new)
        };
        self.new.iter().any(|it| !it.flags.keywords.is_empty()) || self.updates.iter().any(adds)
    }

    /// The messages that go, and those of which the database hides a copy as they get `\Deleted`.
    pub fn to_hide(&self, inventory: &[Summary], shown: Uid) -> u64 {
        let is_marked = |it: &&Update| {
            find(inventory, it.uid).is_some_and(|here| marks_deleted(&here.flags, &it.flags))
        };
        let comes_marked = |it: &&Summary| shown > Uid(1) && it.flags.has(Flags::DELETED);
        let marked = self.updates.iter().filter(is_marked).count();
        (self.expunged.len() + marked + self.new.iter().filter(comes_marked).count()) as u64
    }
}

impl MigrationPass<'_> {
    /// Sessions may have seen the UIDs below `shown`, so none of those can be added.
    pub(crate) fn delta(
        &self,
        listing: &Listing,
        inventory: &[Summary],
        shown: Uid,
        least_modseq: ModSeq,
    ) -> Result<Delta> {
        let mut delta = Delta::default();
        let diverged = |why| Err(Error::Diverged(why));
        if listing.uid_next < shown {
            let [from, to] = [shown.0, listing.uid_next.0];
            return diverged(format!(
                "the source's UIDNEXT went back from {from} to {to}"
            ));
        }
        let has_modseq = listing.highest_modseq.is_some();
        let guesses = Guesses::new(listing, inventory);
        for message in &listing.messages {
            let Summary { uid, date, .. } = *message;
            let modseq = if has_modseq {
                message.modseq
            } else {
                self.first_modseq
            };
            match find(inventory, uid) {
                None if uid < shown => {
                    return diverged(format!("the source's UID {} has come back", uid.0));
                }
                None => delta.new.push(Summary {
                    modseq,
                    ..message.clone()
                }),
                Some(here) => {
                    let is_redated = here.date.unix_seconds != date.unix_seconds;
                    // Sizes may be estimates, and then every pass would read all the mail.
                    let is_resized = self.may_replace && here.bytes != message.bytes;
                    if is_redated || is_resized || guesses.may_be_mistaken(here, message) {
                        delta.doubtful.push(message.clone());
                    }
                    let least = if has_modseq { modseq } else { least_modseq };
                    let flags = listing.flags_beside(message, here);
                    if is_redated || here.modseq < least || !same_flags(&here.flags, &flags) {
                        delta.updates.push(Update {
                            uid,
                            modseq,
                            flags,
                            date,
                        });
                    }
                }
            }
        }
        let gone = inventory.iter().filter(|it| listing.lacks(it.uid));
        delta.expunged = gone.cloned().collect();
        Ok(delta)
    }
}
