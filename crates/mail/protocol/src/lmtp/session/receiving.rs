//! A session from `354` to the replies after the final dot.

use std::iter;
use std::pin::{Pin, pin};
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Buf;
use candor_events::{Client, EventId, clipped};
use candor_mail::{Flags, InternalDate, Refusal};
use futures_util::future::{Either, join, select};
use tokio::time::Instant;

use super::Session;
use crate::filter::{Filtering, Transcript};
use crate::intake::{Intake, Target};
use crate::lmtp::connection::Ending;
use crate::lmtp::data::Unstuffer;
use crate::lmtp::recipient::Recipient;
use crate::lmtp::recording::{Arrival, Fate};
use crate::lmtp::trace::Trace;
use crate::lmtp::transaction::Transaction;
use crate::lmtp::{filing, guessing};
use crate::{MailService, Transport};

const MESSAGE_READ_BYTES: usize = 64 * 1024;
/// A message's first bytes are read in smaller steps, since it may have to wait for memory with them.
const FIRST_READ_BYTES: usize = 8 * 1024;
const FIRST_READS: u64 = 3;

impl<T: Transport, S: MailService> Session<T, S> {
    /// If the whole message comes before `finding` has ended, it is saved for the `guess`. Returns what
    /// was found, unless the message has been answered. Otherwise it is still in the input.
    pub(super) async fn receive_while<F: Future>(
        &mut self,
        mut finding: Pin<&mut F>,
        transaction: &mut Transaction,
        guess: Recipient,
    ) -> Result<Option<F::Output>, Ending> {
        let deadline = Instant::now() + self.settings.idle_timeout;
        let reading = guessing::read_ahead(&mut self.connection, deadline);
        let is_whole = match select(finding.as_mut(), pin!(reading)).await {
            Either::Left((found, _)) => return Ok(Some(found)),
            Either::Right((is_whole, _)) => is_whole?,
        };
        if !is_whole {
            return Ok(Some(finding.await));
        }
        let input = self.connection.input.clone();
        transaction.accept(guess);
        let (found, is_answered) = join(finding, self.receive(transaction, true)).await;
        if is_answered? {
            return Ok(None);
        }
        // Also if the look-up finds it plain, as it may before a forcing's accounts are confirmed.
        self.settings.guessing.note(false);
        self.connection.input = input;
        (transaction.recipients, transaction.accepted) = Default::default();
        Ok(Some(found))
    }

    /// Takes the message, for which the client has been asked, and answers for each recipient.
    /// Returns false, and gives no answer, if its recipient `is_guessed` and that has not held.
    pub(super) async fn receive(
        &mut self,
        transaction: &Transaction,
        is_guessed: bool,
    ) -> Result<bool, Ending> {
        let recipients = &transaction.recipients;
        let ids = Vec::from_iter(recipients.iter().map(|_| EventId::draw()));
        let targets = self.targets(transaction, &ids);
        let filterings = self.filterings(transaction, &targets);
        let mut transcript = Transcript::new(&self.settings.filter.memory, &filterings);
        let patience = transaction.patience(&[]);
        let service = self.service.with_patience(patience.clone());
        let intake =
            Intake::with_condition(service.clone(), self.budget.clone(), targets, is_guessed);
        let (intake, bytes) = self.read_message(Some(intake), &mut transcript).await?;
        let began = Instant::now();
        let (connection, settings) = (&mut self.connection, &*self.settings);
        let saving = async {
            match intake {
                Some(intake) if filterings.is_empty() => {
                    let (message_id, results) = intake.save().await;
                    let fates = iter::zip(results, recipients).map(Fate::without_script);
                    (message_id, fates.collect())
                }
                Some(intake) => {
                    let settings = &settings.filter;
                    Box::pin(filing::file(
                        intake, recipients, filterings, transcript, &service, settings,
                    ))
                    .await
                }
                None => (None, vec![Fate::TooBig; recipients.len()]),
            }
        };
        let must_end = move || connection.has_hung_up() || settings.shutdown.has_begun();
        let (message_id, mut fates) = patience.during(Box::pin(saving), must_end).await;
        for (fate, recipient) in iter::zip(&mut fates, recipients) {
            // It may need the room only for as long as its script may not redirect.
            if matches!(fate, Fate::Refused(Refusal::OverQuota))
                && (recipient.scripts.iter()).any(|it| it.is_restrained && it.needs.redirects)
            {
                *fate = Fate::Refused(Refusal::NoRoom);
            }
        }
        // Any lasting refusal has stored nothing, and the look-up may know a better one.
        let is_open = |fate: &Fate| match fate {
            Fate::Refused(refusal) => !refusal.is_temporary(),
            other => matches!(other, Fate::TooBig),
        };
        if is_guessed && fates.iter().any(is_open) {
            return Ok(false);
        }
        let message_id = message_id.as_deref().map(clipped);
        let arrival = Arrival {
            client: &Client {
                protocol: "lmtp",
                address: Some(self.peer.ip().to_canonical()),
                app: self.client.as_ref().map(|it| it.0.as_str().into()),
                ..Client::default()
            },
            sender: &clipped(&transaction.sender),
            message_id: message_id.as_deref(),
            bytes,
            took: began.elapsed(),
        };
        for (place, fate) in fates.iter().enumerate() {
            fate.record(ids[place], &recipients[place], &arrival);
        }
        for &place in &transaction.accepted {
            let id = ids[fates[place].carrier().unwrap_or(place)];
            self.connection.put_line(&fates[place].reply(id));
        }
        // These don't wait behind later commands: a client that misses them delivers twice.
        self.connection.flush().await?;
        Ok(true)
    }

    /// Reads to the final dot. Gives the intake, if any, back unless the message was too big, and its length.
    pub(super) async fn read_message(
        &mut self,
        mut intake: Option<Intake<S>>,
        transcript: &mut Transcript,
    ) -> Result<(Option<Intake<S>>, u64), Ending> {
        let mut unstuffer = Unstuffer::default();
        let mut bytes = 0;
        let message_deadline = Instant::now() + self.settings.message_timeout;
        loop {
            let input = &mut self.connection.input;
            let done = unstuffer.unstuff(input);
            bytes += done.message_bytes as u64;
            intake.take_if(|_| bytes > self.settings.max_message_bytes);
            if let Some(intake) = &mut intake {
                transcript.write(&input[..done.message_bytes]);
                intake.write(&input[..done.message_bytes]).await;
            }
            input.advance(done.used);
            if done.has_ended {
                if input.is_empty() {
                    // A session that waits needs no buffer.
                    *input = Default::default();
                }
                return Ok((intake, bytes));
            }
            let read_bytes = match bytes < FIRST_READS * FIRST_READ_BYTES as u64 {
                true => FIRST_READ_BYTES,
                false => MESSAGE_READ_BYTES,
            };
            // Counting what is left over keeps the buffer from growing.
            let room = read_bytes - input.len();
            let deadline = message_deadline.min(Instant::now() + self.settings.idle_timeout);
            let more = self.connection.fill(room, deadline);
            match &mut intake {
                Some(intake) => intake.wait_for(more).await?,
                None => more.await?,
            }
        }
    }

    /// One for each target, or none if no script is to run.
    fn filterings(&self, transaction: &Transaction, targets: &[Target]) -> Vec<Filtering> {
        let recipients = &transaction.recipients;
        if recipients.iter().all(|it| it.scripts.is_empty()) {
            return Vec::new();
        }
        let filtering = |(recipient, target): (&Recipient, &Target)| Filtering {
            account: recipient.account.clone(),
            incarnation: recipient.incarnation,
            own_address: recipient.own_address().clone(),
            known_aliases: recipient.known_aliases(),
            sender: String::from_utf8_lossy(&transaction.sender).into(),
            recipient: recipient.name().into(),
            delimiters: self.settings.delimiters.clone(),
            trace: target.prefix.clone(),
            folder: recipient.folder.clone(),
            scripts: recipient.scripts.clone(),
        };
        iter::zip(recipients, targets).map(filtering).collect()
    }

    fn targets(&self, transaction: &Transaction, ids: &[EventId]) -> Vec<Target> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH);
        let unix_seconds = now.unwrap_or_default().as_secs() as i64;
        let trace = Trace {
            sender: &transaction.sender,
            client: self.client.as_ref().expect("MAIL is refused before LHLO"),
            peer: self.peer.ip(),
            server: &self.server,
            tls: self.connection.tls(),
            date: candor_mime::format_date(unix_seconds),
        };
        let recipients = &transaction.recipients;
        let groups = match recipients.iter().all(|it| it.scripts.is_empty()) {
            true => Vec::new(),
            false => filing::groups(recipients),
        };
        let target = |(place, (recipient, &id)): (usize, (&Recipient, &EventId))| Target {
            shares_with: groups.get(place).copied().filter(|&first| first != place),
            account: recipient.account.clone(),
            incarnation: recipient.incarnation,
            folder: recipient.folder.clone(),
            prefix: trace.fields(&recipient.traced_account(), &recipient.traced_name(), id),
            flags: Flags::default(),
            date: InternalDate {
                unix_seconds,
                zone_minutes: 0,
            },
            watch: None,
            may_be_redirected: recipient.scripts.iter().any(|it| it.needs.body),
        };
        iter::zip(recipients, ids).enumerate().map(target).collect()
    }
}
