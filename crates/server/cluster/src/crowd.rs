//! Shares a port's few places fairly among callers who may be anybody.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Holding up to this many places is not greed: a peer dials three lanes at once.
const MODEST_PLACES: usize = 4;

/// What one client can be taken to control: an IPv4 address, or an IPv6 /64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Origin(IpAddr);

impl Origin {
    /// What one household or office may be given: the IPv4 /24, or the IPv6 /48.
    pub fn site(self) -> Self {
        Self(match self.0 {
            IpAddr::V4(address) => Ipv4Addr::from_bits(address.to_bits() >> 8 << 8).into(),
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 80 << 80).into(),
        })
    }
}

impl std::fmt::Display for Origin {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl From<IpAddr> for Origin {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

/// A newcomer always gets in. If that makes too many, the origin that holds the most places loses
/// its oldest. Refusing the newest would let silent strangers lock everyone out, and dropping the
/// oldest of all would let quick ones.
pub struct Crowd {
    capacity: usize,
    /// Oldest first. Dropping a sender ends that visit.
    places: Mutex<Vec<(Origin, oneshot::Sender<Infallible>)>>,
}

impl Crowd {
    /// Each arrival takes time in proportion to `capacity`, so it is for hundreds.
    pub fn new(capacity: usize) -> Self {
        let places = Mutex::default();
        Self { capacity, places }
    }

    /// Takes a place at once. The result runs `visit`, and gives `None` if it is displaced.
    pub fn admit<Visit: Future>(
        &self,
        caller: IpAddr,
        visit: Visit,
    ) -> impl Future<Output = Option<Visit::Output>> + use<Visit> {
        let (place, displaced) = oneshot::channel();
        let mut places = self.places.lock();
        places.retain(|(_, place)| !place.is_closed());
        places.push((caller.into(), place));
        if places.len() > self.capacity {
            let mut held = HashMap::<Origin, usize>::new();
            for (origin, _) in places.iter() {
                *held.entry(*origin).or_default() += 1;
            }
            let greed = |at: &usize| held[&places[*at].0].max(MODEST_PLACES);
            let loser = (0..places.len()).min_by_key(|at| Reverse(greed(at)));
            places.remove(loser.expect("the newcomer has a place"));
        }
        async move {
            tokio::select! {
                biased;
                _ = displaced => None,
                outcome = visit => Some(outcome),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of the callers still have their places once all have come.
    async fn staying(capacity: usize, callers: &[&str]) -> Vec<usize> {
        let crowd = Crowd::new(capacity);
        let visits = (callers.iter().enumerate())
            .map(|(at, caller)| crowd.admit(caller.parse().unwrap(), async move { at }));
        let mut staying = Vec::new();
        for visit in Vec::from_iter(visits) {
            staying.extend(visit.await);
        }
        staying
    }

    #[tokio::test]
    async fn a_whole_ipv6_network_displaces_only_itself() {
        let flood = ["1::1", "1::2", "1::3", "1::4", "1::5", "1::6"];
        let callers = [&["10.0.0.1"][..], &flood, &["10.0.0.2"]].concat();
        assert_eq!(staying(6, &callers).await, [0, 3, 4, 5, 6, 7]);
    }

    #[tokio::test]
    async fn among_modest_callers_the_oldest_goes() {
        let callers = ["10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.0.3", "10.0.0.3"];
        assert_eq!(staying(4, &callers).await, [1, 2, 3, 4]);
    }
}
