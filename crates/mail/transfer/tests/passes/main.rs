//! Passes from one store to another, as a move between databases would make them.

mod accounting;
mod cut_over;
mod maildirs;
mod namesakes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use bytes::Bytes;
use candor_mail::{
    Address, Answer, Change, FlagEdit, Flags, INBOX, InternalDate, LocalMail, ModSeq,
};
use candor_mail::{NewMessage, Operation, Query, Refusal, Reply, Request, UidSet, Uses};
use candor_protocol::MailService;
use candor_transfer::maildir::{MaildirSource, export};
use candor_transfer::{
    Account, Listing, MigrationPass, Outcome, Progress, Result, Source, Strictness, compare,
};
use proptest::prelude::*;

const NAMES: [&str; 4] = [INBOX, "a", "a/b.c\\2e\\5c\\", "Entwürfe & mehr"];
const EXACT: Strictness = Strictness {
    reads_all: true,
    copy_is_maildir: false,
};

/// Makes every change twice, as a sender that missed the answer would, and in the end dies.
#[derive(Clone)]
struct Store {
    mail: LocalMail,
    changes_left: Arc<AtomicI64>,
    calls: Arc<AtomicI64>,
}

impl MailService for Store {
    async fn call(&self, request: Request) -> std::result::Result<Reply, Refusal> {
        self.calls.fetch_add(1, Relaxed);
        if matches!(request.operation, Operation::Change(_)) {
            if self.changes_left.fetch_sub(1, Relaxed) <= 0 {
                return Err(Refusal::Invalid("killed".into()));
            }
            self.mail.call(request.clone())?;
        }
        self.mail.call(request)
    }
}

fn address() -> Address {
    "ann@example.test".parse().unwrap()
}

impl Store {
    fn new() -> Self {
        let store = Self {
            mail: LocalMail::new(),
            changes_left: Arc::new(i64::MAX.into()),
            calls: Arc::default(),
        };
        let account = candor_mail::Account {
            password_hash: "hash".into(),
            quota_bytes: None,
        };
        store.change(Change::CreateAccounts(vec![(address(), account)]));
        store
    }

    fn account(&self) -> Account<Self> {
        Account::new(self.clone(), address())
    }

    fn ask(&self, operation: Operation) -> std::result::Result<Answer, Refusal> {
        let request = Request {
            account: address(),
            incarnation: None,
            operation,
            watch: None,
        };
        self.mail.call(request).map(|reply| reply.answer)
    }

    /// It may be refused, as a user's would.
    fn change(&self, change: Change) {
        _ = self.ask(Operation::Change(change));
    }

    fn append(&self, folder: &str, bytes: usize, keywords: Vec<String>) {
        let mut noise = bytes as u64;
        let byte = |_| {
            noise = noise.wrapping_mul(6364136223846793005).wrapping_add(1);
            (noise >> 56) as u8
        };
        let message = NewMessage {
            prefix: Bytes::from_static(b"Return-Path: <>\r\n"),
            uploaded: None,
            last_piece: (0..bytes).map(byte).collect(),
            blocks: Vec::new(),
            structure: Bytes::new(),
            flags: Flags {
                system: 0,
                keywords,
            },
            date: InternalDate {
                unix_seconds: bytes as i64 * 1000 - 5000,
                zone_minutes: 0,
            },
        };
        let folder = folder.into();
        self.change(Change::Append { folder, message });
    }

    fn act(&self, (kind, folder, number): (u8, usize, u8)) {
        let (name, other) = (
            NAMES[folder].to_owned(),
            NAMES[usize::from(number % 4)].into(),
        );
        let uids = UidSet::from_iter((1..300).filter(|uid| number >> (uid % 8) & 1 == 1));
        let Ok(Answer::Folder(found)) = self.ask(Operation::Query(Query::Folder { name })) else {
            let (name, uses) = (NAMES[folder].into(), Uses::NONE);
            return self.change(Change::CreateFolder { name, uses });
        };
        let (folder, name) = (found.id, found.name);
        match kind {
            0..=2 => self.append(&name, usize::from(number) * 20, Vec::new()),
            3 => self.append(&name, candor_mail::PIECE_BYTES, Vec::new()),
            4 => (0..number / 2).for_each(|_| self.append(&name, 9, Vec::new())),
            5..=7 => self.change(Change::Store {
                folder,
                uids,
                edit: FlagEdit::Replace,
                flags: Flags {
                    system: number % 32,
                    keywords: vec![format!("k{}", number % 3)],
                },
                unchanged_since: None,
            }),
            8 => self.change(Change::Expunge { folder, uids: None }),
            9 => self.change(Change::Copy {
                folder,
                uids,
                to: other,
                remove: true,
            }),
            10 => self.change(Change::DeleteFolder { name }),
            11 => self.change(Change::RenameFolder {
                from: name,
                to: other,
            }),
            12 => self.change(Change::Subscribe { name }),
            13 => self.change(Change::Unsubscribe { name }),
            _ => self.change(Change::SetUses {
                name,
                uses: Uses::JUNK,
            }),
        }
    }

    async fn all_mail(&self) -> BTreeSet<Bytes> {
        let (mut account, mut all) = (self.account(), BTreeSet::new());
        for folder in account.survey().await.unwrap().folders {
            let listing = account.list(&folder).await.unwrap();
            let mails = account.read(&listing.messages).await.unwrap();
            all.extend(mails.into_iter().map(|it| it.content));
        }
        all
    }

    async fn unhide_all(&self) {
        let hidden = self.account().hidden().await.unwrap();
        self.account().unhide(hidden, true).await.unwrap();
        assert_eq!(self.account().hidden().await.unwrap(), []);
    }

    /// Of the folders that sessions can open, and that a pass has had.
    async fn listings(&self) -> Vec<(String, Listing)> {
        let (mut account, mut all) = (self.account(), Vec::new());
        for folder in account.survey().await.unwrap().folders {
            let name = folder.name.clone();
            match self.ask(Operation::Query(Query::Open { name })) {
                Ok(_) => all.push((folder.name.clone(), account.list(&folder).await.unwrap())),
                Err(refusal) => assert_eq!(refusal, Refusal::Unavailable),
            }
        }
        all
    }
}

async fn pass(source: &mut impl Source, target: &Store) -> Result<Outcome> {
    pass_with(source, target, false).await
}

async fn pass_with(source: &mut impl Source, target: &Store, may_delete: bool) -> Result<Outcome> {
    let pass = MigrationPass {
        may_replace: true,
        may_delete,
        is_vouched_for: false,
        renumbers_high_validities: false,
        asks_pop3: false,
        first_modseq: ModSeq(1 << 40),
        progress: &Progress::default(),
    };
    pass.run(source, &target.account()).await
}

async fn differences(from: &Store, to: &Store, outcome: &Outcome) -> Vec<(String, bool)> {
    let found = compare(&mut from.account(), &mut to.account(), outcome, EXACT).await;
    let differences = found.unwrap().differences.into_iter();
    differences
        .map(|it| (it.to_string(), it.is_newer))
        .collect()
}

fn block_on(test: impl Future<Output = ()>) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().build().unwrap().block_on(test);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn wherever_a_pass_dies_folders_are_whole_or_closed_and_the_next_one_ends_level(
        rounds in prop::collection::vec(
            (prop::collection::vec((0u8..15, 0usize..4, any::<u8>()), 0..14), 0i64..12),
            1..6,
        )
    ) {
        block_on(async {
            let (source, target) = (Store::new(), Store::new());
            let mut arrived = BTreeSet::new();
            for (acts, changes) in rounds {
                acts.into_iter().for_each(|act| source.act(act));
                let (old, new) = (target.listings().await, source.listings().await);
                let may_delete = new.iter().all(|it| it.1.messages.is_empty());
                let whole = [old, new].concat();
                target.changes_left.store(changes, Relaxed);
                _ = pass_with(&mut source.account(), &target, may_delete).await;
                for folder in target.listings().await {
                    assert!(whole.contains(&folder), "{folder:?}");
                }
                target.changes_left.store(i64::MAX, Relaxed);
                let outcome = pass_with(&mut source.account(), &target, may_delete).await.unwrap();
                assert_eq!(differences(&source, &target, &outcome).await, []);
                assert_eq!(target.listings().await, source.listings().await);
                let again = pass(&mut source.account(), &target).await.unwrap();
                assert_eq!([again.copied, again.updated, again.expunged], [0; 3]);
                arrived.append(&mut target.all_mail().await);
            }
            target.unhide_all().await;
            assert!(target.all_mail().await == arrived, "a pass has destroyed mail");
        });
    }
}

/// While it lists a folder, a step of an earlier pass arrives.
struct Haunted(Account<Store>, Store, Option<Change>);

impl Source for Haunted {
    async fn survey(&mut self) -> Result<candor_transfer::Survey> {
        self.0.survey().await
    }

    async fn list(&mut self, folder: &candor_transfer::SourceFolder) -> Result<Listing> {
        if let Some(late) = self.2.take() {
            assert!(self.1.ask(Operation::Change(late)).is_err());
        }
        self.0.list(folder).await
    }

    async fn read(
        &mut self,
        wanted: &[candor_transfer::Summary],
    ) -> Result<Vec<candor_transfer::Mail>> {
        self.0.read(wanted).await
    }
}

#[tokio::test]
async fn a_dead_pass_is_shut_out_before_the_next_one_looks() {
    let (source, target) = (Store::new(), Store::new());
    source.append(INBOX, 10, Vec::new());
    target.changes_left.store(3, Relaxed);
    pass(&mut source.account(), &target).await.unwrap_err();
    let names = vec![INBOX.into()];
    let Ok(Answer::Origins(origins)) = target.ask(Operation::Query(Query::Origins { names }))
    else {
        panic!("there is no INBOX");
    };
    let (folder, uids) = (origins[0].folder.id, vec![candor_mail::Uid(1)]);
    let late = Change::Transfer {
        transfer: origins[0].transfer.unwrap().id,
        step: candor_mail::Step::Hide {
            folder,
            name: INBOX.into(),
            uids,
        },
    };
    target.changes_left.store(i64::MAX, Relaxed);
    let mut haunted = Haunted(source.account(), target.clone(), Some(late));
    assert_eq!(pass(&mut haunted, &target).await.unwrap().copied, 0);
}

#[tokio::test]
async fn a_comparison_tells_a_wrong_copy_from_a_newer_original() {
    let (source, target, other) = (Store::new(), Store::new(), Store::new());
    source.append(INBOX, 10, Vec::new());
    let outcome = pass(&mut source.account(), &target).await.unwrap();
    target.act((5, 0, 0xff));
    let flags = "folder \"INBOX\": messages with other flags: 1, such as UID 1";
    assert_eq!(
        differences(&source, &target, &outcome).await,
        [(flags.into(), false)]
    );
    source.append(INBOX, 10, Vec::new());
    let found = differences(&source, &target, &outcome).await;
    assert!(found.len() == 3 && found.iter().all(|it| it.1), "{found:?}");

    let maildir = tempfile::tempdir().unwrap();
    let (root, progress) = (maildir.path().join("m"), Progress::default());
    export(&mut source.account(), &root, &progress)
        .await
        .unwrap();
    let outcome = pass(&mut MaildirSource::new(root.clone()), &other)
        .await
        .unwrap();
    let path = std::fs::read_dir(root.join("cur"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    let mut file = std::fs::OpenOptions::new().write(true).open(path).unwrap();
    let date = file.metadata().unwrap().modified().unwrap();
    std::io::Write::write_all(&mut file, b"X").unwrap();
    file.set_modified(date).unwrap();
    let found = compare(
        &mut MaildirSource::new(root),
        &mut other.account(),
        &outcome,
        EXACT,
    )
    .await;
    assert!(
        found.unwrap().differences[0]
            .to_string()
            .contains("other content: 1")
    );
}

#[tokio::test]
async fn an_export_reads_back_the_same_and_names_the_keywords_that_do_not_fit() {
    let (source, directory) = (Store::new(), tempfile::tempdir().unwrap());
    for folder in 0..NAMES.len() {
        for kind in [0, 0, 3, 0, 5, 12] {
            source.act((kind, folder, 0b1011_0110));
        }
    }
    let strictness = Strictness {
        reads_all: true,
        copy_is_maildir: true,
    };
    let export_to = async |name| {
        let (root, mut account) = (directory.path().join(name), source.account());
        let outcome = export(&mut account, &root, &Progress::default()).await?;
        let found = compare(
            &mut account,
            &mut MaildirSource::new(root),
            &outcome,
            strictness,
        )
        .await;
        Result::Ok((found?.differences.len(), outcome.left_out))
    };
    assert_eq!(export_to("first").await.unwrap(), (0, [].into()));
    assert!(export_to("first").await.is_err());
    source.append("a", 5, ('A'..='Z').map(String::from).collect());
    let (differences, left_out) = export_to("second").await.unwrap();
    assert!(differences == 1 && left_out.first().unwrap().what.contains("keywords Z,"));
}

#[tokio::test]
async fn an_export_gives_what_a_broken_pass_has_closed_and_says_so() {
    let (source, target) = (Store::new(), Store::new());
    source.append(INBOX, 10, Vec::new());
    pass(&mut source.account(), &target).await.unwrap();
    source.append(INBOX, 20, Vec::new());
    target.changes_left.store(1, Relaxed);
    pass(&mut source.account(), &target).await.unwrap_err();
    assert_eq!(target.listings().await, []);

    let directory = tempfile::tempdir().unwrap();
    let (root, progress) = (directory.path().join("m"), Progress::default());
    let outcome = export(&mut target.account(), &root, &progress)
        .await
        .unwrap();
    assert_eq!((outcome.copied, outcome.left_out.len()), (1, 1));
    // The export is a source too, so the folder can open again.
    target.changes_left.store(i64::MAX, Relaxed);
    pass(&mut MaildirSource::new(root), &target).await.unwrap();
    assert_eq!(target.listings().await[0].1.messages.len(), 1);
}
