//! What a client sends to log in, where tokens are taken. The first byte says whether the rest is
//! Dovecot's protocol, IMAP, or the decoded response to each mechanism.

use candor_mail::{Address, Incarnation};
use candor_protocol::sasl::{Exchange, Mechanism, dovecot};
use candor_protocol::{Claim, Denial, Login, imap};
use tokio::io::{AsyncWriteExt, join};

use crate::rigs::sessions::{Mail, PEER, block_on, connection};
use crate::samples::{ANN, first_changes};

/// Takes a token as it would a password.
struct WithTokens(Mail);

impl Login for WithTokens {
    async fn check(&mut self, claim: Claim) -> Result<(Address, Incarnation), Denial> {
        let claim = match claim {
            Claim::Token { account, token } => Claim::Password {
                account: account.ok_or(Denial::Wrong)?,
                password: token.into(),
                acting_as: None,
            },
            claim => claim,
        };
        self.0.check(claim).await
    }

    fn takes_tokens(&self) -> bool {
        true
    }
}

pub fn run(input: &[u8]) {
    match input {
        [0, input @ ..] => {
            let (login, mut output) = (WithTokens(Mail::after(first_changes())), Vec::new());
            block_on(dovecot::serve(join(input, &mut output), login));
            let output = String::from_utf8(output).unwrap();
            for line in output.split_once("DONE\n").unwrap().1.lines() {
                match Vec::from_iter(line.split('\t'))[..] {
                    ["OK", _, user] => assert_eq!(user.strip_prefix("user="), Some(ANN)),
                    ["CONT", _, _] | ["FAIL", _] => {}
                    _ => panic!("{line:?}"),
                }
            }
        }
        [1, input @ ..] => {
            let (mail, (stream, mut sending, _receiving)) =
                (Mail::after(first_changes()), connection(0));
            let login = WithTokens(mail.clone());
            block_on(async {
                sending.write_all(input).await.unwrap();
                drop(sending);
                imap::serve(
                    stream,
                    PEER,
                    Default::default(),
                    mail,
                    login,
                    Default::default(),
                )
                .await;
            });
        }
        _ => {
            for mechanism in Mechanism::ALL {
                Exchange::new(mechanism).step(input.get(1..));
            }
        }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let token = "dXNlcj1hbm5AeC50ZXN0AWF1dGg9QmVhcmVyIHNlY3JldAEB";
    Vec::from(
        [
            format!(
                "\0VERSION\t1\t0\nCPID\t1\nAUTH\t1\tPLAIN\trip=::1\tresp=AGFubkB4LnRlc3QAc2VjcmV0\n\
                 AUTH\t2\tLOGIN\nCONT\t2\tYUBi\nCONT\t2\tYQ==\nAUTH\t3\tXOAUTH2\nCONT\t3\t{token}\n\
                 AUTH\t4\tOAUTHBEARER\tresp=YQ==\nCANCEL\t4\n"
            ),
            format!(
                "\x01a ID (\"x-originating-ip\" \"::1\")\r\nb AUTHENTICATE OAUTHBEARER =\r\nAQ==\r\n\
                 c AUTHENTICATE XOAUTH2\r\n{token}\r\n"
            ),
            "\x02n,a=a=2Cb@x,\x01host=x\x01auth=Bearer t\x01\x01".into(),
            "\x02user=a@x\x01auth=Bearer t\x01\x01".into(),
            "\x02a@x\0b@x*c@x\0p".into(),
        ]
        .map(String::into_bytes),
    )
}
