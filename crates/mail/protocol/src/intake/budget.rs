use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use candor_mail::{Address, PIECE_BYTES};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::Target;
use super::window::{Place, Window};

/// An account's share is the limit divided by this. That is also the most that it can put in front
/// of other accounts' changes at the database.
const SHARES: usize = 16;
/// Each of the two bounds on structures is as large as so many shares.
const STRUCTURE_SHARES: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Holder {
    SessionsOf(Address),
    /// Apart, or an account's sessions could hold up mail that is for others too.
    MailFor(Address),
    /// By its first recipient. Apart, since mail for that one alone may wait far longer.
    MailAlsoForOthers(Address),
    /// Apart from that holder's pieces, which must never wait for a client.
    StructuresOf(Box<Holder>),
}

impl Holder {
    fn account(&self) -> &Address {
        match self {
            Self::SessionsOf(it) | Self::MailFor(it) | Self::MailAlsoForOthers(it) => it,
            Self::StructuresOf(holder) => holder.account(),
        }
    }
}

/// Bounds the bytes of incoming messages that a node holds, and each account's share of them.
/// Clones share the one bound.
#[derive(Clone, Debug)]
pub struct Budget {
    node: Arc<Semaphore>,
    /// For the structures of unfinished messages: of sessions, and of deliveries. A structure can't be
    /// sent ahead like a piece, so a slow client keeps this memory, and nobody waits for it.
    structures: [Arc<Semaphore>; 2],
    shares: Arc<Mutex<HashMap<Holder, Weak<Semaphore>>>>,
    share_bytes: usize,
    patience: Duration,
    window: Arc<Window>,
}

/// One stream's way to the budget.
pub(super) struct Claimant {
    budget: Budget,
    holder: Holder,
}

/// Memory, from a share and from the node, until it is dropped.
pub(super) struct Claim {
    share: OwnedSemaphorePermit,
    node: OwnedSemaphorePermit,
    place: Option<Place>,
}

impl Budget {
    /// The limit and a share are raised to two pieces if they are less. A message that has waited
    /// `patience` for memory is told to try again.
    pub fn new(bytes: usize, patience: Duration) -> Self {
        let bytes = bytes.clamp(2 * PIECE_BYTES, Semaphore::MAX_PERMITS);
        let share_bytes = (bytes / SHARES).max(2 * PIECE_BYTES);
        Self {
            node: Arc::new(Semaphore::new(bytes)),
            structures: [(); 2].map(|()| Semaphore::new(STRUCTURE_SHARES * share_bytes).into()),
            shares: Arc::default(),
            share_bytes,
            patience,
            window: Arc::default(),
        }
    }

    /// How much flowing mail the node takes at once. Until this is called, the whole budget.
    pub fn set_window(&self, bytes: usize) {
        self.window.set_limit(bytes);
    }

    pub fn free_bytes(&self) -> usize {
        self.node.available_permits()
    }

    pub(super) fn claimant(self, targets: &[Target]) -> Claimant {
        let target = &targets[0];
        let is_shared = targets.iter().any(|it| it.account != target.account);
        Claimant {
            budget: self,
            holder: match target.incarnation {
                Some(it) if it.is_of_login() => Holder::SessionsOf(target.account.clone()),
                _ if is_shared => Holder::MailAlsoForOthers(target.account.clone()),
                _ => Holder::MailFor(target.account.clone()),
            },
        }
    }
}

impl Default for Budget {
    fn default() -> Self {
        Self::new(256 << 20, Duration::from_secs(30))
    }
}

impl Claimant {
    /// The same stream's way to the memory for structures.
    pub fn for_structure(&self) -> Self {
        let is_delivery = !matches!(self.holder, Holder::SessionsOf(_));
        let node = self.budget.structures[usize::from(is_delivery)].clone();
        Self {
            budget: Budget {
                node,
                ..self.budget.clone()
            },
            holder: Holder::StructuresOf(self.holder.clone().into()),
        }
    }

    /// Raises the claim to `bytes`, or to a whole share if that is less. False if that is not free.
    pub fn try_raise(&self, claim: &mut Option<Claim>, bytes: usize) -> bool {
        let held = claim.as_ref().map_or(0, Claim::bytes);
        let Some(more) = self.try_claim(bytes.min(self.budget.share_bytes).saturating_sub(held))
        else {
            return false;
        };
        match claim {
            Some(claim) => claim.merge(more),
            None => *claim = Some(more),
        }
        true
    }

    /// `bytes` is at most a share.
    pub fn try_claim(&self, bytes: usize) -> Option<Claim> {
        let take = |from: Arc<Semaphore>| from.try_acquire_many_owned(bytes as u32).ok();
        Some(Claim {
            share: take(self.share())?,
            node: take(self.budget.node.clone())?,
            place: None,
        })
    }

    /// Only for a caller that has no claim to keep meanwhile, or all could wait for one another.
    /// The share comes first, so that an account's crowd queues behind itself alone.
    pub async fn claim(&self, bytes: usize) -> Option<Claim> {
        let take = |from: Arc<Semaphore>| from.acquire_many_owned(bytes as u32);
        let both = async {
            Some(Claim {
                share: take(self.share()).await.ok()?,
                node: take(self.budget.node.clone()).await.ok()?,
                place: None,
            })
        };
        timeout(self.budget.patience, both).await.ok()?
    }

    /// Waits until a piece that will likely grow to `bytes` may use its claim.
    pub async fn enter_window(&self, claim: &mut Claim, bytes: usize) {
        // Boxed, because an idle session is as large as its largest future.
        let entering = Box::pin(self.budget.window.enter(self.holder.account(), bytes));
        claim.place = Some(entering.await);
    }

    /// A share lives as long as somebody has a claim on it, or waits for one.
    fn share(&self) -> Arc<Semaphore> {
        let mut shares = self.budget.shares.lock();
        if let Some(share) = shares.get(&self.holder).and_then(Weak::upgrade) {
            return share;
        }
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
        }
        let share = Arc::new(Semaphore::new(self.budget.share_bytes));
        shares.insert(self.holder.clone(), Arc::downgrade(&share));
        share
    }
}

impl Claim {
    pub fn bytes(&self) -> usize {
        self.node.num_permits()
    }

    /// False if the window has no room for a piece of that size.
    pub fn try_widen_place(&self, bytes: usize) -> bool {
        self.place.as_ref().is_none_or(|it| it.try_widen(bytes))
    }

    /// Both are of the same claimant.
    pub fn merge(&mut self, other: Self) {
        self.share.merge(other.share);
        self.node.merge(other.node);
    }
}
