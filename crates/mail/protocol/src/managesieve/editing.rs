//! Changes an account's scripts, without overwriting what was saved after the client had left.
//!
//! A client that has closed its sending half, as `nc -N` does, cannot be asked whether it still reads.
//! Its edit is made only if nobody else has edited the scripts since a moment at which it did.

use candor_events::{Event, EventId, Kind, Outcome, timings};
use candor_mail::{Answer, Change, Operation, Query, Refusal, SCRIPT_EDITS_LEVEL, ScriptEdit};
use tokio::time::Instant;

use super::Session;
use super::syntax::Status;
use crate::{Login, MailService, Transport};

impl<T: Transport, S: MailService, L: Login> Session<T, S, L> {
    /// Before the answer to the login is sent.
    pub(super) async fn learn_edits(&mut self) {
        if self.service.level() >= SCRIPT_EDITS_LEVEL
            && let Ok(Answer::ScriptEdits(count)) =
                self.call(Operation::Query(Query::ScriptEdits)).await
        {
            self.known_edits = Some(count);
        }
    }

    pub(super) async fn edit(&mut self, edit: ScriptEdit) -> Result<(), Status> {
        let (action, script) = match &edit {
            ScriptEdit::Put { name, .. } => ("put", name.clone()),
            ScriptEdit::Activate { name: Some(name) } => ("activate", name.clone()),
            ScriptEdit::Activate { name: None } => ("deactivate", String::new()),
            ScriptEdit::Delete { name } => ("delete", name.clone()),
            ScriptEdit::Rename { from, .. } => ("rename", from.clone()),
        };
        let began = Instant::now();
        let answer = self.send_edit(edit).await;
        let (outcome, result) = match answer {
            Ok(Answer::Script(Ok(_))) => (Outcome::Ok, Ok(())),
            Ok(Answer::Script(Err(refusal))) => (Outcome::Refused, Err(refusal.into())),
            Ok(_) => (Outcome::TryAgain, Err(Refusal::Unavailable.into())),
            Err(refusal) => (crate::outcome_of(&refusal), Err(refusal.into())),
        };
        timings::note(timings::Operation::Script, outcome, began.elapsed());
        if matches!(outcome, Outcome::Ok | Outcome::InDoubt) {
            candor_events::record(Event {
                id: EventId::draw(),
                account: self.user.as_ref().map(|it| it.0.as_str()),
                client: &self.login.describe_client(),
                outcome,
                reason: None,
                kind: Kind::Script {
                    action,
                    script: &script,
                },
            });
        }
        result
    }

    async fn send_edit(&mut self, edit: ScriptEdit) -> Result<Answer, Refusal> {
        let mut answer = self
            .call(Operation::Change(Change::EditScripts(edit.clone())))
            .await;
        if matches!(answer, Err(Refusal::Unavailable))
            && let Some(known) = self.known_edits.filter(|_| self.connection.has_hung_up())
            // That includes the answer to its login, so it was still reading when the count was taken.
            && self.connection.has_taken_all().await
        {
            answer = self
                .call(Operation::Change(Change::EditKnownScripts { edit, known }))
                .await;
        }
        if let Ok(Answer::Script(Ok(_))) = answer {
            self.known_edits = self.known_edits.map(|it| it.wrapping_add(1));
        }
        answer
    }
}
