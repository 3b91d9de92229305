//! One account, as it is now, or as the archive or a set-aside copy has it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use candor_host::Host;
use candor_mail::{Address, Answer, Flags, Folder, FolderId, InternalDate, ListedName, Refusal};
use candor_mail::{HiddenId, Scripts, SendingId, Uid, UidSet};
use candor_mail::{MAX_DESCRIBED, ModSeq, Operation, PIECE_BYTES, Query, Request};
use candor_store::Epoch;

use super::archived::Archived;
use super::set_aside::OpenCopy;
use crate::OperationError;

const MAX_LISTING_ROUNDS: usize = 64;

pub(crate) enum Reader<'a> {
    Now(&'a Host, &'a Address),
    Then(&'a mut Archived, &'a Address),
    SetAside(&'a mut OpenCopy, &'a Address),
    #[cfg(test)]
    Local(&'a mut (dyn FnMut(Query) -> Result<Answer, candor_mail::Refusal> + Send)),
}

#[derive(Clone)]
pub(crate) struct Message {
    pub folder: FolderId,
    pub uid: Uid,
    /// If present, the message has no folder or UID.
    pub unfiled: Option<Unfiled>,
    /// It is read from before the long change that was under way.
    pub precedes_long_change: bool,
    /// Keywords can take kilobytes, so those of a message in a folder are left to [`Reader::flags`].
    pub flags: Option<Box<Flags>>,
    pub date: InternalDate,
    pub bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Unfiled {
    Outbox(SendingId),
    Hidden(HiddenId),
}

pub(crate) struct Inventory {
    /// With the subscriptions that have no folder.
    pub names: Vec<ListedName>,
    pub folders: Vec<Folder>,
    pub messages: Messages,
    /// Left out of `messages`, since the other side has the same there.
    pub shared: Places,
    /// A forcing or another account has given these out again, so their messages may only look the same.
    pub reused: Places,
}

/// UIDs by folder.
pub(crate) type Places = BTreeMap<u32, UidSet>;

/// By folder and UID.
type Messages = BTreeMap<(u32, Uid), Message>;

pub(crate) fn unexpected() -> OperationError {
    OperationError::Archive("a database gave an answer that makes no sense".to_owned())
}

pub(super) fn keeps_moving() -> OperationError {
    let why = "its mail keeps being moved or deleted, so nothing was put back. Run this again";
    OperationError::Archive(why.to_owned())
}

fn listing(folder: FolderId, uids: UidSet) -> Query {
    Query::Messages {
        folder,
        uids,
        changed_since: ModSeq(0),
        with_structure: false,
        content_bytes: 0,
    }
}

impl Reader<'_> {
    pub async fn ask(&mut self, query: Query) -> Result<Answer, OperationError> {
        // A folder that a migration had closed will never open there.
        let query = if self.is_frozen() {
            query.for_salvage()
        } else {
            query
        };
        let request = |address: &Address| Request {
            account: address.clone(),
            incarnation: None,
            operation: Operation::Query(query.clone()),
            watch: None,
        };
        match self {
            Self::Now(host, address) => Ok(host.accounts().call(request(address)).await?.answer),
            Self::SetAside(copy, address) => copy.query(&request(address), &query).await,
            Self::Then(then, address) => {
                let request = request(address);
                Ok(then
                    .read(|pages| pages.query(&request, &query))
                    .await?
                    .answer)
            }
            #[cfg(test)]
            Self::Local(answer) => Ok(answer(query)?),
        }
    }

    pub fn is_frozen(&self) -> bool {
        matches!(self, Self::Then(..) | Self::SetAside(..))
    }

    pub async fn inventory(&mut self, shared: Places) -> Result<Inventory, OperationError> {
        let mut inventory = self.list_all(shared.clone()).await?;
        if let Self::Then(then, address) = self
            && let Some((change, before)) = &mut then.amid
        {
            inventory.undo(
                change,
                Reader::Then(before, address).list_all(shared).await?,
            );
            for (folder, uids) in &then.unfinished_uids {
                (inventory.messages)
                    .retain(|_, it| it.folder != *folder || !uids.contains(&it.uid.0));
            }
        }
        Ok(inventory)
    }

    /// A message that is moved meanwhile is in neither folder's list. So each further round lists the
    /// UIDs that have been given out since, until one finds them all.
    async fn list_all(&mut self, shared: Places) -> Result<Inventory, OperationError> {
        let (mut messages, mut listed_until) = (BTreeMap::new(), BTreeMap::new());
        for _ in 0..MAX_LISTING_ROUNDS {
            let (names, folders) = self.folders().await?;
            let named = names.iter().filter(|it| it.is_folder).count();
            let mut has_all = !listed_until.is_empty() && folders.len() == named;
            let mut new = BTreeMap::new();
            for folder in &folders {
                let from = (listed_until.insert(folder.id.0, folder.uid_next)).unwrap_or(Uid(1));
                let (mut uids, before) = (UidSet::new(), new.len());
                uids.insert_range(from.0..folder.uid_next.0);
                if let Some(shared) = shared.get(&folder.id.0) {
                    uids -= shared;
                }
                let given_out = uids.len();
                self.list(folder.id, uids, &mut new).await?;
                has_all &= (new.len() - before) as u64 == given_out;
            }
            has_all &= self.forget_moved(&mut messages, &new, &folders).await?;
            messages.append(&mut new);
            if has_all || self.is_frozen() {
                return Ok(Inventory {
                    names,
                    folders,
                    messages,
                    shared,
                    reused: Places::new(),
                });
            }
        }
        Err(keeps_moving())
    }

    pub async fn folders(&mut self) -> Result<(Vec<ListedName>, Vec<Folder>), OperationError> {
        let query = Query::Names {
            with_subscriptions: true,
            even_if_many: true,
        };
        let Answer::Names(names) = self.ask(query).await? else {
            return Err(unexpected());
        };
        let named = Vec::from_iter(names.iter().filter(|listed| listed.is_folder));
        let mut folders = Vec::new();
        for some in named.chunks(MAX_DESCRIBED) {
            let names = some.iter().map(|listed| listed.name.clone()).collect();
            let query = match self.is_frozen() {
                true => Query::Origins { names },
                false => Query::Folders { names },
            };
            match self.ask(query).await? {
                Answer::Folders(described) => folders.extend(described),
                Answer::Origins(described) => {
                    folders.extend(described.into_iter().map(|it| it.folder))
                }
                _ => return Err(unexpected()),
            }
        }
        Ok((names, folders))
    }

    /// Drops the places from which `new` messages may have come, if those are empty now.
    /// Returns false if any was: its message may have gone to a UID that is not listed yet.
    async fn forget_moved(
        &mut self,
        all: &mut Messages,
        new: &Messages,
        folders: &[Folder],
    ) -> Result<bool, OperationError> {
        let outlines = BTreeSet::from_iter(new.values().map(|it| (it.date, it.bytes)));
        let is_alike = |it: &Message| outlines.contains(&(it.date, it.bytes));
        let mut doubted = BTreeMap::<_, UidSet>::new();
        for (&(folder, uid), it) in all.iter() {
            if is_alike(it) {
                doubted.entry(folder).or_default().insert(uid.0);
            }
        }
        let mut stayed = BTreeMap::new();
        for folder in folders {
            let uids = doubted.get(&folder.id.0).cloned().unwrap_or_default();
            self.list(folder.id, uids, &mut stayed).await?;
        }
        let before = all.len();
        all.retain(|place, it| !is_alike(it) || stayed.contains_key(place));
        Ok(all.len() == before)
    }

    async fn list(
        &mut self,
        folder: FolderId,
        mut uids: UidSet,
        all: &mut Messages,
    ) -> Result<(), OperationError> {
        while !uids.is_empty() {
            let some = self.list_some(folder, &mut uids).await?;
            all.extend(some.into_iter().map(|it| ((folder.0, it.uid), it)));
        }
        Ok(())
    }

    /// The first few of `uids` that exist. It takes those that it has looked at out of the set.
    pub async fn list_some(
        &mut self,
        folder: FolderId,
        uids: &mut UidSet,
    ) -> Result<Vec<Message>, OperationError> {
        let Answer::Messages { messages, next } = self.ask(listing(folder, uids.clone())).await?
        else {
            return Err(unexpected());
        };
        uids.remove_range(..next.map_or(u32::MAX, |next| next.0));
        let outline = |found: candor_mail::Message| Message {
            folder,
            uid: found.uid,
            unfiled: None,
            precedes_long_change: false,
            flags: None,
            date: found.date,
            bytes: found.bytes,
        };
        Ok(messages.into_iter().map(outline).collect())
    }

    pub async fn flags(&mut self, message: &Message) -> Result<Flags, OperationError> {
        if let Some(flags) = &message.flags {
            return Ok(Flags::clone(flags));
        }
        let query = listing(message.folder, UidSet::from_iter([message.uid.0]));
        match self.ask_about(message, query).await? {
            Answer::Messages { mut messages, .. } => {
                Ok(messages.pop().ok_or_else(unexpected)?.flags)
            }
            _ => Err(unexpected()),
        }
    }

    async fn ask_about(
        &mut self,
        message: &Message,
        query: Query,
    ) -> Result<Answer, OperationError> {
        match self {
            Self::Then(
                Archived {
                    amid: Some((_, before)),
                    ..
                },
                address,
            ) if message.precedes_long_change => Reader::Then(before, address).ask(query).await,
            _ => self.ask(query).await,
        }
    }

    /// An account that has moved is not in its database's timeline.
    pub async fn timeline(&mut self) -> Result<Epoch, OperationError> {
        match self.ask(Query::Account).await? {
            Answer::Account(_, incarnation) => Ok(incarnation.timeline()),
            _ => Err(unexpected()),
        }
    }

    pub async fn has_kept_uidls(&mut self) -> Result<bool, OperationError> {
        Ok(self.ask(Query::Uidls { part: 0 }).await? != Answer::Uidls(Bytes::new()))
    }

    /// The id of the folder that an earlier restore has made for each of that timeline's.
    pub async fn stand_ins(
        &mut self,
        timeline: Epoch,
    ) -> Result<BTreeMap<u32, FolderId>, OperationError> {
        match self.ask(Query::StandIns { timeline }).await? {
            Answer::StandIns(all) => Ok(all.into_iter().map(|(gone, it)| (gone.0, it)).collect()),
            _ => Err(unexpected()),
        }
    }

    pub async fn scripts(&mut self) -> Result<Scripts, OperationError> {
        match self.ask(Query::Scripts).await? {
            Answer::Scripts(scripts) => Ok(scripts),
            _ => Err(unexpected()),
        }
    }

    pub async fn script(&mut self, name: &str) -> Result<Bytes, OperationError> {
        match self.ask(Query::Script { name: name.into() }).await? {
            Answer::Script(Ok(source)) => Ok(source),
            _ => Err(unexpected()),
        }
    }

    /// Some bytes from `offset` on, which lies within the message.
    pub async fn piece(
        &mut self,
        message: &Message,
        offset: u64,
    ) -> Result<Vec<u8>, OperationError> {
        let query = match message.unfiled {
            Some(Unfiled::Outbox(id)) => Query::OutboxContent { id, offset },
            Some(Unfiled::Hidden(id)) => Query::HiddenContent { id, offset },
            None => Query::Content {
                folder: message.folder,
                uid: message.uid,
                offset,
                length: PIECE_BYTES as u64,
            },
        };
        let mut answer = self.ask_about(message, query).await?;
        if let Self::Then(
            Archived {
                cold: Some(cold), ..
            },
            address,
        ) = self
        {
            answer = cold.complete(address, answer).await?;
        }
        let Answer::Content(packed) = answer else {
            return Err(unexpected());
        };
        let piece = packed.unpack_from(offset).ok();
        piece.filter(|it| !it.is_empty()).ok_or_else(unexpected)
    }

    pub async fn digest(&mut self, message: &Message) -> Result<[u8; 32], OperationError> {
        let mut hasher = blake3::Hasher::new();
        while hasher.count() < message.bytes {
            hasher.update(&self.piece(message, hasher.count()).await?);
        }
        Ok(hasher.finalize().into())
    }

    /// `None` for cold mail that no holder has. It equals no other message, and must keep none out.
    pub async fn digest_unless_lost(
        &mut self,
        message: &Message,
    ) -> Result<Option<[u8; 32]>, OperationError> {
        match self.digest(message).await {
            Err(OperationError::Refused(Refusal::ObjectLost)) => Ok(None),
            digest => digest.map(Some),
        }
    }
}
