//! The sessions that have logged in on this node, by account.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::SystemTime;

use candor_mail::{AccountId, Address, Incarnation};
use candor_protocol::Kick;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Clones share one table.
#[derive(Clone, Default)]
pub struct Sessions(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    last_number: u64,
    /// A session is listed under its account's first address, any new name, and any master's address.
    by_address: BTreeMap<(Address, u64), (AccountId, Arc<Entry>)>,
}

struct Entry {
    session: Mutex<Session>,
    kick: Kick,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Session {
    /// Its name at the login.
    pub account: Address,
    pub protocol: String,
    pub client: IpAddr,
    pub app: Option<String>,
    /// The master user who acts as the account.
    pub master: Option<Address>,
    pub since_unix_seconds: u64,
}

/// Whose sessions are meant.
#[derive(Clone, Serialize, Deserialize)]
pub struct SessionsOf {
    pub address: Address,
    /// Leaves out the sessions of the address's earlier holders. Absent while its database does not answer.
    pub id: Option<AccountId>,
}

/// Takes its session off the table when it is dropped.
pub(crate) struct Registration {
    sessions: Sessions,
    number: u64,
    first_address: Address,
    entry: Arc<Entry>,
}

impl Session {
    pub(crate) fn beginning_now(account: Address, protocol: &str, client: IpAddr) -> Self {
        Self {
            account,
            protocol: protocol.into(),
            client,
            app: None,
            master: None,
            since_unix_seconds: SystemTime::UNIX_EPOCH
                .elapsed()
                .map_or(0, |it| it.as_secs()),
        }
    }
}

impl Sessions {
    pub(crate) fn register(
        &self,
        session: Session,
        (first_address, incarnation): &(Address, Incarnation),
        master: Option<&(Address, Incarnation)>,
        kick: Kick,
    ) -> Registration {
        let own =
            [first_address, &session.account].map(|it| (it.clone(), incarnation.account_id()));
        let holders = own
            .into_iter()
            .chain(master.map(|it| (it.0.clone(), it.1.account_id())));
        let session = Mutex::new(session);
        let (entry, mut table) = (Arc::new(Entry { session, kick }), self.0.lock());
        table.last_number += 1;
        let number = table.last_number;
        (table.by_address)
            .extend(holders.map(|(address, id)| ((address, number), (id, entry.clone()))));
        Registration {
            sessions: self.clone(),
            number,
            first_address: first_address.clone(),
            entry,
        }
    }

    /// Oldest first.
    pub fn list(&self, of: &SessionsOf) -> Vec<Session> {
        let entries = self.find(of);
        entries.iter().map(|it| it.session.lock().clone()).collect()
    }

    /// Returns them. Their connections carry no more mail from now on.
    pub fn kick(&self, of: &SessionsOf) -> Vec<Session> {
        let entries = self.find(of);
        entries.iter().for_each(|it| it.kick.give());
        entries.iter().map(|it| it.session.lock().clone()).collect()
    }

    fn find(&self, of: &SessionsOf) -> Vec<Arc<Entry>> {
        let (table, key) = (self.0.lock(), |number| (of.address.clone(), number));
        let listed = table
            .by_address
            .range(key(0)..=key(u64::MAX))
            .map(|it| it.1);
        let open =
            listed.filter(|(id, entry)| of.id.is_none_or(|it| it == *id) && !entry.kick.is_given());
        open.map(|it| it.1.clone()).collect()
    }
}

impl Registration {
    pub fn name_app(&self, app: &str) {
        self.entry.session.lock().app = Some(app.into());
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let Session {
            account, master, ..
        } = self.entry.session.lock().clone();
        let mut table = self.sessions.0.lock();
        for address in [self.first_address.clone(), account]
            .into_iter()
            .chain(master)
        {
            table.by_address.remove(&(address, self.number));
        }
    }
}
