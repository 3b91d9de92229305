//! What a command has to work with while a folder is selected.

use candor_mail::{Answer, Change, ModSeq, Operation, Query, Refusal, Uid, UidSet, Watch};

use super::connection::Connection;
use super::outcome::Failure;
use super::read_ahead::ReadAhead;
use super::syntax::Target;
use super::user::{User, take_news};
use super::view::{Telling, View};
use crate::{MailService, Transport, pace};

/// A folder that changes faster than its news can be read must not hold a command for ever.
const MAX_NEWS_ROUNDS: usize = 4096;
const MAX_SETTLING_TRIES: usize = 4;
/// Less is not worth looking up the account's share.
const LEAST_HELD_BYTES: usize = 16 * 1024;

pub const OUT_OF_RANGE: Failure = Failure::Bad("No message has that sequence number");

pub struct Selection<'a, T, S> {
    pub connection: &'a mut Connection<T>,
    pub user: &'a User<S>,
    pub view: &'a mut View,
}

impl<T: Transport, S: MailService> Selection<'_, T, S> {
    /// Asks about the selected folder, and takes in its news.
    pub async fn query(&mut self, query: Query) -> Result<Answer, Failure> {
        let result = self.ask(Operation::Query(query)).await;
        self.unless_folder_gone(result)
    }

    /// The same, for a query that was sent earlier. `None` if it must be sent again.
    pub async fn take(&mut self, ahead: ReadAhead) -> Option<Result<Answer, Failure>> {
        let result = ahead.reply(self.watch()).await?;
        let result = result.map(|it| take_news(*it, Some(self.view), &mut self.connection.out));
        Some(self.unless_folder_gone(result))
    }

    pub fn watch(&self) -> Option<Watch> {
        (!self.view.is_opening).then(|| self.view.watch())
    }

    fn unless_folder_gone(&self, result: Result<Answer, Refusal>) -> Result<Answer, Failure> {
        match result {
            Err(Refusal::NoSuchFolder) => Err(Failure::FOLDER_GONE),
            _ if self.view.is_folder_gone() => Err(Failure::FOLDER_GONE),
            result => Ok(result?),
        }
    }

    /// Like [`Self::query`], but it first reads the news that does not fit one reply. The view then has
    /// just the messages that the folder had for the answer. If others keep changing flags, some of
    /// that news is left for the end of the command, as after any later query.
    pub async fn settled_query(
        &mut self,
        mut query: impl FnMut(&View) -> Query,
    ) -> Result<Answer, Failure> {
        for _ in 1..MAX_SETTLING_TRIES {
            let answer = self.query(query(self.view)).await?;
            if !self.view.is_behind() {
                return Ok(answer);
            }
            self.catch_up().await?;
        }
        self.query(query(self.view)).await
    }

    /// Changes the selected folder, and takes in its news.
    pub async fn change(&mut self, change: Change) -> Result<Answer, Failure> {
        let names_another_folder = matches!(change, Change::Copy { .. } | Change::CopyAll { .. });
        let view = (!self.view.is_opening).then_some(&mut *self.view);
        match self.user.change(change, view, self.connection).await {
            Err(Refusal::NoSuchFolder) if !names_another_folder => Err(Failure::FOLDER_GONE),
            result => Ok(result?),
        }
    }

    /// Whether a STORE goes as [`Change::StoreKnown`] first. It need not if the client is asked for anyway.
    pub fn checks_stores(&self) -> bool {
        self.connection.can_be_left_unseen() && !self.connection.reaches_untold_mail
    }

    pub async fn ask(&mut self, operation: Operation) -> Result<Answer, Refusal> {
        let out = &mut self.connection.out;
        let view = (!self.view.is_opening).then_some(&mut *self.view);
        self.user.ask_watching(operation, view, out).await
    }

    pub async fn refresh(&mut self) -> Result<(), Failure> {
        self.query(Query::Nothing).await?;
        self.catch_up().await
    }

    /// Reads the rest of incomplete news, passing on changes of flags so that they don't pile up.
    pub async fn catch_up(&mut self) -> Result<(), Failure> {
        self.catch_up_telling(|_, _| Telling::InFull).await
    }

    /// Like [`Self::catch_up`], but `telling` says how much the client hears of each change.
    pub async fn catch_up_telling(
        &mut self,
        mut telling: impl FnMut(Uid, ModSeq) -> Telling,
    ) -> Result<(), Failure> {
        for _ in 0..MAX_NEWS_ROUNDS {
            self.tell_some_flag_changes(&mut telling).await?;
            if !self.view.is_behind() {
                return Ok(());
            }
            self.query(Query::Nothing).await?;
        }
        Err(Refusal::Unavailable.into())
    }

    /// The UIDs to put in a change. They include those of messages that the session has not
    /// heard of yet, if `target` names them by UID.
    pub async fn uids_to_change(&mut self, target: &Target) -> Result<UidSet, Failure> {
        let is_beyond = target.is_by_sequence() && target.set.highest_spelled() > self.view.count();
        if is_beyond || !self.view.is_in_range(target) {
            return Err(OUT_OF_RANGE);
        }
        if target.is_by_sequence() {
            return Ok(self.view.resolve(target));
        }
        // A change can't be made on a guess and put right afterwards, as a read can.
        if target.set.has_star() || target.set.highest_named() > self.view.horizon() {
            let last_told = self.view.last_told();
            self.refresh().await?;
            return Ok(self.view.resolve_for_change(target, last_told));
        }
        Ok(self.view.resolve(target) | self.view.lookahead_for(&target.set))
    }

    /// Tells how much the command keeps in memory from now on, should its client be slow to read.
    pub fn hold(&mut self, bytes: usize) {
        match bytes {
            ..LEAST_HELD_BYTES => self.connection.hold_nothing(),
            _ => self.connection.hold(bytes, self.user.reader()),
        }
    }

    pub async fn tell_flag_changes(&mut self) -> Result<(), Failure> {
        self.tell_some_flag_changes(|_, _| Telling::InFull).await
    }

    async fn tell_some_flag_changes(
        &mut self,
        mut telling: impl FnMut(Uid, ModSeq) -> Telling,
    ) -> Result<(), Failure> {
        while let Some((uid, modseq, flags)) = self.view.next_flag_change() {
            self.hold(self.view.untold_flags_bytes());
            self.connection.make_room().await?;
            let out = &mut self.connection.out;
            (self.view).tell_flags(uid, modseq, &flags, telling(uid, modseq), out);
        }
        self.connection.hold_nothing();
        Ok(())
    }

    pub async fn tell_expunges(&mut self) -> Result<(), Failure> {
        while self.view.tell_some_expunges(&mut self.connection.out) {
            // There may be a million, and a client that reads fast never makes the session wait.
            pace::spend(size_of::<Uid>()).await;
            self.connection.make_room().await?;
        }
        // The count may have fallen, or IMAP4rev2 have been enabled.
        self.view.tell_recent(&mut self.connection.out);
        Ok(())
    }
}
