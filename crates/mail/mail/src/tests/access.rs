use super::support::*;
use crate::*;

fn edit(edit: AccessEdit) -> Change {
    Change::EditAccess(edit)
}

fn add(name: &str) -> Change {
    edit(AccessEdit::AddAppPassword(AppPassword {
        name: name.into(),
        digest: [0xff; 32],
        created_unix_seconds: u64::MAX,
    }))
}

struct Ann(LocalMail);

impl Ann {
    fn new() -> Self {
        let ann = Self(LocalMail::new());
        ann.change(create_accounts([ANN])).unwrap();
        ann
    }

    fn call(
        &self,
        incarnation: Option<Incarnation>,
        operation: Operation,
    ) -> Result<Answer, Refusal> {
        let request = Request {
            account: address(ANN),
            incarnation,
            operation,
            watch: None,
        };
        self.0.call(request).map(|reply| reply.answer)
    }

    fn change(&self, change: Change) -> Result<Answer, Refusal> {
        self.call(None, Operation::Change(change))
    }

    fn read(&self, login: Option<Incarnation>) -> Result<(Access, Incarnation), Refusal> {
        match self.call(login, Operation::Query(Query::Access))? {
            Answer::Access(_, access, incarnation) => Ok((access, incarnation)),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn suspending_and_revoking_end_sessions_for_good_and_adding_does_not() {
    let ann = Ann::new();
    let login = Some(ann.read(None).unwrap().1);
    ann.change(add("phone")).unwrap();
    assert_eq!(ann.read(login).unwrap().0.app_passwords.len(), 1);
    ann.change(edit(AccessEdit::Suspend)).unwrap();
    assert_eq!(ann.read(login), Err(Refusal::Suspended));
    ann.change(edit(AccessEdit::Resume)).unwrap();
    assert_eq!(ann.read(login), Err(Refusal::Suspended));

    let login = Some(ann.read(None).unwrap().1);
    let revoke = || {
        edit(AccessEdit::RevokeAppPassword {
            name: "phone".into(),
        })
    };
    ann.change(revoke()).unwrap();
    assert_eq!(ann.read(login), Err(Refusal::PasswordChanged));
    for change in [AccessEdit::Suspend, AccessEdit::Resume] {
        ann.change(edit(change)).unwrap();
    }
    assert_eq!(ann.read(login), Err(Refusal::PasswordChanged));
    assert!(matches!(ann.change(revoke()), Err(Refusal::Invalid(_))));
}

#[test]
fn a_session_is_told_the_gravest_reason_for_its_end() {
    use AccessEdit::{Kick, Resume, Suspend};
    let ann = Ann::new();
    let new_password = Change::SetPassword { hash: "new".into() };
    for (changes, reason) in [
        (vec![edit(Kick), edit(Kick)], Refusal::Kicked),
        (
            vec![edit(Suspend), edit(Resume), edit(Kick)],
            Refusal::Suspended,
        ),
        (
            vec![edit(Kick), edit(Suspend), edit(Resume)],
            Refusal::Suspended,
        ),
        (vec![new_password, edit(Kick)], Refusal::PasswordChanged),
        (vec![edit(Kick)], Refusal::Kicked),
    ] {
        let login = Some(ann.read(None).unwrap().1);
        for change in changes {
            ann.change(change).unwrap();
        }
        assert_eq!(ann.read(login), Err(reason));
    }
}

#[test]
fn app_passwords_are_bounded_and_go_with_the_old_password_while_a_suspension_stays() {
    let ann = Ann::new();
    let hash = || "h".repeat(512);
    ann.change(Change::SetPassword { hash: hash() }).unwrap();
    let name = |number| format!("{number:064}");
    for number in 0..MAX_APP_PASSWORDS {
        ann.change(add(&name(number))).unwrap();
    }
    for bad in [name(0), String::new(), "a\n".into(), name(0) + "0"] {
        assert!(matches!(ann.change(add(&bad)), Err(Refusal::Invalid(_))));
    }
    assert!(matches!(
        ann.change(add("more")),
        Err(Refusal::OverLimit(_))
    ));
    ann.change(edit(AccessEdit::Suspend)).unwrap();
    ann.change(Change::SetPassword { hash: hash() }).unwrap();
    let (access, _) = ann.read(None).unwrap();
    assert!(access.is_suspended && access.app_passwords.is_empty());
}
