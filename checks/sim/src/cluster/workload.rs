//! The clients: what they choose to do, and the record that they keep.

use std::time::Duration;

use candor_mail::{Answer, FlagEdit, Flags, FolderId, Incarnation, PIECE_BYTES, Refusal};
use candor_replica::NodeId;
use candor_store::Epoch;
use rand::RngExt;

use super::Path;
use super::account::{ACCOUNTS, Account, creation, login, validity};
use super::history::Entry;
use super::mail::{HEAD_BYTES, Mail, Marks};
use super::mailbox::{Deed, Numbers, Told};
use super::place::Place;
use super::process::Local;
use super::world::Cluster;
use crate::chance::spread;

/// The changes to one account whose fate may be open. Their orders are what the judge must search.
const MAX_OPEN_CHANGES: usize = 5;
/// The client that the simulation itself speaks through.
const SCRIPTED: usize = usize::MAX;
const CROWDED: usize = 12;
/// The scripted client wants its answer within this. Until then it follows "try again".
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(100);

/// One deed, which takes several calls if its message goes in pieces.
pub(super) struct Errand {
    pub number: u64,
    pub node: NodeId,
    pub client: usize,
    /// `None` while it creates the accounts.
    account: Option<usize>,
    login: Option<Incarnation>,
    place: Place,
    selected: Option<FolderId>,
    pub deed: Deed,
    validity: Option<Numbers>,
    uploaded: u64,
    began: Duration,
}

impl Errand {
    fn timeline(&self) -> Epoch {
        self.login.map_or(Epoch(0), |login| login.timeline())
    }
}

pub(super) struct Workload {
    pub accounts: Vec<Account>,
    pub is_on: bool,
    pub has_accounts: bool,
    /// New mail is full of forgeries.
    pub is_hostile: bool,
    /// Only with an operator.
    login: Option<Incarnation>,
    messages: u64,
    errands: u64,
    /// How the scripted errand ended, once it has.
    pub scripted: Option<Option<Told>>,
}

impl Workload {
    pub fn new() -> Self {
        Self {
            accounts: (0..ACCOUNTS).map(Account::new).collect(),
            is_on: true,
            has_accounts: false,
            is_hostile: false,
            login: None,
            messages: 0,
            errands: 0,
            scripted: None,
        }
    }
}

impl Cluster {
    /// Stops or restarts the clients. Calls under way carry on.
    pub fn set_load(&mut self, is_on: bool) {
        self.workload.is_on = is_on;
    }

    /// Sends one small message through a node. Returns how long that took, unless it was given up.
    pub fn deliver(&mut self, through: NodeId) -> Option<Duration> {
        self.deliver_to(through, ACCOUNTS - 1, 1_000)
    }

    /// The clients of a calm cluster leave all but the first few of the 64 accounts alone.
    pub fn deliver_to(&mut self, through: NodeId, account: usize, bytes: u64) -> Option<Duration> {
        let (began, mail) = (self.now, self.new_mail(bytes));
        let deed = Deed::Append {
            mail,
            marks: Marks(0),
        };
        self.ask(through, account, Place::Inbox, deed)?;
        Some(self.now - began)
    }

    /// Sends one small message, and runs `script` while that is under way.
    pub fn deliver_amid(&mut self, through: NodeId, script: impl FnOnce(&mut Self)) {
        let (mail, marks) = (self.new_mail(1_000), Marks(0));
        let deed = Deed::Append { mail, marks };
        self.ask_amid(through, ACCOUNTS - 1, Place::Inbox, deed, script);
    }

    pub fn last_appended_uid(&self, account: usize) -> u32 {
        match &self.workload.accounts[account]
            .history
            .last()
            .and_then(|it| it.ended.clone())
        {
            Some((_, Told::Appended(uid))) => *uid,
            other => panic!("the last answer was {other:?}"),
        }
    }

    /// Flags all of an account's INBOX as deleted, and expunges it. Tells if that was acknowledged.
    pub fn empty_inbox(&mut self, through: NodeId, account: usize) -> bool {
        for deed in [
            Deed::Open,
            Deed::List {
                from: 1,
                until: None,
            },
        ] {
            self.ask(through, account, Place::Inbox, deed);
        }
        let known = self.workload.accounts[account].known(Place::Inbox);
        let flag = Deed::Store {
            uids: known
                .into_iter()
                .flat_map(|it| it.keys().copied())
                .collect(),
            edit: FlagEdit::Add,
            marks: Marks(Flags::DELETED),
        };
        [flag, Deed::Expunge]
            .into_iter()
            .all(|deed| self.ask(through, account, Place::Inbox, deed).is_some())
    }

    pub(super) fn ask(
        &mut self,
        node: NodeId,
        account: usize,
        place: Place,
        deed: Deed,
    ) -> Option<Told> {
        let (until, mut pause) = (self.now + ANSWER_TIMEOUT, FIRST_RETRY_PAUSE);
        loop {
            let told = self.ask_amid(node, account, place, deed.clone(), |_| {});
            if told.is_some() || self.now >= until {
                return told.filter(|_| self.now <= until);
            }
            self.run_for(pause.min(until - self.now));
            pause *= 2;
        }
    }

    pub(super) fn ask_amid(
        &mut self,
        node: NodeId,
        account: usize,
        place: Place,
        deed: Deed,
        harm: impl FnOnce(&mut Self),
    ) -> Option<Told> {
        self.begin(node, SCRIPTED, Some(account), place, deed);
        harm(self);
        // The router's deadline is by its node's clock, which may be slow.
        let limit = Duration::from_secs(60).div_f64(self.nodes[node].clock.rate.min(1.0));
        self.run_until(limit, |it| it.workload.scripted.is_some());
        self.workload
            .scripted
            .take()
            .expect("the router gives up in time")
    }

    pub(super) fn rest_client(&mut self, node: NodeId, client: usize) {
        let delay = self
            .random
            .random_range(1..u64::from(self.swarm.think_ms) * 1000);
        self.tell(node, Duration::from_micros(delay), Local::Wake(client));
    }

    pub(super) fn wake_client(&mut self, node: NodeId, client: usize) {
        if !self.workload.has_accounts {
            return self.begin(node, client, None, Place::Inbox, Deed::Open);
        }
        let accounts = &self.workload.accounts;
        let usable = (0..ACCOUNTS).filter(|&at| accounts[at].open_changes < MAX_OPEN_CHANGES);
        let usable: Vec<_> = usable.take(self.swarm.busy_accounts).collect();
        if !self.workload.is_on || usable.is_empty() {
            return self.rest_client(node, client);
        }
        let account = usable[self.random.random_range(0..usable.len())];
        let (place, deed) = if self.swarm.reshapes && self.random.random_bool(0.25) {
            self.choose_reshaping()
        } else {
            let place = match self.random.random_bool(0.3) {
                true => self.choose_other_than_inbox(),
                false => Place::Inbox,
            };
            (place, self.choose_deed(account, place))
        };
        self.begin(node, client, Some(account), place, deed);
    }

    pub(super) fn new_mail(&mut self, bytes: u64) -> Mail {
        self.workload.messages += 1;
        Mail {
            number: self.workload.messages | self.hostile_aim().unwrap_or(0) << 32,
            bytes,
        }
    }

    fn choose_deed(&mut self, account: usize, place: Place) -> Deed {
        let (known, random) = (
            self.workload.accounts[account].known(place),
            &mut self.random,
        );
        let Some(known) = known else {
            return match random.random_range(0..4) {
                0 => Deed::Create,
                1 => self.choose_append(),
                _ => Deed::Open,
            };
        };
        let is_crowded = known.len() > CROWDED;
        let mut some: Vec<_> = known.iter().map(|(&uid, &mail)| (uid, mail)).collect();
        some.retain(|_| random.random_range(0..known.len()) < 3);
        let uids = some.iter().map(|&(uid, _)| uid).collect();
        let to = Place::ALL[usize::from(place == Place::Inbox)];
        match (random.random_range(0..20), some.first()) {
            (0..6, _) => self.choose_append(),
            (6..8, _) => Deed::Open,
            (8..10, _) => Deed::Expunge,
            (10..12, Some(&(uid, mail))) => {
                let offset = random.random_range(0..mail.bytes) * random.random_range(0..2);
                Deed::Read { uid, mail, offset }
            }
            (12..17, Some(_)) if is_crowded => Deed::Store {
                uids,
                edit: FlagEdit::Add,
                marks: Marks(Flags::DELETED),
            },
            (12..15, Some(_)) => {
                let edit = [FlagEdit::Add, FlagEdit::Remove, FlagEdit::Replace];
                let (edit, marks) = (edit[random.random_range(0..3)], Marks(random.random()));
                Deed::Store { uids, edit, marks }
            }
            (15..17, Some(_)) => Deed::Copy {
                uids,
                to,
                remove: random.random(),
            },
            _ => Deed::List {
                from: 1,
                until: None,
            },
        }
    }

    fn choose_append(&mut self) -> Deed {
        let (random, longest) = (&mut self.random, self.swarm.message_bytes);
        let bytes = match random.random_range(0..20) {
            0 if self.swarm.has_pieces => random.random_range(PIECE_BYTES..3 * PIECE_BYTES) as u32,
            0..8 => random.random_range(HEAD_BYTES as u32..longest),
            _ => spread(random, HEAD_BYTES as u32, longest),
        };
        let marks = Marks(random.random::<u8>() & random.random::<u8>());
        if self.swarm.reshapes && bytes.is_multiple_of(4) && bytes < PIECE_BYTES as u32 / 2 {
            let mails = [bytes.into(), HEAD_BYTES, 3 * HEAD_BYTES]
                .map(|it| self.new_mail(it))
                .into();
            return Deed::AppendBatch { mails, marks };
        }
        Deed::Append {
            mail: self.new_mail(bytes.into()),
            marks,
        }
    }

    fn begin(
        &mut self,
        node: NodeId,
        client: usize,
        account: Option<usize>,
        place: Place,
        deed: Deed,
    ) {
        let (began, mut selected) = (self.now, None);
        if let Some(account) = account.map(|at| &mut self.workload.accounts[at]) {
            account.open_changes += usize::from(deed.is_change());
            account.validities.renames += usize::from(matches!(deed, Deed::Rename { .. }));
            selected = deed.needs_selection().then(|| account.selected(place));
        }
        self.workload.errands += 1;
        self.proceed(Errand {
            number: self.workload.errands,
            node,
            client,
            account,
            login: self.workload.login,
            place,
            selected,
            deed,
            validity: None,
            uploaded: 0,
            began,
        });
    }

    fn proceed(&mut self, errand: Errand) {
        let request = errand.account.map_or_else(creation, |account| {
            let account = &self.workload.accounts[account];
            let mut request = account.request(errand.place, &errand.deed, errand.uploaded);
            request.incarnation = errand.login;
            request
        });
        self.call(errand, request);
    }

    pub(super) fn answered(&mut self, mut errand: Errand, result: Result<Answer, Refusal>) {
        let Some(account) = errand.account else {
            return self.logged_in(errand, result);
        };
        let is_current = errand.login == self.workload.login;
        if result == Err(Refusal::NewTimeline) {
            self.workload.has_accounts &= !is_current;
            return self.give_up(errand);
        }
        if matches!(
            (&errand.deed, &result),
            (Deed::Append { .. }, Ok(Answer::Done))
        ) {
            errand.uploaded += PIECE_BYTES as u64;
            return self.proceed(errand);
        }
        let account = &mut self.workload.accounts[account];
        if let Ok(answer) = &result {
            account.validities.check(errand.timeline(), answer);
            errand.validity = validity(errand.login, errand.place, &errand.deed, answer);
        }
        let told = account.interpret(errand.place, errand.selected, &mut errand.deed, result);
        if !is_current {
            account.forget_folders();
        }
        account.open_changes -= usize::from(errand.deed.is_change());
        let paths: &[_] = match (&errand.deed, &told) {
            (deed, _) if !deed.is_change() => &[Path::ReadAnswered],
            (_, Told::NoSuchFolder | Told::FolderExists | Told::OnlyParent) => &[],
            (Deed::Delete, _) => &[Path::ChangeAcknowledged, Path::FolderDeleted],
            (Deed::Rename { .. }, _) => &[Path::ChangeAcknowledged, Path::FolderRenamed],
            (_, _) if errand.uploaded > 0 => &[Path::ChangeAcknowledged, Path::AppendInPieces],
            (Deed::Copy { remove: true, .. }, _) => &[Path::ChangeAcknowledged, Path::MessageMoved],
            (Deed::AppendBatch { .. }, _) => &[Path::ChangeAcknowledged, Path::BatchAppended],
            (Deed::Expunge, _) => &[Path::ChangeAcknowledged, Path::ExpungeAcknowledged],
            _ => &[Path::ChangeAcknowledged],
        };
        paths.iter().for_each(|&path| self.totals.hit(path));
        self.end(errand, Some(told));
    }

    /// A forced activation may have given up the accounts too, so each login creates them first.
    fn logged_in(&mut self, errand: Errand, result: Result<Answer, Refusal>) {
        let workload = &mut self.workload;
        match result {
            Ok(Answer::Created(_)) if self.swarm.has_operator => return self.call(errand, login()),
            Ok(Answer::Created(_)) => workload.has_accounts = true,
            Ok(Answer::Account(_, login)) => {
                if workload
                    .login
                    .is_none_or(|last| last.timeline() < login.timeline())
                {
                    (workload.login, workload.has_accounts) = (Some(login), true);
                    workload
                        .accounts
                        .iter_mut()
                        .for_each(Account::forget_folders);
                }
            }
            Err(Refusal::NoSuchAccount) if self.count(Path::Forced) > 0 => {}
            result => panic!("wrong answer: {result:?}"),
        }
        self.end(errand, None);
    }

    pub(super) fn give_up(&mut self, errand: Errand) {
        self.totals
            .add(Path::ChangeGivenUp, errand.deed.is_change().into());
        self.end(errand, None);
    }

    /// The client was told that nothing has happened, so the history must do without the change.
    pub(super) fn refused(&mut self, errand: Errand) {
        let changed = errand.account.filter(|_| errand.deed.is_change());
        self.give_up(errand);
        if let Some(account) = changed {
            self.workload.accounts[account].history.pop();
        }
    }

    fn end(&mut self, errand: Errand, told: Option<Told>) {
        let timeline = errand.timeline();
        let Errand {
            place,
            selected,
            deed,
            validity,
            began,
            ..
        } = errand;
        match errand.client {
            SCRIPTED => self.workload.scripted = Some(told.clone()),
            client => self.rest_client(errand.node, client),
        }
        if let Some(account) = errand
            .account
            .filter(|_| told.is_some() || deed.is_change())
        {
            let ended = told.map(|told| (self.now, told));
            self.workload.accounts[account].history.push(Entry {
                errand: errand.number,
                timeline,
                place,
                selected,
                deed,
                began,
                ended,
                left: self.now,
                validity,
            });
        }
    }
}
