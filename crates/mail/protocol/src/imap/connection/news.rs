//! Which news a client can have had before it sent a command.
//!
//! A command may destroy what its client knew of. But the network can hold a command back until
//! its client has gone, and news that was sent meanwhile has then reached nobody. So news counts as
//! known only if the client had acknowledged it when the command came.

use candor_mail::Watch;

use super::Connection;
use crate::Transport;
use crate::imap::view::View;

impl<T: Transport> Connection<T> {
    /// Call it when a command has been read. `was_waiting` means that it came before the last answer went.
    pub(super) fn note_arrival(&mut self, was_waiting: bool) {
        self.is_ahead_of_news =
            self.is_ahead_of_news && (was_waiting || !self.stream.has_acknowledged_all());
    }

    /// `known` is the view as it is before the command.
    pub fn begin_command(&mut self, known: Option<Watch>, overwrites_mail: bool) {
        self.reaches_untold_mail = self.is_ahead_of_news && overwrites_mail;
        (self.known_before_command, self.own_changes) = (known, 0);
    }

    /// Whether a message in this state may have changed since its client last heard of it. One that
    /// came later counts too, since nothing tells whether its flags have changed since.
    pub fn may_have_missed_change(&self, message: &candor_mail::Message) -> bool {
        let is_later = |it: Watch| message.modseq > it.known.0;
        self.is_ahead_of_news || self.known_before_command.is_some_and(is_later)
    }

    /// Call it for each MODSEQ that an answer shows the command to have taken in the selected folder.
    pub fn count_own_change(&mut self) {
        self.own_changes += 1;
    }

    /// Whatever the view has gained, beyond the command's own changes, is news.
    pub fn end_command(&mut self, view: &View) {
        let now = view.watch();
        self.is_ahead_of_news |= view.is_behind()
            || self.known_before_command.is_none_or(|before| {
                (before.folder, before.uid_next) != (now.folder, now.uid_next)
                    || now.known.0.0 > before.known.0.0 + self.own_changes
            });
    }
}
