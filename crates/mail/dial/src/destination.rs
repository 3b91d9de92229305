//! Connects to a host by name, without making a dial wait for a name server each time.
//!
//! With one of two name servers down, every look-up succeeds, but only after seconds. That is longer
//! than a dial may take. So the addresses are remembered, and a look-up outlives the dial that began it.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::Race;

/// Between the end of one look-up and the start of the next.
const LOOKUP_PAUSE: Duration = Duration::from_millis(250);
/// However many addresses are silent, all have been tried by then.
const TRY_ALL_WITHIN: Duration = Duration::from_millis(500);

type Resolve = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// A `host:port`, and the addresses that it last stood for.
#[derive(Clone)]
pub struct Destination(Arc<Shared>);

struct Shared {
    name: String,
    resolve: Resolve,
    /// The last addresses that were found, or else why there are none. `None` before the first answer.
    found: watch::Sender<Option<Result<Vec<SocketAddr>, String>>>,
    /// When the next look-up may start. `None` while one runs.
    next_lookup: Mutex<Option<Instant>>,
    race: Race,
}

impl Destination {
    pub fn new(name: String) -> Self {
        Self::with_resolver(name, |name| Ok(name.to_socket_addrs()?.collect()))
    }

    fn with_resolver(name: String, resolve: Resolve) -> Self {
        Self(Arc::new(Shared {
            name,
            resolve,
            found: watch::Sender::new(None),
            next_lookup: Mutex::new(Some(Instant::now())),
            race: Race::default(),
        }))
    }

    pub fn name(&self) -> &str {
        &self.0.name
    }

    /// Cancelling loses nothing.
    pub async fn connect(&self) -> io::Result<TcpStream> {
        self.first_success(TcpStream::connect).await
    }

    /// Tries `attempt` on each address, so that a server which connects and then hangs is passed too.
    pub async fn first_success<T, Attempt>(
        &self,
        attempt: impl Fn(SocketAddr) -> Attempt,
    ) -> io::Result<T>
    where
        Attempt: Future<Output = io::Result<T>>,
    {
        let addresses = self.addresses().await?;
        let outcome = self.0.race.run(&addresses, TRY_ALL_WITHIN, attempt).await;
        outcome.map_err(|mut failures| {
            (failures.pop()).unwrap_or_else(|| io::Error::other("the name has no address"))
        })
    }

    /// From the last look-up that worked. It starts none.
    pub fn known_addresses(&self) -> Option<Vec<SocketAddr>> {
        self.0.found.borrow().clone()?.ok()
    }

    /// Waits only for the very first look-up. Each call also starts a new one, so a host that has
    /// moved is found by a later dial.
    pub async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = self.name().parse() {
            return Ok(vec![address]);
        }
        self.start_lookup()?;
        let mut found = self.0.found.subscribe();
        let found = found.wait_for(Option::is_some).await;
        let found = found.expect("the sender is in `self`").clone();
        found.expect("it was waited for").map_err(io::Error::other)
    }

    /// A look-up blocks, and cannot be cancelled. So it gets a thread of its own, not one of the
    /// runtime's pool, and there is at most one for each destination.
    pub fn start_lookup(&self) -> io::Result<()> {
        if self.name().parse::<SocketAddr>().is_ok() {
            return Ok(());
        }
        let mut next_lookup = self.0.next_lookup.lock();
        if next_lookup.is_some_and(|at| Instant::now() >= at) {
            let shared = self.0.clone();
            let thread = std::thread::Builder::new().name("name-lookup".into());
            thread.spawn(move || shared.look_up())?;
            *next_lookup = None;
        }
        Ok(())
    }
}

impl Shared {
    fn look_up(&self) {
        let result = (self.resolve)(&self.name).map_err(|error| error.to_string());
        // A name server's failure says nothing about the host, so the old addresses stay.
        if result.is_ok() || !matches!(*self.found.borrow(), Some(Ok(_))) {
            self.found.send_replace(Some(result));
        }
        *self.next_lookup.lock() = Some(Instant::now() + LOOKUP_PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::SeqCst};

    use tokio::time::{sleep, timeout};

    use super::*;

    const POLL: Duration = Duration::from_millis(5);

    async fn port(destination: &Destination) -> Option<u16> {
        let addresses = timeout(POLL, destination.addresses()).await.ok()?;
        Some(addresses.unwrap()[0].port())
    }

    #[tokio::test]
    async fn dials_that_give_up_share_one_lookup_and_later_ones_get_its_answer() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        static ANSWER: AtomicU16 = AtomicU16::new(0);
        let destination = Destination::with_resolver("slow:1".into(), |_| {
            LOOKUPS.fetch_add(1, SeqCst);
            while ANSWER.load(SeqCst) == 0 {
                std::thread::sleep(POLL);
            }
            Ok(vec![([127, 0, 0, 1], ANSWER.load(SeqCst)).into()])
        });
        for _ in 0..100 {
            assert_eq!(port(&destination).await, None);
        }
        assert_eq!(LOOKUPS.load(SeqCst), 1);
        ANSWER.store(7, SeqCst);
        assert_eq!(destination.addresses().await.unwrap()[0].port(), 7);
    }

    #[tokio::test]
    async fn a_silent_first_address_is_passed() {
        let destination = Destination::with_resolver("two:1".into(), |_| {
            Ok(vec![([127, 0, 0, 1], 1).into(), ([127, 0, 0, 1], 2).into()])
        });
        let second_only = destination.first_success(async |address| match address.port() {
            1 => std::future::pending().await,
            port => Ok(port),
        });
        let reached = timeout(Duration::from_secs(30), second_only).await;
        assert_eq!(reached.unwrap().unwrap(), 2);
    }

    #[tokio::test]
    async fn an_address_outlasts_failed_lookups_and_gives_way_to_a_new_one() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let destination =
            Destination::with_resolver("moving:1".into(), |_| match LOOKUPS.fetch_add(1, SeqCst) {
                0 => Ok(vec![([127, 0, 0, 1], 1).into()]),
                1 | 2 => Err(io::Error::other("no name server answers")),
                _ => Ok(vec![([127, 0, 0, 1], 2).into()]),
            });
        let moved = async {
            while destination.addresses().await.unwrap()[0].port() == 1 {
                sleep(POLL).await;
            }
        };
        timeout(Duration::from_secs(30), moved).await.unwrap();
        assert!(LOOKUPS.load(SeqCst) > 3);
    }
}
