//! One account, as it is now or as the archive has it.

use std::collections::BTreeMap;

use axum::body::Bytes;
use candor_archive::Snapshot;
use candor_host::Host;
use candor_mail::{Address, Answer, Flags, Folder, FolderId, InternalDate, ListedName};
use candor_mail::{MAX_DESCRIBED, ModSeq, Offline, Operation, PIECE_BYTES, Query, Request};
use candor_mail::{Uid, UidSet, Unanswered};

use crate::admin::ApiError;

pub(super) enum Reader<'a> {
    Now(&'a Host, &'a Address),
    Then(Box<(Snapshot, Offline)>, &'a Address),
}

#[derive(Clone)]
pub(super) struct Message {
    pub folder: FolderId,
    pub uid: Uid,
    pub flags: Flags,
    pub date: InternalDate,
    pub bytes: u64,
}

pub(super) struct Inventory {
    pub names: Vec<ListedName>,
    pub folders: Vec<Folder>,
    pub messages: BTreeMap<(u32, Uid), Message>,
}

pub(super) fn unexpected() -> ApiError {
    ApiError::Archive("a database gave an answer that makes no sense".to_owned())
}

impl Reader<'_> {
    pub async fn ask(&mut self, query: Query) -> Result<Answer, ApiError> {
        let (Self::Now(_, address) | Self::Then(_, address)) = self;
        let request = Request {
            account: (*address).clone(),
            incarnation: None,
            operation: Operation::Query(query.clone()),
            watch: None,
        };
        let (snapshot, pages) = match self {
            Self::Now(host, _) => return Ok(host.call(request).await?.answer),
            Self::Then(then, _) => &mut **then,
        };
        loop {
            match pages.query(&request, &query) {
                Ok(reply) => return Ok(reply.answer),
                Err(Unanswered::Needs(wanted)) => pages.load(snapshot.read(&wanted).await?),
                Err(Unanswered::Refused(refusal)) => return Err(refusal.into()),
                Err(Unanswered::Broken(problem)) => return Err(ApiError::Archive(problem)),
            }
        }
    }

    pub async fn inventory(&mut self) -> Result<Inventory, ApiError> {
        let query = Query::Names {
            with_subscriptions: true,
            even_if_many: true,
        };
        let Answer::Names(mut names) = self.ask(query).await? else {
            return Err(unexpected());
        };
        names.retain(|listed| listed.is_folder);
        let (mut folders, mut messages) = (Vec::new(), BTreeMap::new());
        for some in names.chunks(MAX_DESCRIBED) {
            let names = some.iter().map(|listed| listed.name.clone()).collect();
            match self.ask(Query::Folders { names }).await? {
                Answer::Folders(described) => folders.extend(described),
                _ => return Err(unexpected()),
            }
        }
        for folder in &folders {
            self.list(folder, &mut messages).await?;
        }
        Ok(Inventory {
            names,
            folders,
            messages,
        })
    }

    async fn list(
        &mut self,
        folder: &Folder,
        all: &mut BTreeMap<(u32, Uid), Message>,
    ) -> Result<(), ApiError> {
        let mut from = Some(Uid(1));
        while let Some(first) = from {
            let mut uids = UidSet::new();
            uids.insert_range(first.0..folder.uid_next.0);
            let query = Query::Messages {
                folder: folder.id,
                uids,
                changed_since: ModSeq(0),
                with_structure: false,
                content_bytes: 0,
            };
            let Answer::Messages { messages, next } = self.ask(query).await? else {
                return Err(unexpected());
            };
            for found in messages {
                let message = Message {
                    folder: folder.id,
                    uid: found.uid,
                    flags: found.flags,
                    date: found.date,
                    bytes: found.bytes,
                };
                all.insert((folder.id.0, found.uid), message);
            }
            from = next;
        }
        Ok(())
    }

    pub async fn scripts(&mut self) -> Result<Vec<String>, ApiError> {
        match self.ask(Query::Scripts).await? {
            Answer::Scripts(scripts) => Ok(scripts.names),
            _ => Err(unexpected()),
        }
    }

    pub async fn script(&mut self, name: &str) -> Result<Bytes, ApiError> {
        match self.ask(Query::Script { name: name.into() }).await? {
            Answer::Script(Ok(source)) => Ok(source),
            _ => Err(unexpected()),
        }
    }

    /// Some bytes from `offset` on, which lies within the message.
    pub async fn piece(&mut self, message: &Message, offset: u64) -> Result<Vec<u8>, ApiError> {
        let query = Query::Content {
            folder: message.folder,
            uid: message.uid,
            offset,
            length: PIECE_BYTES as u64,
        };
        let Answer::Content(packed) = self.ask(query).await? else {
            return Err(unexpected());
        };
        let piece = packed.unpack_from(offset).ok();
        piece.filter(|it| !it.is_empty()).ok_or_else(unexpected)
    }

    pub async fn digest(&mut self, message: &Message) -> Result<[u8; 32], ApiError> {
        let mut hasher = blake3::Hasher::new();
        while hasher.count() < message.bytes {
            hasher.update(&self.piece(message, hasher.count()).await?);
        }
        Ok(hasher.finalize().into())
    }
}
