use candor_store::{Epoch, PageId};

use super::support::*;
use crate::account::directory;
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
    assert_eq!(ann.read(login), Err(Refusal::PasswordChanged));

    let login = Some(ann.read(None).unwrap().1);
    let revoke = || {
        edit(AccessEdit::RevokeAppPassword {
            name: "phone".into(),
        })
    };
    ann.change(revoke()).unwrap();
    assert_eq!(ann.read(login), Err(Refusal::PasswordChanged));
    assert!(matches!(ann.change(revoke()), Err(Refusal::Invalid(_))));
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

#[test]
fn a_listing_without_access_has_the_bytes_that_it_always_had_and_a_cut_one_is_refused() {
    let old = (
        ("hash", Some(5_u64)),
        FolderId(7),
        None::<PageId>,
        2_u32,
        Epoch(1),
    );
    let old = postcard::to_stdvec(&old).unwrap();
    let parse = |bytes: &[u8]| directory::parse(ANN.as_bytes(), bytes).ok();
    let (_, mut listing) = parse(&old).unwrap();
    assert_eq!(postcard::to_stdvec(&listing).unwrap(), old);
    listing.access.is_suspended = true;
    let new = postcard::to_stdvec(&listing).unwrap();
    assert!(parse(&new).unwrap().1.access.is_suspended);
    assert!((old.len() + 1..new.len()).all(|end| parse(&new[..end]).is_none()));
}
