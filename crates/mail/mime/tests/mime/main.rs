mod dates;
mod dovecot;
mod hidden_text;
mod limits;
mod properties;
mod text;
mod transfer;

use candor_mime::{Scanner, Structure};

fn scan(message: impl AsRef<[u8]>) -> Structure {
    let mut scanner = Scanner::new();
    scanner.feed(message.as_ref());
    scanner.finish()
}
