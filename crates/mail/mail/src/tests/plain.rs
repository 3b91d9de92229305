//! What one account must hold, in the plainest form.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::*;

#[derive(Clone)]
pub struct PlainFolder {
    pub id: FolderId,
    pub validity: UidValidity,
    pub uid_next: u32,
    pub modseq: u64,
    pub first_recent: Uid,
    /// Every UID that has gone, with the MODSEQ at which it went.
    pub expunges: Vec<(u32, u64)>,
    /// With their whole content.
    pub messages: BTreeMap<u32, Message>,
}

#[derive(Clone, Default)]
pub struct PlainAccount {
    pub quota: Option<u64>,
    pub folders: BTreeMap<String, PlainFolder>,
    pub last_folder: u32,
    pub subscriptions: BTreeSet<String>,
    /// Of the folder that last gave up each name.
    pub last_validities: BTreeMap<String, u32>,
    pub retention: super::comparison::retention::PlainRetention,
}

impl PlainFolder {
    pub fn new(id: FolderId) -> Self {
        Self {
            id,
            validity: UidValidity(id.0),
            uid_next: 1,
            modseq: 1,
            first_recent: Uid(1),
            expunges: Vec::new(),
            messages: BTreeMap::new(),
        }
    }

    pub fn uids(&self, keep: impl Fn(&Message) -> bool) -> UidSet {
        let kept = self.messages.values().filter(|it| keep(it));
        kept.map(|it| it.uid.0).collect()
    }

    pub fn bytes(&self) -> u64 {
        self.messages.values().map(|it| it.bytes).sum()
    }

    fn add(&mut self, mut message: Message) {
        (message.uid, message.modseq) = (Uid(self.uid_next), ModSeq(self.modseq));
        self.messages.insert(self.uid_next, message);
        self.uid_next += 1;
    }

    pub fn remove(&mut self, uids: &UidSet) {
        self.modseq += u64::from(!uids.is_empty());
        (self.expunges).extend(uids.iter().map(|uid| (uid, self.modseq)));
        self.messages.retain(|&uid, _| !uids.contains(uid));
    }
}

impl PlainAccount {
    pub fn bytes(&self) -> u64 {
        self.folders.values().map(PlainFolder::bytes).sum()
    }

    pub fn by_id(&mut self, id: FolderId) -> &mut PlainFolder {
        self.folders.values_mut().find(|it| it.id == id).unwrap()
    }

    fn admit(&mut self, name: &str, bytes: Option<u64>) -> Result<&mut PlainFolder, Refusal> {
        let is_over = (bytes.zip(self.quota)).is_some_and(|(it, quota)| self.bytes() + it > quota);
        let folder = self.folders.get_mut(name).ok_or(Refusal::NoSuchFolder)?;
        (!is_over).then_some(folder).ok_or(Refusal::OverQuota)
    }

    /// `uploaded` is what an append's upload holds.
    pub fn apply(&mut self, change: &Change, uploaded: &[u8]) -> Result<Answer, Refusal> {
        match change {
            Change::Deliver(delivery) => return Ok(Answer::Delivered(self.deliver(delivery))),
            Change::SetQuota { bytes } => self.quota = *bytes,
            Change::Append { folder, message } => {
                let content =
                    Bytes::from([&message.prefix, uploaded, &message.last_piece].concat());
                let bytes = content.len() as u64;
                let folder = self.admit(folder, Some(bytes))?;
                let (uid_validity, uid) = (folder.validity, Uid(folder.uid_next));
                folder.modseq += 1;
                folder.add(Message {
                    uid,
                    modseq: ModSeq(0),
                    flags: message.flags.clone(),
                    date: message.date,
                    bytes,
                    structure: message.structure.clone(),
                    content: Packed::plain(content),
                });
                return Ok(Answer::Appended { uid_validity, uid });
            }
            Change::AppendBatch { folder, batch } => {
                let bytes = batch.messages.iter().map(BatchMessage::bytes).sum();
                let folder = self.admit(folder, Some(bytes))?;
                let (uid_validity, uid) = (folder.validity, Uid(folder.uid_next));
                let mut spool = Bytes::from([uploaded, &batch.end_of_spool].concat());
                folder.modseq += 1;
                for message in &batch.messages {
                    folder.add(Message {
                        uid,
                        modseq: ModSeq(0),
                        flags: message.flags.clone(),
                        date: message.date,
                        bytes: message.bytes(),
                        content: Packed::plain(spool.split_to(message.last_piece_bytes as usize)),
                        structure: spool.split_to(message.structure_bytes as usize),
                    });
                }
                return Ok(Answer::Appended { uid_validity, uid });
            }
            Change::Store {
                folder,
                uids,
                edit,
                flags,
                unchanged_since,
            } => {
                let folder = self.by_id(*folder);
                let (modseq, mut conflicts) = (folder.modseq + 1, UidSet::new());
                for message in (folder.messages.values_mut()).filter(|it| uids.contains(it.uid.0)) {
                    let new = edited(&message.flags, *edit, flags);
                    if unchanged_since.is_some_and(|since| message.modseq > since) {
                        conflicts.insert(message.uid.0);
                    } else if new != message.flags {
                        (message.flags, message.modseq) = (new, ModSeq(modseq));
                        folder.modseq = modseq;
                    }
                }
                let modseq = (folder.modseq == modseq).then_some(ModSeq(modseq));
                return Ok(Answer::Stored { modseq, conflicts });
            }
            Change::Copy {
                folder,
                uids,
                to,
                remove,
            } => {
                let mut copies = self.by_id(*folder).messages.clone();
                copies.retain(|&uid, _| uids.contains(uid));
                let source: UidSet = copies.keys().collect();
                let is_growth = !remove && !copies.is_empty();
                let bytes = is_growth.then(|| copies.values().map(|it| it.bytes).sum());
                let target = self.admit(to, bytes)?.id;
                if *remove {
                    self.by_id(*folder).remove(&source);
                }
                let is_counted = *remove && target == *folder;
                let target = self.by_id(target);
                target.modseq += u64::from(!source.is_empty() && !is_counted);
                let (uid_validity, first) = (target.validity, Uid(target.uid_next));
                copies.into_values().for_each(|copy| target.add(copy));
                return Ok(Answer::Copied {
                    uid_validity,
                    source,
                    first,
                });
            }
            Change::Expunge { folder, uids } => {
                let folder = self.by_id(*folder);
                let is_named = |uid: Uid| uids.as_ref().is_none_or(|uids| uids.contains(uid.0));
                let gone = folder.uids(|it| it.flags.has(Flags::DELETED) && is_named(it.uid));
                let id = folder.id;
                let name = self
                    .folders
                    .iter()
                    .find(|it| it.1.id == id)
                    .unwrap()
                    .0
                    .clone();
                self.keep(&name, &gone);
                self.by_id(id).remove(&gone);
                return Ok(Answer::Expunged(gone));
            }
            Change::Retention(change) => return Ok(self.apply_retention(change)),
            other => return self.apply_reshaping(other),
        }
        Ok(Answer::Done)
    }
}

fn edited(old: &Flags, edit: FlagEdit, given: &Flags) -> Flags {
    let stays = |had: bool, is_given: bool| match edit {
        FlagEdit::Add => had || is_given,
        FlagEdit::Remove => had && !is_given,
        FlagEdit::Replace => is_given,
    };
    let has =
        |flags: &Flags, word: &str| (flags.keywords.iter()).any(|it| it.eq_ignore_ascii_case(word));
    let new = given.keywords.iter().filter(|word| !has(old, word));
    let words = old.keywords.iter().chain(new);
    let bits = (0..5).map(|bit| 1 << bit);
    Flags {
        system: bits
            .filter(|&bit| stays(old.has(bit), given.has(bit)))
            .sum(),
        keywords: (words
            .filter(|word| stays(has(old, word), has(given, word)))
            .cloned())
        .collect(),
    }
}
