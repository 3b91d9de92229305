//! Saves a message as the scripts have decided.
//!
//! Twins are addresses of one account, and each folder gets one copy for all of them. So they take
//! turns, and each leaves out the copies that an earlier one has made.

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use candor_events::Place;
use candor_mail::{Answer, Change, Filing, Flags, NewMessage, Redirect, Refusal};
use candor_mime::Structure;
use futures_util::stream::{self, StreamExt};

use super::{Block, Deliveries, Delivery, calls_at_once};
use crate::MailService;
use crate::filter::Verdict;

/// A folder, and whether its copy has `\Deleted`. Such a copy cannot stand for one that is to stay.
type CopyKey = (String, bool);

fn key_of(filing: &Filing) -> CopyKey {
    (filing.folder.clone(), filing.flags.has(Flags::DELETED))
}

/// What one address needs to know of its twins.
#[derive(Default)]
struct Twins<'a> {
    /// The copies that the earlier ones have made, or have finally failed to make.
    copies: HashMap<CopyKey, Result<Place, Refusal>>,
    later: &'a [&'a Verdict],
}

impl Twins<'_> {
    /// Gives the copies that are about to be made the flags that the later twins want for them.
    fn add_later_wishes(&self, filings: &mut [Filing]) {
        let places = HashMap::<_, _>::from_iter(filings.iter().map(key_of).zip(0..));
        for wish in self.later.iter().flat_map(|it| it.filings()) {
            let Some(&at) = places.get(&key_of(wish)) else {
                continue;
            };
            let Filing { flags, creates, .. } = &mut filings[at];
            *creates = creates.or(wish.creates);
            flags.system |= wish.flags.system;
            let known = HashSet::<_>::from_iter(flags.keywords.clone());
            let further = wish.flags.keywords.iter().filter(|it| !known.contains(*it));
            flags.keywords.extend(further.cloned());
        }
    }
}

impl<S: MailService> Deliveries<S> {
    pub async fn file(
        mut self,
        last_piece: Bytes,
        blocks: &[Block],
        structure: &Structure,
        verdicts: &[Verdict],
        twins: &[usize],
    ) -> Vec<Result<Vec<Place>, Refusal>> {
        let (service, uploaded) = (&self.service, self.uploaded_bytes);
        let mut sets = BTreeMap::<_, Vec<_>>::new();
        for (place, delivery) in self.list.iter_mut().enumerate() {
            sets.entry(twins[place])
                .or_default()
                .push((place, delivery));
        }
        let mut calls = Vec::new();
        for set in sets.into_values() {
            let last_piece = &last_piece;
            calls.push(async move {
                let verdicts = Vec::from_iter(set.iter().map(|it| &verdicts[it.0]));
                let (mut twins, mut results) = (Twins::default(), Vec::new());
                for (turn, (place, delivery)) in set.into_iter().enumerate() {
                    twins.later = &verdicts[turn + 1..];
                    let message = delivery.message(uploaded, last_piece.clone(), blocks, structure);
                    let result = delivery.carry_out(service, verdicts[turn], &mut twins, &message);
                    results.push((place, result.await));
                }
                results
            });
        }
        let at_once = calls_at_once(last_piece.len());
        let mut results = stream::iter(calls).buffered(at_once).concat().await;
        results.sort_unstable_by_key(|(place, _)| *place);
        results.into_iter().map(|(_, result)| result).collect()
    }
}

impl Delivery {
    /// A message that can't be filed as a script wants is kept in its target's own folder. Such a
    /// refusal has a receipt, so no copy of that call can save the message too.
    async fn carry_out(
        &mut self,
        service: &impl MailService,
        verdict: &Verdict,
        twins: &mut Twins<'_>,
        message: &NewMessage,
    ) -> Result<Vec<Place>, Refusal> {
        let own_folder = [Filing {
            folder: self.target.folder.clone(),
            flags: Flags::default(),
            creates: None,
        }];
        let (filings, redirects, remarks) = match verdict {
            Verdict::Defer(refusal) => return Err(refusal.clone()),
            Verdict::Reject(_) => return Ok(Vec::new()),
            Verdict::Keep => return self.file(service, &own_folder, &[], twins, message).await,
            Verdict::File(filings, redirects, remarks) => (filings, redirects, remarks),
        };
        let mut result = self.file(service, filings, redirects, twins, message).await;
        if let Err(refusal) = &result
            && !refusal.is_temporary()
        {
            if remarks.rejection.is_some() {
                return match redirects.is_empty() {
                    // Its sender is told, so it need not be kept.
                    true => Ok(Vec::new()),
                    // With no copy here, the site's redirect can wait only at the mail server.
                    false => Err(Refusal::Unavailable),
                };
            }
            let account = &self.target.account;
            tracing::info!(%account, %refusal, "a message cannot be filed; it is kept");
            let mut flagged = own_folder.clone();
            flagged[0].flags = remarks.site_flags.clone();
            result = (self.file(service, &flagged, redirects, twins, message)).await;
            // The keywords of the site or of its twins must not cost it the message.
            let may_have_keywords =
                !(twins.later.is_empty() && flagged[0].flags.keywords.is_empty());
            if result.as_ref().is_err_and(|it| !it.is_temporary()) && may_have_keywords {
                twins.later = &[];
                result = (self.file(service, &own_folder, redirects, twins, message)).await;
            }
        }
        // The message comes again, or bounces. A twin that shares a copy with it must fare alike.
        if let Err(refusal) = &result {
            for filing in filings {
                (twins.copies.entry(key_of(filing))).or_insert_with(|| Err(refusal.clone()));
            }
        }
        result
    }

    /// Makes those of the `wanted` copies that no twin has made, and gives the places of all.
    async fn file(
        &mut self,
        service: &impl MailService,
        wanted: &[Filing],
        redirects: &[Redirect],
        twins: &mut Twins<'_>,
        message: &NewMessage,
    ) -> Result<Vec<Place>, Refusal> {
        let mut filings = Vec::new();
        for filing in wanted {
            match twins.copies.get(&key_of(filing)) {
                Some(Ok(_)) => {}
                Some(Err(refusal)) => return Err(refusal.clone()),
                None => filings.push(filing.clone()),
            }
        }
        if !(filings.is_empty() && redirects.is_empty()) {
            match &self.outcome {
                // It is only to be redirected, and the outbox cannot hold it. So the mail server must.
                Some(Err(Refusal::OverQuota)) if filings.is_empty() => {
                    return Err(Refusal::Unavailable);
                }
                Some(Err(refusal)) => return Err(refusal.clone()),
                _ => {}
            }
            twins.add_later_wishes(&mut filings);
            let keys = Vec::from_iter(filings.iter().map(key_of));
            let change = Change::File {
                filings,
                redirects: redirects.to_vec(),
                message: message.clone(),
            };
            let reply = service.call(self.request(change, None)).await?;
            self.upload = None;
            for (at, key) in keys.into_iter().enumerate() {
                let uid = match &reply.answer {
                    Answer::Filed(uids) => uids.get(at).map(|it| it.0),
                    _ => None,
                };
                let folder = key.0.clone();
                twins.copies.insert(key, Ok(Place { folder, uid }));
            }
        }
        let place = |it| twins.copies[&key_of(it)].clone();
        wanted.iter().map(place).collect()
    }
}
