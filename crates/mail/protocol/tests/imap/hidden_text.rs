//! Mail that was stored with its text in no part is read as new mail is.

use candor_mail::{Change, Operation, Query, Refusal};
use candor_mime::{Inside, Part, Structure};

use crate::support::{World, filler};

/// As release 0.4.0 stored it: with an empty part, or with the default beside an encoded charset.
fn outdated(stored: &[u8]) -> bytes::Bytes {
    let mut structure = Structure::decode(stored).unwrap();
    let (end, root) = (structure.size(), &mut structure.root);
    match &mut root.inside {
        Inside::Parts(parts) => {
            *parts = vec![Part {
                header: end..end,
                body: end..end,
                ..Part::default()
            }]
        }
        _ => root.content.parameters.last_mut().unwrap().value = "us-ascii".into(),
    }
    assert_ne!(structure.encode(), stored);
    structure.encode()
}

#[tokio::test]
async fn the_text_of_old_and_new_mail_is_fetched_and_found() {
    let encoded = "Content-Transfer-Encoding: base64\r\n\r\nbmVlZGxl";
    let long = filler(600_000);
    for message in [
        format!("Content-Type: multipart/mixed; boundary*=''%62\r\n\r\n--b\r\n{encoded}\r\n--b\r\n\r\n{long}\r\n--b--\r\n"),
        "Content-Type: multipart/mixed; boundary=b\r\n\r\nneedle".into(),
        "Content-Type: text/plain; charset*=''utf-16be\r\nContent-Transfer-Encoding: base64\r\n\r\nAG4AZQBlAGQAbABl".into(),
    ] {
        let mut answers = Vec::new();
        for is_old in [false, true] {
            let world = World::new();
            world.meddle(move |mail, mut request| {
                if let (true, Operation::Change(Change::Append { message, .. })) = (is_old, &mut request.operation) {
                    message.structure = outdated(&message.structure);
                }
                mail.call(request)
            });
            let mut client = world.selected().await;
            client.append("INBOX", &message).await;
            client.check("SEARCH BODY needle", &["* SEARCH 1", "a OK"]).await;
            assert!(client.run("FETCH 1 PREVIEW").await.contains("\"needle\""));
            answers.push(client.run("FETCH 1 (BODYSTRUCTURE BODY.PEEK[1] BINARY.SIZE[1])").await);
        }
        assert_eq!(answers[0], answers[1]);
    }
}

#[tokio::test]
async fn old_mail_whose_cold_object_is_lost_keeps_no_other_from_being_fetched() {
    let world = World::new();
    world.meddle(|mail, mut request| {
        match &mut request.operation {
            Operation::Change(Change::Append { message, .. }) => {
                message.structure = outdated(&message.structure);
            }
            Operation::Query(Query::Content { uid, .. }) if uid.0 == 1 => {
                return Err(Refusal::ObjectLost);
            }
            _ => {}
        }
        mail.call(request)
    });
    let mut client = world.selected().await;
    let message =
        "Content-Type: multipart/mixed; boundary*=''%62\r\n\r\n--b\r\n\r\ntext\r\n--b--\r\n";
    for _ in 0..2 {
        client.append("INBOX", message).await;
    }
    let answer = client.ask("FETCH 1:2 BODYSTRUCTURE").await;
    let [second, end] = Vec::from_iter(answer.lines())[..] else {
        panic!("{answer}");
    };
    assert!(second.starts_with("* 2 FETCH (BODYSTRUCTURE"), "{answer}");
    assert!(end.starts_with("a NO [UNAVAILABLE]"), "{answer}");
}
