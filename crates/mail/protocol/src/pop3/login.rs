//! From the greeting to an open maildrop.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;

use super::{Failure, Maildrop, Session};
use crate::sasl::{Exchange, Mechanism, Step, password_claim};
use crate::{Claim, Denial, Login, MailService, Tls, Transport};

const CAPABILITIES: &str =
    "+OK\r\nTOP\r\nUIDL\r\nRESP-CODES\r\nAUTH-RESP-CODE\r\nPIPELINING\r\nIMPLEMENTATION Candor";

impl<T: Transport, S: MailService, L: Login> Session<T, S, L> {
    fn require_tls(&self) -> Result<(), &'static str> {
        match self.settings.requires_tls && self.connection.tls() != Tls::Active {
            true => Err("[AUTH] No password is taken without TLS; send STLS first"),
            false => Ok(()),
        }
    }

    fn mechanisms(&self) -> impl Iterator<Item = Mechanism> {
        (Mechanism::ALL.into_iter()).filter(|it| !it.carries_token() || self.login.takes_tokens())
    }

    fn mechanism_names(&self, between: &str) -> String {
        Vec::from_iter(self.mechanisms().map(Mechanism::name)).join(between)
    }

    pub(super) fn capabilities(&mut self) {
        self.connection.put_line(CAPABILITIES);
        if self.maildrop.is_none() && self.connection.tls() == Tls::Offered {
            self.connection.put_line("STLS");
        }
        if self.require_tls().is_ok() {
            self.connection
                .put_line(&format!("USER\r\nSASL {}", self.mechanism_names(" ")));
        }
        self.connection.put_line(".");
    }

    pub(super) fn name_user(&mut self, name: &[u8]) -> Result<(), Failure> {
        self.require_tls()?;
        self.user = Some(name.into());
        self.connection.put_line("+OK");
        Ok(())
    }

    pub(super) async fn check_password(
        &mut self,
        user: Option<Vec<u8>>,
        password: &[u8],
    ) -> Result<(), Failure> {
        self.require_tls()?;
        let user = user.ok_or("Send USER first")?;
        self.log_in(password_claim(&user, password), Mechanism::Plain)
            .await
    }

    pub(super) async fn authenticate(
        &mut self,
        name: Option<&[u8]>,
        response: Option<&[u8]>,
    ) -> Result<(), Failure> {
        self.require_tls()?;
        let Some(name) = name else {
            self.connection
                .put_line(&format!("+OK\r\n{}\r\n.", self.mechanism_names("\r\n")));
            return Ok(());
        };
        let mechanism = self
            .mechanisms()
            .find(|it| it.name().as_bytes().eq_ignore_ascii_case(name));
        let mechanism = mechanism.ok_or("No such mechanism")?;
        let (mut exchange, mut response) = (Exchange::new(mechanism), response.map(Vec::from));
        loop {
            let decoded = response.map(|it| BASE64.decode(if it == b"=" { &[] } else { &it[..] }));
            let decoded = decoded.transpose().or(Err("Cancelled, or not base64"))?;
            match exchange.step(decoded.as_deref()) {
                Step::Challenge(text) => response = Some(self.challenge(text).await?),
                Step::Done(claim) => return self.log_in(claim, mechanism).await,
            }
        }
    }

    async fn challenge(&mut self, text: &str) -> Result<Vec<u8>, Failure> {
        self.connection
            .put_line(&format!("+ {}", BASE64.encode(text)));
        let line = self.read().await?.ok_or("The line is too long")?;
        Ok(line.trim_ascii().into())
    }

    async fn log_in(
        &mut self,
        claim: Result<Claim, Denial>,
        mechanism: Mechanism,
    ) -> Result<(), Failure> {
        let (account, incarnation) = match mechanism.check(claim, &mut self.login).await {
            Ok(user) => user,
            Err(denial) => {
                if let Some(text) = mechanism.last_challenge(denial) {
                    self.challenge(text).await?;
                }
                return Err(explain(denial).into());
            }
        };
        // The gate has let this connection in as that account, so it gets no second login.
        let seat = self.settings.room.seat(account);
        let opened = Maildrop::open(self.service.clone(), seat, incarnation).await;
        self.maildrop = Some(opened.map_err(|it| self.part_with(&format!("[SYS/TEMP] {it}")))?);
        self.connection.put_line("+OK Logged in");
        Ok(())
    }
}

/// Only `[AUTH]` makes an app ask its user for another password.
fn explain(denial: Denial) -> &'static str {
    match denial {
        Denial::Wrong | Denial::NotMaster => "[AUTH] Authentication failed",
        Denial::Suspended => "[SYS/PERM] The account is suspended",
        Denial::TooManySessions => "[IN-USE] The account has too many sessions",
        Denial::Throttled | Denial::Unavailable => "[SYS/TEMP] Cannot log in just now; try again",
    }
}
