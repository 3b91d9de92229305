//! One account's client. It makes each call twice: of the cluster, and of a database that began
//! with the same pages and never moves anything. The answers must be equal.

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_mail::*;
use candor_mover::Databases;

use super::world::World;

pub(super) const CONTROL: DatabaseId = DatabaseId(u32::MAX);

pub(super) struct User<'w> {
    world: &'w World,
    pub address: Address,
    /// Its session must outlive every move.
    session: Option<Incarnation>,
}

pub(super) fn request(account: &Address, operation: Operation) -> Request {
    Request {
        account: account.clone(),
        incarnation: None,
        operation,
        watch: None,
    }
}

impl<'w> User<'w> {
    pub async fn log_in(world: &'w World, address: Address) -> Self {
        let session = None;
        let mut user = Self {
            world,
            address,
            session,
        };
        if let Ok(Answer::Account(_, session)) = user.ask(Query::Account).await {
            user.session = Some(session);
        }
        user
    }

    async fn both(&self, operation: Operation) -> Result<Answer, Refusal> {
        let request = Request {
            incarnation: self.session,
            ..request(&self.address, operation)
        };
        let found = self.world.call_owner(request.clone()).await;
        let expected = self.world.call(CONTROL, request).await;
        let short = |it: &Result<_, _>| String::from_iter(format!("{it:?}").chars().take(400));
        assert!(
            found == expected,
            "{} got {}, not {}",
            self.address,
            short(&found),
            short(&expected)
        );
        found
    }

    async fn ask(&self, query: Query) -> Result<Answer, Refusal> {
        self.both(Operation::Query(query)).await
    }

    async fn change(&self, change: Change) {
        _ = self.both(Operation::Change(change)).await;
    }

    fn text(&self, most_bytes: u32) -> Bytes {
        let (bytes, salt) = (1 + self.world.draw(most_bytes), self.world.draw(u32::MAX));
        (0..bytes).map(|at| ((at ^ salt) % 251) as u8).collect()
    }

    fn id(&self) -> [u8; 16] {
        u128::from(self.world.draw(u32::MAX)).to_le_bytes()
    }

    fn message(&self) -> NewMessage {
        NewMessage {
            prefix: self.text(100),
            uploaded: None,
            last_piece: self.text([1500, 40_000][self.world.draw(2) as usize]),
            blocks: Vec::new(),
            structure: self.text(300),
            flags: Flags::default(),
            date: InternalDate {
                unix_seconds: 1_600_000_000,
                zone_minutes: 0,
            },
        }
    }

    pub async fn act(&self) {
        let (draw, inbox) = (|below| self.world.draw(below), INBOX.to_owned());
        let (folder, name) = (
            self.session.expect("it exists").inbox(),
            format!("f{}", draw(3)),
        );
        let uids = UidSet::from_iter(
            self.uids_of(INBOX)
                .await
                .1
                .into_iter()
                .filter(|_| draw(3) == 0)
                .take(5),
        );
        let change = match draw(16) {
            0 => Change::CreateFolder {
                name,
                uses: Uses::NONE,
            },
            1 => Change::RenameFolder {
                from: name,
                to: format!("f{}", draw(3)),
            },
            2 => Change::Subscribe { name },
            3 => Change::Copy {
                folder,
                uids,
                to: name,
                remove: draw(2) == 0,
            },
            4 | 5 => Change::Store {
                folder,
                uids,
                edit: FlagEdit::Replace,
                flags: Flags {
                    system: draw(16) as u8,
                    keywords: vec![name],
                },
                unchanged_since: None,
            },
            6 => Change::Expunge { folder, uids: None },
            // Long enough to spill, so its pages are often used again for other bytes.
            7 => Change::EditScripts(ScriptEdit::Put {
                name,
                source: vec![draw(256) as u8; 9000].into(),
            }),
            8 => Change::EditScripts(ScriptEdit::Activate { name: Some(name) }),
            9 => Change::SetQuota {
                bytes: Some((1 << 30) + u64::from(draw(100))),
            },
            10 | 12 => Change::Deliver(self.delivery().into()),
            11 => Change::Append {
                folder: inbox,
                message: self.upload_slowly().await,
            },
            _ => Change::Append {
                folder: inbox,
                message: self.message(),
            },
        };
        self.change(change).await;
    }

    /// For two addresses, whose folders may be missing.
    fn delivery(&self) -> Delivery {
        let draw = |below| self.world.draw(below);
        let envelope = || Redirect {
            id: SendingId(self.id()),
            cause: self.id(),
            sender: String::new(),
            to: "far@example.net".into(),
            since_unix_seconds: Some(draw(1000).into()),
        };
        let filing = |folder| Filing {
            folder,
            flags: Flags::default(),
            creates: None,
        };
        let note = || SeenNote {
            id: SendingId([draw(4) as u8; 16]),
            unix_seconds: draw(1000).into(),
            kept_seconds: 300,
        };
        let letter = || Letter {
            once: note(),
            envelope: envelope(),
            text: self.text(1500),
        };
        let wish = || Wish {
            filings: Vec::from_iter((draw(2) == 0).then(|| filing(format!("f{}", draw(3))))),
            fallback: Some(filing(INBOX.into())),
            redirects: Vec::from_iter((draw(2) == 0).then(envelope)),
            letters: Vec::from_iter((draw(2) == 0).then(letter)),
            origin: Default::default(),
        };
        Delivery {
            wishes: vec![wish(), wish()],
            message: Some(self.message()),
            seen: vec![note()],
        }
    }

    async fn upload_slowly(&self) -> NewMessage {
        let (upload, mut offset) = (UploadId(self.id()), 0);
        for _ in 0..2 {
            let piece = self.text(30_000);
            let mail_bytes = offset + piece.len() as u64;
            self.change(Change::Upload {
                upload,
                offset,
                piece,
                mail_bytes,
            })
            .await;
            offset = mail_bytes;
            self.world.pause_up_to(500).await;
        }
        NewMessage {
            uploaded: Some((upload, offset)),
            ..self.message()
        }
    }

    async fn uids_of(&self, name: &str) -> (FolderId, UidSet) {
        match self.ask(Query::Open { name: name.into() }).await {
            Ok(Answer::Opened(opened)) => (opened.folder.id, opened.uids),
            other => panic!("{name} of {}: {other:?}", self.address),
        }
    }

    pub async fn compare_all(&self) {
        for query in [
            Query::Access,
            Query::Quota,
            Query::Usage,
            Query::Recipient,
            Query::Scripts,
            Query::Outbox { only: None },
        ] {
            _ = self.ask(query).await;
        }
        for number in 0..3 {
            _ = self
                .ask(Query::Script {
                    name: format!("f{number}"),
                })
                .await;
        }
        let (with_subscriptions, even_if_many) = (true, true);
        let Ok(Answer::Names(names)) = self
            .ask(Query::Names {
                with_subscriptions,
                even_if_many,
            })
            .await
        else {
            panic!("{} has no names", self.address);
        };
        for listed in names.iter().filter(|it| it.is_folder) {
            let (folder, uids) = self.uids_of(&listed.name).await;
            _ = self
                .ask(Query::Inventory {
                    folder,
                    from: Uid(1),
                })
                .await;
            _ = self
                .ask(Query::Expunges {
                    folder,
                    after: ModSeq(1),
                })
                .await;
            for uid in uids.iter().map(Uid) {
                let (offset, length) = (0, u64::MAX);
                let content = self.ask(Query::Content {
                    folder,
                    uid,
                    offset,
                    length,
                });
                content.await.expect("the message exists");
            }
        }
    }
}
