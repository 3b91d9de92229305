//! Answers the commands that need a login.

use candor_mail::{Message, Refusal, UidSet};

use super::Failure;
use super::command::{Command, MailCommand, parse};
use super::maildrop::{Listed, Maildrop};
use super::stuffing::Stuffer;
use crate::lmtp::connection::{Connection, Ending};
use crate::{MailService, Transport, pace};

/// Of one call: a piece of a long message, or several short ones.
const READ_BYTES: u64 = 256 << 10;
const MAX_MESSAGES_PER_READ: usize = 64;
const FLUSH_BYTES: usize = 64 << 10;
/// A read, a block of it unpacked, and the output.
const SENDING_BYTES: usize = 2 * READ_BYTES as usize;

pub(super) struct Transaction<'a, T, S> {
    pub connection: &'a mut Connection<T>,
    pub maildrop: &'a mut Maildrop<S>,
}

#[derive(Clone, Copy)]
struct Wanted {
    message: Listed,
    /// For TOP.
    body_lines: Option<u64>,
}

impl Wanted {
    fn by(
        command: MailCommand,
        maildrop: &Maildrop<impl MailService>,
    ) -> Option<Result<Self, &'static str>> {
        let (number, body_lines) = match command {
            MailCommand::Retr(number) => (number, None),
            MailCommand::Top(number, lines) => (number, Some(lines)),
            _ => return None,
        };
        Some(maildrop.find(number).map(|message| Self {
            message,
            body_lines,
        }))
    }
}

impl<T: Transport, S: MailService> Transaction<'_, T, S> {
    pub async fn answer(mut self, command: MailCommand) -> Result<(), Failure> {
        if let Some(wanted) = Wanted::by(command, self.maildrop) {
            return self.retrieve(wanted?).await;
        }
        // These two tell nothing, and take effect only at QUIT.
        if !matches!(command, MailCommand::Dele(_) | MailCommand::Rset) {
            self.maildrop.check_login().await?;
        }
        match command {
            MailCommand::List(only) => return self.list(only, false).await,
            MailCommand::Uidl(only) => {
                self.maildrop.read_kept_uidls().await?;
                return self.list(only, true).await;
            }
            MailCommand::Stat => {
                let sizes = self.maildrop.undeleted().map(|(_, it)| u64::from(it.bytes));
                let (count, bytes) = sizes.fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + it));
                self.connection.put_line(&format!("+OK {count} {bytes}"));
                return Ok(());
            }
            MailCommand::Dele(number) => {
                let Listed { uid, .. } = self.maildrop.find(number)?;
                self.maildrop.deleted.insert(uid.0);
            }
            MailCommand::Rset => {
                (self.maildrop.deleted, self.maildrop.retrieved) = Default::default()
            }
            MailCommand::Noop | MailCommand::Retr(_) | MailCommand::Top(..) => {}
        }
        self.connection.put_line("+OK");
        Ok(())
    }

    async fn list(&mut self, only: Option<u64>, has_names: bool) -> Result<(), Failure> {
        let maildrop = &*self.maildrop;
        let put = |number: u64, message: Listed, out: &mut Vec<u8>| {
            let mut digits = itoa::Buffer::new();
            out.extend(digits.format(number).as_bytes());
            out.push(b' ');
            match has_names {
                true => maildrop.put_uidl(message.uid, out),
                false => out.extend(digits.format(message.bytes).as_bytes()),
            }
            out.extend(b"\r\n");
        };
        if let Some(number) = only {
            let message = maildrop.find(number)?;
            self.connection.output.extend(b"+OK ");
            put(number, message, &mut self.connection.output);
            return Ok(());
        }
        self.connection.put_line("+OK");
        for (number, message) in maildrop.undeleted() {
            put(number, message, &mut self.connection.output);
            if self.connection.output.len() >= FLUSH_BYTES {
                flush(self.connection).await?;
            }
        }
        self.connection.put_line(".");
        Ok(())
    }

    /// Such commands that have come already share its call.
    async fn retrieve(&mut self, first: Wanted) -> Result<(), Failure> {
        let _memory = self.maildrop.seat.claim(SENDING_BYTES).await?;
        let (mut run, mut bytes) = (vec![first], u64::from(first.message.bytes));
        let lines = self.connection.input.split_inclusive(|&it| it == b'\n');
        run.extend(lines.take(MAX_MESSAGES_PER_READ).map_while(|line| {
            let Command::Mail(command) = parse(line.strip_suffix(b"\n")?).ok()? else {
                return None;
            };
            let wanted = Wanted::by(command, self.maildrop)?.ok()?;
            bytes += u64::from(wanted.message.bytes);
            // The reply has the lowest UID at least.
            (bytes <= READ_BYTES && wanted.message.uid >= first.message.uid).then_some(wanted)
        }));
        let uids = UidSet::from_iter(run.iter().map(|it| it.message.uid.0));
        let (messages, _) = self.maildrop.messages(uids, READ_BYTES).await?;
        let find = |wanted: Wanted| messages.iter().find(|it| it.uid == wanted.message.uid);
        let message = find(first).ok_or(Refusal::NoSuchMessage)?;
        if self.may_need_object(first, message) {
            self.maildrop.secure(message).await?;
        }
        self.send(first, message).await?;
        for &wanted in &run[1..] {
            // One that may be refused is left to a call of its own.
            let message = find(wanted).filter(|it| !self.may_need_object(wanted, it));
            match message.and_then(|it| self.connection.take_waiting_line(|_| Some(it))) {
                Some(message) => self.send(wanted, message).await?,
                None => break,
            }
        }
        flush(self.connection).await?;
        self.connection.output.shrink_to(FLUSH_BYTES / 4);
        Ok(())
    }

    /// A TOP that ends within the hot start needs none.
    fn may_need_object(&self, wanted: Wanted, message: &Message) -> bool {
        let ends_in_start = |lines| {
            let (mut stuffer, start) = (Stuffer::new(lines), message.content.unpack_from(0));
            stuffer.write(&start.unwrap_or_default(), &mut Vec::new());
            stuffer.is_done()
        };
        self.maildrop.may_be_cold(message) && !wanted.body_lines.is_some_and(ends_in_start)
    }

    /// If the rest of a message can't be read, the connection ends without the dot that would vouch for it.
    async fn send(&mut self, wanted: Wanted, message: &Message) -> Result<(), Ending> {
        let mut stuffer = Stuffer::new(wanted.body_lines.unwrap_or(u64::MAX));
        let (mut offset, mut packed) = (0, message.content.clone());
        match wanted.body_lines {
            Some(_) => self.connection.put_line("+OK"),
            None => self
                .connection
                .put_line(&format!("+OK {} octets", message.bytes)),
        }
        while offset < message.bytes && !stuffer.is_done() {
            if !packed.range().contains(&offset) {
                let more = self.maildrop.content(message.uid, offset, READ_BYTES).await;
                packed = more.map_err(std::io::Error::other)?;
            }
            let (start, block) = packed.unpack_at(offset).map_err(std::io::Error::other)?;
            stuffer.write(
                &block[(offset - start) as usize..],
                &mut self.connection.output,
            );
            offset = start + block.len() as u64;
            if self.connection.output.len() >= FLUSH_BYTES {
                flush(self.connection).await?;
            }
        }
        stuffer.finish(&mut self.connection.output);
        if wanted.body_lines.is_none() && !wanted.message.is_seen {
            self.maildrop.retrieved.insert(message.uid.0);
        }
        Ok(())
    }
}

async fn flush(connection: &mut Connection<impl Transport>) -> Result<(), Ending> {
    pace::spend(connection.output.len()).await;
    Ok(connection.flush().await?)
}
