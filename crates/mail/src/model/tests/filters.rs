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
