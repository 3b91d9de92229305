use super::support::*;
use crate::*;

fn with_ann() -> impl Fn(Operation) -> Answer {
    let mail = LocalMail::new();
    let ask = move |operation| {
        let request = Request {
            account: address(ANN),
            incarnation: None,
            operation,
            watch: None,
        };
        mail.call(request).unwrap().answer
    };
    ask(Operation::Change(create_accounts([ANN])));
    ask
}

#[test]
fn long_scripts_whose_names_begin_one_another_do_not_jam() {
    let ask = with_ann();
    let edit = |edit| {
        let answer = ask(Operation::Change(Change::EditScripts(edit)));
        assert!(matches!(answer, Answer::Script(Ok(_))));
    };
    // With so many long names, their list is a long record too.
    let names = Vec::from_iter((1..=16).rev().map(|it| "f".repeat(32 * it)));
    for seed in 0..2 {
        for name in names.iter().cloned() {
            let source = text(seed, 5000 + name.len());
            edit(ScriptEdit::Put { name, source });
        }
    }
    for name in names.into_iter().rev() {
        let source = text(1, 5000 + name.len());
        let script = ask(Operation::Query(Query::Script { name: name.clone() }));
        assert_eq!(script, Answer::Script(Ok(source)));
        edit(ScriptEdit::Delete { name });
    }
}

#[test]
fn notes_of_sendings_are_bounded_and_those_in_doubt_go_last() {
    let ask = with_ann();
    let note = |number: u8, step| {
        let id = SendingId(u128::from(number).to_be_bytes());
        ask(Operation::Change(Change::NoteSending { id, step }))
    };
    let begin = |number| {
        let step = SendingStep::Begin {
            cause: [0; 16],
            unix_seconds: u64::from(number),
            kept_seconds: 1000,
        };
        note(number, step)
    };
    begin(0);
    for number in 1..40 {
        begin(number);
        note(number, SendingStep::Finish);
    }
    let expected = [Sending::InDoubt, Sending::Needless, Sending::New];
    assert_eq!([0, 9, 8].map(begin), expected.map(Answer::Sending));
}
