mod filing;

use std::time::Duration;

use bytes::Bytes;
use candor_mail::{
    Answer, Block, Change, NewBatch, NewMessage, Operation, PIECE_BYTES, Refusal, Reply, Request,
    UPLOAD_LEASE, UploadId, Watch,
};
use candor_mime::Structure;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::task::JoinHandle;

use super::uploading::Parcel;
use super::{Saved, Target};
use crate::MailService;
pub(crate) use filing::{Copies, Filed, Orders};

const MAX_CALLS_AT_ONCE: usize = 64;
/// A call to another node may copy its piece, so fewer large ones go at once.
const MAX_BYTES_AT_ONCE: usize = 8 * PIECE_BYTES;
const RENEW_EVERY: Duration = Duration::from_secs(UPLOAD_LEASE.as_secs() / 4);

/// The progress of one message to each of its targets. Dropping it abandons unfinished uploads.
pub(super) struct Deliveries<S: MailService> {
    service: S,
    list: Vec<Progress>,
    uploaded_bytes: u64,
    /// See [`Change::AppendIfPlain`].
    pub is_only_if_plain: bool,
}

/// To one target.
pub(super) struct Progress {
    target: Target,
    /// Present while the target may hold pieces that belong to no message.
    upload: Option<UploadId>,
    renewals: Option<Renewals>,
    /// Absent while under way.
    outcome: Option<Result<Saved, Refusal>>,
}

/// The place of a piece that is sent before the one in front of it has been answered.
pub(super) struct NextPiece<S> {
    service: S,
    target: Target,
    upload: UploadId,
    offset: u64,
}

impl<S: MailService> NextPiece<S> {
    pub async fn send(self, parcel: &Parcel) -> Result<Reply, Refusal> {
        let request = piece_request(&self.target, self.upload, self.offset, parcel);
        self.service.call(request).await
    }
}

fn piece_request(target: &Target, upload: UploadId, offset: u64, parcel: &Parcel) -> Request {
    let change = Change::Upload {
        upload,
        offset,
        piece: parcel.piece.clone(),
        mail_bytes: match target.may_be_redirected {
            true => 0,
            false => parcel.mail_bytes,
        },
    };
    request(target, change, None)
}

fn request(target: &Target, change: Change, watch: Option<Watch>) -> Request {
    Request {
        account: target.account.clone(),
        incarnation: target.incarnation,
        operation: Operation::Change(change),
        watch,
    }
}

/// A task that keeps an upload's lease from running out, until this is dropped.
struct Renewals(JoinHandle<()>);

impl Renewals {
    fn start(service: impl MailService, renewal: Request) -> Self {
        Self(tokio::spawn(async move {
            loop {
                tokio::time::sleep(RENEW_EVERY).await;
                // If the upload is lost, its next piece or its message is told to try again.
                _ = service.call(renewal.clone()).await;
            }
        }))
    }
}

impl Drop for Renewals {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl<S: MailService> Deliveries<S> {
    pub fn new(service: S, targets: Vec<Target>) -> Self {
        let begin = |target| Progress {
            target,
            upload: None,
            renewals: None,
            outcome: None,
        };
        Self {
            service,
            list: targets.into_iter().map(begin).collect(),
            uploaded_bytes: 0,
            is_only_if_plain: false,
        }
    }

    pub fn any_under_way(&self) -> bool {
        self.list.iter().any(|delivery| delivery.outcome.is_none())
    }

    pub fn refuse_the_rest(&mut self, refusal: Refusal) {
        for delivery in &mut self.list {
            delivery.outcome.get_or_insert_with(|| Err(refusal.clone()));
        }
    }

    /// For the piece that follows one of `bytes`, which is the next to be uploaded. `None` unless
    /// there is a single target, and that has taken all pieces so far, and at least one.
    pub fn piece_after(&self, bytes: usize) -> Option<NextPiece<S>> {
        let [only] = &self.list[..] else {
            return None;
        };
        let upload = only.upload.filter(|_| only.outcome.is_none())?;
        Some(NextPiece {
            service: self.service.clone(),
            target: only.target.clone(),
            upload,
            offset: self.uploaded_bytes + bytes as u64,
        })
    }

    /// With a `result`, the piece has been sent as a [`NextPiece`], and is not sent again.
    pub async fn upload(&mut self, parcel: &Parcel, result: Option<Result<Reply, Refusal>>) {
        let (service, offset) = (&self.service, self.uploaded_bytes);
        let upload = |it| Progress::upload(it, service, offset, parcel, result.clone());
        for_each_under_way(&mut self.list, parcel.piece.len(), upload).await;
        for place in 0..self.list.len() {
            if let Some(first) = self.list[place].target.shares_with {
                self.list[place].outcome = self.list[first].outcome.clone();
            }
        }
        self.uploaded_bytes += parcel.piece.len() as u64;
    }

    pub async fn append(
        mut self,
        last_piece: Bytes,
        blocks: &[Block],
        structure: Structure,
    ) -> Vec<Result<Saved, Refusal>> {
        let (service, uploaded) = (&self.service, self.uploaded_bytes);
        let is_only_if_plain = self.is_only_if_plain;
        let append = |it| {
            Progress::append(
                it,
                service,
                uploaded,
                last_piece.clone(),
                blocks,
                &structure,
                is_only_if_plain,
            )
        };
        for_each_under_way(&mut self.list, last_piece.len(), append).await;
        let outcomes = self.list.iter_mut().map(|delivery| delivery.outcome.take());
        outcomes
            .map(|outcome| outcome.expect("appending settles every delivery"))
            .collect()
    }
}

/// For a batch, whose messages have one target.
impl<S: MailService> Deliveries<S> {
    /// What has been uploaded, unless the target has refused it.
    pub fn sole_upload(&self) -> Result<Option<(UploadId, u64)>, Refusal> {
        match &self.list[0].outcome {
            Some(Err(refusal)) => Err(refusal.clone()),
            _ => Ok(self.list[0].upload.map(|id| (id, self.uploaded_bytes))),
        }
    }

    /// The same, with an id even if nothing has been uploaded.
    pub fn sole_upload_or_new(&self) -> Result<(UploadId, u64), Refusal> {
        self.sole_upload()?
            .map_or_else(|| Ok((new_upload_id()?, 0)), Ok)
    }

    pub async fn append_batch(self, batch: NewBatch) -> Result<Saved, Refusal> {
        let delivery = &self.list[0];
        let folder = delivery.target.folder.clone();
        let request =
            delivery.request(Change::AppendBatch { folder, batch }, delivery.target.watch);
        let saved = saved(self.service.call(request).await?)?;
        self.keep();
        Ok(saved)
    }

    /// The upload now belongs to a message.
    pub fn keep(mut self) {
        self.list.clear();
    }
}

fn calls_at_once(call_bytes: usize) -> usize {
    MAX_CALLS_AT_ONCE.min(MAX_BYTES_AT_ONCE / call_bytes.max(1))
}

async fn for_each_under_way<'a, F: Future<Output = ()>>(
    list: &'a mut [Progress],
    call_bytes: usize,
    call: impl Fn(&'a mut Progress) -> F,
) {
    let at_once = calls_at_once(call_bytes);
    let mut calls = FuturesUnordered::new();
    for delivery in list {
        if delivery.outcome.is_none() {
            if calls.len() == at_once {
                calls.next().await;
            }
            calls.push(call(delivery));
        }
    }
    while calls.next().await.is_some() {}
}

impl Progress {
    async fn upload(
        &mut self,
        service: &impl MailService,
        offset: u64,
        parcel: &Parcel,
        result: Option<Result<Reply, Refusal>>,
    ) {
        if self.target.shares_with.is_some() {
            return;
        }
        let sent = async {
            let upload = self.upload.map_or_else(new_upload_id, Ok)?;
            if self.upload.replace(upload).is_none() {
                let renewal = self.request(Change::RenewUpload { upload }, None);
                self.renewals = Some(Renewals::start(service.clone(), renewal));
            }
            let result = match result {
                Some(result) => result,
                None => (service.call(piece_request(&self.target, upload, offset, parcel))).await,
            };
            match result {
                // The limit on uploads follows from the quota.
                Err(Refusal::OverLimit(_)) if self.target.may_be_redirected => {
                    Err(Refusal::OverQuota)
                }
                reply => reply,
            }
        };
        self.outcome = sent.await.err().map(Err);
        // At once, since the client may take long to end its message, and others need the room.
        if self.outcome.is_some() {
            abandon(service, self.abandonment().into_iter().collect());
        }
    }

    async fn append(
        &mut self,
        service: &impl MailService,
        uploaded_bytes: u64,
        last_piece: Bytes,
        blocks: &[Block],
        structure: &Structure,
        is_only_if_plain: bool,
    ) {
        let target = &self.target;
        let message = self.message(uploaded_bytes, last_piece, blocks, structure);
        let change = match is_only_if_plain {
            true => Change::AppendIfPlain { message },
            false => Change::Append {
                folder: target.folder.clone(),
                message,
            },
        };
        let reply = service.call(self.request(change, target.watch)).await;
        let outcome = reply.and_then(saved);
        if outcome.is_ok() {
            self.upload = None;
        }
        self.outcome = Some(outcome);
    }

    pub(super) fn message(
        &self,
        uploaded_bytes: u64,
        last_piece: Bytes,
        blocks: &[Block],
        structure: &Structure,
    ) -> NewMessage {
        let target = &self.target;
        NewMessage {
            prefix: target.prefix.clone(),
            uploaded: self.upload.map(|upload| (upload, uploaded_bytes)),
            last_piece,
            blocks: blocks.to_vec(),
            structure: structure.with_prefix(target.prefix.len() as u64).encode(),
            flags: target.flags.clone(),
            date: target.date,
        }
    }

    /// Gives up the upload, if there is one, and returns the request that frees it.
    fn abandonment(&mut self) -> Option<Request> {
        self.renewals = None;
        let upload = self.upload.take()?;
        Some(self.request(Change::AbandonUpload { upload }, None))
    }

    fn request(&self, change: Change, watch: Option<Watch>) -> Request {
        request(&self.target, change, watch)
    }
}

pub(super) fn saved(reply: Reply) -> Result<Saved, Refusal> {
    let Answer::Appended { uid_validity, uid } = reply.answer else {
        tracing::error!("an append got an answer of the wrong kind");
        return Err(Refusal::Unavailable);
    };
    Ok(Saved {
        uid_validity,
        uid,
        news: reply.news,
    })
}

/// The time comes first, so that the uploads of a batch lie on the same few pages.
fn new_upload_id() -> Result<UploadId, Refusal> {
    let mut id = [0; 16];
    id[..4].copy_from_slice(&(jiff::Timestamp::now().as_second() as u32).to_be_bytes());
    getrandom::fill(&mut id[4..]).map_err(|error| {
        tracing::error!(%error, "the system gives no random numbers, so long messages are put off");
        Refusal::Unavailable
    })?;
    Ok(UploadId(id))
}

impl<S: MailService> Drop for Deliveries<S> {
    fn drop(&mut self) {
        let requests = self.list.iter_mut().filter_map(Progress::abandonment);
        abandon(&self.service, requests.collect());
    }
}

fn abandon(service: &impl MailService, requests: Vec<Request>) {
    if !requests.is_empty()
        && let Ok(runtime) = tokio::runtime::Handle::try_current()
    {
        let service = service.clone();
        runtime.spawn(async move {
            for request in requests {
                // If this fails, the upload goes when its lease runs out.
                _ = service.call(request).await;
            }
        });
    }
}
