//! Keeps page writes from filling the device's queue.
//!
//! Whatever is queued there stands before the next commit. And once the device takes no more, the
//! kernel's scheduler picks requests by address, and may pass over a log write for seconds.

use std::collections::VecDeque;

/// A device does this much in about the time of one small request more.
const REQUEST_BYTES: usize = 8 << 10;

/// Lets requests start in the order in which they came, while those under way cost less than a limit.
pub(super) struct Share<T> {
    limit: usize,
    under_way: usize,
    waiting: VecDeque<(usize, T)>,
}

impl<T> Share<T> {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            under_way: 0,
            waiting: VecDeque::new(),
        }
    }

    pub fn add(&mut self, bytes: usize, request: T) {
        self.waiting.push_back((bytes, request));
    }

    /// The request that may start now.
    pub fn next(&mut self) -> Option<T> {
        if self.under_way >= self.limit {
            return None;
        }
        let (bytes, request) = self.waiting.pop_front()?;
        self.under_way += bytes + REQUEST_BYTES;
        Some(request)
    }

    pub fn ended(&mut self, bytes: usize) {
        self.under_way -= bytes + REQUEST_BYTES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_start_in_order_as_room_comes_free_and_even_the_largest_starts() {
        let mut share = Share::new(2 * REQUEST_BYTES);
        for (bytes, name) in [(0, 'a'), (1 << 30, 'b'), (0, 'c'), (0, 'd'), (0, 'e')] {
            share.add(bytes, name);
        }
        let start =
            |share: &mut Share<char>| String::from_iter(std::iter::from_fn(|| share.next()));
        assert_eq!(start(&mut share), "ab");
        share.ended(0);
        assert_eq!(start(&mut share), "");
        share.ended(1 << 30);
        assert_eq!(start(&mut share), "cd");
    }
}
