//! One account as its clients know it. Deeds become requests here, and answers become history,
//! once their bytes have been checked.

use std::collections::BTreeMap;

use candor_mail::Uses;
use candor_mail::uid_validity_lift;
use candor_mail::{Address, Answer, Change, FolderId, InternalDate, Message, ModSeq, NewMessage};
use candor_mail::{BatchMessage, Incarnation, NewBatch, Opened, Packed, UidValidity};
use candor_mail::{Operation, PIECE_BYTES, Query, Refusal, Request, Uid, UploadId};

use super::history::Entry;
use super::mail::{HEAD_BYTES, Mail, Marks};
use super::mailbox::{Deed, Numbers, Told};
use super::place::Place;
use super::timelines::Validities;

pub(super) const ACCOUNTS: usize = 64;
const PIECE: u64 = PIECE_BYTES as u64;
/// How much of each message a listing includes.
const LISTED_BYTES: u64 = 100;

pub(super) struct Account {
    address: Address,
    pub history: Vec<Entry>,
    /// Under way, or given up.
    pub open_changes: usize,
    pub validities: Validities,
    /// The folders that have been opened, with the messages of their last listing.
    folders: BTreeMap<Place, (FolderId, BTreeMap<u32, Mail>)>,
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

/// The accounts are created together, so one login does for all.
pub(super) fn login() -> Request {
    Request {
        operation: Operation::Query(Query::Account),
        ..creation()
    }
}

impl Account {
    pub fn new(number: usize) -> Self {
        Self {
            address: address(number),
            history: Vec::new(),
            open_changes: 0,
            validities: Validities::default(),
            folders: BTreeMap::new(),
        }
    }

    pub fn forget_folders(&mut self) {
        self.folders.clear();
    }

    pub fn known(&self, place: Place) -> Option<&BTreeMap<u32, Mail>> {
        self.folders.get(&place).map(|(_, messages)| messages)
    }

    pub fn selected(&self, place: Place) -> FolderId {
        self.folders[&place].0
    }

    pub fn request(&self, place: Place, deed: &Deed, uploaded: u64) -> Request {
        let folder = || self.selected(place);
        let operation = match *deed {
            Deed::Create => Operation::Change(Change::CreateFolder {
                name: place.name(),
                uses: Uses::NONE,
            }),
            Deed::Delete => Operation::Change(Change::DeleteFolder { name: place.name() }),
            Deed::Rename { to } => Operation::Change(Change::RenameFolder {
                from: place.name(),
                to: to.name(),
            }),
            Deed::Names => Operation::Query(Query::Names {
                with_subscriptions: false,
                even_if_many: false,
            }),
            Deed::Append { mail, marks } => Operation::Change(append(place, mail, marks, uploaded)),
            Deed::AppendBatch { ref mails, marks } => Operation::Change(batch(place, mails, marks)),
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
            Deed::Retain(step) => Operation::Change(step.change(place)),
            Deed::Kept => Operation::Query(Query::Hidden { after: None }),
            Deed::Open => Operation::Query(match self.history.len() % 2 {
                0 => Query::Select { name: place.name() },
                _ => Query::Open { name: place.name() },
            }),
            Deed::List { from, .. } => {
                let mut uids = candor_mail::UidSet::new();
                // No run has as many epochs, and so skips.
                uids.insert_range(from..256 * candor_mail::SKIPPED_UIDS);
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
        selected: Option<FolderId>,
        deed: &mut Deed,
        result: Result<Answer, Refusal>,
    ) -> Told {
        match (deed, result) {
            (Deed::Open, Err(Refusal::NoSuchFolder)) => {
                self.folders.remove(&place);
                Told::NoSuchFolder
            }
            (_, Err(Refusal::NoSuchFolder)) => Told::NoSuchFolder,
            (_, Err(Refusal::OnlyParent)) => Told::OnlyParent,
            (_, Err(Refusal::FolderExists)) => Told::FolderExists,
            (_, Err(Refusal::NoSuchMessage)) => Told::Content(None),
            (_, Ok(Answer::Done | Answer::Expunged(_) | Answer::FolderDeleted(_))) => Told::Done,
            (Deed::Create, Ok(Answer::FolderCreated(..))) => Told::Done,
            (_, Ok(Answer::Hidden(kept))) => {
                Told::Kept(kept.iter().map(|it| it.id.uid().0).collect())
            }
            (_, Ok(Answer::Names(names))) => {
                Told::Names(names.iter().map(|it| Place::named(&it.name)).collect())
            }
            (_, Ok(Answer::Stored { conflicts, .. })) if conflicts.is_empty() => Told::Done,
            (_, Ok(Answer::Appended { uid, .. })) => Told::Appended(uid.0),
            (Deed::Copy { .. }, Ok(Answer::Copied { source, first, .. })) => {
                Told::Copied(source.iter().zip(first.0..).collect())
            }
            (_, Ok(Answer::Opened(opened))) => {
                let folder = opened.folder;
                if self.folders.get(&place).is_none_or(|it| it.0 != folder.id) {
                    self.folders.insert(place, (folder.id, BTreeMap::new()));
                }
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
                if let Some(folder) = self.folders.get_mut(&place)
                    && Some(folder.0) == selected
                {
                    folder.1 = known;
                }
                Told::Listed(listed)
            }
            (Deed::Read { uid, mail, offset }, Ok(Answer::Content(content))) => {
                let is_exact = mail.is_in(&content, *offset, PIECE);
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
}

/// The numbers in an answer, and whose they are. The judge knows a UIDVALIDITY as it would be in the
/// timeline in which the account was made. `Validities` checks that those of timelines differ.
pub(super) fn validity(
    login: Option<Incarnation>,
    place: Place,
    deed: &Deed,
    answer: &Answer,
) -> Option<Numbers> {
    let (place, id, validity) = match (deed, answer) {
        (_, Answer::Appended { uid_validity, .. }) => (place, None, *uid_validity),
        (Deed::Copy { to, .. }, Answer::Copied { uid_validity, .. }) => (*to, None, *uid_validity),
        (_, Answer::Opened(Opened { folder, .. })) => (place, Some(folder.id), folder.uid_validity),
        _ => return None,
    };
    let shift = login.map_or(0, |it| {
        uid_validity_lift(it.timeline()).wrapping_sub(uid_validity_lift(it.created_in()))
    });
    let validity = Some(UidValidity(validity.0.wrapping_sub(shift)));
    Some(Numbers {
        place,
        id,
        validity,
    })
}

/// The next call of an append. Its head goes as the prefix, as trace headers would.
fn append(place: Place, mail: Mail, marks: Marks, uploaded: u64) -> Change {
    let upload = UploadId(u128::from(mail.number).to_le_bytes());
    let Packed { blocks, bytes, .. } = mail.packed_from(HEAD_BYTES);
    let mut rest = bytes.slice(uploaded as usize..);
    let piece = rest.split_to(rest.len().min(PIECE_BYTES));
    if !rest.is_empty() {
        return Change::Upload {
            upload,
            offset: uploaded,
            piece,
            mail_bytes: 0,
        };
    }
    let message = NewMessage {
        prefix: mail.content(0, HEAD_BYTES),
        uploaded: (uploaded > 0).then_some((upload, uploaded)),
        last_piece: piece,
        blocks,
        structure: mail.structure(),
        flags: marks.flags(),
        date: date_of(mail),
    };
    Change::Append {
        folder: place.name(),
        message,
    }
}

/// Of messages that fit in one piece together.
fn batch(place: Place, mails: &[Mail], marks: Marks) -> Change {
    let packed = Vec::from_iter(mails.iter().map(|&mail| (mail, mail.packed_from(0))));
    let describe = |(mail, packed): &(Mail, Packed)| BatchMessage {
        uploaded: None,
        structure_bytes: mail.structure().len() as u32,
        last_piece_bytes: packed.bytes.len() as u32,
        blocks: packed.blocks.clone(),
        flags: marks.flags(),
        date: date_of(*mail),
    };
    let spooled =
        (packed.iter()).flat_map(|(mail, packed)| [packed.bytes.clone(), mail.structure()]);
    let batch = NewBatch {
        messages: packed.iter().map(describe).collect(),
        spool: (UploadId(u128::from(mails[0].number).to_le_bytes()), 0),
        end_of_spool: Vec::from_iter(spooled).concat().into(),
    };
    let folder = place.name();
    Change::AppendBatch { folder, batch }
}

fn date_of(mail: Mail) -> InternalDate {
    InternalDate {
        unix_seconds: i64::from(mail.number as u32),
        zone_minutes: 0,
    }
}

fn recognise(message: &Message) -> (u32, Mail, Marks) {
    let mail = Mail::from_head(&message.content.bytes).filter(|mail| {
        (mail.bytes, i64::from(mail.number as u32)) == (message.bytes, message.date.unix_seconds)
            && Packed::plain(mail.content(0, LISTED_BYTES)) == message.content
            && mail.structure() == message.structure
    });
    let mail = mail.unwrap_or_else(|| panic!("wrong bytes: {message:?}"));
    (message.uid.0, mail, Marks::of(&message.flags))
}
