//! What LMTP and IMAP sessions run on: mail in memory, and a clock that skips every wait.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use candor_mail::{
    Address, Answer, Change, Incarnation, LocalMail, Operation, Query, Refusal, Reply, Request,
};
use candor_protocol::{Claim, Denial, Login, Lookout, MailService, Push};
use tokio::io::{DuplexStream, Join, duplex, join};

use crate::samples::{ANN, request};

pub const PEER: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));

#[derive(Clone)]
pub struct Mail(LocalMail);

impl Mail {
    pub fn after(changes: impl IntoIterator<Item = Change>) -> Self {
        let mail = LocalMail::new();
        for change in changes {
            mail.call(request(ANN, Operation::Change(change))).unwrap();
        }
        Self(mail)
    }

    pub fn ask(&self, account: &str, query: Query) -> Answer {
        let reply = self.0.call(request(account, Operation::Query(query)));
        reply.unwrap().answer
    }
}

impl MailService for Mail {
    async fn call(&self, request: Request) -> Result<Reply, Refusal> {
        self.0.call(request)
    }
}

impl Push for Mail {
    type Lookout = Self;

    fn lookout(&self, _: &Address) -> Self {
        self.clone()
    }
}

/// Nobody but the one session changes the mail.
impl Lookout for Mail {
    async fn call(&mut self, request: Request) -> Result<Reply, Refusal> {
        self.0.call(request)
    }

    async fn stirred(&mut self) {
        std::future::pending().await
    }
}

impl Login for Mail {
    async fn check(&mut self, claim: Claim) -> Result<(Address, Incarnation), Denial> {
        let Answer::Account(_, incarnation) = self.ask(ANN, Query::Account) else {
            panic!("no account");
        };
        match claim {
            Claim::Password {
                account, password, ..
            } if account.as_str() == ANN && password == b"secret" => Ok((account, incarnation)),
            _ => Err(Denial::Wrong),
        }
    }
}

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build();
    runtime.unwrap().block_on(future)
}

/// The server's end of a connection, and the client's ways to send and to receive. The server gets
/// at most `piece_bytes` at a time, or with zero, all at once. It never has to wait to send.
pub fn connection(
    piece_bytes: u8,
) -> (Join<DuplexStream, DuplexStream>, DuplexStream, DuplexStream) {
    let (sending, from_client) = duplex(match piece_bytes {
        0 => usize::MAX,
        bytes => bytes.into(),
    });
    let (to_client, receiving) = duplex(usize::MAX);
    (join(from_client, to_client), sending, receiving)
}
