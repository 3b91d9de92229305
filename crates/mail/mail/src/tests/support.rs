//! Short ways to ask a lone store.

use std::ops::RangeInclusive;

use bytes::Bytes;
use candor_store::{OpenMode, PageCache, Store};
use candor_tree::{Progress, Tree, space};

use crate::account::mailbox::Mailbox;
use crate::request;
use crate::schema::{FolderState, keys, records};
pub(crate) use crate::testing::lone::Lone;
use crate::*;

pub const ANN: &str = "ann@example.org";
pub const BOB: &str = "bob@example.org";
pub const UPLOAD: UploadId = UploadId([7; 16]);
pub const CACHE_BYTES: usize = 256 << 20;
pub const EVERY: RangeInclusive<u32> = 1..=u32::MAX;

pub const ALL_NAMES: Query = Query::Names {
    with_subscriptions: true,
    even_if_many: true,
};

pub fn address(text: &str) -> Address {
    text.parse().unwrap()
}

pub fn set(range: RangeInclusive<u32>) -> UidSet {
    let mut uids = UidSet::new();
    uids.insert_range(range);
    uids
}

pub fn flags(system: u8, keywords: &[&str]) -> Flags {
    let keywords = keywords.iter().map(|&it| it.to_owned()).collect();
    Flags { system, keywords }
}

/// Bytes with no period that divides a page or a chunk.
pub fn text(seed: u8, bytes: usize) -> Bytes {
    let byte = |at: usize| (at % 251) as u8 ^ (at / 251) as u8 ^ seed;
    (0..bytes).map(byte).collect()
}

pub fn message(bytes: usize) -> NewMessage {
    NewMessage {
        prefix: Bytes::new(),
        uploaded: None,
        last_piece: text(0, bytes),
        blocks: Vec::new(),
        structure: Bytes::new(),
        flags: Flags::default(),
        date: InternalDate {
            unix_seconds: 1_600_000_000,
            zone_minutes: -90,
        },
    }
}

pub fn create_accounts(names: impl IntoIterator<Item = impl AsRef<str>>) -> Change {
    let account = Account {
        password_hash: "h".repeat(97),
        quota_bytes: None,
    };
    let new = |name: &str| (address(name), account.clone());
    Change::CreateAccounts(names.into_iter().map(|it| new(it.as_ref())).collect())
}

pub fn create_folder(name: &str) -> Change {
    let (name, uses) = (name.into(), Uses::NONE);
    Change::CreateFolder { name, uses }
}

pub fn delete_folder(name: &str) -> Change {
    Change::DeleteFolder { name: name.into() }
}

pub fn rename(from: &str, to: &str) -> Change {
    let (from, to) = (from.into(), to.into());
    Change::RenameFolder { from, to }
}

pub fn append(message: NewMessage) -> Change {
    let folder = INBOX.into();
    Change::Append { folder, message }
}

pub fn upload(index: u8) -> Change {
    Change::Upload {
        upload: UPLOAD,
        offset: u64::from(index) * PIECE_BYTES as u64,
        piece: text(index, PIECE_BYTES),
        mail_bytes: (u64::from(index) + 1) * PIECE_BYTES as u64,
    }
}

pub fn append_uploaded(pieces: u64) -> Change {
    let uploaded = Some((UPLOAD, pieces * PIECE_BYTES as u64));
    append(NewMessage {
        uploaded,
        ..message(10)
    })
}

pub fn store(folder: FolderId, uids: UidSet, edit: FlagEdit, flags: Flags) -> Change {
    Change::Store {
        folder,
        uids,
        edit,
        flags,
        unchanged_since: None,
    }
}

pub fn add(folder: FolderId, uids: UidSet, system: u8) -> Change {
    store(folder, uids, FlagEdit::Add, flags(system, &[]))
}

pub fn copy(folder: FolderId, uids: UidSet, to: &str, remove: bool) -> Change {
    Change::Copy {
        folder,
        uids,
        to: to.into(),
        remove,
    }
}

pub fn list(folder: FolderId, uids: UidSet, since: ModSeq, content_bytes: u64) -> Query {
    Query::Messages {
        folder,
        uids,
        changed_since: since,
        with_structure: true,
        content_bytes,
    }
}

pub fn is_over_limit<T>(result: Result<T, Refusal>) -> bool {
    matches!(result, Err(Refusal::OverLimit(_)))
}

impl Lone {
    /// With accounts for Ann and Bob. Also returns the id that both their INBOXes have.
    pub fn with_accounts(cache_bytes: usize) -> (Self, FolderId) {
        let mut lone = Self::new(cache_bytes);
        lone.must(ANN, create_accounts([ANN, BOB]));
        let inbox = lone.open(ANN, INBOX).folder.id;
        (lone, inbox)
    }

    /// As if an early release had written it.
    pub fn age(&mut self) {
        self.write(crate::testing::aging::age_database).unwrap();
    }

    pub fn new_call(&mut self, who: &str, operation: Operation) -> Call {
        let request = Request {
            account: address(who),
            incarnation: None,
            operation,
            watch: None,
        };
        let id = self.next_id();
        Call { id, request }
    }

    /// It names the account that is there, and so does not wait for the accounts to be confirmed.
    pub fn pinned_call(&mut self, who: &str, change: Change) -> Call {
        let Ok(Answer::Account(_, incarnation)) = self.ask(who, Query::Account) else {
            panic!("{who} has no account");
        };
        let mut call = self.new_call(who, Operation::Change(change));
        call.request.incarnation = Some(incarnation);
        call
    }

    pub fn ask(&mut self, who: &str, query: Query) -> Result<Answer, Refusal> {
        let call = self.new_call(who, Operation::Query(query));
        self.call(&call).map(|reply| reply.answer)
    }

    pub fn change(&mut self, who: &str, change: Change) -> Result<Answer, Refusal> {
        let call = self.new_call(who, Operation::Change(change));
        self.call(&call).map(|reply| reply.answer)
    }

    #[track_caller]
    pub fn must(&mut self, who: &str, change: Change) -> Answer {
        self.change(who, change).unwrap()
    }

    pub fn open(&mut self, who: &str, name: &str) -> Opened {
        match self.ask(who, Query::Open { name: name.into() }) {
            Ok(Answer::Opened(opened)) => opened,
            other => panic!("{other:?}"),
        }
    }

    pub fn names(&mut self, who: &str) -> Vec<ListedName> {
        match self.ask(who, ALL_NAMES) {
            Ok(Answer::Names(names)) => names,
            other => panic!("{other:?}"),
        }
    }

    /// Ann's.
    pub fn folder_names(&mut self) -> Vec<String> {
        let folders = self.names(ANN).into_iter().filter(|it| it.is_folder);
        folders.map(|it| it.name).collect()
    }

    pub fn news(&mut self, who: &str, watch: Watch) -> News {
        let mut call = self.new_call(who, Operation::Query(Query::Nothing));
        call.request.watch = Some(watch);
        self.call(&call).unwrap().news.unwrap()
    }

    pub fn changes(&mut self, who: &str, watch: Watch) -> Changes {
        match self.news(who, watch) {
            News::Changes(changes) => changes,
            News::FolderGone => panic!("the folder is gone"),
        }
    }

    /// Every reply to a `Messages` query, each checked for its size.
    pub fn fetch(&mut self, who: &str, mut query: Query) -> Vec<Message> {
        let mut all = Vec::new();
        loop {
            let answer = self.ask(who, query.clone());
            let (Ok(Answer::Messages { messages, next }), Query::Messages { uids, .. }) =
                (answer, &mut query)
            else {
                panic!("no messages");
            };
            let bytes = (messages.iter()).map(|it| it.content.bytes.len() + it.structure.len());
            assert!(messages.len() == 1 || bytes.sum::<usize>() <= PIECE_BYTES);
            assert!(messages.len() <= 4096);
            all.extend(messages);
            match next {
                Some(next) => assert!(uids.remove_range(..next.0) > 0),
                None => return all,
            }
        }
    }

    pub fn content(&mut self, who: &str, folder: FolderId, uid: u32, from: u64) -> Vec<u8> {
        let mut all = Vec::new();
        loop {
            let offset = from.saturating_add(all.len() as u64);
            let query = Query::Content {
                folder,
                uid: Uid(uid),
                offset,
                length: u64::MAX,
            };
            match self.ask(who, query).map(|it| self.with_objects(it)) {
                Ok(Answer::Content(piece)) if piece.bytes.is_empty() => return all,
                Ok(Answer::Content(piece)) if piece.bytes.len() <= PIECE_BYTES => {
                    assert!(piece.range().contains(&offset));
                    all.extend(piece.unpack_from(offset).unwrap());
                }
                other => panic!("{other:?}"),
            }
        }
    }

    /// Uploads all but the end of the messages' spool, and gives the change that saves them.
    pub fn spool(&mut self, who: &str, folder: &str, messages: &[NewMessage]) -> Change {
        let upload = UploadId(u128::from(self.next_id().number).to_be_bytes());
        let spooled = messages
            .iter()
            .flat_map(|it| [&it.last_piece[..], &it.structure]);
        let (mut rest, mut offset) = (Bytes::from(Vec::from_iter(spooled).concat()), 0);
        while rest.len() > PIECE_BYTES {
            let piece = rest.split_to(PIECE_BYTES);
            self.must(
                who,
                Change::Upload {
                    upload,
                    offset,
                    piece,
                    mail_bytes: 0,
                },
            );
            offset += PIECE_BYTES as u64;
        }
        let describe = |message: &NewMessage| BatchMessage {
            uploaded: message.uploaded,
            structure_bytes: message.structure.len() as u32,
            last_piece_bytes: message.last_piece.len() as u32,
            blocks: message.blocks.clone(),
            flags: message.flags.clone(),
            date: message.date,
        };
        let batch = NewBatch {
            messages: messages.iter().map(describe).collect(),
            spool: (upload, offset),
            end_of_spool: rest,
        };
        let folder = folder.into();
        Change::AppendBatch { folder, batch }
    }

    /// Fills Ann's empty INBOX with copies of one message of ten bytes.
    pub fn fill(&mut self, inbox: FolderId, count: u32) {
        self.must(ANN, append(message(10)));
        let mut filled = 1;
        while filled < count {
            let more = filled.min(count - filled);
            self.must(ANN, copy(inbox, set(1..=more), INBOX, false));
            filled += more;
        }
    }

    pub fn expunge(&mut self, who: &str, folder: FolderId, uids: UidSet) {
        self.must(who, add(folder, uids, Flags::DELETED));
        self.must(who, Change::Expunge { folder, uids: None });
    }

    pub fn resume(&mut self, who: &str) -> Progress {
        let (address, stride) = (address(who), self.stride);
        self.write(|pages| request::resume(pages, &address, stride))
            .unwrap()
    }

    pub fn tree(&mut self, who: &str) -> Option<Tree> {
        let address = address(who);
        let tree = self.read(|pages| Ok(Mailbox::find(pages, &address)?.unwrap().tree));
        tree.unwrap()
    }

    pub fn folder_states(&mut self, who: &str) -> Vec<FolderState> {
        let tree = self.tree(who).unwrap();
        let states = self.read(|pages| {
            let keys = records::keys(pages, tree, keys::every::folder(), usize::MAX)?;
            keys.iter()
                .map(|key| records::require(pages, tree, key))
                .collect()
        });
        states.unwrap()
    }

    pub fn allocated(&mut self) -> u32 {
        let usage = self.read(|pages| Ok(space::usage(pages)?));
        usage.unwrap().allocated
    }

    /// Starts a new epoch with nothing but what is on the disk.
    pub fn restart(&mut self, cache_bytes: usize) {
        self.store.request_checkpoint();
        self.store.settle(&self.disk);
        let (config, cache) = (*self.store.config(), PageCache::new(cache_bytes));
        let opening = Store::open(config, cache, OpenMode::Existing);
        self.store = opening.finish(&self.disk).unwrap();
        self.lead();
    }
}
