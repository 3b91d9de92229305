//! One message for the addresses of one account, with all that their scripts want done.
//! It is one transaction, and nothing is sent before it: journal/one-transaction-a-delivery.md.

use std::collections::HashMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Filing, Flags, NewMessage, Redirect, Refusal, SendingId, Uid};
use crate::message::flags::add_keywords;

/// Below this level [`super::Change::Deliver`] is refused as `Invalid`.
pub const DELIVERY_LEVEL: u64 = 6;
/// From this level on, a node may send [`super::Change::AppendIfPlain`].
pub const PLAIN_APPEND_LEVEL: u64 = 7;
pub const MAX_SEEN_NOTES: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delivery<Origin = WishOrigin> {
    /// One for each address. Together they name at most [`super::MAX_FILINGS`] copies, and as many redirects.
    pub wishes: Vec<Wish<Origin>>,
    /// Absent if no wish needs it. Its own flags are not used.
    pub message: Option<NewMessage>,
    /// For Sieve's `duplicate`. They are left out if any wish is refused, since its mail may come again.
    pub seen: Vec<SeenNote>,
}

/// What the scripts want for one address.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Wish<Origin = WishOrigin> {
    pub filings: Vec<Filing>,
    /// Where the message is kept if those cannot be made. Absent if a script has rejected it.
    pub fallback: Option<Filing>,
    pub redirects: Vec<Redirect>,
    pub letters: Vec<Letter>,
    pub origin: Origin,
}

/// Whose scripts have made a wish.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WishOrigin {
    /// The envelopes of both kinds that the site's script wants sent. No suspension stops those.
    pub site_sendings: Vec<SendingId>,
    /// The account's count when its own scripts were read. If it has another now, the delivery is put off.
    pub outbox_stops: Option<u32>,
}

/// A message that a script has written: a vacation response, or a notification.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Letter {
    /// It is left out while the account has this note, which is saved with it.
    pub once: SeenNote,
    pub envelope: Redirect,
    /// Like a delivered message, it begins with a `Return-Path` line, which is not sent.
    pub text: Bytes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SeenNote {
    pub id: SendingId,
    pub unix_seconds: u64,
    pub kept_seconds: u64,
}

/// What becomes of one wish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Choice {
    AsWished,
    Fallback,
    FallbackWithoutFlags,
    /// These two refuse it: nothing is saved or sent for it.
    OverQuota,
    OverLimit,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivered {
    /// One for each wish.
    pub choices: Vec<Choice>,
    /// One for each of the [`Delivery::copies`] of those choices.
    pub uids: Vec<Uid>,
}

impl<Origin> Delivery<Origin> {
    /// Release 0.5.0 lacks that field, which is the same as one of the type `()`.
    pub fn map_origins<New>(self, map: impl Fn(Origin) -> New) -> Delivery<New> {
        let wishes = self.wishes.into_iter().map(|it| Wish {
            filings: it.filings,
            fallback: it.fallback,
            redirects: it.redirects,
            letters: it.letters,
            origin: map(it.origin),
        });
        Delivery {
            wishes: wishes.collect(),
            message: self.message,
            seen: self.seen,
        }
    }
}

impl Filing {
    /// Filings with the same key share one copy. One with `\Deleted` cannot stand for one that is to stay.
    pub fn copy_key(&self) -> (String, bool) {
        (self.folder.clone(), self.flags.has(Flags::DELETED))
    }
}

impl Choice {
    pub fn refusal(self) -> Option<Refusal> {
        match self {
            Self::OverQuota => Some(Refusal::OverQuota),
            Self::OverLimit => Some(Refusal::OverLimit(
                "the folder that is to keep the message cannot take it".into(),
            )),
            _ => None,
        }
    }
}

impl Wish {
    pub fn needs_message(&self) -> bool {
        !(self.filings.is_empty() && self.redirects.is_empty())
    }

    pub fn filings_for(&self, choice: Choice) -> Vec<Filing> {
        let fallback = self.fallback.iter().cloned();
        let without_flags = |filing| Filing {
            flags: Flags::default(),
            ..filing
        };
        match choice {
            Choice::AsWished => self.filings.clone(),
            Choice::Fallback => fallback.collect(),
            Choice::FallbackWithoutFlags => fallback.map(without_flags).collect(),
            Choice::OverQuota | Choice::OverLimit => Vec::new(),
        }
    }

    /// Of the redirects and the letters.
    pub fn envelopes(&self) -> impl Iterator<Item = &Redirect> {
        (self.redirects.iter()).chain(self.letters.iter().map(|it| &it.envelope))
    }

    fn is_only_kept(&self) -> bool {
        let fallback = self.fallback.as_ref().map(Filing::copy_key);
        (self.filings.iter()).all(|it| Some(it.copy_key()) == fallback)
    }

    /// The memory that it takes, on the high side.
    pub fn bytes(&self) -> usize {
        const STRING_BYTES: usize = 48;
        let filings = self.filings.iter().chain(&self.fallback);
        let names = filings.flat_map(|it| it.flags.keywords.iter().chain([&it.folder]));
        let strings = names.chain(self.envelopes().flat_map(|it| [&it.sender, &it.to]));
        let texts: usize = self.letters.iter().map(|it| it.text.len()).sum();
        texts + strings.map(|it| STRING_BYTES + it.len()).sum::<usize>()
    }
}

impl Delivery {
    /// The choices to try, best first, until the copies of one fit:
    ///
    /// 1. Each address gets what it wants, unless one of its folders is not to be had.
    /// 2. All share the fallback.
    /// 3. So they do without any flags, whose keywords must not cost them the message.
    pub fn plans(&self, has_folders: &[bool]) -> [Vec<Choice>; 3] {
        let plan = |is_granted: &dyn Fn(&Wish) -> bool, otherwise| {
            let choose = |(wish, &has_folders)| match has_folders && is_granted(wish) {
                true => Choice::AsWished,
                false => otherwise,
            };
            self.wishes.iter().zip(has_folders).map(choose).collect()
        };
        [
            plan(&|_| true, Choice::Fallback),
            plan(&Wish::is_only_kept, Choice::Fallback),
            plan(&|it| it.filings.is_empty(), Choice::FallbackWithoutFlags),
        ]
    }

    /// For when the last of the plans was refused for that `reason`. The addresses that need no copy go on.
    pub fn plan_without_copies(&self, reason: &Refusal) -> Vec<Choice> {
        let choose = |wish: &Wish| match reason {
            _ if wish.filings.is_empty() => Choice::AsWished,
            _ if wish.fallback.is_none() => Choice::Fallback,
            Refusal::OverQuota => Choice::OverQuota,
            _ => Choice::OverLimit,
        };
        self.wishes.iter().map(choose).collect()
    }

    /// A folder gets one copy for all the addresses, with the flags of all.
    pub fn copies(&self, choices: &[Choice]) -> Vec<Filing> {
        let (mut copies, mut places) = (Vec::<Filing>::new(), HashMap::new());
        let chosen = self.wishes.iter().zip(choices);
        for filing in chosen.flat_map(|(wish, &choice)| wish.filings_for(choice)) {
            let place = *places.entry(filing.copy_key()).or_insert(copies.len());
            match copies.get_mut(place) {
                None => copies.push(filing),
                Some(shared) => {
                    shared.creates = shared.creates.or(filing.creates);
                    shared.flags.system |= filing.flags.system;
                    add_keywords(&mut shared.flags.keywords, &filing.flags.keywords);
                }
            }
        }
        copies
    }

    /// The wishes that those choices do not refuse.
    pub fn accepted<'a>(&'a self, choices: &'a [Choice]) -> impl Iterator<Item = &'a Wish> {
        let chosen = self.wishes.iter().zip(choices);
        chosen.filter_map(|(wish, choice)| choice.refusal().is_none().then_some(wish))
    }
}
