//! One account's part in finding, withdrawing or reinstating a message.

use std::collections::BTreeSet;
use std::time::Instant;

use candor_disk::DatabaseId;
use candor_events::{Client, Event, EventId, Kind, Uids};
use candor_mail::{Answer, Change, CopyPlace, FoundCopy, Lead, MAX_WITHDRAWN_AT_ONCE, MessageKey};
use candor_mail::{Operation, Query, Refusal, ScannedAccount, Search, UidSet};
use candor_mail::{WithdrawalAnswer, WithdrawalChange, WithdrawalQuery};
use candor_protocol::MailService;

use super::notes::Notes;
use crate::Admin;

/// Of searching again, since the owner has moved a copy meanwhile.
const MAX_ROUNDS: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Action {
    Find,
    Withdraw,
    Reinstate,
}

#[derive(Default)]
pub(super) struct Outcome {
    /// As the last search saw them.
    pub copies: Vec<FoundCopy>,
    pub changed: u64,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("its copies of the message keep moving; try again")]
    KeepsMoving,
}

pub(super) struct AccountSearch<'a> {
    admin: &'a Admin,
    notes: &'a Notes<'a>,
    account: &'a ScannedAccount,
    key: MessageKey,
    began: Instant,
    pub outcome: Outcome,
}

impl<'a> AccountSearch<'a> {
    pub fn new(
        admin: &'a Admin,
        notes: &'a Notes<'a>,
        account: &'a ScannedAccount,
        key: MessageKey,
    ) -> Self {
        Self {
            admin,
            notes,
            account,
            key,
            began: Instant::now(),
            outcome: Outcome::default(),
        }
    }

    pub async fn run(&mut self, lead: &Lead, action: Action) -> Result<(), Failure> {
        match self.run_rounds(lead.clone(), action).await {
            // It has been deleted since the scan.
            Err(Failure::Refused(Refusal::NoSuchAccount)) => Ok(()),
            result => result,
        }
    }

    pub fn database(&self) -> DatabaseId {
        let calls = self.admin.host().calls();
        calls.database_of(&self.account.first_address)
    }

    /// It ends only after a search that has met every copy, and has found nothing left to do.
    async fn run_rounds(&mut self, mut lead: Lead, action: Action) -> Result<(), Failure> {
        for _ in 0..MAX_ROUNDS {
            let fenced = self.database();
            self.notes.fence(fenced).await?;
            let is_whole = self.search(lead.clone()).await? && self.database() == fenced;
            // The search has told where the account is. A growth may have moved it since the last round.
            self.notes.begin(self.database()).await?;
            let has_tried = match action {
                Action::Find => false,
                Action::Withdraw => self.withdraw().await?,
                Action::Reinstate => self.reinstate().await?,
            };
            if is_whole && !has_tried {
                return Ok(());
            }
            if is_whole {
                let stored = BTreeSet::from_iter(self.outcome.copies.iter().map(|it| it.stored));
                (lead.stored, lead.unread_from) = (Vec::from_iter(stored), None);
            }
        }
        Err(Failure::KeepsMoving)
    }

    /// False if it may have missed a copy.
    async fn search(&mut self, lead: Lead) -> Result<bool, Refusal> {
        let (mut search, mut copies) = (Some(Search::new(self.key, lead)), Vec::new());
        let mut is_whole = true;
        while let Some(it) = search {
            let query = Query::Withdrawal(WithdrawalQuery::Copies(it).into());
            let Answer::Withdrawal(answer) = self.ask(Operation::Query(query)).await? else {
                return Err(Refusal::Unavailable);
            };
            let WithdrawalAnswer::Copies {
                found,
                next,
                has_missed,
            } = *answer
            else {
                return Err(Refusal::Unavailable);
            };
            copies.extend(found);
            (search, is_whole) = (next, is_whole && !has_missed);
        }
        self.outcome.copies = copies;
        Ok(is_whole)
    }

    /// False if no copy is in a folder.
    async fn withdraw(&mut self) -> Result<bool, Refusal> {
        let in_folders = self.outcome.copies.iter().filter_map(|it| match it.place {
            CopyPlace::Folder(folder, uid) => Some((folder, &it.folder, uid)),
            CopyPlace::Hidden(_) | CopyPlace::Outbox => None,
        });
        let in_folders = Vec::from_iter(in_folders);
        let by_folder = in_folders.chunk_by(|a, b| a.0 == b.0);
        for some in Vec::from_iter(by_folder.flat_map(|it| it.chunks(MAX_WITHDRAWN_AT_ONCE))) {
            let ((folder, name, _), key) = (some[0], self.key);
            let uids = Vec::from_iter(some.iter().map(|it| it.2));
            let record = |uids: Option<&UidSet>| {
                let uids = uids.map(|it| Uids::new(it, it.len()));
                self.record(
                    "withdrawal",
                    uids.is_some(),
                    Kind::Expunge { folder: name, uids },
                );
            };
            match self
                .change(WithdrawalChange::Withdraw { key, folder, uids })
                .await
            {
                Ok(Answer::Expunged(uids)) if !uids.is_empty() => {
                    record(Some(&uids));
                    self.outcome.changed += uids.len();
                }
                Ok(_) | Err(Refusal::NoSuchFolder) => {}
                Err(why) => {
                    if why == Refusal::InDoubt {
                        record(None);
                    }
                    return Err(why);
                }
            }
        }
        Ok(!in_folders.is_empty())
    }

    /// False if no copy is withdrawn.
    async fn reinstate(&mut self) -> Result<bool, Refusal> {
        let mut has_tried = false;
        for copy in &self.outcome.copies {
            let id = match copy.place {
                CopyPlace::Hidden(id) if id.is_withdrawn() => id,
                _ => continue,
            };
            has_tried = true;
            let (folder, key) = (&copy.folder, self.key);
            let record = |uids: Option<Uids>| {
                self.record(
                    "reinstatement",
                    uids.is_some(),
                    Kind::Append { folder, uids },
                );
            };
            match self.change(WithdrawalChange::Reinstate { key, id }).await {
                Ok(Answer::Appended { uid, .. }) => {
                    record(Some(Uids::new([uid.0], 1)));
                    self.outcome.changed += 1;
                }
                Ok(_) => {}
                Err(why) => {
                    if why == Refusal::InDoubt {
                        record(None);
                    }
                    return Err(why);
                }
            }
        }
        Ok(has_tried)
    }

    async fn change(&self, change: WithdrawalChange) -> Result<Answer, Refusal> {
        let change = Change::Withdrawal(change.into());
        self.ask(Operation::Change(change)).await
    }

    async fn ask(&self, operation: Operation) -> Result<Answer, Refusal> {
        let service = &self.admin.service;
        service.ask(&self.account.first_address, operation).await
    }

    /// The event's `app` is the order.
    fn record(&self, protocol: &'static str, is_known: bool, kind: Kind) {
        candor_events::record(Event {
            id: EventId::draw(),
            account: Some(self.account.first_address.as_str()),
            client: &Client {
                protocol,
                since: Some(self.began),
                app: Some(self.key.to_string().into()),
                account_name: self.account.name.as_ref().map(|it| it.as_str().into()),
                ..Client::default()
            },
            outcome: match is_known {
                true => candor_events::Outcome::Ok,
                false => candor_events::Outcome::InDoubt,
            },
            reason: None,
            kind,
        });
    }
}
