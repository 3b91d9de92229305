//! An account of Candor, wherever its [`MailService`] reaches: a source, and what a pass fills.

use std::time::Duration;

use candor_mail::{Address, Answer, Change, FolderId, FolderOrigin, ListedName, MAX_DESCRIBED};
use candor_mail::{
    Message, ModSeq, Operation, PIECE_BYTES, Packed, Query, Refusal, Step, Uid, UidSet,
};
use candor_mail::{Namespace, Opened, Phase};
use candor_protocol::MailService;
use tokio::time::{Instant, sleep};

use crate::Omitted;
use crate::maildir::not_told_by_names;
use crate::source::find;
use crate::steps::Steps;
use crate::{
    Error, Listing, MAX_MESSAGE_BYTES, Mail, Result, Source, SourceFolder, Summary, Survey,
};

/// Long enough for a node to restart.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Account<S> {
    service: S,
    address: Address,
    /// With whether it is closed.
    listed: Option<(FolderId, bool)>,
}

impl<S: MailService> Account<S> {
    pub fn new(service: S, address: Address) -> Self {
        Self {
            service,
            address,
            listed: None,
        }
    }

    pub(crate) async fn query(&self, query: Query) -> Result<Answer> {
        self.ask(Operation::Query(query)).await
    }

    /// The change must be one that can be made twice.
    pub(crate) async fn change(&self, change: Change) -> Result<Answer> {
        self.ask(Operation::Change(change)).await
    }

    /// From now on a pass only adds, unless it may delete.
    pub async fn cut_over(&self) -> Result<()> {
        Steps::new(self).take(Step::CutOver).await.map(drop)
    }

    pub async fn namespace(&self) -> Result<Namespace> {
        match self.query(Query::Namespace).await? {
            Answer::Namespace(namespace) => Ok(namespace),
            _ => Err(Error::BadAnswer("no namespace")),
        }
    }

    pub async fn set_namespace(&self, namespace: Namespace) -> Result<()> {
        self.change(Change::SetNamespace(namespace)).await.map(drop)
    }

    async fn ask(&self, operation: Operation) -> Result<Answer> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match self.service.ask(&self.address, operation.clone()).await {
                Err(Refusal::ObjectLost) => return Err(Error::ObjectLost),
                Err(refusal) if refusal.is_temporary() && Instant::now() < deadline => {
                    sleep(RETRY_PAUSE).await;
                }
                answer => return Ok(answer?),
            }
        }
    }

    pub async fn survey_with(&self, subscriptions: bool) -> Result<Survey> {
        let (names, mut survey) = (self.names_with(subscriptions).await?, Survey::default());
        survey.namespace = Some(self.namespace().await?);
        // The origins keep the order of the names.
        let mut listed = names.iter();
        for FolderOrigin {
            folder, resumes_at, ..
        } in self.origins(&folder_names(&names)).await?
        {
            let listed = listed.find(|it| it.name == folder.name);
            survey.folders.push(SourceFolder {
                source_name: folder.name.clone(),
                name: folder.name,
                uses: listed.map(|it| it.uses).unwrap_or_default(),
                uid_validity: folder.uid_validity,
                resumes_at: Some(resumes_at),
            });
        }
        survey.stated_uses = not_told_by_names(&survey.folders);
        let subscribed = names.into_iter().filter(|it| it.is_subscribed);
        survey.subscriptions = subscribed.map(|it| it.name).collect();
        Ok(survey)
    }

    pub(crate) async fn names(&self) -> Result<Vec<ListedName>> {
        self.names_with(true).await
    }

    async fn names_with(&self, with_subscriptions: bool) -> Result<Vec<ListedName>> {
        let query = Query::Names {
            with_subscriptions,
            even_if_many: true,
        };
        match self.query(query).await? {
            Answer::Names(names) => Ok(names),
            _ => Err(Error::BadAnswer("no names")),
        }
    }

    /// Of those that exist.
    pub async fn origins(&self, names: &[String]) -> Result<Vec<FolderOrigin>> {
        let mut all = Vec::new();
        for names in names.chunks(MAX_DESCRIBED) {
            let names = names.to_vec();
            match self.query(Query::Origins { names }).await? {
                Answer::Origins(origins) => all.extend(origins),
                _ => return Err(Error::BadAnswer("no folders")),
            }
        }
        Ok(all)
    }

    /// Even of a closed folder.
    pub(crate) async fn inventory(&self, folder: FolderId) -> Result<Vec<Summary>> {
        let (mut all, mut next) = (Vec::new(), Some(Uid(1)));
        while let Some(from) = next {
            let messages;
            (messages, next) = self.messages(Query::Inventory { folder, from }).await?;
            all.extend(messages.into_iter().map(summary));
        }
        Ok(all)
    }

    pub async fn open(&self, name: &str) -> Result<Opened> {
        match self.query(Query::Open { name: name.into() }).await? {
            Answer::Opened(opened) => Ok(opened),
            _ => Err(Error::BadAnswer("no folder")),
        }
    }

    /// The first of `uids`, and the UID to go on from.
    pub async fn list_some(
        &self,
        folder: FolderId,
        uids: UidSet,
    ) -> Result<(Vec<Summary>, Option<Uid>)> {
        let query = Query::Messages {
            folder,
            uids,
            changed_since: ModSeq(0),
            with_structure: false,
            content_bytes: 0,
        };
        let (messages, next) = self.messages(query).await?;
        Ok((messages.into_iter().map(summary).collect(), next))
    }

    async fn messages(&self, query: Query) -> Result<(Vec<Message>, Option<Uid>)> {
        match self.query(query).await? {
            Answer::Messages { messages, next } => Ok((messages, next)),
            _ => Err(Error::BadAnswer("no messages")),
        }
    }

    /// Even from a closed folder. `None` if it has been expunged.
    pub(crate) async fn content(
        &self,
        folder: FolderId,
        message: &Summary,
        start: &Packed,
    ) -> Result<Option<Vec<u8>>> {
        let piece = |offset| Query::Content {
            folder,
            uid: message.uid,
            offset,
            length: PIECE_BYTES as u64,
        };
        self.pieces(message.bytes, start, piece).await
    }

    /// All of a message, given the query for the piece at an offset.
    pub(crate) async fn pieces(
        &self,
        bytes: u64,
        start: &Packed,
        piece: impl Fn(u64) -> Query,
    ) -> Result<Option<Vec<u8>>> {
        let unpack = |packed: &Packed, offset| {
            (packed.unpack_from(offset))
                .map_err(|_| Error::BadAnswer("a message can't be unpacked"))
        };
        let mut content = unpack(start, 0)?;
        while (content.len() as u64) < bytes.min(MAX_MESSAGE_BYTES) {
            let offset = content.len() as u64;
            match self.query(piece(offset)).await {
                Ok(Answer::Content(packed)) => content.extend(unpack(&packed, offset)?),
                Err(Error::Refused(Refusal::NoSuchMessage)) => return Ok(None),
                other => _ = other?,
            }
            if content.len() as u64 == offset {
                break;
            }
        }
        match content.len() as u64 == bytes {
            true => Ok(Some(content)),
            false => Err(Error::BadAnswer("a message has not its listed size")),
        }
    }
}

fn summary(message: Message) -> Summary {
    Summary {
        uid: message.uid,
        modseq: message.modseq,
        flags: message.flags,
        date: message.date,
        bytes: message.bytes,
    }
}

pub(crate) fn folder_names(names: &[ListedName]) -> Vec<String> {
    let folders = names.iter().filter(|it| it.is_folder);
    folders.map(|it| it.name.clone()).collect()
}

impl<S: MailService> Source for Account<S> {
    async fn survey(&mut self) -> Result<Survey> {
        self.survey_with(true).await
    }

    async fn list(&mut self, folder: &SourceFolder) -> Result<Listing> {
        let origin = self
            .origins(std::slice::from_ref(&folder.name))
            .await?
            .pop();
        let FolderOrigin {
            folder, transfer, ..
        } = origin.ok_or(Refusal::NoSuchFolder)?;
        let is_closed = transfer.is_some_and(|it| it.phase != Phase::Whole);
        let unfinished = is_closed.then(|| {
            let name = &folder.name;
            Omitted::Content.of(format!(
                "whatever an unfinished migration has not yet brought to folder {name:?}"
            ))
        });
        self.listed = Some((folder.id, is_closed));
        let mut messages = self.inventory(folder.id).await?;
        messages.retain(|it| it.uid < folder.uid_next);
        Ok(Listing {
            uid_validity: folder.uid_validity,
            uid_next: folder.uid_next,
            highest_modseq: Some(folder.highest_modseq),
            messages,
            left_out: unfinished.into_iter().collect(),
            only_keywords: None,
            passed_over: Default::default(),
        })
    }

    async fn read(&mut self, wanted: &[Summary]) -> Result<Vec<Mail>> {
        let (folder, is_closed) = self.listed.expect("a folder is listed before it is read");
        self.read_from(folder, is_closed, wanted).await
    }
}

impl<S: MailService> Account<S> {
    /// Those that have not been expunged.
    pub(crate) async fn read_from(
        &self,
        folder: FolderId,
        is_closed: bool,
        wanted: &[Summary],
    ) -> Result<Vec<Mail>> {
        let (mut uids, mut mails) = (UidSet::from_iter(wanted.iter().map(|it| it.uid.0)), vec![]);
        // A closed folder gives its messages only one by one.
        if is_closed {
            for summary in wanted.iter().cloned() {
                let content = self.content(folder, &summary, &Packed::default()).await?;
                let content = content.map(Into::into);
                mails.extend(content.map(|content| Mail { summary, content }));
            }
            return Ok(mails);
        }
        while !uids.is_empty() {
            let query = Query::Messages {
                folder,
                uids: uids.clone(),
                changed_since: ModSeq(0),
                with_structure: false,
                content_bytes: PIECE_BYTES as u64,
            };
            let (messages, next) = self.messages(query).await?;
            for message in messages {
                let summary = find(wanted, message.uid).cloned();
                let mut summary = summary.ok_or(Error::BadAnswer("a message was not asked for"))?;
                // The caller may have it from another source's listing.
                summary.bytes = message.bytes;
                let content = self.content(folder, &summary, &message.content).await?;
                let content = content.map(Into::into);
                mails.extend(content.map(|content| Mail { summary, content }));
            }
            uids.remove_range(..next.map_or(u32::MAX, |next| next.0));
        }
        Ok(mails)
    }
}
