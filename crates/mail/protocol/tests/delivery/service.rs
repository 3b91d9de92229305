use std::sync::{Arc, Mutex};
use std::time::Duration;

use candor_mail::*;
use candor_protocol::{MailService, Pass, Patience};
use tokio::time::Instant;
use twox_hash::XxHash3_64;

type Fault = dyn Fn(&Request) -> Option<Refusal> + Send + Sync;

/// A real store, behind calls that take a while, are recorded, and can be made to fail.
#[derive(Clone)]
pub struct Service {
    mail: LocalMail,
    fault: Arc<Fault>,
    pub record: Arc<Mutex<Record>>,
    /// This account has a long change that never ends.
    pub busy: Option<Address>,
    /// This account gets no pass.
    pub greedy: Option<Address>,
    patience: Option<Patience>,
}

#[derive(Default)]
pub struct Record {
    pub changes: Vec<(Address, Change)>,
    pub most_at_once: usize,
    under_way: usize,
}

pub fn user(number: usize) -> Address {
    format!("u{number}@example.test").parse().unwrap()
}

impl Service {
    pub fn with_users(count: usize) -> Self {
        let service = Self {
            mail: LocalMail::new(),
            fault: Arc::new(|_| None),
            record: Arc::default(),
            busy: None,
            greedy: None,
            patience: None,
        };
        let account = Account {
            password_hash: String::new(),
            quota_bytes: None,
        };
        let accounts: Vec<_> = (0..count).map(|it| (user(it), account.clone())).collect();
        for batch in accounts.chunks(MAX_NEW_ACCOUNTS) {
            service.ask(0, Operation::Change(Change::CreateAccounts(batch.to_vec())));
        }
        service
    }

    pub fn failing(
        self,
        fault: impl Fn(&Request) -> Option<Refusal> + Send + Sync + 'static,
    ) -> Self {
        let fault = Arc::new(fault);
        Self { fault, ..self }
    }

    pub fn ask(&self, number: usize, operation: Operation) -> Answer {
        let request = Request {
            account: user(number),
            incarnation: None,
            operation,
            watch: None,
        };
        self.mail.call(request).unwrap().answer
    }

    /// The kinds of the changes that were asked of one account, in order.
    pub fn changes(&self, number: usize) -> Vec<&'static str> {
        let record = self.record.lock().unwrap();
        let changes = record.changes.iter().filter(|it| it.0 == user(number));
        let kind = |(_, change): &(_, Change)| match change {
            Change::Upload { .. } => "upload",
            Change::Append { .. } => "append",
            Change::AppendIfPlain { .. } => "guess",
            Change::AbandonUpload { .. } => "abandon",
            _ => "other",
        };
        changes.map(kind).collect()
    }

    /// The messages of an inbox. Each one's stored structure is checked against its bytes.
    pub fn inbox(&self, number: usize) -> Vec<Vec<u8>> {
        let query = |query| self.ask(number, Operation::Query(query));
        let Answer::Opened(opened) = query(Query::Open { name: INBOX.into() }) else {
            panic!("no inbox");
        };
        let folder = opened.folder.id;
        let read = |uid| {
            let Answer::Messages { messages, .. } = query(Query::Messages {
                folder,
                uids: UidSet::from([uid]),
                changed_since: ModSeq(0),
                with_structure: true,
                content_bytes: 0,
            }) else {
                panic!("no messages");
            };
            let mut bytes = Vec::new();
            while let Answer::Content(piece) = query(Query::Content {
                folder,
                uid: Uid(uid),
                offset: bytes.len() as u64,
                length: PIECE_BYTES as u64,
            }) && !piece.bytes.is_empty()
            {
                bytes.extend(piece.unpack_from(bytes.len() as u64).unwrap());
            }
            let mut scanner = candor_mime::Scanner::new();
            scanner.feed(&bytes);
            assert_eq!(messages[0].structure, scanner.finish().encode());
            bytes
        };
        opened.uids.iter().map(read).collect()
    }
}

impl MailService for Service {
    async fn admit(&self, account: &Address, _: bool) -> Result<Pass, Refusal> {
        match self.greedy.as_ref() == Some(account) {
            true => Err(Refusal::Busy),
            false => Ok(Box::new(())),
        }
    }

    async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        if self.busy.as_ref() == Some(&request.account) {
            let end = Instant::now() + Duration::from_secs(240);
            while Instant::now() < end && self.patience.as_ref().is_none_or(Patience::lasts) {
                tokio::time::sleep(Duration::from_secs(2)).await;
            }
            return Err(Refusal::Unavailable);
        }
        {
            let mut record = self.record.lock().unwrap();
            record.under_way += 1;
            record.most_at_once = record.most_at_once.max(record.under_way);
            if let Operation::Change(change) = &request.operation {
                record
                    .changes
                    .push((request.account.clone(), change.clone()));
            }
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
        self.record.lock().unwrap().under_way -= 1;
        (self.fault)(&request).map_or_else(|| self.mail.call(request), Err)
    }

    fn with_patience(&self, patience: Patience) -> Self {
        Self {
            patience: Some(patience),
            ..self.clone()
        }
    }
}

/// A message of exactly this length, which packing can't make shorter.
pub fn message(bytes: usize) -> Vec<u8> {
    let mut message = b"Subject: test\r\n\r\n".to_vec();
    while message.len() < bytes {
        let noise = XxHash3_64::oneshot(&message.len().to_le_bytes()).to_le_bytes();
        message.extend(noise.into_iter().filter(|&byte| byte != b'\n'));
    }
    message.truncate(bytes - 2);
    message.extend(b"\r\n");
    message
}

/// Lets everything in the background run to its end.
pub async fn settle() {
    tokio::time::sleep(Duration::from_secs(1)).await;
}
