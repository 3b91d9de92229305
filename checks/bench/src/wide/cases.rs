//! What is timed. Each case leaves its account as it found it.

use super::accounts::{Account, HUGE_BYTES, folder_name};
use super::mail::{self, RARE_WORD, word};

const LIST_FIELDS: &str = "FROM TO CC BCC SUBJECT DATE MESSAGE-ID PRIORITY X-PRIORITY REFERENCES \
                           NEWSGROUPS IN-REPLY-TO CONTENT-TYPE REPLY-TO";
const PIPELINED_COMMANDS: u32 = 100;

pub enum Timed {
    /// Sent at once.
    Commands(Vec<String>),
    /// Each is sent when the one before has been answered.
    InTurn(Vec<String>),
    /// With an attachment of so many bytes.
    Append(usize),
    Delivery(usize),
    Login,
}

pub struct Case {
    pub name: String,
    pub account: Account,
    /// INBOX is selected before these.
    pub before: Vec<String>,
    pub timed: Timed,
    pub after: Vec<String>,
}

impl Case {
    fn between(&mut self, before: &[&str], after: &[&str]) {
        [self.before, self.after] =
            [before, after].map(|all| all.iter().map(|&it| it.into()).collect());
    }
}

struct Cases {
    all: Vec<Case>,
    account: Account,
}

pub fn all(large: u32) -> Vec<Case> {
    let mut cases = Cases {
        all: Vec::new(),
        account: Account::Small,
    };
    for account in Account::ALL {
        cases.account = account;
        let messages = account.messages(large);
        match account {
            Account::Small | Account::Large => {
                cases.sessions();
                cases.fetches(messages);
                cases.searches(messages);
                cases.changes(messages);
            }
            Account::Folders => cases.folders(),
            Account::Huge => cases.huge(),
            Account::Recipient => {
                cases.push("deliver", Timed::Delivery(0));
                cases.push("deliver 50 MB", Timed::Delivery(HUGE_BYTES));
            }
        }
    }
    cases.all
}

impl Cases {
    fn push(&mut self, name: &str, timed: Timed) -> &mut Case {
        let (account, before, after) = (self.account, Vec::new(), Vec::new());
        let name = format!("{account:?} {name}").to_lowercase();
        self.all.push_mut(Case {
            name,
            account,
            before,
            timed,
            after,
        })
    }

    fn named(&mut self, name: &str, command: impl Into<String>) -> &mut Case {
        self.push(name, Timed::Commands(vec![command.into()]))
    }

    fn plain(&mut self, commands: &[&str]) {
        for &command in commands {
            self.named(command, command);
        }
    }

    /// Of commands for numbers that are spread from 1 to `highest`.
    fn pipeline(&mut self, name: &str, highest: u32, command: fn(u32) -> String) -> &mut Case {
        let numbers = (0..PIPELINED_COMMANDS).map(|it| 1 + it * (highest / PIPELINED_COMMANDS));
        self.push(
            &format!("pipeline {name}"),
            Timed::Commands(numbers.map(command).collect()),
        )
    }

    fn sessions(&mut self) {
        self.push("login", Timed::Login);
        self.plain(&[
            "NOOP",
            "CHECK",
            "CAPABILITY",
            "NAMESPACE",
            "ID NIL",
            "UNSELECT",
            "CLOSE",
            "LIST \"\" *",
        ]);
        for command in [
            "SELECT INBOX",
            "EXAMINE INBOX",
            "STATUS INBOX (MESSAGES UNSEEN)",
            "STATUS INBOX (SIZE)",
        ] {
            self.named(command, command).between(&["UNSELECT"], &[]);
        }
    }

    fn fetches(&mut self, messages: u32) {
        let list = format!("(UID RFC822.SIZE FLAGS BODY.PEEK[HEADER.FIELDS ({LIST_FIELDS})])");
        for (name, items) in [
            ("flags", "(UID FLAGS)"),
            ("fast", "FAST"),
            ("envelope", "ENVELOPE"),
            ("bodystructure", "BODYSTRUCTURE"),
            ("header.fields", &list),
            ("an unusual field", "BODY.PEEK[HEADER.FIELDS (X-CAMPAIGN)]"),
            ("header", "BODY.PEEK[HEADER]"),
            ("start of text", "BODY.PEEK[1]<0.256>"),
            ("body", "BODY.PEEK[]"),
        ] {
            self.named(&format!("fetch all: {name}"), format!("FETCH 1:* {items}"));
            self.named(
                &format!("fetch 50: {name}"),
                format!("FETCH {}:* {items}", messages - 49),
            );
        }
        self.named(
            "fetch 1: body",
            format!("FETCH {} BODY.PEEK[]", messages / 2),
        );
        self.named(
            "fetch changedsince",
            "UID FETCH 1:* FLAGS (CHANGEDSINCE 4000000000000)",
        );
        self.pipeline("fetch", messages, |it| {
            format!("UID FETCH {it} BODY.PEEK[]")
        });
    }

    fn searches(&mut self, messages: u32) {
        self.plain(&[
            "SEARCH ALL",
            "SEARCH UNSEEN",
            "SEARCH FLAGGED",
            "SEARCH KEYWORD $Work",
            "SEARCH RETURN (COUNT) ANSWERED",
            "SEARCH LARGER 30000",
        ]);
        let day = mail::day(messages / 10 * 9);
        let (sender, topic) = (word(5040), word(150));
        for (name, keys) in [
            ("since", format!("SINCE {day}")),
            ("sentsince", format!("SENTSINCE {day}")),
            ("subject", format!("SUBJECT {topic}")),
            (
                "subject, not ASCII",
                "CHARSET UTF-8 SUBJECT {4+}\r\ngrü".into(),
            ),
            ("from", format!("FROM {sender}")),
            (
                "from, to or subject",
                format!("OR OR FROM {sender} TO {sender} SUBJECT {sender}"),
            ),
            (
                "header message-id",
                format!("HEADER Message-ID {}", mail::message_id(messages / 2)),
            ),
            (
                "header list-id",
                format!("HEADER List-Id {}.lists", word(70)),
            ),
            ("header unusual", format!("HEADER X-Campaign {topic}")),
            ("text: rare", format!("TEXT {RARE_WORD}")),
            ("body: rare", format!("BODY {RARE_WORD}")),
            ("body: part of a word", format!("BODY {}", &RARE_WORD[2..9])),
            (
                "body: phrase",
                format!("BODY \"{} {}\"", word(300), word(400)),
            ),
            ("body: common", format!("BODY {}", word(20))),
            ("body: not ASCII", "CHARSET UTF-8 BODY {6+}\r\n日本".into()),
        ] {
            self.named(&format!("search {name}"), format!("SEARCH {keys}"));
        }
        for key in [
            "ARRIVAL",
            "REVERSE DATE",
            "SIZE",
            "SUBJECT",
            "FROM",
            "DISPLAYFROM",
        ] {
            self.named(&format!("sort {key}"), format!("SORT ({key}) UTF-8 ALL"));
        }
        for kind in ["REFERENCES", "ORDEREDSUBJECT"] {
            self.named(
                &format!("thread {kind}"),
                format!("THREAD {kind} UTF-8 ALL"),
            );
        }
    }

    fn changes(&mut self, messages: u32) {
        for (name, set) in [("1", "7"), ("all", "1:*")] {
            for flag in [r"\Draft", "$Later"] {
                let [add, remove] =
                    ["+", "-"].map(|it| format!("STORE {set} {it}FLAGS.SILENT ({flag})"));
                self.named(&format!("store {name}: {flag}"), add)
                    .between(&[], &[&remove]);
            }
            let copy = format!("COPY {set} a");
            self.named(&format!("copy {name}"), &copy)
                .between(&["CREATE a"], &["DELETE a"]);
            self.named(&format!("move {name}"), "MOVE 1:* b").between(
                &["CREATE a", "CREATE b", &copy, "SELECT a"],
                &["UNSELECT", "DELETE a", "DELETE b"],
            );
            let mark = r"STORE 1:* +FLAGS.SILENT (\Deleted)";
            self.named(&format!("expunge {name}"), "EXPUNGE").between(
                &["CREATE a", &copy, "SELECT a", mark],
                &["UNSELECT", "DELETE a"],
            );
            self.named(&format!("delete a folder of {name}"), "DELETE a")
                .between(&["CREATE a", &copy], &[]);
        }
        self.pipeline("store", messages, |it| {
            format!(r"UID STORE {it} +FLAGS.SILENT (\Draft)")
        })
        .between(&[], &[r"STORE 1:* -FLAGS.SILENT (\Draft)"]);
        let small = (0..PIPELINED_COMMANDS).map(|it| mail::appended(0, it, 0));
        let each = Vec::from_iter(small.clone().map(|it| format!("APPEND a{it}")));
        let together = format!("APPEND a{}", String::from_iter(small));
        for (name, timed) in [
            ("append", Timed::Append(0)),
            ("append 100 at once", Timed::Commands(vec![together])),
            ("append 100 in turn", Timed::InTurn(each.clone())),
            ("pipeline append", Timed::Commands(each)),
        ] {
            self.push(name, timed).between(&["CREATE a"], &["DELETE a"]);
        }
    }

    fn folders(&mut self) {
        self.plain(&[
            "LIST \"\" *",
            "LIST \"\" %",
            "LIST \"\" p7/%",
            "LIST \"\" p7/c9",
            "LSUB \"\" *",
        ]);
        self.named(
            "list with status",
            "LIST \"\" * RETURN (CHILDREN STATUS (MESSAGES UNSEEN))",
        );
        self.pipeline("status", 1900, |it| {
            format!("STATUS {} (MESSAGES UNSEEN)", folder_name(it))
        });
        self.named("create", "CREATE a").between(&[], &["DELETE a"]);
        self.named("delete", "DELETE a").between(&["CREATE a"], &[]);
        self.named("rename 40", "RENAME p7 a")
            .between(&[], &["RENAME a p7"]);
        self.named("subscribe", "SUBSCRIBE p1/c1")
            .between(&[], &["UNSUBSCRIBE p1/c1"]);
    }

    fn huge(&mut self) {
        self.plain(&[
            "FETCH 1 BODY.PEEK[]",
            "FETCH 1 BODY.PEEK[]<40000000.65536>",
            "FETCH 1 BODYSTRUCTURE",
            "FETCH 1 BINARY.PEEK[3]",
            "FETCH 1 BINARY.SIZE[3]",
            "SEARCH TEXT nowhere",
        ]);
        self.named("copy", "COPY 1 a")
            .between(&["CREATE a"], &["DELETE a"]);
        self.push("append", Timed::Append(HUGE_BYTES))
            .between(&["CREATE a"], &["DELETE a"]);
    }
}
