//! What Sieve's `duplicate` knows of one delivery.
//!
//! An id is noted by the transaction that saves its message. So no failure
//! makes a message pass for the duplicate of one that was not saved.
//!
//! A message that no folder got was redirected or discarded for one address. Its note holds for that
//! address alone, and not against a message that anybody has redirected, which may be the only copy.

use candor_mail::{Address, Answer, Operation, Query, Refusal, SeenNote, SendingId};
use candor_sieve::Tracked;

use super::sending::id_of;
use crate::MailService;

/// For one script.
pub(super) struct Duplicates {
    /// The site's script and the account's each have their own ids.
    owner: &'static [u8],
    recipient: String,
    was_delivered_before: bool,
    unix_seconds: u64,
    asked: Vec<SendingId>,
    pub found: Vec<String>,
    /// The notes that were found.
    notes_found: Vec<SendingId>,
}

impl Duplicates {
    pub fn new(
        is_of_site: bool,
        recipient: &str,
        was_delivered_before: bool,
        unix_seconds: u64,
    ) -> Self {
        let owner: &[u8] = if is_of_site { b"site" } else { b"own" };
        Self {
            owner,
            recipient: recipient.into(),
            was_delivered_before,
            notes_found: Vec::new(),
            unix_seconds,
            asked: Vec::new(),
            found: Vec::new(),
        }
    }

    fn id(&self, tracked: &Tracked) -> SendingId {
        id_of([b"duplicate", self.owner, tracked.id.as_bytes()])
    }

    fn id_if_unfiled(&self, tracked: &Tracked) -> SendingId {
        id_of([
            b"unfiled duplicate",
            &self.id(tracked).0,
            self.recipient.as_bytes(),
        ])
    }

    /// True if the run took a duplicate for new, and must be repeated.
    pub async fn look_up(
        &mut self,
        service: &impl MailService,
        account: &Address,
        tracked: &[Tracked],
    ) -> Result<bool, Refusal> {
        for tracked in tracked {
            let (id, unix_seconds) = (self.id(tracked), self.unix_seconds);
            if self.asked.contains(&id) {
                continue;
            }
            self.asked.push(id);
            let unfiled = (!self.was_delivered_before).then(|| self.id_if_unfiled(tracked));
            for id in [id].into_iter().chain(unfiled) {
                let query = Operation::Query(Query::Seen { id, unix_seconds });
                // The next run is the same up to this test, so there are only as many runs as ids.
                if service.ask(account, query).await? == Answer::Seen(true) {
                    self.found.push(tracked.id.clone());
                    self.notes_found.push(id);
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// They are saved with the message.
    pub fn notes(&self, tracked: &[Tracked], is_filed: bool) -> impl Iterator<Item = SeenNote> {
        let noted =
            (tracked.iter()).filter(|it| it.counts_from_last || !self.found.contains(&it.id));
        noted.map(move |it| SeenNote {
            id: match is_filed || self.notes_found.contains(&self.id(it)) {
                true => self.id(it),
                false => self.id_if_unfiled(it),
            },
            unix_seconds: self.unix_seconds,
            kept_seconds: it.seconds,
        })
    }
}
