use candor_mail::Refusal;

/// One line, without its ending. None repeats what the client sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Reply(pub &'static str);

impl Reply {
    pub const START_TLS: Self = Self("220 2.0.0 Ready for TLS");
    pub const BYE: Self = Self("221 2.0.0 Bye");
    pub const OK: Self = Self("250 2.0.0 OK");
    pub const SENDER_OK: Self = Self("250 2.1.0 Sender OK");
    pub const RECIPIENT_OK: Self = Self("250 2.1.5 Recipient OK");
    pub const CANNOT_VERIFY: Self = Self("252 2.5.0 Use RCPT to find out");
    pub const SEND_MESSAGE: Self = Self("354 Send the message, then a dot on a line of its own");

    pub const SHUTTING_DOWN: Self = Self("421 4.3.2 This node is stopping; try another");
    pub const TIMED_OUT: Self = Self("421 4.4.2 Waited too long; closing");
    pub const TOO_MANY_ERRORS: Self = Self("421 4.7.0 Too many errors; closing");
    pub const TRY_AGAIN: Self = Self("451 4.3.0 The mailbox is not available just now; try again");
    pub const IN_DOUBT: Self =
        Self("451 4.3.0 An operator has yet to confirm the accounts; see `candor status`");
    pub const BUSY: Self = Self("451 4.3.2 The server is too busy; try again");
    /// Not the 530 of RFC 3207, with which a sender that is set up wrongly would bounce all mail.
    pub const NEED_TLS: Self = Self("451 4.7.0 Mail is taken only over TLS; send STARTTLS first");
    pub const MAILBOX_AT_LIMIT: Self = Self("452 4.2.0 The mailbox is at one of its limits");
    pub const NO_ROOM: Self = Self("452 4.3.1 The server is short of disk space; try again");
    pub const TOO_MANY_RECIPIENTS: Self = Self("452 4.5.3 Too many recipients");

    pub const UNKNOWN_COMMAND: Self = Self("500 5.5.1 Unknown command");
    pub const NOT_SMTP: Self = Self("500 5.5.1 This is LMTP; use LHLO");
    pub const LINE_TOO_LONG: Self = Self("500 5.5.2 Line too long");
    pub const BAD_ARGUMENTS: Self = Self("501 5.5.4 Malformed arguments");
    pub const BAD_SENDER: Self = Self("501 5.1.7 Expected MAIL FROM:<address>");
    pub const BAD_RECIPIENT: Self = Self("501 5.1.3 Expected RCPT TO:<address>");
    pub const NEED_LHLO: Self = Self("503 5.5.1 Send LHLO first");
    pub const NEED_SENDER: Self = Self("503 5.5.1 Send MAIL first");
    pub const NEED_RECIPIENT: Self = Self("503 5.5.1 No recipient has been accepted");
    pub const HAVE_SENDER: Self = Self("503 5.5.1 A message is under way; finish it or send RSET");
    pub const HAVE_TLS: Self = Self("503 5.5.1 TLS is already active");
    pub const UNKNOWN_PARAMETER: Self = Self("555 5.5.4 Unsupported parameter");

    pub const SPELLED_OTHERWISE: Self =
        Self("550 5.1.4 No user has exactly this address; check its spelling");
    pub const NO_SUCH_USER: Self = Self("550 5.1.1 No such user");
    pub const OVER_QUOTA: Self = Self("552 5.2.2 The mailbox is over its quota");
    pub const TOO_BIG: Self = Self("552 5.3.4 The message is too big");

    /// Whether it tells of a client that does not keep to the protocol.
    pub fn is_protocol_error(self) -> bool {
        self.0.starts_with("50") || self == Self::UNKNOWN_PARAMETER
    }
}

impl From<&Refusal> for Reply {
    /// A `5xx` makes the sender give the message up, so it is only for what is certain.
    fn from(refusal: &Refusal) -> Self {
        match refusal {
            Refusal::NoSuchAccount => Self::NO_SUCH_USER,
            Refusal::OverQuota => Self::OVER_QUOTA,
            Refusal::OverLimit(_) => Self::MAILBOX_AT_LIMIT,
            Refusal::AccountsInDoubt => Self::IN_DOUBT,
            Refusal::Busy => Self::BUSY,
            Refusal::NoRoom => Self::NO_ROOM,
            _ if refusal.is_temporary() => Self::TRY_AGAIN,
            _ => {
                tracing::warn!(%refusal, "a delivery was refused unexpectedly, and is put off");
                Self::TRY_AGAIN
            }
        }
    }
}
