//! Tries equivalent servers in turn, without waiting for a silent one to time out (RFC 8305).

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

/// Remembers which candidate won, and starts with it the next time.
#[derive(Default)]
pub struct Race {
    last_winner: AtomicUsize,
}

impl Race {
    /// Starts with that candidate the next time, as if it had won.
    pub fn prefer(&self, index: usize) {
        self.last_winner.store(index, Ordering::Relaxed);
    }

    /// Returns the first success, or else every failure. All candidates have been started within
    /// `start_all_within`. A slow one stays in the race, since the others may be as slow.
    pub async fn run<Candidate, T, E, Attempt>(
        &self,
        candidates: &[Candidate],
        start_all_within: Duration,
        attempt: impl Fn(Candidate) -> Attempt,
    ) -> Result<T, Vec<E>>
    where
        Candidate: Clone,
        Attempt: Future<Output = Result<T, E>>,
    {
        let count = candidates.len();
        let first = self.last_winner.load(Ordering::Relaxed).min(count);
        let head_start = start_all_within / count.max(1) as u32;
        let mut untried = (first..count).chain(0..first).peekable();
        let (mut running, mut failures) = (FuturesUnordered::new(), Vec::new());
        loop {
            if let Some(index) = untried.next() {
                let attempt = attempt(candidates[index].clone());
                running.push(async move { (index, attempt.await) });
            }
            let finished = tokio::select! {
                biased;
                finished = running.next() => finished,
                () = sleep(head_start), if untried.peek().is_some() => continue,
            };
            match finished {
                Some((index, Ok(answer))) => {
                    self.prefer(index);
                    return Ok(answer);
                }
                Some((_, Err(failure))) => failures.push(failure),
                None => return Err(failures),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// Each server answers after that many milliseconds. Returns the winner, and the time it took.
    async fn run(race: &Race, servers: &[(u64, Result<u8, u8>)]) -> (Result<u8, Vec<u8>>, u128) {
        let began = Instant::now();
        let attempt = async |(delay, answer)| {
            sleep(Duration::from_millis(delay)).await;
            answer
        };
        let outcome = race.run(servers, Duration::from_millis(600), attempt).await;
        (outcome, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn silent_servers_cost_one_head_start_each_and_only_once() {
        let (race, servers) = (Race::default(), [(9000, Ok(1)), (9000, Ok(2)), (0, Ok(3))]);
        assert_eq!(run(&race, &servers).await, (Ok(3), 400));
        assert_eq!(run(&race, &servers).await, (Ok(3), 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_server_wins_if_the_others_fail() {
        let servers = [(5000, Ok(1)), (0, Err(2))];
        assert_eq!(run(&Race::default(), &servers).await, (Ok(1), 5000));
    }

    #[tokio::test(start_paused = true)]
    async fn every_failure_is_returned_without_a_wait() {
        let servers = [(0, Err(1)), (0, Err(2))];
        assert_eq!(run(&Race::default(), &servers).await, (Err(vec![1, 2]), 0));
    }
}
