//! Tells Postfix what RCPT would say, before it takes a message: whether the address exists
//! (socketmap), and whether it has room (policy delegation).

use std::sync::Arc;

use bytes::Buf;
use candor_mail::Refusal;
use tokio::time::Instant;

use super::admission::{self, PATIENCE_WITH_OTHERS};
use super::command::{number, split_at_byte, unquoted};
use super::connection::{Connection, Ending};
use super::recipient::likely_account;
use super::spellings::{self, Search};
use super::{Settings, reply::Reply};
use crate::{MailService, Patience, Transport};

const MAP_NAME: &[u8] = b"recipients";
/// Room for the longest address that Postfix reads, with each byte quoted.
const MAX_NETSTRING_BYTES: u64 = 8192;
const MAX_LENGTH_DIGITS: usize = 4;
/// Postfix sends about 30.
const MAX_POLICY_LINES: usize = 256;
const READ_BYTES: usize = 2048;
const NO_OBJECTION: &str = "DUNNO";

/// Serves one mail server until it leaves or breaks the protocol.
pub async fn serve(stream: impl Transport, settings: Arc<Settings>, service: impl MailService) {
    let mut session = Session {
        connection: Connection::new(stream, settings.write_timeout),
        settings,
        service,
    };
    let ending = loop {
        if let Err(ending) = session.answer().await {
            break ending;
        }
    };
    tracing::debug!(%ending, "a session of lookups ended");
    if !matches!(ending, Ending::Broken(_)) {
        let _ = session.connection.close().await;
    }
}

struct Session<T, S> {
    connection: Connection<T>,
    settings: Arc<Settings>,
    service: S,
}

impl<T: Transport, S: MailService> Session<T, S> {
    async fn answer(&mut self) -> Result<(), Ending> {
        let deadline = Instant::now() + self.settings.idle_timeout;
        // A netstring begins with its length, and a policy request with an attribute's name.
        match self.byte_at(0, deadline).await? {
            b'0'..=b'9' => self.answer_socketmap(deadline).await?,
            _ => self.answer_policy(deadline).await?,
        }
        Ok(self.connection.flush().await?)
    }

    async fn byte_at(&mut self, at: usize, deadline: Instant) -> Result<u8, Ending> {
        while self.connection.input.len() <= at {
            self.connection.fill(READ_BYTES, deadline).await?;
        }
        Ok(self.connection.input[at])
    }

    /// `None` if it is malformed or too long.
    async fn read_netstring(&mut self, deadline: Instant) -> Result<Option<Vec<u8>>, Ending> {
        let mut digits = 0;
        while self.byte_at(digits, deadline).await?.is_ascii_digit() && digits < MAX_LENGTH_DIGITS {
            digits += 1;
        }
        let input = &self.connection.input;
        let (Some(bytes @ ..=MAX_NETSTRING_BYTES), b':') =
            (number(&input[..digits]), input[digits])
        else {
            return Ok(None);
        };
        let end = digits + 1 + bytes as usize;
        let is_closed = self.byte_at(end, deadline).await? == b',';
        let text = self.connection.input[digits + 1..end].to_vec();
        self.connection.input.advance(end + 1);
        Ok(is_closed.then_some(text))
    }

    fn put_netstring(&mut self, text: &str) {
        (self.connection.output).extend(format!("{}:{text},", text.len()).bytes());
    }

    async fn answer_socketmap(&mut self, deadline: Instant) -> Result<(), Ending> {
        let Some(request) = self.read_netstring(deadline).await? else {
            self.put_netstring(&format!(
                "PERM Expected a netstring of at most {MAX_NETSTRING_BYTES} bytes"
            ));
            return Err(Ending::TooManyErrors);
        };
        let (MAP_NAME, key) = split_at_byte(&request, b' ') else {
            self.put_netstring("PERM The only map is called recipients");
            return Ok(());
        };
        let search = Search::NotedAndGuessed;
        match rcpt_reply(&self.service, &self.settings, unquoted(key), 0, search).await {
            // Postfix has folded the key, so it may stand for the other spelling.
            Reply::RECIPIENT_OK | Reply::OVER_QUOTA | Reply::SPELLED_OTHERWISE => {
                self.put_netstring("OK exists")
            }
            Reply::NO_SUCH_USER => self.put_netstring("NOTFOUND "),
            Reply(line) => self.put_netstring(&format!("TEMP {line}")),
        }
        Ok(())
    }

    async fn answer_policy(&mut self, deadline: Instant) -> Result<(), Ending> {
        let (mut is_policy, mut address, mut bytes) = (false, None, 0);
        for _ in 0..MAX_POLICY_LINES {
            // A line that long names no account. It may be a stranger's sender or HELO name.
            let Some(line) = self.connection.line(deadline).await? else {
                continue;
            };
            let line = line.strip_suffix(b"\r").unwrap_or(&line);
            match split_at_byte(line, b'=') {
                _ if line.is_empty() && is_policy => {
                    let reply =
                        rcpt_reply(&self.service, &self.settings, address, bytes, Search::Noted)
                            .await;
                    self.put_action(match reply {
                        // It may be one of Postfix's aliases, or in another domain.
                        Reply::NO_SUCH_USER => NO_OBJECTION,
                        Reply::RECIPIENT_OK if bytes > self.settings.max_message_bytes => {
                            Reply::TOO_BIG.0
                        }
                        Reply::RECIPIENT_OK => NO_OBJECTION,
                        Reply(line) => line,
                    });
                    return Ok(());
                }
                _ if !line.contains(&b'=') => break,
                (b"request", kind) => is_policy = kind == b"smtpd_access_policy",
                (b"recipient", text) => address = String::from_utf8(text.into()).ok(),
                (b"size", digits) => bytes = number(digits).unwrap_or(0),
                _ => {}
            }
        }
        self.put_action(&format!(
            "451 4.3.5 Expected an smtpd_access_policy request of under {MAX_POLICY_LINES} lines"
        ));
        Err(Ending::TooManyErrors)
    }

    fn put_action(&mut self, action: &str) {
        (self.connection.output).extend(format!("action={action}\n\n").bytes());
    }
}

/// Takes the steps of a RCPT that is its message's only one. `None` is an address that is not UTF-8.
/// Where RCPT would say that there is no such user, this tells whether another spelling is in use.
async fn rcpt_reply(
    service: &impl MailService,
    settings: &Settings,
    address: Option<String>,
    message_bytes: u64,
    search: Search,
) -> Reply {
    let Some(address) = address else {
        return Reply::NO_SUCH_USER;
    };
    let service = &service.with_patience(Patience::of(PATIENCE_WITH_OTHERS));
    let (likely, mut pass) = (likely_account(settings, &address), None);
    let refused = admission::admit(&mut pass, service, likely.as_slice()).await;
    match admission::find(service, settings, &address, message_bytes, &refused).await {
        Ok(_) => Reply::RECIPIENT_OK,
        Err(Refusal::NoSuchAccount) => {
            match spellings::is_another_in_use(service, settings, &address, search).await {
                Ok(true) => Reply::SPELLED_OTHERWISE,
                Ok(false) => Reply::NO_SUCH_USER,
                Err(refusal) => Reply::from(&refusal),
            }
        }
        Err(refusal) => Reply::from(&refusal),
    }
}

#[cfg(test)]
mod tests {
    use candor_mail::{Address, Alias, Answer, Request};

    use super::*;

    /// Refuses so for three addresses. Only the second has a spelling note. Any other address has no account.
    #[derive(Clone)]
    struct Refusing(Refusal);

    impl MailService for Refusing {
        async fn call(&self, request: Request) -> Result<candor_mail::Reply, Refusal> {
            let noted: Address = "hess.weiß@straße.test".parse().unwrap();
            if noted.spelling_notes().next() == Some(request.account.clone()) {
                let answer = Answer::Alias(Alias::spelling_note(noted));
                return Ok(candor_mail::Reply::new(answer, None));
            }
            Err(match request.account.as_str() {
                "ann+news@x.test" | "hess.weiß@straße.test" | "groß@x.test" => self.0.clone(),
                _ => Refusal::NoSuchAccount,
            })
        }
    }

    #[tokio::test]
    async fn a_key_that_postfix_has_folded_finds_its_address() {
        for (key, answer) in [
            ("hess.weiss@strasse.test", ":OK "),
            ("weiss@strasse.test", ":NOTFOUND "),
        ] {
            let (input, mut output) = (format!("{}:recipients {key},", key.len() + 11), Vec::new());
            let stream = tokio::io::join(input.as_bytes(), &mut output);
            serve(stream, Default::default(), Refusing(Refusal::OverQuota)).await;
            assert!(String::from_utf8(output).unwrap().contains(answer), "{key}");
        }
    }

    #[tokio::test]
    async fn an_ordinary_spelling_that_lacks_its_note_is_not_denied() {
        for (refusal, answer) in [
            (Refusal::OverQuota, ":OK "),
            (Refusal::Unavailable, ":TEMP "),
        ] {
            let mut output = Vec::new();
            let stream = tokio::io::join(&b"23:recipients gross@x.test,"[..], &mut output);
            serve(stream, Default::default(), Refusing(refusal)).await;
            assert!(String::from_utf8(output).unwrap().contains(answer));
        }
    }

    #[tokio::test]
    async fn only_a_certain_refusal_is_not_found() {
        let input = b"26:recipients ann+news@x.test,\
                      request=smtpd_access_policy\nrecipient=ann+news@x.test\n\n";
        for (refusal, exists, action) in [
            (Refusal::NoSuchAccount, ":NOTFOUND ", "=DUNNO"),
            (Refusal::OverQuota, ":OK ", "=552 5.2.2"),
            (Refusal::AccountsInDoubt, ":TEMP ", "=451"),
            (Refusal::Unavailable, ":TEMP ", "=451"),
            (Refusal::Busy, ":TEMP ", "=451"),
            (Refusal::NoRoom, ":TEMP ", "=452"),
            (Refusal::NoSuchFolder, ":TEMP ", "=451"),
        ] {
            let mut output = Vec::new();
            let stream = tokio::io::join(&input[..], &mut output);
            serve(stream, Default::default(), Refusing(refusal)).await;
            let output = String::from_utf8(output).unwrap();
            assert!(
                output.contains(exists) && output.contains(action),
                "{output}"
            );
        }
    }
}
