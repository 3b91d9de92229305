//! Mail and requests, for seeds and for filling mailboxes.

use bytes::Bytes;
use candor_mail::*;
use candor_mime::{Scanner, Structure};
use candor_replica::NodeId;

pub const ANN: &str = "ann@x.test";
pub const BOB: &str = "bob@x.test";
/// The clock that databases are given. An account's first folder gets its id from it.
pub const UNIX_SECONDS: u32 = 1_700_000_000;
pub const INBOX_ID: FolderId = FolderId(UNIX_SECONDS);
const UPLOAD: UploadId = UploadId([7; 16]);

pub const MESSAGES: [&str; 4] = [
    "Subject: plain\r\nDate: Mon, 4 Jan 2027 10:00:00 +0100\r\n\r\nhello\r\n",
    "From: \"A \\\"B\" (c) <@r:a@b>\r\nTo: g: x@y, z;, =?utf-8?q?=C3=A9?= <e@[1.2]>\r\nCc: c@d\r\n\
     Subject: =?latin1?b?6Q==?=\r\n more\r\nMessage-ID: <1@b>\r\nIn-Reply-To: <0@b>\r\n\
     Content-Type: text/plain; charset=iso-2022-jp\r\n\
     Content-Transfer-Encoding: quoted-printable\r\n\r\nh=65llo=\r\n",
    "Content-Type: multipart/mixed; boundary=\"a\"\r\n\r\nfirst\r\n--a\r\n\
     Content-Type: text/html; charset=utf-16\r\nContent-Transfer-Encoding: base64\r\n\
     Content-Disposition: attachment; filename*0*=utf-8''%41; filename*1=b\r\n\
     Content-Language: en, de\r\nContent-ID: <i>\r\n\r\n//5oAA==\r\n--a\r\n\
     Content-Type: message/rfc822\r\n\r\nSubject: inner\r\n\
     Content-Type: multipart/digest; boundary=b\r\n\r\n--b\r\n\r\nTo: t\r\n\r\nx\r\n--b--\r\n\
     --a--\r\nlast\r\n",
    "no header\n\0\u{e9}",
];

pub fn scan(message: &[u8]) -> Structure {
    let mut scanner = Scanner::new();
    scanner.feed(message);
    scanner.finish()
}

pub fn request(account: &str, operation: Operation) -> Request {
    let account = account.parse().expect("an address");
    Request {
        account,
        incarnation: None,
        operation,
        watch: None,
    }
}

pub fn call(number: u64, request: Request) -> Call {
    let id = CallId {
        origin: NodeId(0),
        run: 0,
        number,
        settled_below: 0,
        is_retry: false,
        era: Era::default(),
        seen: Default::default(),
        hold: None,
    };
    Call { id, request }
}

pub fn create_accounts() -> Change {
    let account = Account {
        password_hash: "hash".into(),
        quota_bytes: None,
    };
    let new = |name: &str| (name.parse().expect("an address"), account.clone());
    Change::CreateAccounts([ANN, BOB].map(new).into())
}

fn flags(system: u8) -> Flags {
    Flags {
        system,
        keywords: vec!["work".into()],
    }
}

fn new_message(text: &[u8], system_flags: u8) -> NewMessage {
    NewMessage {
        prefix: Bytes::new(),
        uploaded: None,
        last_piece: Bytes::copy_from_slice(text),
        blocks: Vec::new(),
        structure: scan(text).encode(),
        flags: flags(system_flags),
        date: InternalDate {
            unix_seconds: UNIX_SECONDS.into(),
            zone_minutes: 60,
        },
    }
}

pub fn append(text: &[u8], system_flags: u8) -> Change {
    Change::Append {
        folder: INBOX.into(),
        message: new_message(text, system_flags),
    }
}

fn batch() -> Change {
    let new = new_message(b"To: a\r\n", Flags::SEEN);
    let message = candor_mail::BatchMessage {
        uploaded: None,
        structure_bytes: new.structure.len() as u32,
        last_piece_bytes: new.last_piece.len() as u32,
        blocks: Vec::new(),
        flags: new.flags,
        date: new.date,
    };
    let batch = candor_mail::NewBatch {
        messages: vec![message; 2],
        spool: (UploadId([2; 16]), 0),
        end_of_spool: [new.last_piece, new.structure].concat().repeat(2).into(),
    };
    let folder = INBOX.into();
    Change::AppendBatch { folder, batch }
}

/// Makes the accounts, and gives Ann a folder and some mail.
pub fn first_changes() -> Vec<Change> {
    let mut changes = vec![
        create_accounts(),
        Change::CreateFolder {
            name: "a/b".into(),
            uses: Uses::NONE,
        },
        Change::Subscribe { name: "a/c".into() },
    ];
    let flags = [0, Flags::SEEN, Flags::DELETED, Flags::FLAGGED];
    changes.extend((MESSAGES.iter().zip(flags)).map(|(text, bits)| append(text.as_bytes(), bits)));
    changes
}

pub fn double_inbox() -> Change {
    let mut uids = UidSet::new();
    uids.insert_range(1..5000);
    Change::Copy {
        folder: INBOX_ID,
        uids,
        to: INBOX.into(),
        remove: false,
    }
}

/// One whole piece of the upload that [`every_request`] finishes.
pub fn upload() -> Change {
    Change::Upload {
        upload: UPLOAD,
        offset: 0,
        piece: vec![b'u'; PIECE_BYTES].into(),
        mail_bytes: 0,
    }
}

/// Short requests of every kind, for Ann's mailbox.
/// Every step, for the folder that the first makes.
fn transfer() -> impl Iterator<Item = Change> {
    let (name, folder) = (|| "moved".to_owned(), FolderId(UNIX_SECONDS + 1000));
    let steps = [
        Step::Begin {
            name: name(),
            seen: None,
            uid_validity: UidValidity(folder.0 - 1),
            is_validity_shared: true,
            is_vouched_for: false,
        },
        Step::Add {
            folder,
            messages: [7, 9000]
                .map(|uid| (Uid(uid), ModSeq(5), new_message(b"old", 0)))
                .into(),
        },
        Step::Update {
            folder,
            messages: vec![Update {
                uid: Uid(7),
                modseq: ModSeq(9),
                flags: flags(Flags::SEEN),
                date: new_message(b"", 0).date,
            }],
        },
        Step::Hide {
            name: name(),
            folder,
            uids: vec![Uid(9000)],
        },
        Step::Finish {
            has_own_modseqs: false,
            folder,
            uid_next: Uid(9002),
            highest_modseq: ModSeq(12),
        },
        Step::Discard {
            folder,
            seen: TransferId(0),
            is_diverged: false,
        },
        Step::Delete { name: name() },
    ];
    (steps.into_iter().zip(0..)).map(|(step, index)| Change::Transfer {
        transfer: TransferId(index / 5),
        step,
    })
}

pub fn every_request() -> Vec<Request> {
    let (folder, uids) = (INBOX_ID, || UidSet::from_iter(1..400));
    let queries = [
        Query::Nothing,
        Query::Account,
        Query::Access,
        Query::Usage,
        Query::Quota,
        Query::Accounts { after: None },
        Query::Names {
            with_subscriptions: true,
            even_if_many: false,
        },
        Query::Folders {
            names: vec!["a".into(), "b".into()],
        },
        Query::Folder { name: "a/b".into() },
        Query::Open { name: INBOX.into() },
        Query::Select { name: INBOX.into() },
        Query::Marked { folder },
        Query::Content {
            folder,
            uid: Uid(5),
            offset: 3,
            length: 50_000,
        },
        Query::Quarantined,
        Query::Origins {
            names: vec!["a".into(), INBOX.into()],
        },
        Query::Inventory {
            folder,
            from: Uid(2),
        },
        Query::Expunges {
            folder,
            after: ModSeq(1),
        },
    ];
    let uids = || {
        let mut uids = uids();
        uids.optimize();
        uids
    };
    let listings = [0, 2].map(|since| Query::Messages {
        folder,
        uids: uids(),
        changed_since: ModSeq(since),
        with_structure: true,
        content_bytes: 100,
    });
    let uploaded = Some((UPLOAD, PIECE_BYTES as u64));
    let changes = [
        create_accounts(),
        Change::SetPassword { hash: "new".into() },
        Change::Rehash {
            from: "new".into(),
            to: "newer".into(),
        },
        Change::EditAccess(AccessEdit::AddAppPassword(AppPassword {
            name: "phone".into(),
            digest: [7; 32],
            created_unix_seconds: 1,
        })),
        Change::EditAccess(AccessEdit::Suspend),
        Change::EditAccess(AccessEdit::Resume),
        Change::EditAccess(AccessEdit::Kick),
        Change::EditAccess(AccessEdit::StopOutbox),
        Change::EditAccess(AccessEdit::SuspendForDomain),
        Change::EditAccess(AccessEdit::ResumeForDomain),
        Change::SetQuota {
            bytes: Some(1 << 30),
        },
        Change::CreateFolder {
            name: "c/d".into(),
            uses: Uses::SENT,
        },
        Change::Subscribe { name: "c".into() },
        Change::Unsubscribe { name: "a/c".into() },
        append(b"\r\nshort\r\n", 0),
        Change::Append {
            folder: "a".into(),
            message: NewMessage {
                uploaded,
                ..new_message(b"end", 0)
            },
        },
        Change::Upload {
            upload: UPLOAD,
            offset: 0,
            piece: "short".into(),
            mail_bytes: 0,
        },
        Change::RenewUpload { upload: UPLOAD },
        Change::AbandonUpload { upload: UPLOAD },
        batch(),
        Change::Store {
            folder,
            uids: uids(),
            edit: FlagEdit::Add,
            flags: flags(Flags::DELETED),
            unchanged_since: Some(ModSeq(99)),
        },
        Change::Copy {
            folder,
            uids: uids(),
            to: "a".into(),
            remove: false,
        },
        Change::Expunge { folder, uids: None },
        Change::Copy {
            folder,
            uids: uids(),
            to: "a/b".into(),
            remove: true,
        },
        Change::RenameFolder {
            from: "a".into(),
            to: "e/f".into(),
        },
        Change::DeleteFolder { name: "e/f".into() },
        Change::RenameFolder {
            from: INBOX.into(),
            to: "g".into(),
        },
        Change::SetUses {
            name: "a".into(),
            uses: Uses::JUNK,
        },
    ];
    let changes = (changes.into_iter().chain(transfer())).chain([Change::DeleteAccount]);
    let watch = Some(Watch {
        claims_recent: true,
        folder,
        uid_next: Uid(4),
        known: (ModSeq(2), Uid(1)),
        round: None,
    });
    (queries.into_iter().chain(listings).map(Operation::Query))
        .chain(changes.map(Operation::Change))
        .map(|operation| Request {
            watch,
            ..request(ANN, operation)
        })
        .collect()
}
