//! Takes a burst of mail a few messages at a time. The rest waits in its sockets, not in memory.
//!
//! The window is for mail that flows. A piece that is stuck, behind a slow client or a long change,
//! soon stops counting here, and is bounded by the budget alone. So the window refuses nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use candor_mail::Address;
use parking_lot::Mutex;
use tokio::sync::{Mutex as Queue, Notify};
use tokio::time::{Instant, timeout, timeout_at};

use crate::imap::per_account::PerAccount;

/// A piece that has had its place for so long is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// Behind a crowd of stuck pieces, a message goes on after so long.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Window {
    places: Mutex<Places>,
    /// An account has one message in the node's queue, so its crowd waits behind itself alone.
    account_queues: PerAccount<Queue<()>>,
    queue: Queue<()>,
    has_more_room: Notify,
}

#[derive(Debug, Default)]
struct Places {
    limit_bytes: Option<usize>,
    taken_bytes: usize,
    last_number: u64,
    /// Oldest first: when each counts as stuck, its bytes, and its account.
    counted: BTreeMap<u64, (Instant, usize, Address)>,
    /// One account at a time goes past the window with its further pieces, as far as its share of the
    /// budget. So a greedy account leaves the window to its neighbours, and admission sees its load.
    passing: Weak<Address>,
}

/// A piece's place in the window, until it is dropped.
pub(super) struct Place {
    window: Arc<Window>,
    number: u64,
    passing: Option<Arc<Address>>,
}

impl Places {
    /// `None` if there is room for so many more bytes. Otherwise, when the oldest stops counting.
    fn full_until(&mut self, bytes: usize) -> Option<Instant> {
        while self.taken_bytes + bytes > self.limit_bytes? {
            let oldest = self.counted.first_entry()?;
            if oldest.get().0 > Instant::now() {
                return Some(oldest.get().0);
            }
            self.taken_bytes -= oldest.remove().1;
        }
        None
    }
}

impl Window {
    pub fn set_limit(&self, bytes: usize) {
        self.places.lock().limit_bytes = Some(bytes);
        self.has_more_room.notify_one();
    }

    pub async fn enter(self: &Arc<Self>, account: &Address, bytes: usize) -> Place {
        if let Some(place) = self.go_past(account) {
            return place;
        }
        let in_turn = async {
            let account_queue = self.account_queues.get_or_make(account, Queue::default);
            let _first = (account_queue.lock().await, self.queue.lock().await);
            let full_until = || self.places.lock().full_until(bytes);
            while let Some(until) = full_until() {
                _ = timeout_at(until, self.has_more_room.notified()).await;
            }
            self.take_place(account, bytes)
        };
        (timeout(LONGEST_WAIT, in_turn).await).unwrap_or_else(|_| self.take_place(account, bytes))
    }

    fn go_past(self: &Arc<Self>, account: &Address) -> Option<Place> {
        let mut places = self.places.lock();
        let passing = match places.passing.upgrade() {
            Some(passing) if *passing == *account => passing,
            None if places.counted.values().any(|it| it.2 == *account) => Arc::new(account.clone()),
            _ => return None,
        };
        places.passing = Arc::downgrade(&passing);
        places.last_number += 1;
        Some(Place {
            window: self.clone(),
            number: places.last_number,
            passing: Some(passing),
        })
    }

    fn take_place(self: &Arc<Self>, account: &Address, bytes: usize) -> Place {
        let mut places = self.places.lock();
        places.last_number += 1;
        places.taken_bytes += bytes;
        let (window, number) = (self.clone(), places.last_number);
        (places.counted).insert(
            number,
            (Instant::now() + STUCK_AFTER, bytes, account.clone()),
        );
        Place {
            window,
            number,
            passing: None,
        }
    }
}

impl Place {
    /// False if the window has no room for a piece of that size.
    pub fn try_widen(&self, bytes: usize) -> bool {
        let places = &mut *self.window.places.lock();
        let counted_bytes = places.counted.get(&self.number).map_or(0, |it| it.1);
        let more = bytes.saturating_sub(counted_bytes);
        if more > 0 && self.passing.is_none() && places.full_until(more).is_some() {
            return false;
        }
        if let Some((_, counted_bytes, _)) = places.counted.get_mut(&self.number) {
            *counted_bytes += more;
            places.taken_bytes += more;
        }
        true
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut places = self.window.places.lock();
        places.taken_bytes -= places.counted.remove(&self.number).map_or(0, |it| it.1);
        self.window.has_more_room.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::{join_all, poll_immediate};

    use super::*;

    fn window_and_accounts() -> (Arc<Window>, [Address; 2]) {
        let window = Arc::new(Window::default());
        window.set_limit(10);
        (
            window,
            ["a@x.test", "b@x.test"].map(|it| it.parse().unwrap()),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn a_message_waits_for_room_behind_one_of_another_accounts_crowd() {
        let (window, [busy, quiet]) = window_and_accounts();
        let greedy = "c@x.test".parse().unwrap();
        let first = window.enter(&greedy, 5).await;
        let passing = poll_immediate(window.enter(&greedy, 10)).await.unwrap();
        assert!(passing.try_widen(20));
        assert!(first.try_widen(10) && !first.try_widen(11));
        let mut waiting = [&busy, &busy, &quiet].map(|it| Box::pin(window.enter(it, 10)));
        for message in &mut waiting {
            assert!(poll_immediate(message).await.is_none());
        }
        drop(first);
        assert!(poll_immediate(&mut waiting[0]).await.is_some());
        assert!(poll_immediate(&mut waiting[1]).await.is_none());
        assert!(poll_immediate(&mut waiting[2]).await.is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_pieces_hold_mail_up_for_a_bounded_time() {
        let ((window, [stuck, other]), began) = (window_and_accounts(), Instant::now());
        let _kept = (
            window.enter(&stuck, 10).await,
            window.enter(&other, 10).await,
        );
        assert_eq!(began.elapsed(), STUCK_AFTER);
        join_all((0..100).map(|_| window.enter(&stuck, 10))).await;
        assert_eq!(began.elapsed(), STUCK_AFTER + LONGEST_WAIT);
    }
}
