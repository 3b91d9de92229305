use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use candor_mail::{
    Account, Address, Answer, Change, Incarnation, LocalMail, Operation, Refusal, Reply, Request,
};
use candor_protocol::imap::{Settings, serve};
use candor_protocol::intake::Budget;
use candor_protocol::{Claim, Denial, Login, Lookout, MailService, Push};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, DuplexStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub const USER: &str = "user@example.test";

type Meddler = Box<dyn FnMut(&LocalMail, Request) -> Result<Reply, Refusal> + Send>;

/// A store whose calls can be counted and meddled with.
#[derive(Clone)]
pub struct World {
    pub mail: LocalMail,
    calls: Arc<Mutex<Vec<Operation>>>,
    meddler: Arc<Mutex<Meddler>>,
    changes: watch::Sender<()>,
    /// How long each call takes, in the sessions that start afterwards.
    pub delay: Duration,
    /// The same, for being let in.
    pub admission_delay: Duration,
    pub budget: Budget,
    pub is_busy: Arc<AtomicBool>,
    /// The format level that the sessions' node has heard of.
    pub level: u64,
}

pub struct WorldLookout(World, watch::Receiver<()>);

impl World {
    pub fn new() -> Self {
        let world = Self {
            mail: LocalMail::new(),
            calls: Arc::default(),
            meddler: Arc::new(Mutex::new(Box::new(LocalMail::call))),
            changes: watch::Sender::new(()),
            delay: Duration::ZERO,
            admission_delay: Duration::ZERO,
            budget: Budget::default(),
            is_busy: Arc::default(),
            level: candor_mail::LEVEL,
        };
        world.create_account();
        world
    }

    pub fn create_account(&self) {
        let account = Account {
            password_hash: "hash".to_owned(),
            quota_bytes: None,
        };
        let accounts = vec![(USER.parse().unwrap(), account)];
        let creation = change(Change::CreateAccounts(accounts));
        self.mail.call(creation).unwrap();
    }

    /// With a selected INBOX of `count` short messages.
    pub async fn with_messages(count: usize) -> (Self, Client) {
        let world = Self::new();
        let mut client = world.logged_in().await;
        for number in 1..=count {
            client.append("INBOX", &message(number)).await;
        }
        client.run("SELECT INBOX").await;
        (world, client)
    }

    pub fn meddle(
        &self,
        meddler: impl FnMut(&LocalMail, Request) -> Result<Reply, Refusal> + Send + 'static,
    ) {
        *self.meddler.lock().unwrap() = Box::new(meddler);
    }

    /// Lets `count` calls through, and refuses all later ones.
    pub fn fail_after(&self, mut count: usize) {
        self.meddle(move |mail, request| {
            count = count.checked_sub(1).ok_or(Refusal::Unavailable)?;
            mail.call(request)
        });
    }

    pub fn recover(&self) {
        self.meddle(LocalMail::call);
    }

    /// Wakes the idling sessions, as every change does.
    pub fn stir(&self) {
        self.changes.send_replace(());
    }

    pub fn take_calls(&self) -> Vec<Operation> {
        std::mem::take(&mut self.calls.lock().unwrap())
    }

    pub fn serve(
        &self,
        stream: impl candor_protocol::Transport + 'static,
        settings: Settings,
    ) -> JoinHandle<()> {
        let (peer, settings) = (([127, 0, 0, 1], 1).into(), Arc::new(settings));
        let (service, login) = (self.clone(), self.clone());
        tokio::spawn(serve(
            stream,
            peer,
            settings,
            service,
            login,
            self.budget.clone(),
        ))
    }

    pub async fn connect(&self, settings: Settings) -> Client {
        let (near, far) = tokio::io::duplex(64 * 1024);
        Client::greeted(near, self.serve(far, settings)).await
    }

    pub async fn logged_in(&self) -> Client {
        let mut client = self.connect(Settings::default()).await;
        client.log_in().await;
        client
    }

    pub async fn selected(&self) -> Client {
        let mut client = self.logged_in().await;
        client.run("SELECT INBOX").await;
        client
    }
}

impl MailService for World {
    fn level(&self) -> u64 {
        self.level
    }

    async fn admit(&self, _: &Address, _: bool) -> Result<candor_protocol::Pass, Refusal> {
        if !self.admission_delay.is_zero() {
            tokio::time::sleep(self.admission_delay).await;
        }
        match self.is_busy.load(Relaxed) {
            true => Err(Refusal::Busy),
            false => Ok(Box::new(())),
        }
    }

    async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        self.calls.lock().unwrap().push(request.operation.clone());
        let is_change = matches!(request.operation, Operation::Change(_));
        if !self.delay.is_zero() {
            tokio::time::sleep(self.delay).await;
        }
        let result = self.meddler.lock().unwrap()(&self.mail, request);
        if is_change {
            self.stir();
        }
        result
    }
}

impl Push for World {
    type Lookout = WorldLookout;

    fn lookout(&self, _: &Address) -> WorldLookout {
        WorldLookout(self.clone(), self.changes.subscribe())
    }
}

impl Lookout for WorldLookout {
    async fn call(&mut self, request: Request) -> Result<Reply, Refusal> {
        self.1.mark_unchanged();
        self.0.call(request).await
    }

    async fn stirred(&mut self) {
        self.1.changed().await.unwrap();
    }
}

impl Login for World {
    async fn check(&mut self, claim: Claim) -> Result<(Address, Incarnation), Denial> {
        let Claim::Password {
            account,
            password,
            acting_as: None,
        } = claim
        else {
            return Err(Denial::NotMaster);
        };
        let operation = Operation::Query(candor_mail::Query::Account);
        let reply = self.call(request(operation)).await;
        let Answer::Account(_, incarnation) = reply.or(Err(Denial::Unavailable))?.answer else {
            panic!("no account");
        };
        (account.as_str() == USER && password == b"secret")
            .then_some((account, incarnation))
            .ok_or(Denial::Wrong)
    }
}

fn request(operation: Operation) -> Request {
    Request {
        account: USER.parse().unwrap(),
        incarnation: None,
        operation,
        watch: None,
    }
}

pub fn change(change: Change) -> Request {
    request(Operation::Change(change))
}

pub fn message(number: usize) -> String {
    format!("Subject: number {number}\r\n\r\nbody {number}\r\n")
}

/// Lines of 64 bytes that all differ.
pub fn filler(bytes: usize) -> String {
    (0..bytes / 64)
        .map(|line| format!("{line:062}\r\n"))
        .collect()
}

/// Every command has the tag `a`.
pub struct Client {
    stream: BufReader<DuplexStream>,
    pub session: JoinHandle<()>,
    /// Which session gets \Recent depends on every step of a test, so most leave it out.
    pub sees_recent: bool,
}

impl Client {
    pub async fn greeted(stream: DuplexStream, session: JoinHandle<()>) -> Self {
        let stream = BufReader::new(stream);
        let mut client = Self {
            stream,
            session,
            sees_recent: false,
        };
        assert!(
            client
                .line()
                .await
                .starts_with("* OK [CAPABILITY IMAP4rev1")
        );
        client
    }

    pub async fn log_in(&mut self) {
        self.run(&format!("LOGIN {USER} secret")).await;
    }

    /// The server may close the connection before it has read everything.
    pub async fn send(&mut self, text: impl AsRef<[u8]>) {
        _ = self.stream.write_all(text.as_ref()).await;
    }

    /// Empty once the connection is closed.
    pub async fn line(&mut self) -> String {
        loop {
            let line = self.exact_line().await;
            if self.sees_recent {
                return line;
            }
            if !(line.starts_with("* ") && line.ends_with(" RECENT\r\n")) {
                return line.replace(r" \Recent", "").replace(r"\Recent", "");
            }
        }
    }

    async fn exact_line(&mut self) -> String {
        let mut line = String::new();
        let read =
            tokio::time::timeout(Duration::from_secs(3600), self.stream.read_line(&mut line));
        read.await.expect("the server is silent").unwrap();
        line
    }

    /// Up to the tagged response, or the end of the connection.
    pub async fn responses(&mut self) -> String {
        let mut text = String::new();
        loop {
            let line = self.line().await;
            text += &line;
            if line.is_empty() || line.starts_with("a ") {
                return text;
            }
            if let Some((_, length)) = line
                .strip_suffix("}\r\n")
                .and_then(|it| it.rsplit_once('{'))
            {
                let mut literal = (&mut self.stream).take(length.parse().unwrap());
                literal.read_to_string(&mut text).await.unwrap();
            }
        }
    }

    pub async fn ask(&mut self, command: &str) -> String {
        self.send(format!("a {command}\r\n")).await;
        self.responses().await
    }

    /// For a command that must succeed. Gives all its responses.
    pub async fn run(&mut self, command: &str) -> String {
        let text = self.ask(command).await;
        assert!(text.lines().last().unwrap().starts_with("a OK"), "{text}");
        text
    }

    /// The last line need only start as expected, which leaves out the words for people.
    pub async fn check(&mut self, command: &str, expected: &[&str]) {
        let (text, expected) = (self.ask(command).await, expected.join("\r\n"));
        let rest = text.strip_prefix(&expected);
        let is_match = rest.is_some_and(|rest| rest.matches('\n').count() == 1);
        assert!(is_match, "{command}\nexpected:\n{expected}\ngot:\n{text}");
    }

    /// `arguments` are the folder, and perhaps flags and a date.
    pub async fn append(&mut self, arguments: &str, message: &str) -> String {
        let length = message.len();
        self.run(&format!("APPEND {arguments} {{{length}+}}\r\n{message}"))
            .await
    }

    /// The bytes of one section of a message.
    pub async fn section(&mut self, number: u32, section: &str) -> String {
        let text = self
            .run(&format!("FETCH {number} BODY.PEEK{section}"))
            .await;
        let (head, rest) = text.split_once("}\r\n").unwrap();
        let (literal, end) = rest.split_at(head.rsplit_once('{').unwrap().1.parse().unwrap());
        assert_eq!(end, ")\r\na OK Done\r\n");
        literal.to_owned()
    }

    pub async fn uid_validity(&mut self, folder: &str) -> String {
        let text = self.run(&format!("STATUS {folder} (UIDVALIDITY)")).await;
        let (_, rest) = text.split_once("(UIDVALIDITY ").unwrap();
        rest.split_once(')').unwrap().0.to_owned()
    }
}
