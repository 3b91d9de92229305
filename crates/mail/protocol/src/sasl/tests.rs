use std::net::IpAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use candor_mail::{Account, Answer, Change, Incarnation, LocalMail, Operation, Query, Request};
use tokio::io::{join, sink};

use super::*;
use crate::Login;

fn claim(mechanism: Mechanism, response: &str) -> String {
    let name = |it: Option<Address>| it.map_or("-".into(), |it| it.to_string());
    match Exchange::new(mechanism).step(Some(response.as_bytes())) {
        Step::Done(Ok(Claim::Password {
            account, acting_as, ..
        })) => format!("{account} {}", name(acting_as)),
        Step::Done(Ok(Claim::Token { account, token })) => format!("{} {token}", name(account)),
        Step::Done(Err(denial)) => format!("{denial:?}"),
        Step::Challenge(text) => text.into(),
    }
}

#[test]
fn each_mechanism_says_who_claims_to_be_whom() {
    use Mechanism::*;
    for (mechanism, response, expected) in [
        (Plain, "\0a@x\0p", "a@x -"),
        (Plain, "A@x\0a@x\0p", "a@x -"),
        (Plain, "a@x\0m@x\0p", "m@x a@x"),
        (Plain, "\0a@x*m@x\0p", "m@x a@x"),
        (Plain, "a@x\0a@x*m@x\0p", "m@x a@x"),
        (Plain, "b@x\0a@x*m@x\0p", "NotMaster"),
        (OAuthBearer, "n,a=a@x\x01auth=Bearer t\x01\x01", "a@x t"),
        (OAuthBearer, "n,\x01auth=Bearer t\x01\x01", "- t"),
        (Plain, "\0a*b@x\0p", "a*b@x -"),
        (Plain, "\0a*b@x*m@x\0p", "m@x a*b@x"),
        (Plain, "\0a@x\0p\0", "Wrong"),
        (Login, "a@x", "Password:"),
        (OAuthBearer, "n,,\x01auth=Bearer t\x01\x01", "- t"),
        (
            OAuthBearer,
            "y,a=a=3D2C=2C@x,\x01port=1\x01auth=bearer  t\x01\x01",
            "a=2c,@x t",
        ),
        (OAuthBearer, "n,a=nobody,\x01auth=Bearer t\x01\x01", "Wrong"),
        (
            OAuthBearer,
            "p=tls-unique,,\x01auth=Bearer t\x01\x01",
            "Wrong",
        ),
        (OAuthBearer, "n,,\x01auth=Basic t\x01\x01", "Wrong"),
        (XOAuth2, "user=a@x\x01auth=Bearer t\x01\x01", "a@x t"),
        (XOAuth2, "auth=Bearer t\x01\x01", "Wrong"),
    ] {
        assert_eq!(claim(mechanism, response), expected, "{response:?}");
    }
}

fn any_incarnation(address: &Address) -> Incarnation {
    let mail = LocalMail::new();
    let call = |operation| {
        let (account, incarnation, watch) = (address.clone(), None, None);
        mail.call(Request {
            account,
            incarnation,
            operation,
            watch,
        })
        .unwrap()
        .answer
    };
    let account = Account {
        password_hash: String::new(),
        quota_bytes: None,
    };
    call(Operation::Change(Change::CreateAccounts(vec![(
        address.clone(),
        account,
    )])));
    let Answer::Account(_, incarnation) = call(Operation::Query(Query::Account)) else {
        panic!("no account");
    };
    incarnation
}

/// Takes the password "right" from 192.0.2.1 alone.
struct Judge(Option<IpAddr>);

impl Login for Judge {
    async fn check(&mut self, claim: Claim) -> Result<(Address, Incarnation), Denial> {
        let Claim::Password {
            account, password, ..
        } = claim
        else {
            return Err(Denial::Wrong);
        };
        let incarnation = any_incarnation(&account);
        match &password[..] {
            b"right" if self.0 == Some([192, 0, 2, 1].into()) => Ok((account, incarnation)),
            b"later" => Err(Denial::Unavailable),
            _ => Err(Denial::Wrong),
        }
    }

    fn takes_tokens(&self) -> bool {
        true
    }

    fn name_client(&mut self, client: Option<IpAddr>) {
        self.0 = client;
    }
}

#[tokio::test]
async fn dovecots_protocol_keeps_attempts_apart_and_hangs_up_to_say_try_again() {
    let encode = |text: &str| BASE64_STANDARD.encode(text);
    let plain = |password| encode(&format!("\0A@x\0{password}"));
    let (right, token) = (plain("right"), encode("user=a@x\x01auth=Bearer t\x01\x01"));
    let script = [
        (
            format!("AUTH 1 PLAIN rip=192.0.2.1 resp={right}"),
            "OK 1 user=a@x",
        ),
        (format!("AUTH 2 PLAIN resp={right} rip=192.0.2.1"), "FAIL 2"),
        ("AUTH 3 LOGIN rip=192.0.2.1".into(), "CONT 3 VXNlcm5hbWU6"),
        (format!("CONT 3 {}", encode("b@x")), "CONT 3 UGFzc3dvcmQ6"),
        (format!("CONT 4 {}", encode("right")), "FAIL 4"),
        (format!("CONT 3 {}", encode("right")), "OK 3 user=b@x"),
        (format!("CONT 3 {}", encode("right")), "FAIL 3"),
        ("AUTH 5 CRAM-MD5".into(), "FAIL 5"),
        ("AUTH 6 PLAIN resp=!".into(), "FAIL 6"),
        (format!("AUTH 7 XOAUTH2 resp={token}"), "CONT 7 eyJ"),
        ("CONT 7 ".into(), "FAIL 7"),
    ];
    let mut input = String::from("VERSION 1 0\nCPID 7\n");
    input.extend(script.iter().map(|(line, _)| format!("{line}\n")));
    input += &format!("AUTH 8 PLAIN resp={}\nAUTH 9 PLAIN\n", plain("later"));
    let (input, mut output) = (input.replace(' ', "\t"), Vec::new());
    dovecot::serve(join(input.as_bytes(), &mut output), Judge(None)).await;
    let output = String::from_utf8(output).unwrap().replace('\t', " ");
    let replies = Vec::from_iter(output.split_once("DONE\n").unwrap().1.lines());
    assert_eq!(replies.len(), script.len(), "{output}");
    for (reply, (_, expected)) in replies.iter().zip(script) {
        assert!(reply.starts_with(expected), "{reply}, not {expected}");
    }
    // A line without an end does not keep it reading.
    dovecot::serve(join(tokio::io::repeat(b'a'), sink()), Judge(None)).await;
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_must_wait_gets_silence_and_keeps_its_connection() {
    let (mut postfix, stream) = tokio::io::duplex(4096);
    let response = BASE64_STANDARD.encode("\0a@x\0later");
    let input = format!("VERSION\t1\t0\nAUTH\t1\tPLAIN\tresp={response}\n");
    tokio::io::AsyncWriteExt::write_all(&mut postfix, input.as_bytes())
        .await
        .unwrap();
    let began = tokio::time::Instant::now();
    dovecot::serve(stream, Judge(None)).await;
    assert!(
        began.elapsed().as_secs() > 10,
        "Postfix has not given up yet"
    );
}
