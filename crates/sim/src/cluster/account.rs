//! One account as its clients know it. Deeds become requests here, and answers become history,
//! once their bytes and UIDVALIDITY have been checked.

use std::collections::BTreeMap;

use candor_mail::{Address, Answer, Change, FolderId, InternalDate, Message, ModSeq, NewMessage};
use candor_mail::{Operation, PIECE_BYTES, Query, Refusal, Request, Uid, UidValidity, UploadId};

use super::history::Entry;
use super::mail::{HEAD_BYTES, Mail, Marks};
use super::mailbox::{Deed, Place, Told};

pub(super) const ACCOUNTS: usize = 64;
const PIECE: u64 = PIECE_BYTES as u64;
/// How much of each message a listing includes.
const LISTED_BYTES: u64 = 100;

pub(super) struct Account {
    address: Address,
    pub history: Vec<Entry>,
    /// Under way, or given up.
    pub open_changes: usize,
    /// The folders that have been opened, with the messages of their last listing.
    folders: BTreeMap<Place, (FolderId, BTreeMap<u32, Mail>)>,
    validities: BTreeMap<Place, UidValidity>,
}

pub(super) fn address(number: usize) -> Address {
    format!("user{number}@example.org")
        .parse()
        .expect("it is well formed")
}

pub(super) fn creation() -> Request {
    let account = candor_mail::Account {
        password_hash: "hash".into(),
        quota_bytes: None,
    };
    let accounts = (0..ACCOUNTS).map(|number| (address(number), account.clone()));
    Request {
        account: address(0),
        incarnation: None,
        operation: Operation::Change(Change::CreateAccounts(accounts.collect())),
        watch: None,
    }
}

impl Account {
    pub fn new(number: usize) -> Self {
        Self {
            address: address(number),
            history: Vec::new(),
            open_changes: 0,
            folders: BTreeMap::new(),
            validities: BTreeMap::new(),
        }
    }

    pub fn known(&self, place: Place) -> Option<&BTreeMap<u32, Mail>> {
        self.folders.get(&place).map(|(_, messages)| messages)
    }

    pub fn request(&self, place: Place, deed: &Deed, uploaded: u64) -> Request {
        let folder = || self.folders[&place].0;
        let operation = match *deed {
            Deed::Create => Operation::Change(Change::CreateFolder {
                name: place.name(),
                uses: candor_mail::Uses::NONE,
            }),
            Deed::Append { mail, marks } => Operation::Change(append(place, mail, marks, uploaded)),
            Deed::Store {
                ref uids,
                edit,
                marks,
            } => Operation::Change(Change::Store {
                folder: folder(),
                uids: uids.iter().collect(),
                edit,
                flags: marks.flags(),
                unchanged_since: None,
            }),
            Deed::Copy {
                ref uids,
                to,
                remove,
            } => Operation::Change(Change::Copy {
                folder: folder(),
                uids: uids.iter().collect(),
                to: to.name(),
                remove,
            }),
            Deed::Expunge => Operation::Change(Change::Expunge {
                folder: folder(),
                uids: None,
            }),
            Deed::Open => Operation::Query(Query::Open { name: place.name() }),
            Deed::List { from, .. } => {
                let mut uids = candor_mail::UidSet::new();
                uids.insert_range(from..1 << 16);
                Operation::Query(Query::Messages {
                    folder: folder(),
                    uids,
                    changed_since: ModSeq(0),
                    with_structure: true,
                    content_bytes: LISTED_BYTES,
                })
            }
            Deed::Read { uid, offset, .. } => Operation::Query(Query::Content {
                folder: folder(),
                uid: Uid(uid),
                offset,
                length: PIECE,
            }),
        };
        Request {
            account: self.address.clone(),
            incarnation: None,
            operation,
            watch: None,
        }
    }

    pub fn interpret(
        &mut self,
        place: Place,
        deed: &mut Deed,
        result: Result<Answer, Refusal>,
    ) -> Told {
        match (deed, result) {
            (_, Err(Refusal::NoSuchFolder)) => Told::NoSuchFolder,
            (_, Err(Refusal::FolderExists)) => Told::FolderExists,
            (_, Err(Refusal::NoSuchMessage)) => Told::Content(None),
            (_, Ok(Answer::Done)) => Told::Done,
            (_, Ok(Answer::Stored { conflicts, .. })) if conflicts.is_empty() => Told::Done,
            (_, Ok(Answer::Appended { uid_validity, uid })) => {
                self.check_validity(place, uid_validity);
                Told::Appended(uid.0)
            }
            (
                Deed::Copy { to, .. },
                Ok(Answer::Copied {
                    uid_validity,
                    source,
                    first,
                }),
            ) => {
                self.check_validity(*to, uid_validity);
                Told::Copied(source.iter().zip(first.0..).collect())
            }
            (_, Ok(Answer::Opened(opened))) => {
                let folder = opened.folder;
                self.check_validity(place, folder.uid_validity);
                let (id, _) = self
                    .folders
                    .entry(place)
                    .or_insert((folder.id, BTreeMap::new()));
                assert_eq!(*id, folder.id, "changed folder: {}", self.address);
                assert_eq!(opened.uids.len(), u64::from(folder.messages), "wrong count");
                Told::Opened {
                    uids: opened.uids.iter().collect(),
                    uid_next: folder.uid_next.0,
                }
            }
            (Deed::List { until, .. }, Ok(Answer::Messages { messages, next })) => {
                *until = next.map(|uid| uid.0);
                let listed: Vec<_> = messages.iter().map(recognise).collect();
                let known = listed.iter().map(|&(uid, mail, _)| (uid, mail)).collect();
                self.folders
                    .entry(place)
                    .and_modify(|folder| folder.1 = known);
                Told::Listed(listed)
            }
            (Deed::Read { uid, mail, offset }, Ok(Answer::Content(content))) => {
                let is_exact = content == mail.content(*offset, PIECE);
                assert!(
                    is_exact,
                    "wrong bytes: UID {uid} of {} was {mail:?}",
                    self.address
                );
                Told::Content(Some(*mail))
            }
            (deed, result) => panic!("wrong answer: {deed:?} got {result:?}"),
        }
    }

    fn check_validity(&mut self, place: Place, validity: UidValidity) {
        let first = *self.validities.entry(place).or_insert(validity);
        assert_eq!(first, validity, "changed folder: {}", self.address);
    }
}

/// The next call of an append. Its head goes as the prefix, as trace headers would.
fn append(place: Place, mail: Mail, marks: Marks, uploaded: u64) -> Change {
    let upload = UploadId(u128::from(mail.number).to_le_bytes());
    let piece = mail.content(HEAD_BYTES + uploaded, PIECE);
    if HEAD_BYTES + uploaded + PIECE < mail.bytes {
        return Change::Upload {
            upload,
            offset: uploaded,
            piece,
        };
    }
    let message = NewMessage {
        prefix: mail.content(0, HEAD_BYTES),
        uploaded: (uploaded > 0).then_some((upload, uploaded)),
        last_piece: piece,
        structure: mail.structure(),
        flags: marks.flags(),
        date: InternalDate {
            unix_seconds: mail.number as i64,
            zone_minutes: 0,
        },
    };
    Change::Append {
        folder: place.name(),
        message,
    }
}

fn recognise(message: &Message) -> (u32, Mail, Marks) {
    let mail = Mail::from_head(&message.content).filter(|mail| {
        (mail.bytes, mail.number as i64) == (message.bytes, message.date.unix_seconds)
            && mail.content(0, LISTED_BYTES) == message.content
            && mail.structure() == message.structure
    });
    let mail = mail.unwrap_or_else(|| panic!("wrong bytes: {message:?}"));
    (message.uid.0, mail, Marks::of(&message.flags))
}
