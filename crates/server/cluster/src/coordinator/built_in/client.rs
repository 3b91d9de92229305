//! The built-in coordinator's client. A connection carries one request at a time.

use std::io;

use candor_dial::Destination;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::wire::{Connection, Request};
use crate::Secret;
use crate::coordinator::CoordinatorError;
use crate::coordinator::backend::{ConnectionCount, Entry, Transaction, Values, complete};

const MAX_CONNECTIONS: usize = 32;

pub struct Client {
    address: Destination,
    secret: Secret,
    idle: Mutex<Vec<Connection>>,
    permits: Semaphore,
    /// Only for watches and failures, since the pool grows for other reasons.
    made: ConnectionCount,
}

impl Client {
    pub fn new(
        address: String,
        secret: Secret,
        made: ConnectionCount,
    ) -> Result<Self, CoordinatorError> {
        let port = address.rsplit_once(':').map(|(_, port)| port);
        if address.contains('/') || port.is_none_or(|port| port.parse::<u16>().is_err()) {
            let reason = "it should look like host:port".into();
            return Err(CoordinatorError::BadAddress { address, reason });
        }
        Ok(Self {
            address: Destination::new(address),
            secret,
            made,
            idle: Mutex::default(),
            permits: Semaphore::new(MAX_CONNECTIONS),
        })
    }

    pub async fn transact(&self, transaction: &Transaction) -> Result<Values, CoordinatorError> {
        let _permit = self.permits.acquire().await.expect("it is never closed");
        let request = Request::Transact(transaction.clone());
        let idle = self.idle.lock().pop();
        if let Some(connection) = idle {
            match self.exchange(connection, &request).await {
                Ok(values) => return complete(values, &transaction.gets),
                // The server may have restarted or hung up since the connection was last used.
                Err(_) => self.forget_connections(),
            }
        }
        let values = self.exchange(self.connect().await?, &request).await;
        complete(
            values.map_err(|error| self.unavailable(error))?,
            &transaction.gets,
        )
    }

    pub async fn list_and_watch(&self, prefix: &str) -> Result<Watch, CoordinatorError> {
        let mut connection = self.connect().await?;
        let prefix = prefix.to_owned();
        let sent = connection.send(&Request::ListAndWatch { prefix }).await;
        sent.map_err(|error| self.unavailable(error))?;
        self.made.raise();
        Ok(Watch(connection))
    }

    pub fn forget_connections(&self) {
        self.made.raise();
        self.idle.lock().clear();
    }

    /// It owns the connection meanwhile, so that if it is cancelled, the late answer goes with it.
    async fn exchange(&self, mut connection: Connection, request: &Request) -> io::Result<Values> {
        connection.send(request).await?;
        let values = connection.receive().await?;
        self.idle.lock().push(connection);
        Ok(values)
    }

    async fn connect(&self) -> Result<Connection, CoordinatorError> {
        let connection = Connection::connect(&self.address, &self.secret).await;
        connection.map_err(|error| self.unavailable(error))
    }

    fn unavailable(&self, error: io::Error) -> CoordinatorError {
        CoordinatorError::Unavailable(format!("{}: {error}", self.address.name()))
    }
}

pub struct Watch(Connection);

impl Watch {
    pub async fn next(&mut self) -> Result<Vec<Entry>, CoordinatorError> {
        let entries = self.0.receive().await;
        entries.map_err(CoordinatorError::unavailable)
    }
}
