//! What one account would answer if it lived on one perfect machine.

use std::collections::BTreeMap;

use candor_mail::{FlagEdit, Flags, INBOX};

use super::mail::{Mail, Marks};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Place {
    Inbox,
    /// It has to be created first, so some calls are refused.
    Archive,
}

impl Place {
    pub const BOTH: [Self; 2] = [Self::Inbox, Self::Archive];

    pub fn name(self) -> String {
        match self {
            Self::Inbox => INBOX,
            Self::Archive => "Archive",
        }
        .to_owned()
    }
}

#[derive(Clone, Debug)]
pub(super) enum Deed {
    Create,
    Append {
        mail: Mail,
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
        !matches!(self, Self::Open | Self::List { .. } | Self::Read { .. })
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Told {
    Done,
    NoSuchFolder,
    FolderExists,
    Appended(u32),
    /// The sources that existed, each with its new UID.
    Copied(Vec<(u32, u32)>),
    Opened {
        uids: Vec<u32>,
        uid_next: u32,
    },
    Listed(Vec<(u32, Mail, Marks)>),
    Content(Option<Mail>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Folder {
    last_uid: u32,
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
pub(super) struct Mailbox(BTreeMap<Place, Folder>);

impl Mailbox {
    pub fn new() -> Self {
        Self([(Place::Inbox, Folder::default())].into())
    }

    pub fn apply(&mut self, place: Place, deed: &Deed) -> Told {
        let Some(folder) = self.0.get_mut(&place) else {
            if matches!(deed, Deed::Create) {
                self.0.insert(place, Folder::default());
                return Told::Done;
            }
            return Told::NoSuchFolder;
        };
        let messages = &mut folder.messages;
        match deed {
            Deed::Create => Told::FolderExists,
            &Deed::Append { mail, marks } => Told::Appended(folder.add((mail, marks))),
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

    fn copy(&mut self, from: Place, uids: &[u32], to: Place, remove: bool) -> Told {
        if !self.0.contains_key(&to) {
            return Told::NoSuchFolder;
        }
        let mut sources = self.0[&from].messages.clone();
        sources.retain(|uid, _| uids.contains(uid));
        let mut copied = Vec::new();
        for (uid, message) in sources {
            copied.push((uid, self.0.entry(to).or_default().add(message)));
            if remove {
                self.0.entry(from).or_default().messages.remove(&uid);
            }
        }
        Told::Copied(copied)
    }
}
