//! The fields that go in front of a delivered message (RFC 5321 section 4.4, RFC 9228).

use std::net::IpAddr;

use bytes::Bytes;
use candor_events::EventId;

use crate::Tls;

const MAX_HOST_BYTES: usize = 255;

/// A host's name with nothing in it that could end a line, a comment or a clause.
pub(super) struct HostName(pub String);

impl HostName {
    pub fn new(name: &[u8]) -> Self {
        let harmless = |&byte: &u8| match byte {
            b'-' | b'.' | b':' | b'[' | b']' => char::from(byte),
            _ if byte.is_ascii_alphanumeric() => char::from(byte),
            _ => '_',
        };
        Self(name.iter().take(MAX_HOST_BYTES).map(harmless).collect())
    }
}

/// What all the recipients of one message have in common.
pub(super) struct Trace<'a> {
    pub sender: &'a [u8],
    pub client: &'a HostName,
    pub peer: IpAddr,
    pub server: &'a HostName,
    pub tls: Tls,
    pub date: String,
}

impl Trace<'_> {
    pub fn fields(&self, account: &str, recipient: &str, id: EventId) -> Bytes {
        let (HostName(client), HostName(server)) = (self.client, self.server);
        let (peer, date) = (self.peer.to_canonical(), &self.date);
        let family = if peer.is_ipv6() { "IPv6:" } else { "" };
        let secure = if self.tls == Tls::Active { "S" } else { "" };
        let rest = format!(
            ">\r\nDelivered-To: {account}\r\n\
             Received: from {client} ([{family}{peer}])\r\n\
             \tby {server} with LMTP{secure}\r\n\
             \tid {id} for <{recipient}>; {date}\r\n"
        );
        [b"Return-Path: <", self.sender, rest.as_bytes()]
            .concat()
            .into()
    }
}

#[cfg(test)]
mod tests {
    use candor_mail::Address;

    use super::*;
    use crate::lmtp::command::MAX_PATH_BYTES;

    #[test]
    fn the_longest_trace_fits_in_a_prefix() {
        let host = HostName::new(&[b'h'; 5000]);
        let trace = Trace {
            sender: &[b's'; MAX_PATH_BYTES],
            client: &host,
            peer: IpAddr::from([0xffff_u16; 8]),
            server: &host,
            tls: Tls::Active,
            date: candor_mime::format_date(2_000_000_000),
        };
        let mut recipients = (1..2000).filter_map(|n| format!("{}@b", "a".repeat(n)).parse().ok());
        let longest: Address = recipients.next_back().unwrap();
        assert!(
            trace
                .fields(longest.as_str(), longest.as_str(), EventId::draw())
                .len()
                <= candor_mail::MAX_PREFIX_BYTES
        );
    }
}
