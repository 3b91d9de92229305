//! Keeps page writes from filling the device's queue.
//!
//! Whatever is queued there stands before the next commit. And once the device takes no more, the
//! kernel's scheduler picks requests by address, and may pass over a log write for seconds.

use std::collections::VecDeque;

/// A device does this much in about the time of one small request more.
const REQUEST_BYTES: usize = 8 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    High,
    Normal,
}

/// Lets requests start by priority and then in arrival order, while those under way cost less than a limit.
pub(super) struct Share<T> {
    limit: usize,
    under_way: usize,
    waiting: VecDeque<(Priority, usize, T)>,
    /// Requests that started in an earlier round no longer count.
    round: u64,
    has_moved: bool,
}

/// What a request that is under way has taken.
pub(super) struct Taken {
    cost: usize,
    round: u64,
}

impl<T> Share<T> {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            under_way: 0,
            waiting: VecDeque::new(),
            round: 0,
            has_moved: false,
        }
    }

    pub fn add(&mut self, priority: Priority, bytes: usize, request: T) {
        let place = self.waiting.partition_point(|other| other.0 <= priority);
        self.waiting.insert(place, (priority, bytes, request));
    }

    pub fn set_limit(&mut self, limit: usize) {
        self.limit = limit;
    }

    /// The request that may start now.
    pub fn next(&mut self) -> Option<(T, Taken)> {
        if self.under_way >= self.limit {
            return None;
        }
        let (_, bytes, request) = self.waiting.pop_front()?;
        let (cost, round) = (bytes + REQUEST_BYTES, self.round);
        self.under_way += cost;
        self.has_moved = true;
        Some((request, Taken { cost, round }))
    }

    pub fn ended(&mut self, taken: Taken) {
        if taken.round == self.round {
            self.under_way -= taken.cost;
        }
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// If nothing has started since the last call, those under way give their room up. They may be
    /// to a file that hangs, which must not stop the others.
    pub fn step_around_stuck(&mut self) {
        if !std::mem::take(&mut self.has_moved) {
            (self.round, self.under_way) = (self.round + 1, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_start_in_order_as_room_comes_free_and_even_the_largest_starts() {
        let mut share = Share::new(2 * REQUEST_BYTES);
        for (bytes, name) in [(0, 'a'), (1 << 30, 'b'), (0, 'c'), (0, 'd'), (0, 'e')] {
            share.add(Priority::Normal, bytes, name);
        }
        let (names, mut taken) = start(&mut share);
        assert_eq!(names, "ab");
        share.ended(taken.remove(0));
        assert_eq!(start(&mut share).0, "");
        share.ended(taken.remove(0));
        assert_eq!(start(&mut share).0, "cd");
    }

    #[test]
    fn requests_of_high_priority_pass_the_others_but_not_each_other() {
        let mut share = Share::new(4 * REQUEST_BYTES);
        for (normal, high) in [('a', 'X'), ('b', 'Y'), ('c', 'Z')] {
            share.add(Priority::Normal, 0, normal);
            share.add(Priority::High, 0, high);
        }
        assert_eq!(start(&mut share).0, "XYZa");
    }

    #[test]
    fn a_request_that_hangs_gives_its_room_up_once() {
        let mut share = Share::new(REQUEST_BYTES);
        "abc"
            .chars()
            .for_each(|name| share.add(Priority::Normal, 0, name));
        let (_, mut hung) = start(&mut share);
        share.step_around_stuck();
        assert_eq!(start(&mut share).0, "");
        share.step_around_stuck();
        assert_eq!(start(&mut share).0, "b");
        share.ended(hung.remove(0));
        assert_eq!(start(&mut share).0, "");
    }

    fn start(share: &mut Share<char>) -> (String, Vec<Taken>) {
        std::iter::from_fn(|| share.next()).unzip()
    }
}
