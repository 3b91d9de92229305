//! What a mail server asks about recipients, by socketmap and by policy delegation.

use candor_protocol::lmtp::lookups;
use tokio::io::{AsyncReadExt, join};

use crate::rigs::sessions::{Mail, block_on};
use crate::samples::{ANN, first_changes};

pub fn run(input: &[u8]) {
    let mail = Mail::after(first_changes());
    let [whole, in_two] = [0, input.len() / 2].map(|cut| {
        let ((start, end), mut output) = (input.split_at(cut), Vec::new());
        let stream = join(start.chain(end), &mut output);
        block_on(lookups::serve(stream, Default::default(), mail.clone()));
        String::from_utf8(output).unwrap()
    });
    assert_eq!(whole, in_two);
    let mut rest = whole.as_str();
    while !rest.is_empty() {
        rest = match rest.strip_prefix("action=") {
            Some(action) => action.split_once("\n\n").unwrap().1,
            None => {
                let (bytes, text) = rest.split_once(':').unwrap();
                let word = text.split(' ').next().unwrap();
                assert!(matches!(word, "OK" | "NOTFOUND" | "PERM"), "{text}");
                text[bytes.parse().unwrap()..].strip_prefix(',').unwrap()
            }
        };
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let key = format!("recipients {ANN}");
    let seeds = [
        format!(
            "{}:{key},20:recipients \"a+\\ b\"@x,3:a b,0:,9999:",
            key.len()
        ),
        format!("request=smtpd_access_policy\nrecipient={ANN}\nsize=99999999999\nx=\n\nsize=1\n\n"),
    ];
    Vec::from(seeds.map(String::into_bytes))
}
