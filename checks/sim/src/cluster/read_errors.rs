//! Read errors that pass. They lose nothing, so they need no turn among the liars: any disk may have
//! them at any time, also the only one that holds the newest mail.

use std::time::Duration;

use candor_disk::{Fault, FileKind, Rule};
use candor_replica::NodeId;
use rand::RngExt;

use super::Path;
use super::faults::{Harm, Relief};
use super::swarm::millis;
use super::world::{Cluster, Event};
use crate::chance::spread;

/// By the node's own clock. Errors that go on for twice as long count as a lie of the disk.
const LONGEST_BURST: Duration = Duration::from_secs(10);

/// Reads of some files fail, until a number of them have or the time is up.
#[derive(Clone, Copy)]
pub(super) struct Burst {
    /// `None` for every file.
    kind: Option<FileKind>,
    failures_left: u32,
    /// It begins once the copy is open, and so spares recovery.
    waits_for_opening: bool,
    first_failure: Option<Duration>,
}

impl Cluster {
    /// Has a stormy run's read errors often strike the only copy that holds the newest mail.
    pub fn favour_read_errors(&mut self) {
        self.swarm.harms = vec![Harm::Ambush, Harm::ReadErrors];
    }

    /// The burst begins with the next read, which for a node that is down is at its restart.
    pub(super) fn start_read_errors(&mut self, node: NodeId) {
        let kind = match self.random.random_range(0..4) {
            0 => None,
            1 => Some(FileKind::ALL[self.random.random_range(0..FileKind::ALL.len())]),
            _ => Some(FileKind::Log),
        };
        let burst = Burst {
            kind,
            failures_left: spread(&mut self.random, 1, 4_000),
            waits_for_opening: self.random.random(),
            first_failure: None,
        };
        self.story(format_args!("reads of {kind:?} will fail on {node}"));
        self.nodes[node].device.burst = Some(burst);
    }

    pub(super) fn restart_with_read_errors(&mut self, node: NodeId) {
        self.kill(node);
        self.start_read_errors(node);
        self.relieve_later(Relief::Start(node));
    }

    /// What the errors made a copy do to its disk shows only at its next start, and only if its peers
    /// have not taken the records from its memory by then.
    fn restart_all_after(&mut self, struck: NodeId) {
        for &node in self.machines() {
            let longest_ms = if node == struck { 200 } else { 1 };
            let delay = millis(&mut self.random, 1, longest_ms) / 2;
            self.after(delay, Event::Relief(Relief::Restart(node)));
        }
    }

    /// Makes the read that is about to run fail, if a burst covers it.
    pub(super) fn strike_read(&mut self, node: NodeId, kind: FileKind) {
        let now = self.nodes[node].clock.read(self.now).monotonic;
        let is_open = self.nodes[node].replica().is_some();
        let (file, is_storm) = (self.file(kind), !self.swarm.harms.is_empty());
        let device = &mut self.nodes[node].device;
        device.burst.take_if(|burst| {
            let is_over =
                (burst.first_failure).is_some_and(|at| now.saturating_sub(at) > LONGEST_BURST);
            is_over || burst.failures_left == 0 || !is_storm
        });
        let covers = |burst: &&mut Burst| {
            burst.kind.is_none_or(|it| it == kind) && (is_open || !burst.waits_for_opening)
        };
        let Some(burst) = device.burst.as_mut().filter(covers) else {
            return;
        };
        burst.failures_left -= 1;
        let is_first = burst.first_failure.is_none();
        burst.first_failure.get_or_insert(now);
        let rule = Rule::new(Fault::ReadError, file);
        device
            .disk
            .script(rule.times(candor_disk::READ_ATTEMPTS.into()));
        let path = match is_open {
            true => Path::ReadErrorsWhileOpen,
            false => Path::ReadErrorsAtStart,
        };
        self.totals.add(path, is_first.into());
        if is_first && is_open && self.random.random_bool(0.3) {
            self.restart_all_after(node);
        }
    }
}
