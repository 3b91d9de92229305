mod receiving;

use std::iter;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use candor_events::Outcome;
use candor_events::timings::{self, Operation};
use candor_mail::{PLAIN_APPEND_LEVEL, Refusal};
use futures_util::future::join_all;
use tokio::time::Instant;

use super::Settings;
use super::admission::{self, PATIENCE_WITH_OTHERS};
use super::command::{self, Command};
use super::connection::{Connection, Ending};
use super::recipient::{Recipient, likely_account};
use super::reply::Reply;
use super::shutdown::Delivery;
use super::trace::HostName;
use super::transaction::Transaction;
use crate::filter::Transcript;
use crate::intake::Budget;
use crate::{MailService, Patience, Tls, Transport, outcome_of};

const MAX_ERRORS_IN_A_ROW: usize = 20;
const MAX_LOOKUPS_AT_ONCE: usize = 64;

pub(super) struct Session<T, S> {
    connection: Connection<T>,
    peer: SocketAddr,
    settings: Arc<Settings>,
    service: S,
    budget: Budget,
    server: HostName,
    /// Present once the client has said LHLO.
    client: Option<HostName>,
    transaction: Option<Transaction>,
    errors_in_a_row: usize,
    /// RCPTs that are pipelined behind a refused MAIL are out of order, but not the client's fault.
    excused_recipients: usize,
}

impl<T: Transport, S: MailService> Session<T, S> {
    pub fn new(
        stream: T,
        peer: SocketAddr,
        settings: Arc<Settings>,
        service: S,
        budget: Budget,
    ) -> Self {
        Self {
            connection: Connection::new(stream, settings.write_timeout),
            server: HostName::new(settings.hostname.as_bytes()),
            peer,
            settings,
            service,
            budget,
            client: None,
            transaction: None,
            errors_in_a_row: 0,
            excused_recipients: 0,
        }
    }

    pub async fn run(mut self) -> Ending {
        let greeting = format!("220 {} Candor LMTP ready", self.server.0);
        self.connection.put_line(&greeting);
        let ending = loop {
            if let Err(ending) = self.serve_command().await {
                break ending;
            }
        };
        self.reply(match ending {
            Ending::Quit => Reply::BYE,
            Ending::ShuttingDown => Reply::SHUTTING_DOWN,
            Ending::TimedOut => Reply::TIMED_OUT,
            Ending::TooManyErrors => Reply::TOO_MANY_ERRORS,
            Ending::Closed | Ending::Broken(_) => return ending,
        });
        let closed = self.connection.close().await;
        closed.map_or_else(Ending::Broken, |()| ending)
    }

    async fn serve_command(&mut self) -> Result<(), Ending> {
        if self.errors_in_a_row >= MAX_ERRORS_IN_A_ROW {
            return Err(Ending::TooManyErrors);
        }
        let deadline = Instant::now() + self.settings.idle_timeout;
        let line = self.connection.line(deadline).await?;
        let line = line.as_deref().ok_or(Reply::LINE_TOO_LONG);
        let reply = match line.and_then(command::parse) {
            Err(reply) => reply,
            Ok(Command::Hello { name }) => self.hello(name),
            Ok(Command::Mail { sender, size }) => match self.settings.shutdown.admit() {
                Some(delivery) => self.mail(sender, size, delivery),
                None => return Err(Ending::ShuttingDown),
            },
            Ok(Command::Recipient(address)) => return self.recipients(address).await,
            Ok(Command::Data) => return self.data().await,
            Ok(Command::StartTls) => match self.connection.tls() {
                Tls::Unavailable => Reply::UNKNOWN_COMMAND,
                Tls::Offered => return Box::pin(self.start_tls()).await,
                Tls::Active => Reply::HAVE_TLS,
            },
            Ok(Command::Reset) => {
                self.transaction = None;
                Reply::OK
            }
            Ok(Command::Noop) => Reply::OK,
            Ok(Command::Verify) => Reply::CANNOT_VERIFY,
            Ok(Command::Quit) => return Err(Ending::Quit),
        };
        self.reply(reply);
        Ok(())
    }

    fn reply(&mut self, reply: Reply) {
        // The 503 of a RCPT that was pipelined behind a refused MAIL must not bounce the mail.
        let is_put_off = reply == Reply::NEED_SENDER && self.lacks_tls();
        let text = if is_put_off { Reply::NEED_TLS } else { reply };
        self.connection.put_line(text.0);
        if !reply.is_protocol_error() {
            self.errors_in_a_row = 0;
        } else if reply == Reply::NEED_SENDER && self.excused_recipients > 0 {
            self.excused_recipients -= 1;
        } else {
            self.errors_in_a_row += 1;
        }
        self.excused_recipients = match reply {
            Reply::NEED_SENDER => self.excused_recipients,
            Reply::TOO_BIG | Reply::NEED_TLS | Reply::BAD_SENDER | Reply::UNKNOWN_PARAMETER => {
                self.settings.max_recipients
            }
            _ => 0,
        };
    }

    fn hello(&mut self, name: &[u8]) -> Reply {
        self.client = Some(HostName::new(name));
        self.transaction = None;
        let size = format!("SIZE {}", self.settings.max_message_bytes);
        for line in [&self.server.0, "PIPELINING", "8BITMIME", "SMTPUTF8", &size] {
            self.connection.put_line(&format!("250-{line}"));
        }
        if self.connection.tls() == Tls::Offered {
            self.connection.put_line("250-STARTTLS");
        }
        Reply("250 ENHANCEDSTATUSCODES")
    }

    async fn start_tls(&mut self) -> Result<(), Ending> {
        self.reply(Reply::START_TLS);
        // Nothing that was said in the clear counts any longer (RFC 3207, section 4.2).
        (self.client, self.transaction) = (None, None);
        Ok(self.connection.start_tls().await?)
    }

    fn lacks_tls(&self) -> bool {
        self.settings.requires_tls && self.connection.tls() != Tls::Active
    }

    fn mail(&mut self, sender: &[u8], size: Option<u64>, delivery: Delivery) -> Reply {
        if self.client.is_none() {
            return Reply::NEED_LHLO;
        }
        if self.lacks_tls() {
            return Reply::NEED_TLS;
        }
        if self.transaction.is_some() {
            return Reply::HAVE_SENDER;
        }
        if size.is_some_and(|size| size > self.settings.max_message_bytes) {
            return Reply::TOO_BIG;
        }
        self.transaction = Some(Transaction {
            sender: sender.to_vec(),
            message_bytes: size.unwrap_or(0),
            recipients: Vec::new(),
            accepted: Vec::new(),
            _delivery: delivery,
            pass: None,
            long_list_patience: None,
        });
        Reply::SENDER_OK
    }

    /// Answers this RCPT and those that are pipelined behind it, which are looked up side by side.
    /// If a message's only recipient has DATA behind it, the message is sent during the look-up, and
    /// any refusal comes after the final dot: journal/hiding-rcpt.md.
    async fn recipients(&mut self, first: Option<String>) -> Result<(), Ending> {
        let Some(mut transaction) = self.transaction.take() else {
            self.reply(Reply::NEED_SENDER);
            return Ok(());
        };
        let room = (self.settings.max_recipients).saturating_sub(transaction.accepted.len());
        if room == 0 {
            self.transaction = Some(transaction);
            self.reply(Reply::TOO_MANY_RECIPIENTS);
            return Ok(());
        }
        let next = || {
            self.connection
                .take_waiting_line(|line| match command::parse(line) {
                    Ok(Command::Recipient(address)) => Some(address),
                    _ => None,
                })
        };
        let addresses = iter::once(first).chain(iter::from_fn(next));
        let addresses = Vec::from_iter(addresses.take(room.min(MAX_LOOKUPS_AT_ONCE)));
        let (settings, bytes) = (&*self.settings.clone(), transaction.message_bytes);
        let began = Instant::now();
        let given = addresses.iter().flatten();
        let coming = Vec::from_iter(given.filter_map(|it| likely_account(settings, it)));
        let refused = &admission::admit(&mut transaction.pass, &self.service, &coming).await;
        // A busy server still refuses before it is sent the message.
        let is_sole = transaction.accepted.is_empty() && addresses.len() == 1;
        let data = |line: &[u8]| matches!(command::parse(line), Ok(Command::Data)).then_some(());
        let has_invited = is_sole
            && transaction.pass.is_some()
            && self.connection.take_waiting_line(data).is_some();
        if has_invited {
            self.connection.put_line(Reply::RECIPIENT_OK.0);
            self.connection.put_line(Reply::SEND_MESSAGE.0);
            self.connection.flush().await?;
        } else if addresses.len() == MAX_LOOKUPS_AT_ONCE || self.connection.is_cut_short() {
            (transaction.long_list_patience)
                .get_or_insert_with(|| Patience::of(PATIENCE_WITH_OTHERS));
        }
        let patience = transaction.long_list_patience.clone();
        let patience = patience.unwrap_or_else(|| transaction.patience(&coming));
        let service = &self.service.with_patience(patience.clone());
        // An account that was found is not the busy one, even if that is named like its detail.
        let has_found = &AtomicBool::new(!transaction.recipients.is_empty());
        let brief = Patience::of(PATIENCE_WITH_OTHERS);
        let find = |address: Option<String>| async move {
            let address = address.ok_or(Refusal::NoSuchAccount)?;
            let found = admission::find(service, settings, &address, bytes, refused).await;
            has_found.fetch_or(found.is_ok(), Ordering::Relaxed);
            found
        };
        let must_end = || has_found.load(Ordering::Relaxed) && !brief.lasts();
        let may_guess = has_invited && service.level() >= PLAIN_APPEND_LEVEL;
        let sole = addresses[0].as_deref().filter(|_| may_guess);
        let guess = sole.and_then(|it| Recipient::guess(settings, it));
        let could_guess = guess.is_some();
        let finding = pin!(async {
            let finding = join_all(addresses.into_iter().map(find));
            let found = patience.during(finding, must_end).await;
            for found in &found {
                let outcome = found.as_ref().map_or_else(outcome_of, |_| Outcome::Ok);
                timings::note(Operation::Recipient, outcome, began.elapsed());
            }
            if could_guess {
                (settings.guessing).note(found[0].as_ref().is_ok_and(Recipient::is_plain));
            }
            found
        });
        // It lasts until the message has been taken, since what was read ahead stays in the input.
        let permit = guess.as_ref().and_then(|_| settings.guessing.permit());
        let found = match guess.filter(|_| permit.is_some()) {
            Some(guess) => Box::pin(self.receive_while(finding, &mut transaction, guess)).await?,
            None => Some(finding.await),
        };
        let Some(mut found) = found else {
            self.errors_in_a_row = 0;
            return Ok(());
        };
        if transaction.recipients.is_empty() {
            let pass = &mut transaction.pass;
            admission::admit_namesakes(pass, &self.service, settings, &mut found).await;
        }
        let replies = Vec::from_iter(found.into_iter().map(|found| match found {
            Ok(recipient) => transaction.accept(recipient),
            Err(refusal) => Reply::from(&refusal),
        }));
        if !has_invited {
            self.transaction = Some(transaction);
        } else {
            self.errors_in_a_row = 0;
            if !transaction.recipients.is_empty() {
                return self.receive(&transaction, false).await.map(drop);
            }
            drop(transaction.pass);
            self.read_message(
                None,
                &mut Transcript::new(&self.settings.filter.memory, &[]),
            )
            .await?;
        }
        replies.into_iter().for_each(|reply| self.reply(reply));
        Ok(())
    }

    async fn data(&mut self) -> Result<(), Ending> {
        let Some(transaction) = self.transaction.take_if(|it| !it.recipients.is_empty()) else {
            self.reply(match self.transaction {
                Some(_) => Reply::NEED_RECIPIENT,
                None => Reply::NEED_SENDER,
            });
            return Ok(());
        };
        self.reply(Reply::SEND_MESSAGE);
        self.receive(&transaction, false).await.map(drop)
    }
}
