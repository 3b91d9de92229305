//! Commands (RFC 1939, 2449, 2595 and 5034).

/// A message's number counts from 1.
#[derive(Debug, PartialEq)]
pub(super) enum Command<'a> {
    Capa,
    Stls,
    Quit,
    User(&'a [u8]),
    Pass(&'a [u8]),
    /// With no mechanism, old clients ask which there are.
    Auth(Option<&'a [u8]>, Option<&'a [u8]>),
    Mail(MailCommand),
}

/// One that needs a login.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum MailCommand {
    Noop,
    Stat,
    Rset,
    List(Option<u64>),
    Uidl(Option<u64>),
    Dele(u64),
    Retr(u64),
    Top(u64, u64),
}

pub(super) fn parse(line: &[u8]) -> Result<Command<'_>, &'static str> {
    use MailCommand::*;
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    let mut halves = line.splitn(2, |&it| it == b' ');
    let verb = halves.next().unwrap_or_default().to_ascii_uppercase();
    let rest = halves.next().unwrap_or_default();
    let mut words = rest.split(|&it| it == b' ').filter(|it| !it.is_empty());
    let arguments = (words.next(), words.next(), words.next());
    Ok(Command::Mail(match (&verb[..], arguments) {
        (b"CAPA", (None, ..)) => return Ok(Command::Capa),
        (b"STLS", (None, ..)) => return Ok(Command::Stls),
        (b"QUIT", (None, ..)) => return Ok(Command::Quit),
        (b"USER", (Some(_), ..)) => return Ok(Command::User(rest.trim_ascii())),
        (b"PASS", _) => return Ok(Command::Pass(rest)),
        (b"AUTH", (name, response, None)) => return Ok(Command::Auth(name, response)),
        (b"NOOP", (None, ..)) => Noop,
        (b"STAT", (None, ..)) => Stat,
        (b"RSET", (None, ..)) => Rset,
        (b"LIST", (message, None, _)) => List(message.map(number).transpose()?),
        (b"UIDL", (message, None, _)) => Uidl(message.map(number).transpose()?),
        (b"DELE", (Some(message), None, _)) => Dele(number(message)?),
        (b"RETR", (Some(message), None, _)) => Retr(number(message)?),
        (b"TOP", (Some(message), Some(lines), None)) => Top(number(message)?, number(lines)?),
        _ => return Err("Unknown command, or the wrong arguments"),
    }))
}

fn number(word: &[u8]) -> Result<u64, &'static str> {
    let digits = str::from_utf8(word).ok().filter(|it| !it.starts_with('+'));
    digits
        .and_then(|it| it.parse().ok())
        .ok_or("Expected a number")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_keeps_its_spaces_and_other_commands_drop_them() {
        assert_eq!(parse(b"pass  a b \r"), Ok(Command::Pass(b" a b ")));
        assert_eq!(
            parse(b"Top  2  0 "),
            Ok(Command::Mail(MailCommand::Top(2, 0)))
        );
    }

    #[test]
    fn nothing_doubtful_passes_for_a_deletion() {
        for line in [
            "DELE",
            "DELE 1 2",
            "DELE +1",
            "DELE -1",
            "DELE 1x",
            "DELE 18446744073709551617",
            "QUIT now",
        ] {
            assert!(parse(line.as_bytes()).is_err(), "{line}");
        }
    }
}
