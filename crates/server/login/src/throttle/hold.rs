//! Credit that an attempt holds at a keeper, until the attempt is decided.

use std::sync::Arc;

use candor_auth::keepers::Keepers;
use candor_process::random_bytes;
use parking_lot::Mutex;

use super::books::{Books, Debtor, Key, Outcome, Reply, Request, Ticket};

/// Reaches the books of any node.
pub struct Ledger {
    pub keepers: Arc<Keepers>,
    pub own: Arc<Mutex<Books>>,
}

/// It is withdrawn if it is dropped unsettled.
pub struct Hold {
    ledger: Arc<Ledger>,
    /// `None` is this node.
    keeper: Option<u32>,
    ticket: Ticket,
    debtor: Debtor,
    price: u32,
    is_open: bool,
    /// Or the keeper holds nothing, and need hear only of a failure.
    has_credit: bool,
}

impl Ledger {
    pub fn new(keepers: Arc<Keepers>) -> Arc<Self> {
        let own = Arc::new(Mutex::new(Books::new()));
        let served = own.clone();
        keepers.serve_debts(Box::new(move |request| {
            let reply = served.lock().handle(postcard::from_bytes(request).ok()?);
            postcard::to_stdvec(&reply).ok()
        }));
        Arc::new(Self { keepers, own })
    }

    /// The node that keeps this key's debts. `None` is this one.
    pub fn keeper_of(&self, Key(key): Key) -> Option<u32> {
        self.keepers.remote_keeper_of_debts(key)
    }

    /// If the keeper does not answer, this node's own books stand in. So a login never needs a keeper.
    /// Unless it `may_fail`, the attempt needs credit like any other, but keeps none from the others.
    pub async fn hold(
        self: &Arc<Self>,
        keeper: Option<u32>,
        debtor: Debtor,
        is_limited: bool,
        may_fail: bool,
    ) -> (Hold, Reply) {
        for keeper in [keeper, None] {
            let ticket = match may_fail {
                true => Ticket(u64::from_le_bytes(random_bytes())),
                false => Ticket::MOMENTARY,
            };
            // It is made first, so that it is withdrawn if the reply is lost or not waited for.
            let mut hold = Hold {
                ledger: self.clone(),
                keeper,
                ticket,
                debtor,
                price: 0,
                is_open: true,
                has_credit: may_fail,
            };
            let request = Request::Hold {
                ticket,
                debtor,
                is_limited,
            };
            let Some(reply) = self.ask(keeper, request).await else {
                continue;
            };
            match reply {
                Reply::Held(standing) => hold.price = standing.price,
                _ => hold.is_open = false,
            }
            return (hold, reply);
        }
        unreachable!("this node's own books always answer")
    }

    /// For an origin that cannot be refused, and whose standing does not matter.
    pub fn charge_only(self: &Arc<Self>, keeper: Option<u32>, origin: Key) -> Hold {
        Hold {
            ledger: self.clone(),
            keeper,
            ticket: Ticket(u64::from_le_bytes(random_bytes())),
            debtor: Debtor::Origin(origin),
            price: 1,
            is_open: true,
            has_credit: false,
        }
    }

    async fn ask(&self, keeper: Option<u32>, request: Request) -> Option<Reply> {
        let Some(keeper) = keeper else {
            return Some(self.own.lock().handle(request));
        };
        let request = postcard::to_stdvec(&request).ok()?;
        postcard::from_bytes(&self.keepers.ask_about_debts(keeper, request).await?).ok()
    }
}

impl Hold {
    /// Tells `then` whether it was charged: at once if this node is the keeper, and otherwise later.
    pub fn settle(&mut self, outcome: Outcome, then: impl FnOnce(bool) + Send + 'static) {
        if !std::mem::take(&mut self.is_open) {
            return;
        }
        let request = Request::Settle {
            ticket: self.ticket,
            debtor: self.debtor,
            price: self.price,
            outcome,
        };
        let finish = move |ledger: &Ledger, reply: Option<Reply>| {
            let reply = reply.unwrap_or_else(|| ledger.own.lock().handle(request));
            then(matches!(reply, Reply::Settled { was_charged: true }));
        };
        let (ledger, keeper) = (self.ledger.clone(), self.keeper);
        if keeper.is_none() {
            return finish(&ledger, None);
        }
        // Without a runtime the process is ending, and the hold will expire.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { finish(&ledger, ledger.ask(keeper, request).await) });
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if self.has_credit {
            self.settle(Outcome::Withdrawn, |_| {});
        }
    }
}
