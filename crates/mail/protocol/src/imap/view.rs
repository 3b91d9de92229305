//! The selected folder as the client knows it, and the news that it has yet to be told.
//!
//! The view gives messages their sequence numbers. It never answers for the store.

use std::cmp::Ordering;
use std::mem::take;
use std::ops::RangeInclusive;

use candor_mail::{Expunged, Flags, FolderId, Message, ModSeq, News, Opened, Uid, UidSet, Watch};

use super::decoded::Bookmarks;
use super::enabled::Enabled;
use super::outcome::{Done, Outcome};
use super::output::Output;
use super::progress::Progress;
use super::recent::Recent;
use super::syntax::{Numbering, SequenceSet, Target};
use super::untold::UntoldFlags;

/// How far beyond the known UIDs a request reaches, to catch messages that have just arrived.
const LOOKAHEAD: u32 = 4096;
/// Beyond this, the list of announced keywords starts afresh.
const MAX_KEYWORDS_BYTES: usize = 32 * 1024;

/// How much the client hears of a change of flags.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Telling {
    InFull,
    /// It made the change itself, and needs at most the new MODSEQ.
    WithoutFlags,
}

pub struct View {
    pub is_read_only: bool,
    /// No news is taken in meanwhile, so that SELECT describes the folder at one moment.
    pub is_opening: bool,
    /// What `$` stands for, as far as the messages still exist.
    pub saved: UidSet,
    /// Of the long part that was decoded last.
    pub bookmarks: Option<Box<Bookmarks>>,
    /// Every message that has a sequence number.
    numbered: UidSet,
    /// Those of them that are gone, but keep their numbers until the client may be told.
    expunged: UidSet,
    untold_flags: UntoldFlags,
    /// Those that have been announced, in the order of [`without_case`].
    keywords: Vec<String>,
    recent: Recent,
    progress: Progress,
    watch: Watch,
    /// As of the opening. The UIDs from UIDNEXT up to this will be skipped.
    next_uid: Uid,
    before_skip: ModSeq,
    /// The latest news was incomplete.
    is_behind: bool,
    is_folder_gone: bool,
}

impl View {
    /// Takes the UIDs and the keywords out of `opened`.
    pub fn new(
        opened: &mut Opened,
        is_read_only: bool,
        mut recent: Recent,
        enabled: Enabled,
    ) -> Self {
        let (uids, mut keywords) = (take(&mut opened.uids), take(&mut opened.keywords));
        keywords.sort_unstable_by(|a, b| without_case(a, b));
        recent.note_arrivals(opened.folder.id, &uids, opened.first_recent);
        Self {
            is_read_only,
            is_opening: true,
            saved: UidSet::new(),
            bookmarks: None,
            numbered: uids,
            expunged: UidSet::new(),
            untold_flags: UntoldFlags::default(),
            keywords,
            recent,
            progress: Progress::new(opened.folder.highest_modseq, enabled),
            watch: opened.watch,
            next_uid: opened.next_uid,
            before_skip: opened.before_skip,
            is_behind: false,
            is_folder_gone: false,
        }
    }

    pub fn watch(&self) -> Watch {
        Watch {
            claims_recent: self.recent.is_claiming(),
            ..self.watch
        }
    }

    pub fn folder(&self) -> FolderId {
        self.watch.folder
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn is_folder_gone(&self) -> bool {
        self.is_folder_gone
    }

    pub fn count(&self) -> u32 {
        self.numbered.len() as u32
    }

    pub fn sequence_number(&self, uid: Uid) -> u32 {
        self.numbered.rank(uid.0) as u32
    }

    pub fn uid_of(&self, sequence_number: u32) -> Option<u32> {
        self.numbered.select(sequence_number.checked_sub(1)?)
    }

    pub fn recent(&self) -> &UidSet {
        self.recent.uids()
    }

    pub fn tell_recent(&mut self, out: &mut Output) {
        self.recent.tell(out);
    }

    pub fn expunged(&self) -> &UidSet {
        &self.expunged
    }

    pub fn existing(&self) -> UidSet {
        &self.numbered - &self.expunged
    }

    pub fn existing_among(&self, uids: UidSet) -> UidSet {
        (uids & &self.numbered) - &self.expunged
    }

    pub fn unnumbered_among(&self, uids: UidSet) -> UidSet {
        uids - &self.numbered
    }

    /// Those of `set` that any message has ever had.
    pub fn used_uids(&self, set: &SequenceSet) -> UidSet {
        set.to_bitmap(self.watch.uid_next.0.saturating_sub(1))
    }

    /// For a client that may have seen messages which every disk has since forgotten, and of which
    /// there is thus no record: those of `set` that such a message, or any other, may have had.
    pub fn uids_if_forgotten(&self, set: &SequenceSet, known: ModSeq) -> Option<UidSet> {
        let (highest, uid_next) = (self.watch.known.0, self.watch.uid_next);
        let is_ahead = known > highest && self.next_uid > uid_next;
        (is_ahead || candor_mail::may_have_skipped(known, highest))
            .then(|| set.to_bitmap(self.next_uid.max(uid_next).0.saturating_sub(1)))
    }

    /// From where a client that has `known` must be told of flags: from the start, if it may have
    /// seen changes which every disk has since forgotten.
    pub fn flags_known(&self, known: ModSeq) -> ModSeq {
        let (highest, before) = (self.watch.known.0, self.before_skip);
        let is_forgotten = match known > before {
            true => known > highest || candor_mail::may_have_skipped(known, highest),
            // Only the last skip is on record.
            false => candor_mail::may_have_skipped(known, before),
        };
        match is_forgotten && before > ModSeq(0) {
            true => ModSeq(0),
            false => known,
        }
    }

    /// What `*` stands for. Zero in an empty folder.
    pub fn star(&self, numbering: Numbering) -> u32 {
        match numbering {
            Numbering::Sequence => self.count(),
            Numbering::Uid => {
                let mut downwards = self.numbered.iter().rev();
                (downwards.find(|&uid| !self.expunged.contains(uid))).unwrap_or(0)
            }
        }
    }

    /// It is an error to name a sequence number that no message has, but not such a UID.
    pub fn is_in_range(&self, target: &Target) -> bool {
        !target.has_sequence_numbers() || target.set.highest_named().max(1) <= self.count()
    }

    /// The known messages that `target` names. Only sequence numbers can name expunged ones.
    pub fn resolve(&self, target: &Target) -> UidSet {
        let star = self.star(target.numbering);
        self.resolve_ranges(target, target.set.within(1, star))
    }

    /// The same, but `None` if new mail or a search could change what `target` names.
    pub fn resolve_for_good(&self, target: &Target) -> Option<UidSet> {
        let (set, is_by_uid) = (&target.set, !target.is_by_sequence());
        let may_grow = set.has_star() || is_by_uid && set.highest_named() >= self.watch.uid_next.0;
        (!may_grow && !set.has_saved() && self.is_in_range(target)).then(|| self.resolve(target))
    }

    pub fn last_told(&self) -> u32 {
        self.numbered.max().unwrap_or(0)
    }

    /// For a change by UID, `*` is the last message that the client knew of, even if that has gone.
    /// Otherwise `n:*` would reach one below `n`, or new mail, which the client can't have meant.
    pub fn resolve_for_change(&self, target: &Target, last_told: u32) -> UidSet {
        // It may have heard of new mail on another connection. But `1:*` only says "all".
        let last = self.last_told();
        let is_untold = |from: &u32| last > last_told && *from > last_told.max(1);
        let starts = target.set.open_starts().iter().copied();
        let star = starts.clone().next().filter(is_untold).unwrap_or(last_told);
        // A higher `n:*` reaches its own `n`, and widens no other range.
        let untold = starts.filter(is_untold).map(|from| from..=from);
        let lone = target.set.has_lone_star().then_some(last_told..=last_told);
        let ranges = target.set.within_with_star(1, last, star).chain(untold);
        self.resolve_ranges(target, ranges.chain(lone))
    }

    fn resolve_ranges(
        &self,
        target: &Target,
        ranges: impl Iterator<Item = RangeInclusive<u32>>,
    ) -> UidSet {
        let mut uids = UidSet::new();
        for range in ranges {
            let (first, last) = range.into_inner();
            let uid_of = |number: u32| match target.numbering {
                Numbering::Sequence => self.uid_of(number),
                Numbering::Uid => Some(number),
            };
            if let (Some(first), Some(last)) = (uid_of(first), uid_of(last)) {
                uids.insert_range(first..=last);
            }
        }
        if target.set.has_saved() {
            uids |= &self.saved - &self.expunged;
        }
        uids &= &self.numbered;
        if target.numbering == Numbering::Uid {
            uids -= &self.expunged;
        }
        uids
    }

    /// The UIDs that the next messages will get.
    pub fn lookahead(&self) -> UidSet {
        let mut uids = UidSet::new();
        uids.insert_range(self.watch.uid_next.0..=self.horizon());
        uids
    }

    /// Those of the lookahead that `set` might turn out to name.
    pub fn lookahead_for(&self, set: &SequenceSet) -> UidSet {
        if set.has_star() {
            return self.lookahead();
        }
        let mut uids = UidSet::new();
        for range in set.within(self.watch.uid_next.0, self.horizon()) {
            uids.insert_range(range);
        }
        uids
    }

    /// The last UID of the lookahead.
    pub fn horizon(&self) -> u32 {
        self.watch.uid_next.0.saturating_add(LOOKAHEAD)
    }

    /// For a change's reply. One from a database that has handed the account over has no news.
    pub fn absorb_or_miss(&mut self, news: Option<News>, out: &mut Output) {
        match news {
            Some(news) => self.absorb(news, out),
            None => self.is_behind = true,
        }
    }

    /// Announces new messages at once, since any later response may refer to them.
    pub fn absorb(&mut self, news: News, out: &mut Output) {
        let News::Changes(changes) = news else {
            self.is_folder_gone = true;
            self.is_behind = false;
            return;
        };
        self.watch = changes.watch;
        self.is_behind = !changes.complete;
        match changes.expunged {
            Expunged::These(uids) => self.expunged |= uids & &self.numbered,
            Expunged::AllBut(uids) => self.expunged |= &self.numbered - uids,
        }
        if !changes.added.is_empty() {
            (self.recent).note_arrivals(self.watch.folder, &changes.added, changes.first_recent);
            self.numbered |= changes.added;
            self.tell_count(out);
        }
        for (uid, modseq, flags) in changes.flags {
            self.untold_flags.insert(uid, modseq, flags);
        }
    }

    /// For a change that follows all that was known directly, and of which the client is to hear
    /// nothing. If the rest of the news is only about that, it is not fetched.
    pub fn skip_rest_of(&mut self, change: ModSeq) {
        if self
            .watch
            .round
            .take_if(|(end, _)| *end == change)
            .is_some()
        {
            (self.watch.known.0, self.is_behind) = (change, false);
        }
    }

    pub fn tell_count(&mut self, out: &mut Output) {
        out.put("* ").number(self.count()).put(" EXISTS\r\n");
        self.recent.tell(out);
    }

    pub fn untold_flags_bytes(&self) -> usize {
        self.untold_flags.held_bytes()
    }

    pub fn has_untold_flags(&self, uid: Uid) -> bool {
        self.untold_flags.get(uid).is_some()
    }

    /// Gives `message` the flags from the news, if those are later than its own.
    pub fn freshen(&self, message: &mut Message) {
        if let Some((modseq, flags)) = self.untold_flags.get(message.uid)
            && *modseq > message.modseq
        {
            message.modseq = *modseq;
            message.flags.clone_from(flags);
        }
    }

    /// The client has been given the message's latest flags in another way.
    pub fn note_flags_told(&mut self, uid: Uid) {
        self.untold_flags.remove(uid);
    }

    /// Takes the next change of flags that the client must hear of.
    pub fn next_flag_change(&mut self) -> Option<(Uid, ModSeq, Flags)> {
        loop {
            let (uid, modseq, flags) = self.untold_flags.pop_first()?;
            if self.numbered.contains(uid.0) && !self.expunged.contains(uid.0) {
                return Some((uid, modseq, flags));
            }
        }
    }

    pub fn tell_flags(
        &mut self,
        uid: Uid,
        modseq: ModSeq,
        flags: &Flags,
        telling: Telling,
        out: &mut Output,
    ) {
        self.announce_keywords(flags, out);
        if telling == Telling::WithoutFlags && !out.enabled.condstore {
            return;
        }
        out.put("* ").number(self.sequence_number(uid));
        out.put(" FETCH (UID ").number(uid.0);
        if telling == Telling::InFull {
            (out.put(" ")).flags_item(flags, self.recent().contains(uid.0));
        }
        if out.enabled.condstore {
            out.put(" ").modseq_item(modseq);
        }
        out.put(")\r\n");
    }

    /// Puts one response, if any expunge is untold.
    pub fn tell_some_expunges(&mut self, out: &mut Output) -> bool {
        let Some(highest) = self.expunged.max() else {
            return false;
        };
        if out.enabled.qresync {
            let last = out.put("* VANISHED ").start_of_set(&self.expunged);
            out.put("\r\n");
            let mut told = self.expunged.range(..=last);
            while let Some(range) = told.next_range() {
                self.numbered.remove_range(range.clone());
                self.recent.forget(range);
            }
            self.expunged.remove_range(..=last);
        } else {
            // The highest goes first, which renumbers no other.
            let number = self.sequence_number(Uid(highest));
            out.put("* ").number(number).put(" EXPUNGE\r\n");
            self.expunged.remove(highest);
            self.numbered.remove(highest);
            self.recent.forget(highest..=highest);
        }
        self.progress.note_expunge_told();
        true
    }

    /// Adds the response codes that say what has been told, and what has had to wait.
    pub fn conclude(&mut self, outcome: &mut Outcome, out: &mut Output) {
        if let (false, Ok(done @ Done::Plainly)) = (self.expunged.is_empty(), &mut *outcome) {
            *done = Done::With("EXPUNGEISSUED".to_owned());
        }
        let is_all_told =
            !self.is_behind && self.expunged.is_empty() && self.untold_flags.is_empty();
        let reached = is_all_told.then_some(self.watch.known.0);
        self.progress.tell(reached, outcome, out);
    }

    /// Must come before any response that holds `flags`.
    pub fn announce_keywords(&mut self, flags: &Flags, out: &mut Output) {
        let is_announced = |keyword: &String| {
            let place = (self.keywords).binary_search_by(|other| without_case(other, keyword));
            place.is_ok()
        };
        if flags.keywords.iter().all(is_announced) {
            return;
        }
        if self.keywords.iter().map(String::len).sum::<usize>() > MAX_KEYWORDS_BYTES {
            self.keywords.clear();
        }
        self.keywords.extend_from_slice(&flags.keywords);
        self.keywords.sort_by(|a, b| without_case(a, b));
        self.keywords.dedup_by(|a, b| a.eq_ignore_ascii_case(b));
        self.tell_flag_names(out);
    }

    pub fn tell_flag_names(&self, out: &mut Output) {
        out.put("* FLAGS (").flag_names(u8::MAX, &self.keywords);
        out.put(")\r\n* OK [PERMANENTFLAGS (");
        if !self.is_read_only {
            out.flag_names(u8::MAX, &self.keywords).put(" \\*");
        }
        out.put(")] Flags that can be stored\r\n");
    }
}

fn without_case(a: &str, b: &str) -> Ordering {
    let lower = |byte: u8| byte.to_ascii_lowercase();
    a.bytes().map(lower).cmp(b.bytes().map(lower))
}
