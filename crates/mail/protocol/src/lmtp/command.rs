use super::reply::Reply;

/// Twice what RFC 5321 asks for, since rewritten senders can be long.
pub(super) const MAX_PATH_BYTES: usize = 512;

#[derive(Debug, PartialEq)]
pub(super) enum Command<'a> {
    Hello {
        name: &'a [u8],
    },
    /// `sender` has no control characters, and is empty for a bounce.
    Mail {
        sender: &'a [u8],
        size: Option<u64>,
    },
    /// `None` is a well-formed path that is not in UTF-8.
    Recipient(Option<String>),
    Data,
    Reset,
    Noop,
    Verify,
    Quit,
    StartTls,
}

pub(super) fn parse(line: &[u8]) -> Result<Command<'_>, Reply> {
    let (verb, rest) = split_at_byte(line.trim_ascii_end(), b' ');
    let rest = rest.trim_ascii_start();
    if verb.eq_ignore_ascii_case(b"STARTTLS") && rest.is_empty() {
        return Ok(Command::StartTls);
    }
    let verb: [u8; 4] = verb.try_into().map_err(|_| Reply::UNKNOWN_COMMAND)?;
    match (&verb.map(|byte| byte.to_ascii_uppercase()), rest) {
        (b"MAIL", _) => mail(rest),
        (b"RCPT", _) => recipient(rest),
        (b"NOOP", _) => Ok(Command::Noop),
        (b"DATA", []) => Ok(Command::Data),
        (b"RSET", []) => Ok(Command::Reset),
        (b"QUIT", []) => Ok(Command::Quit),
        (b"LHLO", name @ [_, ..]) => Ok(Command::Hello { name }),
        (b"VRFY", [_, ..]) => Ok(Command::Verify),
        (b"DATA" | b"RSET" | b"QUIT" | b"LHLO" | b"VRFY", _) => Err(Reply::BAD_ARGUMENTS),
        (b"HELO" | b"EHLO", _) => Err(Reply::NOT_SMTP),
        _ => Err(Reply::UNKNOWN_COMMAND),
    }
}

fn mail(arguments: &[u8]) -> Result<Command<'_>, Reply> {
    let (sender, parameters) = path(arguments, b"FROM:").ok_or(Reply::BAD_SENDER)?;
    let mut size = None;
    for parameter in parameters.to_ascii_uppercase().split(|&byte| byte == b' ') {
        match split_at_byte(parameter, b'=') {
            (b"" | b"SMTPUTF8", b"") | (b"BODY", b"7BIT" | b"8BITMIME") => {}
            (b"SIZE", digits) => size = Some(number(digits).ok_or(Reply::BAD_ARGUMENTS)?),
            _ => return Err(Reply::UNKNOWN_PARAMETER),
        }
    }
    Ok(Command::Mail { sender, size })
}

fn recipient(arguments: &[u8]) -> Result<Command<'_>, Reply> {
    match path(arguments, b"TO:") {
        None | Some(([], _)) => Err(Reply::BAD_RECIPIENT),
        Some((mailbox, [])) => Ok(Command::Recipient(unquoted(mailbox))),
        Some(_) => Err(Reply::UNKNOWN_PARAMETER),
    }
}

/// Quotes are spelling: `"ann"@example.org` is `ann@example.org`.
pub(super) fn unquoted(mailbox: &[u8]) -> Option<String> {
    let mailbox = str::from_utf8(mailbox).ok()?;
    let quoted = mailbox.strip_prefix('"');
    let Some((user, domain)) = quoted.and_then(|it| it.rsplit_once("\"@")) else {
        return Some(mailbox.to_owned());
    };
    let (mut text, mut user) = (String::new(), user.chars());
    while let Some(next) = user.next() {
        text.push(if next == '\\' { user.next()? } else { next });
    }
    Some(text + "@" + domain)
}

/// Reads `keyword<mailbox> parameters`. A source route is dropped, as RFC 5321 asks.
fn path<'a>(arguments: &'a [u8], keyword: &[u8]) -> Option<(&'a [u8], &'a [u8])> {
    let (start, rest) = arguments.split_at_checked(keyword.len())?;
    let rest = rest.trim_ascii_start().strip_prefix(b"<")?;
    let (mut mailbox, rest) = rest.split_at(closing_bracket(rest)?);
    if mailbox.starts_with(b"@") {
        mailbox = &mailbox[memchr::memchr(b':', mailbox)? + 1..];
    }
    let is_sound = start.eq_ignore_ascii_case(keyword)
        && mailbox.len() <= MAX_PATH_BYTES
        && !mailbox.iter().any(u8::is_ascii_control)
        && matches!(rest, [b'>'] | [b'>', b' ', ..]);
    is_sound.then(|| (mailbox, rest[1..].trim_ascii_start()))
}

fn closing_bracket(text: &[u8]) -> Option<usize> {
    let mut is_quoted = false;
    let mut bytes = text.iter().enumerate();
    while let Some((at, byte)) = bytes.next() {
        match (byte, is_quoted) {
            (b'"', _) => is_quoted = !is_quoted,
            (b'\\', true) => _ = bytes.next(),
            (b'>', false) => return Some(at),
            (b'<' | b' ', false) => return None,
            _ => {}
        }
    }
    None
}

/// One too large for 64 bits is still a size, and too big.
pub(super) fn number(digits: &[u8]) -> Option<u64> {
    let is_number = !digits.is_empty() && digits.iter().all(u8::is_ascii_digit);
    let digits = str::from_utf8(digits).ok().filter(|_| is_number)?;
    Some(digits.parse().unwrap_or(u64::MAX))
}

pub(super) fn split_at_byte(text: &[u8], separator: u8) -> (&[u8], &[u8]) {
    match memchr::memchr(separator, text) {
        Some(at) => (&text[..at], &text[at + 1..]),
        None => (text, &[]),
    }
}
