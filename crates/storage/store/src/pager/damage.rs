//! Pages that wait for repair, and the check that a patch must pass (I8).

use candor_disk::Buffer;

use super::redo::{OnDisk, Redo};
use super::{MAX_REDO_BYTES, Pager, Purpose};
use crate::change::Change;
use crate::outbox::{Event, Outbox};
use crate::page::{self, Fingerprint, Rejected};
use crate::sabotage::Sabotage;
use crate::{Damage, Lsn, PAGE_BYTES, PageFault, PageId, VerifiedPage};

pub(super) struct Damaged {
    fault: PageFault,
    /// The latest changes, as far as memory allows. They bring a slightly old patch up to date.
    recent: Redo,
    /// A patch from further along the log, which waits for this copy's log to confirm it.
    held_back: Option<(Lsn, Buffer)>,
}

impl Damaged {
    pub fn memory_bytes(&self) -> usize {
        self.recent.memory_bytes() - size_of::<Redo>()
            + self.held_back.as_ref().map_or(0, |_| PAGE_BYTES)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Patched {
    Repaired,
    /// The patch is newer than this copy's log. `Event::Repaired` follows if the log confirms it.
    HeldBack,
    NotNeeded,
    /// The patch is not the version that the log demands, and cannot be brought to it. Or it is,
    /// but the disk holds a later one, which the log may yet confirm.
    Refused(Damage),
}

impl Pager {
    pub fn damage(&self, page: PageId) -> Option<&PageFault> {
        self.states.damaged(page).map(|damaged| &damaged.fault)
    }

    pub fn holds_back(&self, page: PageId) -> bool {
        self.states
            .damaged(page)
            .is_some_and(|damaged| damaged.held_back.is_some())
    }

    /// A damaged page is read again only after every source has failed it. Another copy may have
    /// the log that this one lacks, and need only an image to start from.
    pub(super) fn keep_outdated(&mut self, page: PageId, damage: &Damage, image: Option<&Buffer>) {
        if let (&Damage::Stale { found }, Some(image)) = (damage, image)
            && self.states.is_damaged(page)
            && let Ok(image) = VerifiedPage::check(image.clone(), self.stamp(page, found))
        {
            self.states.keep_outdated(page, image);
        }
    }

    /// It says which version it is, so a copy that gets it can only roll it forward.
    pub fn outdated(&self, page: PageId) -> Option<&VerifiedPage> {
        self.states.outdated(page)
    }

    pub(super) fn redo_of(&self, page: PageId) -> Option<&Redo> {
        (self.backlog.get(page)).or_else(|| Some(&self.states.damaged(page)?.recent))
    }

    /// What is kept for a damaged page only makes its repair likelier, so it goes when memory is short.
    fn put_damaged(&mut self, mut damaged: Damaged) {
        let room = self
            .config
            .backlog_bytes
            .saturating_sub(self.states.damaged_bytes());
        if damaged.memory_bytes() > room.min(2 * MAX_REDO_BYTES) {
            damaged.recent = Redo::new(OnDisk::Bad, None);
            damaged.held_back.take_if(|_| room < PAGE_BYTES);
        }
        self.states.put_damaged(damaged.fault.page, damaged);
    }

    pub(super) fn mark_damaged(&mut self, fault: PageFault) {
        let page = fault.page;
        if self.owed.remove(&page).is_some() {
            self.defaulted.insert(page.0);
        }
        let damaged = match self.states.take_damaged(page) {
            Some(damaged) => Damaged { fault, ..damaged },
            None => Damaged {
                fault,
                recent: (self.backlog.take(page)).unwrap_or_else(|| Redo::new(OnDisk::Bad, None)),
                held_back: None,
            },
        };
        self.put_damaged(damaged);
    }

    /// Ends a page's damage, with its current image or because the disk turns out to hold that.
    /// The image is written like any other, so the map notices if that write is lost too.
    pub(super) fn heal(&mut self, page: PageId, image: Option<VerifiedPage>, out: &mut Outbox) {
        self.states.heal(page);
        self.backlog.take(page);
        // The disk is likely to lose this write too, so readers must find the page in memory.
        if let Some(image) = &image
            && self.states.rejected().contains(page.0)
        {
            self.cache.insert(page, image.clone());
            self.states.keep_image(page, image);
        }
        let mut redo = Redo::new(OnDisk::Bad, image);
        redo.due = true;
        self.backlog.put(page, redo);
        self.healed.push(page);
        out.push(Event::Repaired(page));
    }

    /// `image` is the page after the change, if this copy wrote it.
    pub(super) fn apply_to_damaged(
        &mut self,
        change: Change,
        image: Option<VerifiedPage>,
        out: &mut Outbox,
    ) {
        let (page, wanted) = (change.page, self.wanted(change.page));
        let mut damaged = self.states.take_damaged(page).expect("the caller looked");
        if change.fresh {
            out.push(Event::Overwritten(page));
        }
        damaged.recent.push(change);
        if let Damage::Ahead { found } = damaged.fault.damage
            && found >= wanted.version
        {
            if found > wanted.version {
                return self.put_damaged(damaged);
            }
            // The log has reached what the disk once held. Only a read shows that it still does.
            // Later changes go to the backlog, which drops none: this may be the only image left.
            self.states.note_reached(page);
            self.healed.push(page);
            self.load(&[page], Purpose::Job, out);
            return;
        }
        let reached = (damaged.held_back).take_if(|(version, _)| *version <= wanted.version);
        let image = image
            .or_else(|| VerifiedPage::check(reached?.1, wanted).ok())
            .or_else(|| damaged.recent.rebuild([None; 3], wanted));
        match image {
            Some(image) => self.heal(page, Some(image), out),
            None => self.put_damaged(damaged),
        }
    }

    pub fn patch(&mut self, page: PageId, bytes: &[u8], out: &mut Outbox) -> Patched {
        if !self.states.pending().contains(page.0) {
            return Patched::NotNeeded;
        }
        if let Err(damage) = page::identify(bytes, self.config.identity, page) {
            return Patched::Refused(damage);
        }
        let mut wanted = self.wanted(page);
        wanted.fingerprint = wanted.fingerprint.for_other_copy();
        let image = match VerifiedPage::check(Buffer::padded(bytes), wanted) {
            Ok(image) => image,
            Err(Rejected { image, .. }) if Sabotage::NoPatchCheck.is_on() => {
                VerifiedPage::seal(image, wanted)
            }
            Err(Rejected {
                damage: Damage::Ahead { found },
                image,
            }) => return self.hold_back(page, found, image),
            Err(Rejected { damage, image }) => {
                match self
                    .redo_of(page)
                    .and_then(|redo| redo.replay_over(image, wanted))
                {
                    Some(image) => image,
                    None => return Patched::Refused(damage),
                }
            }
        };
        // The disk's image may be the last trace of a lost tail. It stays while the log can reach it.
        if let Some(&Damage::Ahead { found }) = self.damage(page).map(|fault| &fault.damage)
            && self.can_reach(found)
        {
            return Patched::Refused(Damage::Ahead { found });
        }
        if self.map.fingerprint(page) == Fingerprint::UNPROVEN {
            self.changed.insert(page);
        }
        self.map.learn(page, &image);
        self.heal(page, Some(image), out);
        Patched::Repaired
    }

    /// A version from a timeline that was given up has a later position, but an earlier epoch.
    fn can_reach(&self, version: Lsn) -> bool {
        version.position >= self.applied.position && version > self.applied.last
    }

    /// Caches an image of a page that is not known to be bad, if it is the current version.
    pub fn admit(&self, page: PageId, bytes: &[u8]) -> Option<VerifiedPage> {
        page::identify(bytes, self.config.identity, page).ok()?;
        let image = VerifiedPage::check(Buffer::padded(bytes), self.wanted(page)).ok()?;
        self.cache.insert(page, image.clone());
        Some(image)
    }

    fn hold_back(&mut self, page: PageId, found: Lsn, image: Buffer) -> Patched {
        let has_room = self.states.damaged_bytes() + PAGE_BYTES <= self.config.backlog_bytes;
        if has_room
            && self.can_reach(found)
            && let Some(mut damaged) = self.states.take_damaged(page)
        {
            // The earliest patch is confirmed soonest. Taking each newer one could chase for ever.
            let earlier = (damaged.held_back.take())
                .filter(|(held, _)| *held < found && held.position >= self.applied.position);
            damaged.held_back = earlier.or(Some((found, image)));
            self.put_damaged(damaged);
            return Patched::HeldBack;
        }
        Patched::Refused(Damage::Ahead { found })
    }
}
