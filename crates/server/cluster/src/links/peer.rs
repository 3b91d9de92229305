//! The task that makes, carries and ends the links to one peer, one link at a time.
//!
//! The node with the lower id dials all three lanes under one attempt number. The other node only
//! *knocks*, once in each run: a handshake that tells the dialler that its old link is dead, and
//! that now is the time to dial. It knocks again to verify a caller of which it has no record.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use candor_threads::{Pool, Task};
use futures_util::future::{join_all, select_all};
use tokio::net::TcpStream;
use tokio::sync::mpsc::Receiver;
use tokio::time::{Instant, sleep};

use super::accept::{Arrival, in_time};
use super::congestion::avoid_bbr;
use super::credentials::Terms;
use super::dozing::Traffic;
use super::handshake::{self, Caller, HandshakeError, Identity, Purpose, RunId};
use super::lane::{read_lane, write_lane};
use super::queue::frame_queue;
use super::throttle::FailureLog;
use super::wire::{PeerTls, Wire};
use super::{Lane, LinkHandler, Peer, trial};

const FIRST_RETRY: Duration = Duration::from_millis(100);
const SLOWEST_RETRY: Duration = Duration::from_millis(500);
/// After a knock, a dial that is under way gets this long. It may be stuck on the earlier run.
const DIAL_AFTER_KNOCK: Duration = Duration::from_millis(400);
const KNOCK: Purpose = Purpose {
    channel: u8::MAX,
    attempt: 0,
};

/// The makings of a link to one process.
struct Streams {
    run: RunId,
    level: u8,
    terms: Terms,
    /// One connection for each lane, in the order of [`Lane::ALL`].
    lanes: [Wire; 3],
}

pub struct PeerTask {
    pub identity: Arc<Identity>,
    pub tls: Option<PeerTls>,
    pub peer: Arc<Peer>,
    pub handler: Arc<dyn LinkHandler>,
    /// Runs the lanes.
    pub pool: Pool,
    /// The config does not list the peer.
    pub was_added: bool,
    pub may_doze: bool,
    /// From `up` until after `down`.
    pub is_carrying: AtomicBool,
    pub path: trial::PathRecord,
}

impl PeerTask {
    /// Ends once the peer has been removed from the cluster, and its link is down.
    pub async fn run(self, arrivals: Receiver<Arrival>) {
        let removal = async {
            self.peer.roster.await_removal(self.peer.node).await;
            while self.is_carrying.load(Ordering::Relaxed) {
                sleep(FIRST_RETRY).await;
            }
        };
        tokio::select! {
            () = self.keep_linking(arrivals) => {}
            () = removal => {}
        }
    }

    async fn keep_linking(&self, arrivals: Receiver<Arrival>) {
        if self.identity.node < self.peer.node {
            self.keep_dialling(arrivals).await;
        } else {
            tokio::join!(self.knock(), self.keep_accepting(arrivals));
        }
    }

    async fn keep_dialling(&self, mut knocks: Receiver<Arrival>) {
        let mut failures = FailureLog::default();
        let mut retry = FIRST_RETRY;
        for attempt in 0.. {
            let next_attempt = Instant::now() + retry;
            let mut knocked = false;
            let dialled = tokio::select! {
                dialled = self.dial_lanes(attempt) => dialled,
                () = async {
                    next_knock(&mut knocks, None).await;
                    knocked = true;
                    sleep(DIAL_AFTER_KNOCK).await;
                } => continue,
            };
            match dialled {
                Ok(streams) => {
                    let run = streams.run;
                    retry = FIRST_RETRY;
                    knocked = self
                        .carry(streams, next_knock(&mut knocks, Some(run)))
                        .await
                        .is_some();
                    self.path.link_ended(run);
                }
                Err(error) => {
                    self.path.attempt_failed();
                    self.report(&mut failures, &error);
                    retry = (retry * 2).min(SLOWEST_RETRY);
                }
            }
            if !knocked {
                tokio::select! {
                    () = tokio::time::sleep_until(next_attempt) => {}
                    () = next_knock(&mut knocks, None) => {}
                }
            }
        }
    }

    async fn dial_lanes(&self, attempt: u64) -> Result<Streams, HandshakeError> {
        let dial = |lane: Lane| {
            self.dial(Purpose {
                channel: lane as u8,
                attempt,
            })
        };
        let ((Caller { run, level, .. }, terms, log), (of_calls, _, calls), (of_bulk, _, bulk)) =
            tokio::try_join!(dial(Lane::Log), dial(Lane::Calls), dial(Lane::Bulk))?;
        if run != of_calls.run || run != of_bulk.run {
            return Err(io::Error::other("it restarted during the handshake").into());
        }
        let lanes = [log, calls, bulk];
        Ok(Streams {
            run,
            level,
            terms,
            lanes,
        })
    }

    async fn dial(&self, purpose: Purpose) -> Result<(Caller, Terms, Wire), HandshakeError> {
        in_time(async {
            let (stream, node) = (self.connect(purpose).await?, self.peer.node);
            self.path.connected();
            let mut wire = Wire::dial(stream, self.tls.as_ref(), node).await?;
            let peer = handshake::dial(&mut wire.stream(), &self.identity, node, purpose).await?;
            let run = peer.run;
            let Identity {
                node: me, keyring, ..
            } = &*self.identity;
            keyring.dial(wire.stream(), *me, node).await?;
            *self.peer.dialled.lock() = Some(run);
            let terms = self.peer.agree_on_terms(wire.stream(), run).await?;
            trial::dial(wire.stream(), &self.path, &peer).await?;
            Ok((peer, terms, wire))
        })
        .await
    }

    /// No config corrects the address of an added node that has moved. So every other attempt goes
    /// to where it is registered.
    async fn connect(&self, purpose: Purpose) -> io::Result<TcpStream> {
        match self.peer.roster.address_of(self.peer.node) {
            Some(address) if self.was_added && purpose.attempt % 2 == 1 => {
                TcpStream::connect(address).await
            }
            _ => self.peer.address.connect().await,
        }
    }

    async fn knock(&self) {
        let mut failures = FailureLog::default();
        let mut retry = FIRST_RETRY;
        while self.peer.queues.read().is_none()
            && let Err(error) = self.dial(KNOCK).await
        {
            self.report(&mut failures, &error);
            sleep(retry).await;
            retry = (retry * 2).min(SLOWEST_RETRY);
        }
    }

    /// Finds out whether the caller is the process that answers at the node's address.
    async fn call_back(&self) -> Infallible {
        while !self.peer.is_verified() {
            _ = self.dial(KNOCK).await;
            sleep(SLOWEST_RETRY).await;
        }
        std::future::pending().await
    }

    fn report(&self, failures: &mut FailureLog, error: &HandshakeError) {
        let Peer { node, address, .. } = &*self.peer;
        failures.report(format_args!("node {node} at {}", address.name()), error);
    }

    async fn keep_accepting(&self, arrivals: Receiver<Arrival>) {
        let mut gathering = Gathering {
            arrivals,
            newest: None,
            lanes: Default::default(),
        };
        loop {
            let mut next = Some(gathering.next_link().await);
            while let Some(streams) = next {
                next = self.carry(streams, gathering.next_link()).await;
            }
        }
    }

    /// Runs one link from `up` to `down`: until a lane fails, the process is shut out, or `replaced`
    /// gives a value.
    async fn carry<T>(&self, streams: Streams, replaced: impl Future<Output = T>) -> Option<T> {
        let node = self.peer.node;
        self.is_carrying.store(true, Ordering::Relaxed);
        let [log, calls, bulk] = Lane::ALL.map(|_| frame_queue());
        self.peer.level.store(streams.level, Ordering::Relaxed);
        *self.peer.queues.write() = Some([log.0, calls.0, bulk.0]);
        (self.peer).note_link(Some((streams.run, streams.terms.credential)));
        let watched = [Lane::Log, Lane::Calls].map(|lane| streams.lanes[lane as usize].socket());
        let sockets = Arc::new(Vec::from_iter(watched.into_iter().flatten()));
        if let Err(error) = sockets.iter().try_for_each(avoid_bbr) {
            tracing::warn!("the link to node {node} may use BBR, which adds pauses: {error}");
        }
        *self.peer.sockets.lock() = Arc::downgrade(&sockets);
        tracing::info!("the link to node {node} is up");
        self.handler.up(node);

        let (mut tasks, traffic) = (Vec::new(), Arc::new(Traffic::new(self.may_doze)));
        let lanes = Lane::ALL
            .into_iter()
            .zip(streams.lanes)
            .zip([log.1, calls.1, bulk.1]);
        for ((lane, stream), queue) in lanes {
            let (reader, writer) = stream.split();
            let handler = self.handler.clone();
            let deliver = move |frames: &mut _| handler.frames(node, lane, frames);
            let (read, written) = (traffic.clone(), traffic.clone());
            tasks.push(
                self.pool
                    .spawn(async move { (lane, read_lane(reader, lane, &read, deliver).await) }),
            );
            tasks.push(
                self.pool
                    .spawn(async move { (lane, write_lane(writer, lane, queue, &written).await) }),
            );
        }
        let first_ending = async {
            let (ending, place, _) = select_all(&mut tasks).await;
            drop(tasks.swap_remove(place));
            ending
        };
        let (reason, replacement) = tokio::select! {
            ending = first_ending => match ending {
                (lane, Err(error)) => (format!("{lane:?} lane: {error}"), None),
                (lane, Ok(())) => (format!("{lane:?} lane: closed"), None),
            },
            replacement = replaced => ("the peer has started anew".to_owned(), Some(replacement)),
            reason = self.peer.await_lapse(streams.terms) => (reason.to_owned(), None),
            never = self.call_back() => match never {},
        };

        let queues = self.peer.queues.write().take();
        drop((queues, sockets));
        self.peer.note_link(None);
        // This waits for readers that are inside the handler, so no frame follows `down`.
        join_all(tasks.into_iter().map(Task::cancel)).await;
        tracing::warn!("the link to node {node} is down: {reason}");
        self.handler.down(node);
        self.is_carrying.store(false, Ordering::Relaxed);
        replacement
    }
}

/// Waits for a knock from any run of the peer but `linked`.
async fn next_knock(knocks: &mut Receiver<Arrival>, linked: Option<RunId>) {
    while Some(next_arrival(knocks).await.caller.run) == linked {}
}

async fn next_arrival(arrivals: &mut Receiver<Arrival>) -> Arrival {
    match arrivals.recv().await {
        Some(arrival) => arrival,
        // The runtime is shutting down, and will drop this task too.
        None => std::future::pending().await,
    }
}

/// Collects the lanes of the dialler's newest attempt.
struct Gathering {
    arrivals: Receiver<Arrival>,
    newest: Option<(RunId, u64)>,
    lanes: [Option<Wire>; 3],
}

impl Gathering {
    /// Cancelling loses nothing.
    async fn next_link(&mut self) -> Streams {
        loop {
            let Arrival {
                caller,
                terms,
                stream,
            } = next_arrival(&mut self.arrivals).await;
            let Purpose { channel, attempt } = caller.purpose;
            let overtaken = |(run, newest)| run == caller.run && attempt < newest;
            if usize::from(channel) >= self.lanes.len() || self.newest.is_some_and(overtaken) {
                continue;
            }
            if self.newest.replace((caller.run, attempt)) != self.newest {
                self.lanes = Default::default();
            }
            self.lanes[usize::from(channel)] = Some(stream);
            match std::mem::take(&mut self.lanes) {
                [Some(log), Some(calls), Some(bulk)] => {
                    let (run, level, lanes) = (caller.run, caller.level, [log, calls, bulk]);
                    return Streams {
                        run,
                        level,
                        terms,
                        lanes,
                    };
                }
                partial => self.lanes = partial,
            }
        }
    }
}
