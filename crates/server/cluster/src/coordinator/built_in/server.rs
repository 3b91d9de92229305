//! The built-in coordinator's listener.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::table::{BATCH_COMMANDS, Command, Listing, Table};
use super::wire::{Connection, Request};
use crate::Secret;
use crate::coordinator::CoordinatorError;
use crate::coordinator::backend::{Entry, HEARTBEAT, PAGE_ENTRIES};

const MAX_CONNECTIONS: usize = 512;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// For a client that neither asks nor reads.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A coordinator in one process, for clusters on one machine.
pub struct BuiltInCoordinator;

impl BuiltInCoordinator {
    /// Serves clients that know the secret, until it is dropped or cannot write its file.
    /// An absent file is created, in a folder that must exist.
    pub async fn serve(
        listener: TcpListener,
        file: PathBuf,
        secret: Secret,
    ) -> Result<Infallible, CoordinatorError> {
        let table = Table::open(file).await?;
        let (commands, queue) = mpsc::channel(BATCH_COMMANDS);
        tokio::select! {
            failure = table.run(queue) => failure,
            never = accept(listener, secret, commands) => Ok(never),
        }
    }
}

async fn accept(listener: TcpListener, secret: Secret, table: mpsc::Sender<Command>) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        let accepted = tokio::select! {
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => accepted,
        };
        match accepted {
            Ok((stream, client)) => {
                let conversation = converse(stream, secret.clone(), table.clone());
                connections.spawn(async move {
                    let Err(error) = conversation.await;
                    tracing::debug!(%client, %error, "a client of the coordinator left");
                });
            }
            Err(error) => {
                tracing::warn!(%error, "the coordinator cannot accept a connection");
                sleep(ACCEPT_AGAIN_AFTER).await;
            }
        }
    }
}

async fn converse(
    stream: TcpStream,
    secret: Secret,
    table: mpsc::Sender<Command>,
) -> io::Result<Infallible> {
    let mut connection = timeout(HANDSHAKE_TIMEOUT, Connection::accept(stream, &secret)).await??;
    loop {
        match timeout(IDLE_TIMEOUT, connection.receive()).await?? {
            Request::Transact(transaction) => {
                let values = run(&table, |reply| Command::Transact(transaction, reply)).await?;
                timeout(IDLE_TIMEOUT, connection.send(&values)).await??;
            }
            Request::ListAndWatch { prefix } => {
                let command = |reply| Command::ListAndWatch(prefix.clone(), reply);
                return feed(connection, &prefix, run(&table, command).await?).await;
            }
        }
    }
}

async fn run<T>(
    table: &mpsc::Sender<Command>,
    command: impl FnOnce(oneshot::Sender<T>) -> Command,
) -> io::Result<T> {
    let (reply, answer) = oneshot::channel();
    table.send(command(reply)).await.map_err(io::Error::other)?;
    answer.await.map_err(io::Error::other)
}

async fn feed(
    mut connection: Connection,
    prefix: &str,
    listing: Listing,
) -> io::Result<Infallible> {
    let Listing {
        entries,
        mut changes,
    } = listing;
    // A page that is not full tells the reader that the list has ended.
    let end = entries
        .len()
        .is_multiple_of(PAGE_ENTRIES)
        .then_some(&[][..]);
    for page in entries.chunks(PAGE_ENTRIES).chain(end) {
        timeout(IDLE_TIMEOUT, connection.send(&page)).await??;
    }
    drop(entries);
    loop {
        let mut page: Vec<Entry> = Vec::new();
        if let Ok(change) = timeout(HEARTBEAT, changes.recv()).await {
            page.push(change.map_err(io::Error::other)?);
        }
        // A change under another prefix leaves an empty page, which serves as a heartbeat.
        page.retain(|entry| entry.key.starts_with(prefix));
        timeout(IDLE_TIMEOUT, connection.send(&page)).await??;
    }
}
