//! Saves a message as the scripts have decided.

use std::collections::HashSet;

use bytes::Bytes;
use candor_events::Place;
use candor_mail::{Answer, Change, Filing, Flags, NewMessage, Redirect, Refusal};
use candor_mime::Structure;
use futures_util::stream::{self, StreamExt};

use super::{Block, Deliveries, Delivery, calls_at_once};
use crate::MailService;
use crate::filter::Verdict;

impl<S: MailService> Deliveries<S> {
    /// A message that can't be filed as a script wants is kept in its target's own folder, unless a twin's
    /// copy is there. Such a refusal has a receipt, so no copy of that call can save the message too.
    pub async fn file(
        mut self,
        last_piece: Bytes,
        blocks: &[Block],
        structure: &Structure,
        verdicts: &[Verdict],
        twins: &[usize],
    ) -> Vec<Result<Vec<Place>, Refusal>> {
        let (service, uploaded) = (&self.service, self.uploaded_bytes);
        let mut calls = Vec::new();
        for (delivery, verdict) in self.list.iter_mut().zip(verdicts) {
            let last_piece = last_piece.clone();
            calls.push(async move {
                let (filings, redirects) = match (verdict, delivery.outcome.take()) {
                    (Verdict::Defer(refusal), _) => return Some(Err(refusal.clone())),
                    (Verdict::Reject(_), _) => return Some(Ok(Vec::new())),
                    (Verdict::File(filings, redirects, _), _)
                        if filings.is_empty() && redirects.is_empty() =>
                    {
                        return Some(Ok(Vec::new()));
                    }
                    // It is only to be redirected, and the outbox cannot hold it. So the mail server must.
                    (Verdict::File(filings, ..), Some(Err(Refusal::OverQuota)))
                        if filings.is_empty() =>
                    {
                        return Some(Err(Refusal::Unavailable));
                    }
                    (_, Some(outcome)) => return Some(outcome.map(|_| Vec::new())),
                    (Verdict::File(filings, redirects, _), None) => {
                        (filings.clone(), redirects.clone())
                    }
                    (Verdict::Keep, None) => (vec![delivery.own_folder()], Vec::new()),
                };
                let message = delivery.message(uploaded, last_piece, blocks, structure);
                let is_rejected = redirects.is_empty()
                    && matches!(verdict, Verdict::File(.., remarks)
                        if remarks.rejection.is_some() && remarks.shared_folders.is_empty());
                match delivery.file(service, filings, redirects, message).await {
                    // Its sender is told, so it need not be kept.
                    Err(refusal) if !refusal.is_temporary() && is_rejected => Some(Ok(Vec::new())),
                    Err(refusal)
                        if !refusal.is_temporary() && !matches!(verdict, Verdict::Keep) =>
                    {
                        let account = &delivery.target.account;
                        tracing::info!(%account, %refusal, "a message cannot be filed; it is kept");
                        None
                    }
                    result => Some(result),
                }
            });
        }
        let at_once = calls_at_once(last_piece.len());
        let mut results: Vec<_> = stream::iter(calls).buffered(at_once).collect().await;
        // In each round, one of each set of twins is kept. The others then see what has become of it.
        while results.iter().any(Option::is_none) {
            let (mut calls, mut keeping) = (Vec::new(), HashSet::new());
            for (place, delivery) in self.list.iter_mut().enumerate() {
                if let (None, Verdict::File(filings, redirects, remarks)) =
                    (&results[place], &verdicts[place])
                    && keeping.insert(twins[place])
                {
                    let of_twins = (0..twins.len()).filter(|&it| {
                        twins[it] == twins[place] && !verdicts[it].deletes(&delivery.target.folder)
                    });
                    let mut places = of_twins.flat_map(|it| &results[it]).flatten().flatten();
                    let copy = places
                        .find(|it| it.folder == delivery.target.folder)
                        .cloned();
                    let mut shared = filings.clone();
                    shared.retain(|it| remarks.shared_folders.contains(&it.folder));
                    let last_piece = last_piece.clone();
                    calls.push(async move {
                        let message = delivery.message(uploaded, last_piece, blocks, structure);
                        (
                            place,
                            delivery
                                .keep(service, copy, shared, redirects.clone(), message)
                                .await,
                        )
                    });
                }
            }
            let kept: Vec<_> = stream::iter(calls).buffered(at_once).collect().await;
            for (place, result) in kept {
                results[place] = Some(result);
            }
        }
        results.into_iter().flatten().collect()
    }
}

impl Delivery {
    fn own_folder(&self) -> Filing {
        Filing {
            folder: self.target.folder.clone(),
            flags: Flags::default(),
            creates: None,
        }
    }

    /// The `shared` filings are made too, if they can be, since a twin relies on them.
    async fn keep(
        &mut self,
        service: &impl MailService,
        copy_of_twin: Option<Place>,
        mut shared: Vec<Filing>,
        redirects: Vec<Redirect>,
        message: NewMessage,
    ) -> Result<Vec<Place>, Refusal> {
        shared.retain(|it| it.folder != self.target.folder);
        if !shared.is_empty() {
            shared.extend(copy_of_twin.is_none().then(|| self.own_folder()));
            match self
                .file(service, shared, redirects.clone(), message.clone())
                .await
            {
                Err(refusal) if !refusal.is_temporary() => {}
                filed => return Ok(filed?.into_iter().chain(copy_of_twin).collect()),
            }
        }
        let Some(copy) = copy_of_twin else {
            return self
                .file(service, vec![self.own_folder()], redirects, message)
                .await;
        };
        if !redirects.is_empty() {
            self.file(service, Vec::new(), redirects, message).await?;
        }
        Ok(vec![copy])
    }

    async fn file(
        &mut self,
        service: &impl MailService,
        filings: Vec<Filing>,
        redirects: Vec<Redirect>,
        message: NewMessage,
    ) -> Result<Vec<Place>, Refusal> {
        let folders = Vec::from_iter(filings.iter().map(|it| it.folder.clone()));
        let change = Change::File {
            filings,
            redirects,
            message,
        };
        let reply = service.call(self.request(change, None)).await?;
        self.upload = None;
        let uid_at = |at: usize| match &reply.answer {
            Answer::Filed(uids) => uids.get(at).map(|it| it.0),
            _ => None,
        };
        let place = |(at, folder)| Place {
            folder,
            uid: uid_at(at),
        };
        Ok(folders.into_iter().enumerate().map(place).collect())
    }
}
