//! The changes to one closed folder, cut into steps that each fit in a transaction.

use bytes::Bytes;
use candor_mail::{
    Answer, Change, FolderId, MAX_BLOCKS, MAX_STEP_BYTES, MAX_STEP_MESSAGES, ModSeq,
};
use candor_mail::{Flags, NewMessage, PIECE_BYTES, Phase, Step, TransferId, Uid, Update, UploadId};
use candor_mime::Scanner;
use candor_pack::Packer;
use candor_protocol::MailService;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::sync::OnceCell;

use crate::account::folder_names;
use crate::pump::off_thread;
use crate::{Account, Mail, Result, Sink, Summary};

/// Steps that are under way together share a commit.
const STEPS_AT_ONCE: usize = 8;

#[derive(Clone)]
pub(crate) struct Steps<S> {
    pub account: Account<S>,
    transfer: TransferId,
    /// Whether a pass had opened some folder of the account before this one closed any. It may be in use then.
    is_later_pass: OnceCell<bool>,
}

pub(crate) struct ClosedFolder<'s, S> {
    pub steps: &'s Steps<S>,
    pub id: FolderId,
    pub name: &'s str,
}

impl<S: MailService> Steps<S> {
    pub fn new(account: &Account<S>) -> Self {
        Self {
            account: account.clone(),
            transfer: TransferId(getrandom::u64().expect("the system has random numbers")),
            is_later_pass: OnceCell::new(),
        }
    }

    pub async fn take(&self, step: Step) -> Result<Answer> {
        if matches!(step, Step::Begin { .. } | Step::Discard { .. }) {
            (self
                .is_later_pass
                .get_or_try_init(|| self.finds_earlier_pass()))
            .await?;
        }
        let transfer = self.transfer;
        self.account
            .change(Change::Transfer { transfer, step })
            .await
    }

    async fn finds_earlier_pass(&self) -> Result<bool> {
        let names = folder_names(&self.account.names().await?);
        let origins = self.account.origins(&names).await?;
        let mut transfers = origins.iter().filter_map(|it| it.transfer);
        Ok(transfers.any(|it| it.phase == Phase::Whole || it.uid_next > Uid(1)))
    }

    async fn take_all(&self, steps: Vec<Step>) -> Result<()> {
        let steps = steps.into_iter().map(|step| self.take(step));
        run_together(steps.collect()).await
    }
}

impl<S: MailService> ClosedFolder<'_, S> {
    pub async fn hide(&self, messages: &[Summary]) -> Result<()> {
        let step = |messages: Vec<&Summary>| Step::Hide {
            folder: self.id,
            name: self.name.to_owned(),
            uids: messages.iter().map(|it| it.uid).collect(),
        };
        let groups = group(Vec::from_iter(messages), |it| it.flags.keyword_bytes());
        self.steps
            .take_all(groups.into_iter().map(step).collect())
            .await
    }

    pub async fn update(&self, messages: Vec<Update>) -> Result<()> {
        let (folder, groups) = (self.id, group(messages, |it| it.flags.keyword_bytes()));
        let steps = groups
            .into_iter()
            .map(|messages| Step::Update { folder, messages });
        self.steps.take_all(steps.collect()).await
    }

    async fn add(&self, mut mails: Vec<Mail>) -> Result<()> {
        let marks = match self.steps.is_later_pass.get() {
            Some(false) => Vec::new(),
            _ => put_off_marks(&mut mails),
        };
        let mut messages: Vec<_> = off_thread(|| mails.into_iter().map(prepare).collect()).await;
        for (.., message) in &mut messages {
            self.upload_start(message).await?;
        }
        for messages in group(messages, |it| it.2.step_bytes()) {
            let folder = self.id;
            self.steps.take(Step::Add { folder, messages }).await?;
        }
        self.update(marks).await
    }

    /// Leaves the message with one piece at most.
    async fn upload_start(&self, message: &mut NewMessage) -> Result<()> {
        let (mut offset, mut id) = (0, [0; 16]);
        while message.last_piece.len() > PIECE_BYTES {
            if offset == 0 {
                getrandom::fill(&mut id).expect("the system has random numbers");
            }
            let change = Change::Upload {
                upload: UploadId(id),
                offset,
                piece: message.last_piece.split_to(PIECE_BYTES),
                mail_bytes: offset + PIECE_BYTES as u64,
            };
            self.steps.account.change(change).await?;
            offset += PIECE_BYTES as u64;
            message.uploaded = Some((UploadId(id), offset));
        }
        Ok(())
    }
}

impl<S: MailService> Sink for ClosedFolder<'_, S> {
    async fn write(&mut self, batch: Vec<Mail>) -> Result<()> {
        let groups = group(batch, |mail| mail.content.len());
        run_together(groups.into_iter().map(|mails| self.add(mails)).collect()).await
    }
}

async fn run_together<T>(waiting: Vec<impl Future<Output = Result<T>>>) -> Result<()> {
    let (mut waiting, mut running) = (waiting.into_iter(), FuturesUnordered::new());
    loop {
        running.extend(waiting.by_ref().take(STEPS_AT_ONCE - running.len()));
        if running.next().await.transpose()?.is_none() {
            return Ok(());
        }
    }
}

/// Each group is within the limits of a step.
pub(crate) fn group<T>(items: Vec<T>, bytes_of: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut groups, mut bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        bytes += bytes_of(&item);
        match groups.last_mut() {
            Some(last) if last.len() < MAX_STEP_MESSAGES && bytes <= MAX_STEP_BYTES => {
                last.push(item);
            }
            _ => {
                bytes = bytes_of(&item);
                groups.push(vec![item]);
            }
        }
    }
    groups
}

/// Takes `\Deleted` off new messages, and returns the updates that set it. The database hides a copy of
/// each message that gets that flag.
fn put_off_marks(mails: &mut [Mail]) -> Vec<Update> {
    let put_off = |it: &mut Summary| {
        let Summary {
            uid,
            modseq,
            flags,
            date,
            ..
        } = it.clone();
        it.flags.system &= !Flags::DELETED;
        Update {
            uid,
            modseq,
            flags,
            date,
        }
    };
    let summaries = mails.iter_mut().map(|it| &mut it.summary);
    summaries
        .filter(|it| it.flags.has(Flags::DELETED))
        .map(put_off)
        .collect()
}

/// Scans and packs it as a delivery would. All of it is in the last piece.
fn prepare(Mail { summary, content }: Mail) -> (Uid, ModSeq, NewMessage) {
    let (mut scanner, mut packer) = (Scanner::new(), Packer::new(MAX_BLOCKS));
    let (mut rest, mut packed) = (&content[..], Vec::with_capacity(content.len()));
    while let Some(bytes @ [_, ..]) = rest.split_off(..rest.len().min(packer.room())) {
        scanner.feed(bytes);
        packer.write(bytes, &mut packed);
    }
    let message = NewMessage {
        prefix: Bytes::new(),
        uploaded: None,
        blocks: packer.finish(&mut packed),
        last_piece: packed.into(),
        structure: scanner.finish().encode(),
        flags: summary.flags,
        date: summary.date,
    };
    (summary.uid, summary.modseq, message)
}
