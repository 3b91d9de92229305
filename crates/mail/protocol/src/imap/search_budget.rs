//! Shares a node's threads and memory between searches, and keeps room in both for other work.
//! LIST counts as a search, of names.
//!
//! A search runs in short stretches. The first few are free, so that an ordinary search waits for
//! nobody. For each later one it needs its account's turn and then one of the node's. So an account
//! gets no more with a thousand connections than with one, and has one long read at the store.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_mail::Address;
use futures_util::future::poll_immediate;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout_at;

use crate::Transport;
use crate::contained::contain;
use crate::imap::connection::Connection;
use crate::imap::outcome::Failure;
use crate::imap::per_account::PerAccount;
use crate::imap::summaries::Wish;

const STRETCH: Duration = Duration::from_micros(500);
const FREE_STRETCHES: u32 = 4;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(10 * 60);
const LONGEST_SILENCE: Duration = Duration::from_secs(5);
/// Memory is claimed in steps of this. The first is free, so a small folder is never refused.
const STEP_BYTES: usize = 256 * 1024;
const COMMANDS_OF_AN_ACCOUNT: usize = 2;
const COMMANDS_OF_A_NODE: usize = 6;

const TOO_LONG: Failure = Failure::No("LIMIT", "The search takes too long");
const TOO_LARGE: Failure = Failure::No("LIMIT", "Too many messages to sort or thread at once");
const TOO_MANY: Failure = Failure::No(
    "LIMIT",
    "Too much is being sorted or listed just now; try again",
);

/// What all the searches of a node may use. Clones share it.
#[derive(Clone, Debug)]
pub struct SearchBudget {
    command_bytes: usize,
    node: Share,
    accounts: Arc<PerAccount<Share>>,
}

#[derive(Clone, Debug)]
struct Share {
    turns: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
}

impl Share {
    fn new(turns: usize, bytes: usize) -> Self {
        Self {
            turns: Arc::new(Semaphore::new(turns)),
            bytes: Arc::new(Semaphore::new(bytes)),
        }
    }
}

impl SearchBudget {
    /// Long searches get `threads` between them. One SORT or THREAD may hold `command_bytes`, an
    /// account twice that, and the node six times.
    pub fn new(threads: usize, command_bytes: usize) -> Self {
        Self {
            command_bytes,
            node: Share::new(threads.max(1), COMMANDS_OF_A_NODE * command_bytes),
            accounts: Arc::default(),
        }
    }

    /// With more turns than there are `threads` for long work, other work would queue behind several stretches.
    pub fn for_threads(threads: usize) -> Self {
        Self::new(threads, 96 << 20)
    }

    fn share_of(&self, account: &Address) -> Arc<Share> {
        let bytes = COMMANDS_OF_AN_ACCOUNT * self.command_bytes;
        self.accounts.get_or_make(account, || Share::new(1, bytes))
    }
}

impl Default for SearchBudget {
    fn default() -> Self {
        Self::for_threads(2)
    }
}

/// One command's use of the threads.
pub struct Pace<'a> {
    /// For the summaries that it has missed. They are made when it has ended.
    pub wishes: Vec<Wish>,
    budget: &'a SearchBudget,
    account: &'a Address,
    share: Option<Arc<Share>>,
    account_turn: Option<OwnedSemaphorePermit>,
    node_turn: Option<OwnedSemaphorePermit>,
    free_stretches: u32,
    stretch_began: Instant,
    silent_since: tokio::time::Instant,
    deadline: tokio::time::Instant,
}

impl<'a> Pace<'a> {
    pub fn new(budget: &'a SearchBudget, account: &'a Address) -> Self {
        let now = tokio::time::Instant::now();
        Self {
            wishes: Vec::new(),
            budget,
            account,
            share: None,
            account_turn: None,
            node_turn: None,
            free_stretches: FREE_STRETCHES,
            stretch_began: Instant::now(),
            silent_since: now,
            deadline: now + SEARCH_TIMEOUT,
        }
    }

    /// To be called between any two pieces of work.
    pub async fn step(&mut self) -> Result<(), Failure> {
        if self.stretch_began.elapsed() < STRETCH {
            return Ok(());
        }
        tokio::task::yield_now().await;
        self.next_stretch().await
    }

    /// Says something now and then, which fails once the client has gone. The end of its input
    /// would not tell: a client may close its own half, and still wait for the answer.
    pub async fn check_client(
        &mut self,
        connection: &mut Connection<impl Transport>,
    ) -> Result<(), Failure> {
        if self.silent_since.elapsed() >= LONGEST_SILENCE {
            connection.out.put("* OK Still searching\r\n");
            Box::pin(self.wait_for(connection.send())).await?;
            self.silent_since = tokio::time::Instant::now();
        }
        Ok(())
    }

    /// Waits for the store or the client. Neither may hold up the searches of other accounts.
    pub async fn wait_for<T>(
        &mut self,
        event: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let mut event = pin!(event);
        if let Some(result) = poll_immediate(&mut event).await {
            let value = result?;
            return self.step().await.map(|()| value);
        }
        self.node_turn = None;
        let value = event.await?;
        self.next_stretch().await.map(|()| value)
    }

    /// Does work that can't be cut into stretches. Unless it is little, it leaves the runtime.
    pub async fn finish<T: Send + 'static>(
        mut self,
        memory: Memory,
        work: impl FnOnce(&mut Memory) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let is_little = memory.used_bytes < STEP_BYTES / 8;
        let work = move || contain(|| work(&mut { memory })).unwrap_or(Err(Failure::Broken));
        if is_little {
            return work();
        }
        self.take_turn().await?;
        (tokio::task::spawn_blocking(work).await).unwrap_or(Err(Failure::Broken))
    }

    /// Before work that is known to be long.
    pub async fn take_turn(&mut self) -> Result<(), Failure> {
        self.free_stretches = 0;
        self.next_stretch().await
    }

    pub fn memory(&mut self) -> Memory {
        Memory {
            account: self.share(),
            node: self.budget.node.clone(),
            limit_bytes: self.budget.command_bytes,
            used_bytes: 0,
            claims: Vec::new(),
        }
    }

    async fn next_stretch(&mut self) -> Result<(), Failure> {
        if self.free_stretches > 0 {
            self.free_stretches -= 1;
        } else {
            (self.account_turn, self.node_turn) = (None, None);
            let share = self.share();
            self.account_turn = Some(turn_of(&share, self.deadline).await?);
            self.node_turn = Some(turn_of(&self.budget.node, self.deadline).await?);
        }
        self.stretch_began = Instant::now();
        Ok(())
    }

    fn share(&mut self) -> Arc<Share> {
        let share = (self.share).get_or_insert_with(|| self.budget.share_of(self.account));
        share.clone()
    }
}

async fn turn_of(
    share: &Share,
    deadline: tokio::time::Instant,
) -> Result<OwnedSemaphorePermit, Failure> {
    match timeout_at(deadline, share.turns.clone().acquire_owned()).await {
        Ok(Ok(turn)) if tokio::time::Instant::now() < deadline => Ok(turn),
        _ => Err(TOO_LONG),
    }
}

/// One command's use of memory, until it is dropped.
pub struct Memory {
    account: Arc<Share>,
    node: Share,
    limit_bytes: usize,
    used_bytes: usize,
    /// For each step, the account's and the node's.
    claims: Vec<[OwnedSemaphorePermit; 2]>,
}

impl Memory {
    /// It never waits, or commands that each hold a part could wait for one another.
    pub fn claim(&mut self, bytes: usize) -> Result<(), Failure> {
        self.used_bytes += bytes;
        if self.used_bytes > self.limit_bytes {
            return Err(TOO_LARGE);
        }
        while self.claims.len() < self.used_bytes / STEP_BYTES {
            let step = |share: &Share| {
                let claim = (share.bytes.clone()).try_acquire_many_owned(STEP_BYTES as u32);
                claim.map_err(|_| TOO_MANY)
            };
            self.claims.push([step(&self.account)?, step(&self.node)?]);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    fn accounts<const COUNT: usize>() -> [Address; COUNT] {
        std::array::from_fn(|number| format!("{number}@x.test").parse().unwrap())
    }

    async fn long_search<'a>(budget: &'a SearchBudget, account: &'a Address) -> Pace<'a> {
        let mut pace = Pace::new(budget, account);
        for _ in 0..FREE_STRETCHES {
            poll_immediate(pace.next_stretch()).await.unwrap().unwrap();
        }
        pace
    }

    async fn gets_a_turn(pace: &mut Pace<'_>) -> bool {
        matches!(poll_immediate(pace.next_stretch()).await, Some(Ok(())))
    }

    #[tokio::test(start_paused = true)]
    async fn long_searches_take_turns_and_one_that_waits_holds_up_only_its_account() {
        let (budget, [one, other]) = (SearchBudget::new(1, 0), accounts());
        let mut first = long_search(&budget, &one).await;
        assert!(gets_a_turn(&mut first).await);
        assert!(!gets_a_turn(&mut long_search(&budget, &other).await).await);
        let stalled = first.wait_for(pending::<Result<(), _>>());
        assert!(poll_immediate(stalled).await.is_none());
        assert!(gets_a_turn(&mut long_search(&budget, &other).await).await);
        let starved = long_search(&budget, &one).await.next_stretch().await;
        assert!(matches!(starved, Err(Failure::No("LIMIT", _))));
    }

    #[test]
    fn there_are_no_more_turns_than_threads() {
        let turns = SearchBudget::for_threads(1).node.turns;
        assert_eq!(turns.available_permits(), 1);
    }

    #[test]
    fn memory_is_bounded_for_a_command_an_account_and_the_node() {
        let (limit, accounts) = (4 * STEP_BYTES, accounts::<4>());
        let budget = SearchBudget::new(1, limit);
        let claim = |account: usize, bytes| {
            let mut memory = Pace::new(&budget, &accounts[account]).memory();
            memory.claim(bytes).ok().map(|()| memory)
        };
        assert!(claim(0, limit + 1).is_none());
        let first = [0, 0].map(|account| claim(account, limit).unwrap());
        assert!(claim(0, limit).is_none());
        let _others = [1, 1, 2, 2].map(|account| claim(account, limit).unwrap());
        assert!(claim(3, limit).is_none());
        assert!(claim(3, STEP_BYTES - 1).is_some());
        drop(first);
        assert!(claim(3, limit).is_some());
    }
}
