//! What one inbox must hold, given what has been sent and acknowledged. It judges every answer.
//!
//! Operations on one inbox overlap, so an answer is right if some order of those under way gives it.
//! LMTP does not tell a message's UID. We require UIDs to count up without gaps from the first,
//! and learn which message has which when an answer first shows it.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use anyhow::{Context, ensure};
use candor_client::letter;
use candor_client::message::MessageId;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use twox_hash::XxHash3_128;

const MAX_TRACE_BYTES: usize = 1024;
const RECENT_MESSAGES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Uid(pub u32);

#[derive(Clone, Copy, PartialEq)]
pub struct Digest {
    hash: u128,
    bytes: usize,
}

impl Digest {
    pub fn of(bytes: &[u8]) -> Self {
        Self {
            hash: XxHash3_128::oneshot(bytes),
            bytes: bytes.len(),
        }
    }
}

/// The wrong answers in which mail that was saved is not there.
#[derive(Debug)]
pub struct Missing(pub String);

impl std::fmt::Display for Missing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Missing {}

/// What had been acknowledged when a request was about to be sent.
#[derive(Clone, Copy, Default)]
pub struct Moment {
    pub saved: u32,
    expunged: u32,
    flag_changes: u64,
}

/// What a `FETCH` response says of one message.
#[derive(Default)]
pub struct Shown<'a> {
    /// Without `\Recent`.
    pub flags: Option<Vec<&'a str>>,
    pub stored_bytes: Option<usize>,
    pub envelope_of: Option<MessageId>,
    pub body: Option<&'a [u8]>,
}

struct Delivery {
    digest: Digest,
    possible_uids: RangeInclusive<u32>,
    is_saved: bool,
    is_found: bool,
}

#[derive(Clone, Default)]
struct Message {
    id: Option<MessageId>,
    stored_bytes: Option<usize>,
    is_seen: bool,
    is_copy: bool,
    is_being_flagged: bool,
    /// Which of the inbox's flag changes was its last.
    flag_change: u64,
    /// The operations that count on it not to be expunged.
    holders: u32,
}

#[derive(Default)]
pub struct Mailbox {
    deliveries: HashMap<MessageId, Delivery>,
    /// By UID from the first, expunged ones too.
    messages: Vec<Message>,
    /// In order. A message leaves as soon as it is chosen for expunging.
    live: Vec<Uid>,
    being_expunged: Vec<Uid>,
    now: Moment,
    /// Expunged before any answer showed which delivery they were.
    expunged_unseen: usize,
    copies: u32,
    /// The UIDs before the first. They count as saved and expunged.
    skipped: u32,
}

impl Mailbox {
    /// Renumbers a quiet inbox that has only had deliveries.
    pub fn start_at(&mut self, first: Uid) {
        let skipped = first.0.saturating_sub(1);
        (self.skipped, self.now.expunged) = (skipped, skipped);
        self.now.saved += skipped;
        self.live.iter_mut().for_each(|it| it.0 += skipped);
        for delivery in self.deliveries.values_mut() {
            let (from, to) = delivery.possible_uids.clone().into_inner();
            delivery.possible_uids = from + skipped..=to.saturating_add(skipped);
        }
    }

    pub fn now(&self) -> Moment {
        self.now
    }

    /// Exact only once an audit has begun.
    pub fn count(&self) -> u32 {
        self.live.len() as u32
    }

    pub fn begin_delivery(&mut self, id: MessageId, digest: Digest) {
        let possible_uids = self.now.saved + 1..=u32::MAX;
        let delivery = Delivery {
            digest,
            possible_uids,
            is_saved: false,
            is_found: false,
        };
        self.deliveries.insert(id, delivery);
    }

    pub fn end_delivery(&mut self, id: MessageId) {
        let begun = self.begun();
        let delivery = self.deliveries.get_mut(&id).expect("it has begun");
        delivery.possible_uids = *delivery.possible_uids.start()..=begun;
        delivery.is_saved = true;
        self.grow();
    }

    fn grow(&mut self) {
        self.now.saved += 1;
        self.messages.push(Message::default());
        self.live.push(Uid(self.now.saved));
    }

    /// Each message has been copied to the end, in order. Answers must have shown them all.
    pub fn double(&mut self) {
        for uid in self.live.clone() {
            self.grow();
            *self.message(Uid(self.now.saved)) = self.message(uid).clone();
            self.message(Uid(self.now.saved)).is_copy = true;
            self.copies += 1;
        }
    }

    pub fn is_copy(&mut self, uid: Uid) -> bool {
        self.message(uid).is_copy
    }

    /// The highest UID that there can be.
    fn begun(&self) -> u32 {
        self.deliveries.len() as u32 + self.copies + self.skipped
    }

    fn message(&mut self, uid: Uid) -> &mut Message {
        &mut self.messages[(uid.0 - self.skipped) as usize - 1]
    }

    fn favourite(&self, random: &mut ChaCha8Rng) -> Uid {
        let from = match random.random() {
            true => self.live.len().saturating_sub(RECENT_MESSAGES),
            false => 0,
        };
        self.live[random.random_range(from..self.live.len())]
    }

    pub fn hold_one(&mut self, random: &mut ChaCha8Rng) -> Vec<Uid> {
        self.hold(vec![self.favourite(random)])
    }

    pub fn hold_newest(&mut self, count: usize) -> Vec<Uid> {
        self.hold(self.live[self.live.len().saturating_sub(count)..].to_vec())
    }

    fn hold(&mut self, uids: Vec<Uid>) -> Vec<Uid> {
        uids.iter().for_each(|&uid| self.message(uid).holders += 1);
        uids
    }

    pub fn release(&mut self, uids: &[Uid]) {
        uids.iter().for_each(|&uid| self.message(uid).holders -= 1);
    }

    /// Also says whether `\Seen` is to be set. Gives up if it chances on a message that is changing.
    pub fn begin_flag(&mut self, random: &mut ChaCha8Rng) -> Option<(Uid, bool)> {
        let uid = self.favourite(random);
        let message = self.message(uid);
        if std::mem::replace(&mut message.is_being_flagged, true) {
            return None;
        }
        message.holders += 1;
        message.is_seen ^= true;
        Some((uid, message.is_seen))
    }

    pub fn end_flag(&mut self, uid: Uid) {
        self.now.flag_changes += 1;
        self.message(uid).flag_change = self.now.flag_changes;
        self.message(uid).is_being_flagged = false;
        self.release(&[uid]);
    }

    /// Gives up if it chances on a message in use, and leaves every inbox something to open.
    pub fn begin_expunge(&mut self, random: &mut ChaCha8Rng) -> Option<Uid> {
        let place = random.random_range(0..self.live.len());
        let is_free = self.live.len() > 1 && self.message(self.live[place]).holders == 0;
        let uid = is_free.then(|| self.live.remove(place))?;
        self.being_expunged.push(uid);
        Some(uid)
    }

    pub fn unfinished_expunges(&self) -> Vec<Uid> {
        self.being_expunged.clone()
    }

    pub fn end_expunge(&mut self, uid: Uid) {
        self.being_expunged.retain(|&it| it != uid);
        self.now.expunged += 1;
        self.expunged_unseen += usize::from(self.message(uid).id.is_none());
    }

    pub fn check_count(&self, asked: Moment, count: u32) -> anyhow::Result<()> {
        let expunges_begun = self.now.saved - self.live.len() as u32;
        let possible = asked.saved.saturating_sub(expunges_begun)..=self.begun() - asked.expunged;
        let complaint = || format!("{count} messages, not {possible:?}");
        ensure!(count >= *possible.start(), Missing(complaint()));
        ensure!(count <= *possible.end(), complaint());
        Ok(())
    }

    pub fn check(&mut self, asked: Moment, uid: Uid, shown: &Shown) -> anyhow::Result<()> {
        let message = self.message(uid);
        if let Some(flags) = &shown.flags {
            let is_settled = !message.is_being_flagged && message.flag_change <= asked.flag_changes;
            let is_possible = |is_seen| !is_settled || is_seen == message.is_seen;
            let is_right = match flags[..] {
                [] => is_possible(false),
                ["\\Seen"] => is_possible(true),
                _ => false,
            };
            ensure!(is_right, "wrong flags: {flags:?}");
        }
        if let Some(bytes) = shown.stored_bytes.or(shown.body.map(<[u8]>::len)) {
            ensure!(
                *message.stored_bytes.get_or_insert(bytes) == bytes,
                "its size has changed"
            );
        }
        if let Some(id) = shown.envelope_of {
            let sent = self.identify(uid, id)?.bytes;
            let is_plausible = |bytes| (sent..sent + MAX_TRACE_BYTES).contains(&bytes);
            ensure!(shown.stored_bytes.is_some_and(is_plausible), "wrong size");
        }
        if let Some(stored) = shown.body {
            let front = || String::from_utf8_lossy(&stored[..stored.len().min(MAX_TRACE_BYTES)]);
            let sent = letter::without_trace(stored)
                .with_context(|| format!("wrong bytes: {:?}", front()))?;
            let id = letter::id_in(sent).context("wrong Message-ID")?;
            ensure!(self.identify(uid, id)? == Digest::of(sent), "wrong bytes");
        }
        Ok(())
    }

    fn identify(&mut self, uid: Uid, id: MessageId) -> anyhow::Result<Digest> {
        let known = self.message(uid).id.replace(id);
        let delivery = self
            .deliveries
            .get_mut(&id)
            .context("somebody else's message")?;
        let is_right = match known {
            Some(known) => known == id,
            None => !delivery.is_found && delivery.possible_uids.contains(&uid.0),
        };
        ensure!(is_right, "the wrong message: {id:?}");
        delivery.is_found = true;
        Ok(delivery.digest)
    }

    /// Once all is quiet: takes in the deliveries that happened without being acknowledged, and
    /// returns all that must be there.
    pub fn begin_audit(&mut self, count: u32) -> anyhow::Result<Vec<Uid>> {
        self.check_count(self.now, count)?;
        while self.live.len() < count as usize {
            self.grow();
        }
        Ok(self.live.clone())
    }

    /// After all of those have been checked.
    pub fn end_audit(&self) -> anyhow::Result<()> {
        let missing = self
            .deliveries
            .values()
            .filter(|it| it.is_saved && !it.is_found);
        ensure!(
            missing.count() <= self.expunged_unseen,
            Missing("saved mail is lost".into())
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use candor_client::letter::Letter;
    use rand::SeedableRng;

    use super::*;

    fn letter(id: u64) -> Vec<u8> {
        Letter {
            seed: 1,
            id: MessageId(id),
        }
        .write()
    }

    fn after(begun: &[u64], saved: &[u64]) -> Mailbox {
        let mut mailbox = Mailbox::default();
        begun
            .iter()
            .for_each(|&id| mailbox.begin_delivery(MessageId(id), Digest::of(&letter(id))));
        saved
            .iter()
            .for_each(|&id| mailbox.end_delivery(MessageId(id)));
        mailbox
    }

    fn accepts(mailbox: &mut Mailbox, uid: u32, body: &[u8]) -> bool {
        let shown = Shown {
            body: Some(body),
            ..Shown::default()
        };
        mailbox.check(mailbox.now(), Uid(uid), &shown).is_ok()
    }

    #[test]
    fn only_the_very_bytes_of_this_users_mail_are_accepted() {
        let mut changed = letter(1);
        changed[900] ^= 1;
        assert!(accepts(&mut after(&[1], &[1]), 1, &letter(1)));
        assert!(!accepts(&mut after(&[1], &[1]), 1, &changed));
        assert!(!accepts(&mut after(&[1], &[1]), 1, &letter(2)));
    }

    #[test]
    fn only_deliveries_that_overlap_may_swap_uids_and_none_may_have_two() {
        let mut overlapping = after(&[1, 2], &[1, 2]);
        assert!(accepts(&mut overlapping, 1, &letter(2)));
        assert!(!accepts(&mut overlapping, 2, &letter(2)));

        let mut in_turn = after(&[1], &[1]);
        in_turn.begin_delivery(MessageId(2), Digest::of(&letter(2)));
        in_turn.end_delivery(MessageId(2));
        assert!(!accepts(&mut in_turn, 1, &letter(2)));
    }

    #[test]
    fn a_count_has_all_that_was_saved_and_nothing_that_was_not_sent() {
        let mailbox = after(&[1, 2, 3], &[1, 2]);
        let is_accepted = |count| mailbox.check_count(mailbox.now(), count).is_ok();
        assert_eq!([1, 2, 3, 4].map(is_accepted), [false, true, true, false]);
    }

    #[test]
    fn skipped_uids_are_no_messages() {
        let mut mailbox = after(&[1], &[1]);
        mailbox.start_at(Uid(501));
        let is_accepted = |count| mailbox.check_count(mailbox.now(), count).is_ok();
        assert_eq!([0, 1, 2].map(is_accepted), [false, true, false]);
        assert_eq!(mailbox.begin_audit(1).unwrap(), [Uid(501)]);
        assert!(accepts(&mut mailbox, 501, &letter(1)));
    }

    #[test]
    fn old_flags_are_wrong_once_the_change_is_acknowledged() {
        let mut mailbox = after(&[1], &[1]);
        let old = Shown {
            flags: Some(Vec::new()),
            ..Shown::default()
        };
        let (uid, _) = mailbox
            .begin_flag(&mut ChaCha8Rng::seed_from_u64(0))
            .unwrap();
        let during = mailbox.now();
        mailbox.end_flag(uid);
        assert!(mailbox.check(during, uid, &old).is_ok());
        assert!(mailbox.check(mailbox.now(), uid, &old).is_err());
    }

    #[test]
    fn an_unacknowledged_delivery_does_not_hide_the_loss_of_a_saved_one() {
        let mut mailbox = after(&[1, 2], &[1]);
        assert_eq!(mailbox.begin_audit(1).unwrap(), [Uid(1)]);
        assert!(accepts(&mut mailbox, 1, &letter(2)));
        assert!(mailbox.end_audit().unwrap_err().is::<Missing>());
    }
}
