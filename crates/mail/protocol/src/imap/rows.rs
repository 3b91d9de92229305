//! Reads many messages' rows, a reply's worth at a time.

use candor_mail::{Answer, Message, ModSeq, Query, Uid, UidSet, Watch};

use super::outcome::Failure;
use super::read_ahead::ReadAhead;
use super::selection::Selection;
use super::untold::keywords_bytes;
use super::view::{Telling, View};
use crate::{MailService, Transport};

/// Changes of flags wait, in case a response of the command can stand in for them, up to this.
const MAX_UNTOLD_BYTES: usize = 256 * 1024;

/// What to read besides a message's flags, date and size, and which messages to leave out.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Extras {
    pub structure: bool,
    pub content_bytes: u64,
    pub changed_since: ModSeq,
}

pub struct Rows {
    extras: Extras,
    ready: Vec<Message>,
    unread: UidSet,
    batch: Option<u32>,
    ahead: Option<ReadAhead>,
    /// The view's, just after the last reply.
    last_watch: Option<Watch>,
}

impl Rows {
    pub fn already_read(ready: Vec<Message>) -> Self {
        Self {
            ready,
            ..Self::of(UidSet::new(), Extras::default())
        }
    }

    /// For messages that the view already has. UIDs that no message has are passed over.
    pub fn of(uids: UidSet, extras: Extras) -> Self {
        Self {
            extras,
            ready: Vec::new(),
            unread: uids,
            batch: None,
            ahead: None,
            last_watch: None,
        }
    }

    /// Asks for no more than `messages` at a time. It takes more round trips, but the other users
    /// of the database wait less behind each.
    pub fn in_batches_of(mut self, messages: u32) -> Self {
        self.batch = Some(messages);
        self
    }

    /// For the messages that `choose` picks once the view is up to date. To need just one round
    /// trip, it asks for what `choose` picks now and for `guess`, and then sees if that was enough.
    pub async fn fresh(
        selection: &mut Selection<'_, impl Transport, impl MailService>,
        choose: impl Fn(&View) -> UidSet,
        guess: UidSet,
        extras: Extras,
    ) -> Result<Self, Failure> {
        let mut asked = UidSet::new();
        let answer = selection.settled_query(|view| {
            asked = choose(view) | &guess;
            query(view, asked.clone(), extras)
        });
        let (mut messages, next) = unpack(answer.await?)?;
        let wanted = choose(selection.view);
        if !wanted.is_subset(&asked) {
            return Ok(Self::of(wanted, extras));
        }
        messages.retain(|message| wanted.contains(message.uid.0));
        let mut rows = Self::of(wanted, extras);
        (rows.ready, rows.last_watch) = (messages, Some(selection.view.watch()));
        rows.advance(next);
        Ok(rows)
    }

    /// The next of the messages that still exist, in order. None at the end.
    pub async fn next(
        &mut self,
        selection: &mut Selection<'_, impl Transport, impl MailService>,
    ) -> Result<Option<Vec<Message>>, Failure> {
        if !self.ready.is_empty() {
            return Ok(Some(std::mem::take(&mut self.ready)));
        }
        if self.unread.is_empty() {
            return Ok(None);
        }
        if selection.view.untold_flags_bytes() > MAX_UNTOLD_BYTES {
            selection.tell_flag_changes().await?;
        }
        selection.connection.make_room().await?;
        // A caller that makes news between two replies would spoil each call that is made early. And
        // nothing is read ahead for a client that has yet to take a first reply.
        let may_read_ahead = self.last_watch == Some(selection.view.watch());
        let (query, beyond) = self.next_query(selection.view);
        let early = match self.ahead.take() {
            Some(ahead) => selection.take(ahead).await,
            None => None,
        };
        let (messages, next) = unpack(match early {
            Some(answer) => answer?,
            None => selection.query(query).await?,
        })?;
        self.advance(next.or(beyond));
        self.last_watch = Some(selection.view.watch());
        if may_read_ahead && !self.unread.is_empty() {
            let (query, _) = self.next_query(selection.view);
            self.ahead = ReadAhead::start(selection.user, query, selection.watch()).await;
        }
        selection.connection.ahead_bytes = self.ahead.as_ref().map_or(0, |_| ReadAhead::HELD_BYTES);
        Ok(Some(messages))
    }

    /// With the first UID that it leaves for later.
    fn next_query(&self, view: &View) -> (Query, Option<Uid>) {
        let mut asked = self.unread.clone();
        let beyond = self.batch.and_then(|messages| asked.select(messages));
        if let Some(beyond) = beyond {
            asked.remove_range(beyond..);
        }
        (query(view, asked, self.extras), beyond.map(Uid))
    }

    /// Gives the client the flags of each message.
    pub async fn tell_flags(
        mut self,
        selection: &mut Selection<'_, impl Transport, impl MailService>,
    ) -> Result<(), Failure> {
        while let Some(messages) = self.next(selection).await? {
            let (view, out) = (&mut *selection.view, &mut selection.connection.out);
            for Message {
                uid, modseq, flags, ..
            } in messages
            {
                view.tell_flags(uid, modseq, &flags, Telling::InFull, out);
                view.note_flags_told(uid);
            }
        }
        Ok(())
    }

    fn advance(&mut self, next: Option<Uid>) {
        match next {
            Some(next) => _ = self.unread.remove_range(..next.0),
            None => self.unread.clear(),
        }
    }
}

pub fn held_bytes(message: &Message) -> usize {
    let stored = message.structure.len() + message.content.bytes.len();
    size_of_val(message) + keywords_bytes(&message.flags) + stored
}

pub fn query(view: &View, uids: UidSet, extras: Extras) -> Query {
    Query::Messages {
        folder: view.folder(),
        uids,
        changed_since: extras.changed_since,
        with_structure: extras.structure,
        content_bytes: extras.content_bytes,
    }
}

pub fn unpack(answer: Answer) -> Result<(Vec<Message>, Option<Uid>), Failure> {
    match answer {
        Answer::Messages { messages, next } => Ok((messages, next)),
        other => Err(Failure::unexpected(other)),
    }
}
