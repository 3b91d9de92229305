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

#[test]
fn a_sending_that_was_left_in_doubt_passes_to_one_later_message() {
    let ask = with_ann();
    let note = |step| {
        let id = SendingId([0; 16]);
        ask(Operation::Change(Change::NoteSending { id, step }))
    };
    let begin = |minute: u8| {
        note(SendingStep::Begin {
            cause: [minute; 16],
            unix_seconds: 60 * u64::from(minute),
            kept_seconds: 86_400,
        })
    };
    let expected = [
        Sending::New,
        Sending::Needless,
        Sending::InDoubt,
        Sending::Needless,
    ];
    assert_eq!([0, 9, 10, 11].map(begin), expected.map(Answer::Sending));
    note(SendingStep::Finish);
    assert_eq!(begin(99), Answer::Sending(Sending::Needless));
}

#[test]
fn a_try_that_is_put_off_withdraws_no_doubt_about_one_that_overlaps_it() {
    let ask = with_ann();
    let note = |step| {
        let id = SendingId([0; 16]);
        ask(Operation::Change(Change::NoteSending { id, step }))
    };
    let begin = SendingStep::Begin {
        cause: [0; 16],
        unix_seconds: 0,
        kept_seconds: 86_400,
    };
    note(begin);
    note(SendingStep::Withdraw);
    assert_eq!(note(begin), Answer::Sending(Sending::New));
    assert_eq!(note(begin), Answer::Sending(Sending::InDoubt));
    note(SendingStep::Withdraw);
    assert_eq!(note(begin), Answer::Sending(Sending::InDoubt));
}
