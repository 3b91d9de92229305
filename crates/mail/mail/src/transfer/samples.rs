//! Tells two sources apart that have the same UIDVALIDITY.
//!
//! An account that is deleted, added and migrated again keeps its source's values, so that a migration can
//! be rehearsed. But many servers give every INBOX the same one, and the second source may be another.
//!
//! | beside the highest UID that an earlier source had, the folder | its UIDVALIDITY |
//! |---|---|
//! | has other mail under that UID or the lowest, or any below the lowest | is spent |
//! | has the same message under that UID, so the sources had not parted by then | is kept |
//! | has no unknown mail up to that UID, and can get none | is kept |
//! | is in any other state, or there was no room for the sample | is kept only if the operator vouches for it |

use candor_store::{ReadPages, WritePages};
use twox_hash::XxHash3_64;

use super::Transfer;
use super::validity_keys::{KEYS_LEVEL, ValidityKeys};
use crate::account::former;
use crate::folder::marks::{self, Mark};
use crate::job::Result;
use crate::message::stored;
use crate::schema::{FolderState, Origin, Past, SourceSample, Spent, level};
use crate::{Uid, UidValidity};

/// For a folder that may have been renamed, only so many others with its value are looked at.
const MAX_SHARERS: u32 = 64;
/// Below level 6 an account keeps only these, beside that of INBOX.
const MAX_UNKEYED_SAMPLES: usize = 48;
/// The start of a message has the trace of its delivery.
const HASHED_BYTES: u64 = 4096;
// So cooling changes no sample.
const _: () = assert!(HASHED_BYTES <= crate::HOT_START_BYTES);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Agrees,
    Unknown,
    Differs,
}

impl Spent {
    /// Adds those of that folder, or with `None` those of every folder with that value.
    fn add_samples(
        &self,
        pages: &mut dyn ReadPages,
        keys: &ValidityKeys,
        (validity, name): (UidValidity, Option<u32>),
        samples: &mut Vec<SourceSample>,
    ) -> Result<()> {
        let keyed = match name {
            Some(name) => Some(keys.of_folder(pages, validity, name)?),
            None => keys.of_validity(pages, validity, MAX_SHARERS)?,
        };
        let keyed = keyed.map_or(vec![SourceSample::unknown(validity, 0)], |it| it.samples);
        let is_wanted =
            |it: &&SourceSample| it.validity == validity && name.is_none_or(|name| it.name == name);
        for sample in keyed.iter().chain(self.samples.iter().filter(is_wanted)) {
            sample.add_to(samples);
        }
        Ok(())
    }

    /// A renamed folder has shown its mail under `name` too, but its sample has the name that it was filled under.
    pub(super) fn extend_sample_to(
        &mut self,
        pages: &mut dyn ReadPages,
        keys: &ValidityKeys,
        name: &str,
        validity: UidValidity,
    ) -> Result<()> {
        let (name, mut same) = (hash_of_name(name), Vec::new());
        self.add_samples(pages, keys, (validity, None), &mut same)?;
        if let Some(&own) = same.first()
            && same.iter().all(|it| it.name != name)
        {
            let is_certain = (same.iter()).all(|it| (it.first, it.last) == (own.first, own.last));
            self.samples.push(match is_certain {
                true => SourceSample { name, ..own },
                false => SourceSample::unknown(validity, name),
            });
        }
        Ok(())
    }
}

impl SourceSample {
    /// Stands for mail of which there is no sample. No folder agrees with it, and none differs.
    fn unknown(validity: UidValidity, name: u32) -> Self {
        Self {
            validity,
            first: (Uid(0), 0),
            last: (Uid(u32::MAX), 0),
            name,
        }
    }

    fn outreaches(&self, other: &Self) -> bool {
        (self.validity, self.name) == (other.validity, other.name) && self.last.0 >= other.last.0
    }

    /// It has been compared with the earlier ones of its folder, so it stands for those that it outreaches.
    pub(super) fn add_to(&self, earlier: &mut Vec<Self>) {
        earlier.retain(|it| !self.outreaches(it));
        earlier.push(*self);
    }
}

pub(super) fn hash_of_name(name: &str) -> u32 {
    XxHash3_64::oneshot(name.as_bytes()) as u32
}

impl Transfer<'_, '_> {
    /// Without the operator's word, only this account's own sample of that folder is set aside.
    pub(super) fn trust(
        &self,
        pages: &mut dyn WritePages,
        is_vouched_for: bool,
        (validity, name): (UidValidity, &str),
    ) -> Result<()> {
        let (tree, name) = (self.mailbox.tree()?, hash_of_name(name));
        if !is_vouched_for {
            ValidityKeys::of_account(tree).forget_samples(pages, validity, name)?;
        }
        Past::edit(pages, tree, |past| match is_vouched_for {
            true => past.trusted_transfer = Some(self.id),
            false => (past.spent.samples).retain(|it| (it.validity, it.name) != (validity, name)),
        })
    }

    /// At the end of each pass. A folder that has been filled afresh, and that no session has seen yet,
    /// gets a fresh UIDVALIDITY if the address may have shown other mail under its own.
    pub(super) fn compare_with_earlier_sources(
        &mut self,
        pages: &mut dyn WritePages,
        folder: &mut FolderState,
        origin: Origin,
    ) -> Result<()> {
        if origin.renumbered_from().is_some() {
            return Ok(());
        }
        let (validity, full_name) = (
            origin.source_validity(),
            self.mailbox.name_of(pages, folder.id)?,
        );
        let name = hash_of_name(&full_name);
        let mut verdict = Verdict::Agrees;
        if origin.uid_next == Uid(1) {
            verdict = self.judge(pages, folder, origin, name)?;
            if folder.highest_modseq < self.shown_modseqs(pages, validity, &full_name)?.highest {
                verdict = verdict.max(Verdict::Unknown);
            }
        }
        if verdict == Verdict::Agrees {
            return self.leave_sample(pages, folder, validity, name);
        }
        self.mailbox.skip_folder_ids(pages)?;
        folder.renumber(UidValidity(self.mailbox.take_folder_id(pages)?.0));
        match verdict {
            Verdict::Differs => self.spend(pages, &[validity]),
            _ => Ok(()),
        }
    }

    fn judge(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        origin: Origin,
        name: u32,
    ) -> Result<Verdict> {
        let (tree, validity) = (self.mailbox.tree()?, origin.source_validity());
        let (past, earlier) = (
            Past::read(pages, tree)?,
            former::spent(pages, self.address)?,
        );
        let may_lack_one = earlier.lacks_samples || (past.has_parted && past.spent.lacks_samples);
        let (earlier_keys, own_keys) = (
            ValidityKeys::of_address(self.address),
            ValidityKeys::of_account(tree),
        );
        let (namesake, mut samples) = ((validity, Some(name)), Vec::new());
        earlier.add_samples(pages, &earlier_keys, namesake, &mut samples)?;
        (past.spent).add_samples(pages, &own_keys, namesake, &mut samples)?;
        // The folder may have been renamed.
        if samples.is_empty() && !origin.is_validity_shared {
            earlier.add_samples(pages, &earlier_keys, (validity, None), &mut samples)?;
        }
        let mut verdict = match samples.is_empty() && may_lack_one {
            true => Verdict::Unknown,
            false => Verdict::Agrees,
        };
        for sample in &samples {
            verdict = verdict.max(self.compare(pages, folder, sample)?);
        }
        Ok(match verdict {
            Verdict::Unknown if past.trusted_transfer == Some(self.id) => Verdict::Agrees,
            verdict => verdict,
        })
    }

    fn compare(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        &SourceSample { first, last, .. }: &SourceSample,
    ) -> Result<Verdict> {
        let uids = (self.mailbox).marked(pages, folder, Mark::Present, marks::ALL)?;
        let has_first = self.digest(pages, folder, first.0)?.map(|it| it == first.1);
        let has_last = self.digest(pages, folder, last.0)?.map(|it| it == last.1);
        let lowest_other = uids.iter().map(Uid).find(|&it| it != first.0);
        Ok(match (has_first, has_last) {
            (Some(false), _) | (_, Some(false)) => Verdict::Differs,
            // A folder loses messages, but gains none below its first.
            _ if lowest_other.is_some_and(|it| it < first.0) => Verdict::Differs,
            (_, Some(true)) => Verdict::Agrees,
            _ if lowest_other.unwrap_or(folder.uid_next) > last.0 => Verdict::Agrees,
            _ => Verdict::Unknown,
        })
    }

    fn leave_sample(
        &self,
        pages: &mut dyn WritePages,
        folder: &FolderState,
        validity: UidValidity,
        name: u32,
    ) -> Result<()> {
        let uids = (self.mailbox).marked(pages, folder, Mark::Present, marks::ALL)?;
        let Some((first, last)) = uids.min().map(Uid).zip(uids.max().map(Uid)) else {
            return Ok(());
        };
        let new = SourceSample {
            validity,
            first: (first, self.digest(pages, folder, first)?.unwrap_or(0)),
            last: (last, self.digest(pages, folder, last)?.unwrap_or(0)),
            name,
        };
        let keys = ValidityKeys::of_account(self.mailbox.tree()?);
        let room = MAX_UNKEYED_SAMPLES + usize::from(folder.id == self.mailbox.inbox);
        self.edit_spent(pages, |pages, spent| {
            let mut old = Vec::new();
            spent.add_samples(pages, &keys, (validity, Some(name)), &mut old)?;
            if old.is_empty() && spent.samples.len() >= room && !level::allows(pages, KEYS_LEVEL)? {
                spent.lacks_samples = true;
            } else if old.last().is_none_or(|it| new.outreaches(it)) {
                spent.samples.push(new);
            }
            Ok(())
        })
    }

    fn digest(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        uid: Uid,
    ) -> Result<Option<u32>> {
        let Some(entry) = self.find(pages, folder, uid)? else {
            return Ok(None);
        };
        let packed = stored::start(pages, self.mailbox.tree()?, &entry, HASHED_BYTES)?;
        let mut text = packed.unpack_from(0).unwrap_or_default();
        text.truncate(HASHED_BYTES as usize);
        // A server and its Maildir can differ in NUL and 8-bit bytes.
        text.retain(u8::is_ascii_graphic);
        text.extend(entry.date.unix_seconds.to_be_bytes());
        text.extend(entry.bytes.to_be_bytes());
        Ok(Some(XxHash3_64::oneshot(&text) as u32))
    }
}
