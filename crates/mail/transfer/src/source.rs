//! Where mail comes from.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use candor_mail::Namespace;
use candor_mail::{Flags, InternalDate, ModSeq, SEPARATOR, Uid, UidValidity, Uses};
use candor_protocol::imap::spelling::is_atom_byte;

use crate::fitting::fitted_name;
use crate::{Omission, Omitted, Result};

/// The most that a node can be set to take. A message is held in memory whole.
pub const MAX_MESSAGE_BYTES: u64 = 1 << 30;
/// Ten times what an account may have, so that Candor's own limit is the one that is reported.
pub(crate) const MAX_NAMES: usize = 100_000;
/// Twice what a folder may hold, for the same reason.
pub(crate) const MAX_LISTED_MESSAGES: usize = 2_000_000;

/// An account that may be in use while it is read.
pub trait Source: Send {
    fn survey(&mut self) -> impl Future<Output = Result<Survey>> + Send;

    /// Has every message below its UIDNEXT that was not expunged meanwhile.
    fn list(&mut self, folder: &SourceFolder) -> impl Future<Output = Result<Listing>> + Send;

    /// From the folder that was listed last, in any order. What has been expunged since is left out.
    fn read(&mut self, wanted: &[Summary]) -> impl Future<Output = Result<Vec<Mail>>> + Send;
}

#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// How the source's apps spell the names. A Maildir does not tell.
    pub namespace: Option<Namespace>,
    /// Two may have the same name.
    pub folders: Vec<SourceFolder>,
    pub subscriptions: BTreeSet<String>,
    /// The folders whose uses are just these, whatever their names suggest. Only Candor and its exports tell that.
    pub stated_uses: BTreeMap<String, Uses>,
    /// What the source has and Candor does not keep.
    pub left_out: BTreeSet<Omission>,
    pub excluded: Excluded,
    /// Folders that the source may have, with others under them, though they are not listed. In Candor's form.
    pub passed_over: BTreeSet<String>,
    /// Those of them that the operator has not excluded.
    pub unreadable: BTreeSet<String>,
    /// The others, each with what the source calls the folders that would have that name.
    pub excluded_folders: BTreeMap<String, Vec<String>>,
}

impl Survey {
    pub(crate) fn new(excluded: Excluded) -> Self {
        Self {
            excluded,
            ..Self::default()
        }
    }

    /// If so, it notes that.
    pub(crate) fn excludes(&mut self, name: &str, source_name: &str) -> bool {
        let is_excluded = self.excluded.covers(name, source_name);
        if is_excluded {
            let namesakes = self.excluded_folders.entry(fitted_name(name));
            namesakes.or_default().push(source_name.into());
            let what = format!("folder {source_name:?}, as asked");
            self.pass_over(name, Omitted::Unwanted.of(what));
        }
        is_excluded
    }

    /// Notes that apps will not know the folder again.
    pub(crate) fn note_new_name(&mut self, old: &str, new: &str) {
        let what = format!("the name {old:?}, which is {new:?} here");
        self.left_out.insert(Omitted::Identity.of(what));
    }

    /// The name as Candor can store it.
    pub(crate) fn mend(&mut self, name: String) -> String {
        let mended = fitted_name(&name);
        if mended != name {
            self.note_new_name(&name, &mended);
        }
        mended
    }

    pub(crate) fn note_unreadable(&mut self, name: &str, omission: Omission) {
        self.unreadable.insert(fitted_name(name));
        self.pass_over(name, omission);
    }

    fn pass_over(&mut self, name: &str, omission: Omission) {
        self.left_out.insert(omission);
        self.passed_over.insert(fitted_name(name));
    }

    /// Then its absence does not mean that the source has deleted it, or unsubscribed from it.
    pub(crate) fn is_silent_on(&self, name: &str) -> bool {
        let parents = name.match_indices(SEPARATOR).map(|(end, _)| &name[..end]);
        let mut levels = parents.chain([name]);
        levels.any(|it| self.passed_over.contains(it)) || self.excluded.covers(name, name)
    }
}

#[derive(Clone, Debug)]
pub struct SourceFolder {
    /// In Candor's canonical form.
    pub name: String,
    /// What the source calls it.
    pub source_name: String,
    pub uses: Uses,
    pub uid_validity: UidValidity,
    /// Apps may know UIDs and MODSEQs below these, whatever its listing says.
    pub resumes_at: Option<(Uid, ModSeq)>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Listing {
    pub uid_validity: UidValidity,
    pub uid_next: Uid,
    /// Absent if the source has no MODSEQs. Then those of the messages mean nothing.
    pub highest_modseq: Option<ModSeq>,
    /// In ascending order of UID.
    pub messages: Vec<Summary>,
    /// As in a [`Survey`].
    pub left_out: BTreeSet<Omission>,
    /// If the messages may have further keywords, which the source can't tell.
    pub only_keywords: Option<Vec<String>>,
    /// Messages that the source has, though they are not listed.
    pub passed_over: BTreeSet<Uid>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Summary {
    pub uid: Uid,
    pub modseq: ModSeq,
    pub flags: Flags,
    pub date: InternalDate,
    /// Some sources only estimate it.
    pub bytes: u64,
}

#[derive(Clone, Debug)]
pub struct Mail {
    pub summary: Summary,
    pub content: Bytes,
}

/// Folders that a source passes over, with all under them. Each may be named as either side spells it.
#[derive(Clone, Debug, Default)]
pub struct Excluded(pub Vec<String>);

impl Excluded {
    /// A name with the prefix may have either separator.
    pub(crate) fn also_as_stored(&self, namespace: &Namespace) -> Self {
        let spellings = self
            .0
            .iter()
            .flat_map(|it| [it.clone(), namespace.show_path(it)]);
        let stored = spellings.filter_map(|it| namespace.stored(&it));
        Self(self.0.iter().cloned().chain(stored).collect())
    }

    pub(crate) fn covers(&self, name: &str, source_name: &str) -> bool {
        self.0.iter().any(|excluded| {
            let rest = name.strip_prefix(excluded.as_str());
            excluded == source_name
                || rest.is_some_and(|it| it.is_empty() || it.starts_with(SEPARATOR))
        })
    }
}

impl Listing {
    pub fn find(&self, uid: Uid) -> Option<&Summary> {
        find(&self.messages, uid)
    }

    pub(crate) fn lacks(&self, uid: Uid) -> bool {
        self.find(uid).is_none() && !self.passed_over.contains(&uid)
    }

    /// A message's flags, with those keywords of its `copy` that the source can't tell.
    pub(crate) fn flags_beside(&self, message: &Summary, copy: &Summary) -> Flags {
        let mut flags = message.flags.clone();
        if let Some(told) = &self.only_keywords {
            let is_untold = |it: &&String| !told.iter().any(|told| told.eq_ignore_ascii_case(it));
            (flags.keywords).extend(copy.flags.keywords.iter().filter(is_untold).cloned());
        }
        flags
    }
}

pub(crate) fn find(messages: &[Summary], uid: Uid) -> Option<&Summary> {
    let index = messages.binary_search_by_key(&uid, |it| it.uid);
    index.ok().map(|index| &messages[index])
}

pub(crate) fn same_flags(one: &Flags, other: &Flags) -> bool {
    let folded = |flags: &Flags| {
        BTreeSet::from_iter(flags.keywords.iter().map(|it| it.to_ascii_lowercase()))
    };
    one.system == other.system && (one.keywords == other.keywords || folded(one) == folded(other))
}

/// Anything else would break the responses that carry it.
pub(crate) fn is_keyword(word: &[u8]) -> bool {
    !word.is_empty() && word.iter().all(|&byte| is_atom_byte(byte))
}
