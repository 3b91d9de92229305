//! What a POP3 client sends. The same bytes also stand for a part of kept UIDLs.

use candor_mail::UidValidity;
use candor_protocol::pop3::{self, uidls};
use tokio::io::join;

use crate::rigs::sessions::{Mail, block_on};
use crate::samples::{ANN, first_changes};

fn session(mail: &Mail, input: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    block_on(pop3::serve(
        join(input, &mut output),
        Default::default(),
        mail.clone(),
        mail.clone(),
    ));
    assert!(output.ends_with(b"\r\n"));
    output
}

pub fn run(input: &[u8]) {
    let (mail, look) = (
        Mail::after(first_changes()),
        format!("USER {ANN}\r\nPASS secret\r\nUIDL\r\n"),
    );
    let before = session(&mail, look.as_bytes());
    assert!(String::from_utf8_lossy(&before).contains("\r\n1 "));
    // No mail goes unless the client is told so.
    if !session(&mail, input).ends_with(b"+OK Bye\r\n") {
        assert_eq!(session(&mail, look.as_bytes()), before);
    }
    let kept = uidls::decode(UidValidity(7), input).unwrap_or_default();
    assert!(
        kept.values()
            .all(|it| uidls::is_name(it) || **it == *uidls::WITHHELD)
    );
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = [
        format!("CAPA\r\nSTLS\r\nUSER {ANN}\r\nPASS secret\r\nSTAT\r\nLIST\r\nUIDL 1\r\nRETR 1\r\nTOP 1 2\r\nRETR 2\r\nDELE 1\r\nQUIT\r\n"),
        "AUTH\r\nAUTH PLAIN\r\nAGFubkB4LnRlc3QAc2VjcmV0\r\nDELE 1\r\nLIST 1\r\nRSET\r\nNOOP\r\nDELE 1\r\n".into(),
        "1 7\n3 name\n9 other\n".into(),
    ];
    Vec::from(seeds.map(String::into_bytes))
}
