//! Saves a message as the scripts have decided, with one change for all the addresses of an account.
//!
//! An address with a detail (`user+detail@`) gets its own copy, with its own trace fields, whether or
//! not a script runs. So it is in a group of its own, and has a change of its own.

use std::collections::{BTreeMap, HashMap, HashSet};

use candor_events::Place;
use candor_mail::{
    Choice, Delivered, Delivery, Filing, MAX_FILINGS, MAX_SEEN_NOTES, NewMessage, Refusal,
    SeenNote, Wish,
};
use futures_util::stream::{self, StreamExt};

use super::{Deliveries, Progress, calls_at_once};
use crate::MailService;
use crate::filter::{self, Verdict};

/// Of one change, beside its first wish.
const MAX_WISH_BYTES: usize = 256 << 10;

pub(crate) type Filed = Result<Copies, Refusal>;

/// What was saved for one address.
#[derive(Clone, Default)]
pub(crate) struct Copies {
    pub places: Vec<Place>,
    /// The target whose trace fields they have.
    pub carrier: Option<usize>,
}

/// What is to be done for each target.
pub(crate) struct Orders<'a> {
    pub verdicts: &'a [Result<Verdict, Refusal>],
}

/// The change for one group, as it is gathered.
#[derive(Default)]
struct Gathered {
    delivery: Delivery,
    /// The target of each wish.
    places: Vec<usize>,
    /// The target whose trace fields and upload the message has.
    carrier: Option<usize>,
    copies: HashSet<(String, bool)>,
    redirects: HashSet<[u8; 16]>,
    bytes: usize,
}

impl Gathered {
    /// False once one transaction could not hold it.
    fn admits(&mut self, wish: &Wish) -> bool {
        let filings = wish.filings.iter().chain(&wish.fallback);
        self.copies.extend(filings.map(Filing::copy_key));
        self.redirects
            .extend(wish.redirects.iter().map(|it| it.id.0));
        self.bytes += wish.bytes();
        let count = self.copies.len().max(self.redirects.len());
        self.places.is_empty() || (count <= MAX_FILINGS && self.bytes <= MAX_WISH_BYTES)
    }

    /// What each wish has got.
    fn results(&self, delivered: &Delivered) -> Vec<Filed> {
        let copies = self.delivery.copies(&delivered.choices);
        let uids =
            HashMap::<_, _>::from_iter(copies.iter().map(Filing::copy_key).zip(&delivered.uids));
        let place = |filing: Filing| Place {
            uid: uids.get(&filing.copy_key()).map(|it| it.0),
            folder: filing.folder,
        };
        let result = |(wish, &choice): (&Wish, &Choice)| match choice.refusal() {
            Some(refusal) => Err(refusal),
            None => Ok(Copies {
                places: wish.filings_for(choice).into_iter().map(place).collect(),
                carrier: self.carrier.filter(|_| wish.needs_message()),
            }),
        };
        let chosen = self.delivery.wishes.iter().zip(&delivered.choices);
        chosen.map(result).collect()
    }
}

impl<S: MailService> Deliveries<S> {
    /// `message_for` gives the message as one target would save it, with a last piece of `piece_bytes`.
    pub(in crate::intake) async fn file(
        mut self,
        orders: &Orders<'_>,
        piece_bytes: usize,
        message_for: impl Fn(&Progress, u64) -> NewMessage,
    ) -> Vec<Filed> {
        let mut results = vec![Ok(Copies::default()); self.list.len()];
        let groups = self.gather(orders, &mut results);
        for carrier in groups.values().filter_map(|it| it.carrier) {
            if let Some(first) = self.list[carrier].target.shares_with {
                self.list[carrier].upload = self.list[first].upload.take();
            }
        }
        // The ids that `duplicate` has seen go with their account's last change, and only if all its
        // other addresses have been served. One that is put off would pass for a duplicate next time.
        let mut seen = self.seen_by_last_group(orders);
        let (last, first) = groups.into_iter().partition(|it| seen.contains_key(&it.0));
        let rounds: [Vec<_>; 2] = [first, last];
        for mut round in rounds {
            let failed = self.list.iter().zip(&results).filter(|it| it.1.is_err());
            let failed = HashSet::<_>::from_iter(failed.map(|it| &it.0.target.account));
            for (group, gathered) in &mut round {
                if !failed.contains(&self.list[*group].target.account) {
                    gathered.delivery.seen = seen.remove(group).unwrap_or_default();
                }
            }
            round.retain(|(_, it)| !(it.places.is_empty() && it.delivery.seen.is_empty()));
            let (service, mut calls) = (&self.service, Vec::new());
            for (group, mut gathered) in round {
                let (list, uploaded, message_for) = (&self.list, self.uploaded_bytes, &message_for);
                calls.push(async move {
                    gathered.delivery.message =
                        gathered.carrier.map(|it| message_for(&list[it], uploaded));
                    let target = &list[group].target;
                    let account = (&target.account, target.incarnation);
                    let delivered = filter::deliver(service, account, &gathered.delivery).await;
                    gathered.delivery.message = None;
                    (gathered, delivered)
                });
            }
            let calls = stream::iter(calls).buffer_unordered(calls_at_once(piece_bytes));
            for (gathered, delivered) in calls.collect::<Vec<_>>().await {
                let got = match delivered {
                    Ok(delivered) => {
                        let has_message = !delivered.uids.is_empty();
                        if let Some(carrier) = gathered.carrier.filter(|_| has_message) {
                            self.list[carrier].upload = None;
                        }
                        gathered.results(&delivered)
                    }
                    Err(refusal) => vec![Err(refusal); gathered.places.len()],
                };
                for (place, result) in gathered.places.into_iter().zip(got) {
                    results[place] = result;
                }
            }
        }
        results
    }

    fn group_of(&self, place: usize) -> usize {
        self.list[place].target.shares_with.unwrap_or(place)
    }

    /// Targets that need no change, or cannot be part of one, get their results here.
    fn gather(&self, orders: &Orders, results: &mut [Filed]) -> BTreeMap<usize, Gathered> {
        let mut groups = BTreeMap::<_, Gathered>::new();
        for (place, verdict) in orders.verdicts.iter().enumerate() {
            let group = groups.entry(self.group_of(place)).or_default();
            let wish = verdict.as_ref().map(|it| &it.wish);
            match (wish, &self.list[place].outcome) {
                (Err(refusal), _) => results[place] = Err(refusal.clone()),
                (Ok(wish), _) if !wish.needs_message() && wish.letters.is_empty() => {}
                // Its upload has failed. The sender of a rejected message is told, so that need not be kept.
                (Ok(wish), Some(Err(refusal))) if wish.needs_message() => {
                    if wish.fallback.is_some() || refusal.is_temporary() {
                        results[place] = Err(refusal.clone());
                    }
                }
                (Ok(wish), _) if !group.admits(wish) => results[place] = Err(Refusal::Busy),
                (Ok(wish), _) => {
                    group.carrier = group.carrier.or(wish.needs_message().then_some(place));
                    group.places.push(place);
                    group.delivery.wishes.push(wish.clone());
                }
            }
        }
        groups
    }

    fn seen_by_last_group(&self, orders: &Orders) -> HashMap<usize, Vec<SeenNote>> {
        let mut accounts = HashMap::<_, (usize, Vec<SeenNote>)>::new();
        for (place, verdict) in orders.verdicts.iter().enumerate() {
            let (last, seen) = accounts
                .entry(&self.list[place].target.account)
                .or_default();
            *last = self.group_of(place);
            for note in verdict
                .iter()
                .flat_map(|it| &it.remarks)
                .flat_map(|it| &it.seen)
            {
                if seen.len() < MAX_SEEN_NOTES && seen.iter().all(|it| it.id != note.id) {
                    seen.push(*note);
                }
            }
        }
        accounts
            .into_values()
            .filter(|it| !it.1.is_empty())
            .collect()
    }
}
