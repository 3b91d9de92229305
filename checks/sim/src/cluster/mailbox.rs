//! What one account would answer if it lived on one perfect machine.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{FlagEdit, Flags, FolderId, SKIPPED_UIDS, UidValidity};

use super::mail::{Mail, Marks};
use super::place::Place;
use super::retention::Retaining;

#[derive(Clone, Debug)]
pub(super) enum Deed {
    Create,
    Delete,
    /// Of INBOX or a parent, to a parent.
    Rename {
        to: Place,
    },
    /// Asks which folders there are.
    Names,
    Append {
        mail: Mail,
        marks: Marks,
    },
    AppendBatch {
        mails: Vec<Mail>,
        marks: Marks,
    },
    Store {
        uids: Vec<u32>,
        edit: FlagEdit,
        marks: Marks,
    },
    Copy {
        uids: Vec<u32>,
        to: Place,
        remove: bool,
    },
    Expunge,
    Retain(Retaining),
    /// Asks what a legal hold has kept.
    Kept,
    Open,
    /// The messages from one UID on. A full reply says where it stopped.
    List {
        from: u32,
        until: Option<u32>,
    },
    /// `mail` is what the UID was once seen to name.
    Read {
        uid: u32,
        mail: Mail,
        offset: u64,
    },
}

impl Deed {
    pub fn is_change(&self) -> bool {
        !matches!(
            self,
            Self::Names | Self::Kept | Self::Open | Self::List { .. } | Self::Read { .. }
        )
    }

    pub fn is_destructive(&self) -> bool {
        use Deed::*;
        matches!(
            self,
            Delete
                | Rename { .. }
                | Store { .. }
                | Copy { remove: true, .. }
                | Expunge
                | Retain(Retaining::Expire)
        )
    }

    /// Whether it goes to the folder that was last opened, whatever that is called by now.
    pub fn needs_selection(&self) -> bool {
        use Deed::*;
        matches!(
            self,
            Store { .. } | Copy { .. } | Expunge | List { .. } | Read { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Told {
    Done,
    NoSuchFolder,
    FolderExists,
    OnlyParent,
    Names(Vec<Place>),
    Appended(u32),
    /// The sources that existed, each with its new UID.
    Copied(Vec<(u32, u32)>),
    Opened {
        uids: Vec<u32>,
        uid_next: u32,
    },
    Listed(Vec<(u32, Mail, Marks)>),
    Content(Option<Mail>),
    Kept(Vec<u32>),
}

/// What an answer tells of the folder in that place.
#[derive(Clone, Copy, Debug)]
pub(super) struct Numbers {
    pub place: Place,
    pub id: Option<FolderId>,
    pub validity: Option<UidValidity>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Folder {
    /// Both are unknown until a client is told them. They are equal unless a rename has raised it.
    id: Option<u32>,
    validity: Option<u32>,
    /// It has taken a name that was used before: since it was made, and since `validity` was told.
    may_differ_from_id: bool,
    may_have_risen: bool,
    last_uid: u32,
    last_noted_uid: u32,
    messages: BTreeMap<u32, (Mail, Marks)>,
}

impl Folder {
    fn add(&mut self, message: (Mail, Marks)) -> u32 {
        self.last_uid += 1;
        self.messages.insert(self.last_uid, message);
        self.last_uid
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Mailbox {
    folders: BTreeMap<Place, Folder>,
    /// Every UIDVALIDITY and id that a client has been told, also of folders that are gone.
    validities: BTreeSet<u32>,
    ids: BTreeSet<u32>,
    /// The places that folders have left, each with the highest UIDVALIDITY that is known of those.
    vacated: BTreeMap<Place, Option<u32>>,
    /// The UIDs that have expired. The scripts do that only under a hold, and expunge nothing else there.
    kept: Vec<u32>,
}

impl Mailbox {
    pub fn new() -> Self {
        Self {
            folders: [(Place::Inbox, Folder::default())].into(),
            validities: BTreeSet::new(),
            ids: BTreeSet::new(),
            vacated: BTreeMap::new(),
            kept: Vec::new(),
        }
    }

    pub fn validities_told(&self) -> usize {
        self.validities.len() + self.ids.len()
    }

    /// Whether the folder can have these. No other has them, and it keeps them for life, except that
    /// a rename to a name that was used may raise its UIDVALIDITY. That of a name never falls.
    pub fn confirm(&mut self, told: Numbers) -> bool {
        let Some(folder) = self.folders.get_mut(&told.place) else {
            return false;
        };
        let (id, validity) = (told.id.map(|it| it.0), told.validity.map(|it| it.0));
        let implied = validity.filter(|_| !folder.may_differ_from_id);
        let is_own_id = |id| match folder.id {
            Some(known) => known == id,
            None => self.ids.insert(*folder.id.insert(id)),
        };
        if !id.into_iter().chain(implied).all(is_own_id) {
            return false;
        }
        let Some(new) = validity else {
            return true;
        };
        let known = folder.validity.replace(new);
        let may_rise = std::mem::take(&mut folder.may_have_risen) || known.is_none();
        let is_raised = may_rise && known < validity && self.validities.insert(new);
        (known == validity || is_raised) && self.vacated.get(&told.place) <= Some(&validity)
    }

    /// The answer that told a client this id may have gone with a timeline.
    pub fn learn_id(&mut self, place: Place, FolderId(id): FolderId) {
        if let Some(folder) = self.folders.get_mut(&place)
            && folder.id.is_none()
            && self.ids.insert(id)
        {
            folder.id = Some(id);
        }
    }

    fn vacate(&mut self, place: Place) -> Option<Folder> {
        let folder = self.folders.remove(&place)?;
        let highest = self.vacated.entry(place).or_default();
        *highest = folder.validity.max(*highest);
        Some(folder)
    }

    /// `selected` counts instead of `place`, if it is given.
    pub fn apply(&mut self, place: Place, selected: Option<FolderId>, deed: &Deed) -> Told {
        match *deed {
            Deed::Create => return self.create(place),
            Deed::Delete => return self.delete(place),
            Deed::Rename { to } => return self.rename(place, to),
            Deed::Names => return Told::Names(self.folders.keys().copied().collect()),
            Deed::Kept => return Told::Kept(self.kept.clone()),
            _ => {}
        }
        let found = self.folders.iter_mut().find(|(at, folder)| match selected {
            Some(FolderId(id)) => folder.id == Some(id),
            None => **at == place,
        });
        let Some((&place, folder)) = found else {
            return Told::NoSuchFolder;
        };
        let messages = &mut folder.messages;
        match deed {
            Deed::Create | Deed::Delete | Deed::Rename { .. } | Deed::Names | Deed::Kept => {
                unreachable!("done above")
            }
            &Deed::Append { mail, marks } => Told::Appended(folder.add((mail, marks))),
            Deed::AppendBatch { mails, marks } => {
                let first = folder.last_uid + 1;
                mails
                    .iter()
                    .for_each(|&mail| _ = folder.add((mail, *marks)));
                Told::Appended(first)
            }
            Deed::Store { uids, edit, marks } => {
                for (_, (_, Marks(old))) in
                    messages.iter_mut().filter(|(uid, _)| uids.contains(uid))
                {
                    *old = match edit {
                        FlagEdit::Add => *old | marks.0,
                        FlagEdit::Remove => *old & !marks.0,
                        FlagEdit::Replace => marks.0,
                    };
                }
                Told::Done
            }
            Deed::Copy { uids, to, remove } => self.copy(place, uids, *to, *remove),
            Deed::Expunge => {
                messages.retain(|_, (_, marks)| marks.0 & Flags::DELETED == 0);
                Told::Done
            }
            Deed::Retain(Retaining::NoteArrivals) => {
                folder.last_noted_uid = folder.last_uid;
                Told::Done
            }
            Deed::Retain(Retaining::Expire) => {
                let left = messages.split_off(&(folder.last_noted_uid + 1));
                self.kept
                    .extend(std::mem::replace(messages, left).into_keys());
                Told::Done
            }
            Deed::Retain(_) => Told::Done,
            Deed::Open => Told::Opened {
                uids: messages.keys().copied().collect(),
                uid_next: folder.last_uid + 1,
            },
            Deed::List { from, until } => {
                let listed = messages.range(*from..until.unwrap_or(u32::MAX));
                Told::Listed(
                    listed
                        .map(|(&uid, &(mail, marks))| (uid, mail, marks))
                        .collect(),
                )
            }
            Deed::Read { uid, .. } => Told::Content(messages.get(uid).map(|&(mail, _)| mail)),
        }
    }

    fn is_in_hierarchy(&self, place: Place) -> bool {
        let mut family = [place].into_iter().chain(place.child());
        family.any(|place| self.folders.contains_key(&place))
    }

    fn create(&mut self, place: Place) -> Told {
        if self.folders.contains_key(&place) {
            return Told::FolderExists;
        }
        for place in [place].into_iter().chain(place.parent()) {
            self.folders.entry(place).or_default();
        }
        Told::Done
    }

    fn delete(&mut self, place: Place) -> Told {
        match self.vacate(place) {
            Some(_) => Told::Done,
            None if self.is_in_hierarchy(place) => Told::OnlyParent,
            None => Told::NoSuchFolder,
        }
    }

    fn rename(&mut self, from: Place, to: Place) -> Told {
        if !self.is_in_hierarchy(from) {
            return Told::NoSuchFolder;
        }
        if self.is_in_hierarchy(to) {
            return Told::FolderExists;
        }
        if from == Place::Inbox {
            let uids: Vec<_> = self.folders[&from].messages.keys().copied().collect();
            self.create(to);
            self.copy(from, &uids, to, true);
            return Told::Done;
        }
        let was_used =
            ([to].into_iter().chain(to.child())).any(|it| self.vacated.contains_key(&it));
        for (from, to) in [(from, to)].into_iter().chain(from.child().zip(to.child())) {
            if let Some(mut folder) = self.vacate(from) {
                folder.may_differ_from_id |= was_used;
                folder.may_have_risen |= was_used;
                self.folders.insert(to, folder);
            }
        }
        Told::Done
    }

    fn copy(&mut self, from: Place, uids: &[u32], to: Place, remove: bool) -> Told {
        if !self.folders.contains_key(&to) {
            return Told::NoSuchFolder;
        }
        let mut sources = self.folders[&from].messages.clone();
        sources.retain(|uid, _| uids.contains(uid));
        let mut copied = Vec::new();
        for (uid, message) in sources {
            copied.push((uid, self.folders.entry(to).or_default().add(message)));
            if remove {
                self.folders.entry(from).or_default().messages.remove(&uid);
            }
        }
        Told::Copied(copied)
    }
}

/// A folder may skip whole multiples of [`SKIPPED_UIDS`], and none here gives out that many.
fn without_skips<'a>(uids: impl IntoIterator<Item = &'a mut u32>) {
    uids.into_iter().for_each(|uid| *uid %= SKIPPED_UIDS);
}

impl Deed {
    pub fn close_gaps(&mut self) {
        match self {
            Self::Store { uids, .. } | Self::Copy { uids, .. } => without_skips(uids),
            Self::List { from, until } => without_skips(until.iter_mut().chain([from])),
            Self::Read { uid, .. } => without_skips([uid]),
            _ => {}
        }
    }
}

impl Told {
    pub fn close_gaps(&mut self) {
        match self {
            Self::Appended(uid) => without_skips([uid]),
            Self::Kept(uids) => without_skips(uids),
            Self::Copied(pairs) => without_skips(pairs.iter_mut().flat_map(|(a, b)| [a, b])),
            Self::Opened { uids, uid_next } => without_skips(uids.iter_mut().chain([uid_next])),
            Self::Listed(all) => without_skips(all.iter_mut().map(|(uid, ..)| uid)),
            _ => {}
        }
    }
}
