//! All that an IMAP server sends to a migration. Whatever it is, the listing and reading end, and
//! what they give keeps the promises of a source.

use std::io::Cursor;

use candor_protocol::imap::spelling::is_atom_byte;
use candor_transfer::imap::{Credentials, ImapSource};
use candor_transfer::{Result, Source};
use tokio::io::{join, sink};

use crate::rigs::sessions::block_on;

pub fn run(input: &[u8]) {
    if let Err(error) = block_on(read_all(input)) {
        assert!(!error.to_string().contains('\x1b'));
    }
}

/// Gives the number of messages.
async fn read_all(input: &[u8]) -> Result<usize> {
    let credentials = Credentials {
        user: "ann".into(),
        master_user: None,
        password: "pass\u{e9}".into(),
    };
    let stream = join(Cursor::new(input.to_vec()), sink());
    let (mut source, mut count) = (ImapSource::over(stream, &credentials).await?, 0);
    for folder in source.survey().await?.folders {
        let listing = source.list(&folder).await?;
        let messages = &listing.messages;
        assert!(listing.uid_validity.0 > 0 && messages.is_sorted_by(|a, b| a.uid < b.uid));
        assert!(
            messages
                .iter()
                .all(|it| it.uid.0 > 0 && it.uid < listing.uid_next)
        );
        let mut keywords = messages.iter().flat_map(|it| &it.flags.keywords);
        assert!(keywords.all(|it| !it.is_empty() && it.bytes().all(is_atom_byte)));
        for mail in source.read(messages).await? {
            assert_eq!(listing.find(mail.summary.uid), Some(&mail.summary));
            assert!(mail.content.len() as u64 >= mail.summary.bytes);
            count += 1;
        }
    }
    Ok(count)
}

const REFUSED: &str = "NO [NONEXISTENT] only a name";
const OPENED: &str = "* 2 EXISTS\r\n* OK [UIDVALIDITY 7] {3}\r\n* OK [HIGHESTMODSEQ 9] x\r\n";
const LISTED: &str = "\
    * 1 FETCH (UID 3 FLAGS (\\Seen \\Odd $Junk) INTERNALDATE \" 1-Feb-1999 10:00:00 -0800\" \
    RFC822.SIZE 4 MODSEQ (8))\r\n* 1 FETCH (FLAGS ())\r\n* 2 FETCH (MODSEQ (2) RFC822.SIZE 0 \
    INTERNALDATE \"17-Jul-1996 02:44:25 +0000\" FLAGS () UID 4)\r\n";
const READ: &str = "* 1 FETCH (BODY[] {4}\r\nab\r\n UID 3)\r\n* 2 FETCH (UID 4 BODY[] \"\")\r\n";

pub fn seeds() -> Vec<Vec<u8>> {
    let dialogue = |answers: &[&str]| {
        let tagged = (answers.iter().zip(1..)).map(|(&it, tag)| match it {
            REFUSED => format!("c{tag} {it}\r\n"),
            _ => format!("{it}c{tag} OK done\r\n"),
        });
        let text = "* OK hello\r\n".to_owned() + &String::from_iter(tagged);
        assert_eq!(block_on(read_all(text.as_bytes())).unwrap(), 2);
        text.into_bytes()
    };
    let all = "* CAPABILITY AUTH=PLAIN CONDSTORE NAMESPACE SPECIAL-USE LIST-EXTENDED\r\n";
    let spaces = "* NAMESPACE ((\"\" \".\")) NIL ((\"s.\" \".\"))\r\n";
    let names = "* LIST (\\Sent) \".\" {8}\r\na.&APw-.\r\n* LIST (\\Noselect) NIL \"q\\\"\"\r\n\
                 * LIST () \".\" s.x\r\n";
    let subscribed = "* LSUB () \"/\" inbox\r\n";
    let (next, fewer) = (
        OPENED.to_owned() + "* OK [UIDNEXT 9]\r\n",
        OPENED.replace("* 2", "* 3"),
    );
    let (inbox, uids) = (
        "* LIST () NIL INBOX\r\n",
        "* 1 FETCH (UID 3)\r\n* 2 FETCH (UID 4)\r\n",
    );
    vec![
        dialogue(&[
            all, "+ \r\n", all, spaces, names, &next, REFUSED, subscribed, &next, LISTED, READ,
        ]),
        dialogue(&[
            "", "+ go\r\n", "", inbox, OPENED, "", &fewer, LISTED, OPENED, uids, READ,
        ]),
    ]
}
