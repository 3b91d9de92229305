//! INBOX as it was at the login, and what the session means to do with it.

use candor_mail::{
    Address, Answer, Change, FlagEdit, Flags, Folder, FolderId, INBOX, Incarnation, Message,
};
use candor_mail::{ColdQuery, MessageSize};
use candor_mail::{ModSeq, Operation, Packed, Query, Refusal, Request, Uid, UidSet, UidValidity};
use tokio::sync::OwnedSemaphorePermit;

use super::room::Seat;
use super::uidls::{self, Kept, WITHHELD};
use crate::MailService;

/// What a kept name takes beside its text.
const KEPT_ENTRY_BYTES: usize = 48;
const NOBODY_HAS_SAID: &str = "this mailbox was migrated, and its operator has yet to say which mail \
    POP3 had deleted: see `candor user pop3`";

pub(super) struct Maildrop<S> {
    service: S,
    pub seat: Seat,
    incarnation: Incarnation,
    folder: FolderId,
    validity: UidValidity,
    /// A message's number is its place, plus one.
    pub listed: Vec<Listed>,
    /// Read when they are first needed.
    kept: Option<Kept>,
    memory: OwnedSemaphorePermit,
    pub deleted: UidSet,
    /// Those of them that were unseen.
    pub retrieved: UidSet,
}

#[derive(Clone, Copy)]
pub(super) struct Listed {
    pub uid: Uid,
    pub bytes: u32,
    pub is_seen: bool,
}

impl<S: MailService> Maildrop<S> {
    pub async fn open(service: S, seat: Seat, incarnation: Incarnation) -> Result<Self, Refusal> {
        let mut this = Self {
            memory: seat.claim(0).await?,
            service,
            seat,
            incarnation,
            folder: FolderId(0),
            validity: UidValidity(0),
            listed: Vec::new(),
            kept: None,
            deleted: UidSet::new(),
            retrieved: UidSet::new(),
        };
        let Answer::Opened(opened) = this.ask(Query::Open { name: INBOX.into() }).await? else {
            return Err(Refusal::Unavailable);
        };
        Folder {
            id: this.folder,
            uid_validity: this.validity,
            ..
        } = opened.folder;
        let mut uids = opened.uids;
        this.memory = this
            .seat
            .claim(uids.len() as usize * size_of::<Listed>())
            .await?;
        this.listed.reserve_exact(uids.len() as usize);
        let mut with_keywords = UidSet::new();
        while !uids.is_empty() {
            let (messages, next) = this.sizes(uids.clone()).await?;
            let marked = messages.iter().filter(|it| it.has_keywords);
            with_keywords.extend(marked.map(|it| it.uid.0));
            this.listed.extend(messages.iter().map(|it| Listed {
                uid: it.uid,
                bytes: it.bytes as u32,
                is_seen: it.is_seen,
            }));
            uids.remove_range(..next.map_or(u32::MAX, |it| it.0));
        }
        if !with_keywords.is_empty() {
            this.read_kept_uidls().await?;
        }
        if let Some(kept) = &this.kept {
            let is_withheld = |uid| kept.get(&uid).is_some_and(|it| **it == *WITHHELD);
            (this.listed).retain(|it| !(with_keywords.contains(it.uid.0) && is_withheld(it.uid)));
            if let Some(end) = uidls::undecided_below(kept)
                && (this.listed.iter()).any(|it| it.uid < end && with_keywords.contains(it.uid.0))
            {
                return Err(Refusal::Invalid(NOBODY_HAS_SAID.into()));
            }
        }
        Ok(this)
    }

    pub fn account(&self) -> &Address {
        &self.seat.account
    }

    pub fn find(&self, number: u64) -> Result<Listed, &'static str> {
        match number
            .checked_sub(1)
            .and_then(|it| self.listed.get(it as usize))
        {
            None => Err("There is no such message"),
            Some(it) if self.deleted.contains(it.uid.0) => Err("That message is deleted"),
            Some(&it) => Ok(it),
        }
    }

    /// Each with its number.
    pub fn undeleted(&self) -> impl Iterator<Item = (u64, Listed)> {
        let numbered = (1..).zip(self.listed.iter().copied());
        numbered.filter(|(_, it)| !self.deleted.contains(it.uid.0))
    }

    pub async fn read_kept_uidls(&mut self) -> Result<(), Refusal> {
        if self.kept.is_some() || self.listed.is_empty() {
            return Ok(());
        }
        let (mut kept, mut memory) = (Kept::new(), self.seat.claim(0).await?);
        for part in 0.. {
            let mut more = match self.ask(Query::Uidls { part }).await? {
                Answer::Uidls(part) if part.is_empty() => break,
                Answer::Uidls(part) => {
                    uidls::decode(self.validity, &part).ok_or(Refusal::Unavailable)?
                }
                _ => return Err(Refusal::Unavailable),
            };
            more.retain(|uid, _| {
                *uid == uidls::UNDECIDED
                    || self.listed.binary_search_by_key(uid, |it| it.uid).is_ok()
            });
            let bytes = more.values().map(|it| KEPT_ENTRY_BYTES + it.len()).sum();
            memory.merge(self.seat.claim(bytes).await?);
            kept.extend(more);
        }
        self.memory.merge(memory);
        self.kept = Some(kept);
        Ok(())
    }

    pub fn put_uidl(&self, uid: Uid, out: &mut Vec<u8>) {
        match self.kept.as_ref().and_then(|it| it.get(&uid)) {
            Some(name) if **name != *WITHHELD => out.extend(name.as_bytes()),
            _ => out.extend(uidls::usual(self.validity, uid)),
        }
    }

    async fn sizes(&self, uids: UidSet) -> Result<(Vec<MessageSize>, Option<Uid>), Refusal> {
        let folder = self.folder;
        match self.ask(Query::Sizes { folder, uids }).await? {
            Answer::Sizes { sizes, next } => Ok((sizes, next)),
            _ => Err(Refusal::Unavailable),
        }
    }

    pub async fn messages(
        &self,
        uids: UidSet,
        content_bytes: u64,
    ) -> Result<(Vec<Message>, Option<Uid>), Refusal> {
        let query = Query::Messages {
            folder: self.folder,
            uids,
            changed_since: ModSeq(0),
            with_structure: false,
            content_bytes,
        };
        match self.ask(query).await? {
            Answer::Messages { messages, next } => Ok((messages, next)),
            _ => Err(Refusal::Unavailable),
        }
    }

    pub async fn content(&self, uid: Uid, offset: u64, length: u64) -> Result<Packed, Refusal> {
        let folder = self.folder;
        match self
            .ask(Query::Content {
                folder,
                uid,
                offset,
                length,
            })
            .await?
        {
            Answer::Content(packed) if packed.range().contains(&offset) => Ok(packed),
            _ => Err(Refusal::Unavailable),
        }
    }

    /// Whether the rest of the message, after what came with it, may lie in an object store.
    pub fn may_be_cold(&self, message: &Message) -> bool {
        self.service.may_have_cold_mail() && message.may_need_object(message.bytes)
    }

    /// Refuses unless all of it can be supplied.
    pub async fn secure(&self, message: &Message) -> Result<(), Refusal> {
        let query = ColdQuery::Secure {
            folder: self.folder,
            uid: message.uid,
            range: 0..message.bytes,
        };
        self.ask(Query::Cold(query)).await.map(drop)
    }

    /// Gives those that this session has removed. Afterwards none of the deleted ones exists.
    ///
    /// It does not ask whether the client still waits: many leave right after QUIT, and it names only
    /// messages that the client has seen listed.
    pub async fn remove_deleted(&self) -> Result<UidSet, Refusal> {
        let (folder, uids) = (self.folder, self.deleted.clone());
        match self
            .call(Operation::Change(Change::Remove { folder, uids }))
            .await?
        {
            Answer::Expunged(uids) => Ok(uids),
            _ => Err(Refusal::InDoubt),
        }
    }

    pub async fn add_flag(&self, uids: UidSet, system: u8) -> Result<(), Refusal> {
        if uids.is_empty() {
            return Ok(());
        }
        let flags = Flags {
            system,
            keywords: Vec::new(),
        };
        let change = Change::Store {
            folder: self.folder,
            uids,
            edit: FlagEdit::Add,
            flags,
            unchanged_since: None,
        };
        self.call(Operation::Change(change)).await.map(drop)
    }

    pub async fn check_login(&self) -> Result<(), Refusal> {
        self.ask(Query::Nothing).await.map(drop)
    }

    async fn ask(&self, query: Query) -> Result<Answer, Refusal> {
        self.call(Operation::Query(query)).await
    }

    async fn call(&self, operation: Operation) -> Result<Answer, Refusal> {
        let is_change = matches!(operation, Operation::Change(_));
        let _pass = self.service.admit(self.account(), is_change).await?;
        let request = Request {
            account: self.account().clone(),
            incarnation: Some(self.incarnation),
            operation,
            watch: None,
        };
        Ok(self.service.call(request).await?.answer)
    }
}
