//! How clients give way when the node's own work waits for the processor.
//!
//! | work waits, and the node | it is | so |
//! |---|---|---|
//! | uses its cores | busy | new IMAP clients stay in the kernel's backlog, and come in at a [`Pace`] |
//! | is overloaded | *short of time* | those beyond that pace are turned away, handshakes that wait for a thread are given up, and refusals are spread out |
//! | is far behind on less than a core, is crowded, and is suspected by its partners | *starved* | it refuses nearly everything, and ends its sessions |
//!
//! Starvation needs the partners' word, since a client gains nothing by leaving if all nodes are as slow.

use std::time::Duration;

use super::Pace;
use crate::Client;

/// Work that waits this long on average is behind other work.
const SHORT_LATENESS: Duration = Duration::from_millis(4);
/// A tick looks starved if it is so late, with so little of a core: a thread that is behind through its own work
/// uses a whole one. A machine that is merely busy has few such.
const STARVED_LATENESS: Duration = Duration::from_millis(75);
const STARVED_CORES: f64 = 0.75;
/// Such ticks must add up to this, less twice the time of the others. Each counts for a third at
/// most, so one pause is no starvation, however long.
const STARVED_TIME: Duration = Duration::from_millis(750);
/// A starved node reads its sockets so slowly that a crowd shows only now and then.
const CROWD_MEMORY: Duration = Duration::from_secs(2);
const MAX_COUNTED_LATENESS: Duration = Duration::from_millis(20);
/// The means are of about this many ticks.
const MEAN_TICKS: u32 = 8;
/// A node that uses more of a core is late through its own work.
const BUSY_CORES: f64 = 0.5;
/// Without its clients a starved node looks well. So it tries them again only after this long.
const STARVATION_MEMORY: Duration = Duration::from_secs(10);
/// A starved node's floor.
const STARVED_OPERATION_GAP: Duration = Duration::from_millis(100);
/// Even turning connections away would take all of its time.
const STARVED_REFUSAL_GAP: Duration = Duration::from_millis(5);
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(1);
const REFUSAL_DELAY_STEP: Duration = Duration::from_millis(20);
const PACED_LATENESS: Duration = Duration::from_millis(3);

/// What the driver has measured for a tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vitals {
    /// How long work that is ready waits for a thread.
    pub lateness: Duration,
    /// All that the process has used.
    pub processor_time: Duration,
    pub is_suspect: bool,
}

#[derive(Default)]
pub struct Processor {
    lateness: Duration,
    /// The last tick, and the processor time used by then.
    last: Option<(Duration, Duration)>,
    /// Means for a tick, in seconds.
    passed: f64,
    used: f64,
    starved_time: Duration,
    crowded_until: Duration,
    is_short: bool,
    starved_until: Option<Duration>,
    next_operation: Duration,
    /// Refusals less answers, of late.
    surplus: f64,
    has_taken_mail_server: bool,
    refusal_delay: Duration,
    pace: Pace,
}

impl Processor {
    pub fn is_short_of_time(&self) -> bool {
        self.is_short || self.is_starved()
    }

    pub fn is_starved(&self) -> bool {
        self.starved_until.is_some()
    }

    /// How long to wait before telling a client of a refusal. Each waits for that before it asks again.
    /// While the node has the time, only a client that `insists`, having just been refused, is held up.
    pub fn refusal_delay(&self, insists: bool) -> Duration {
        match self.is_starved() {
            true => MAX_REFUSAL_DELAY,
            false if self.is_short || insists => self.refusal_delay,
            false => Duration::ZERO,
        }
    }

    /// Whether a client that has just connected may stay.
    ///
    /// A node that is short of time takes as many people as a busy one, but leaves none in the backlog.
    /// With fewer than its everyday logins, their queue would keep it overloaded for ever.
    /// It takes one mail server in each tick, however many people there are.
    pub fn takes_connection(&mut self, now: Duration, client: Client) -> bool {
        match client {
            _ if self.is_starved() => false,
            _ if !self.is_short => true,
            Client::Person => self.pace.has_place(now),
            Client::MailServer => !std::mem::replace(&mut self.has_taken_mail_server, true),
        }
    }

    /// For a client that has been turned away: how long the next stays in the backlog.
    pub fn pause_after_refusal(&self) -> Duration {
        STARVED_REFUSAL_GAP * u32::from(self.is_starved())
    }

    pub fn pace(&mut self) -> &mut Pace {
        &mut self.pace
    }

    pub(super) fn needs_ticks(&self) -> bool {
        self.pace.is_pacing() || self.is_short_of_time() || !self.starved_time.is_zero()
    }

    pub(super) fn takes_operation(&mut self, now: Duration) -> bool {
        let takes = !self.is_starved() || now >= self.next_operation;
        if takes {
            self.next_operation = now + STARVED_OPERATION_GAP;
        }
        takes
    }

    pub(super) fn count(&mut self, is_refusal: bool) {
        self.surplus += if is_refusal { 1.0 } else { -1.0 };
    }

    pub(super) fn tick(
        &mut self,
        now: Duration,
        vitals: Vitals,
        is_crowded: bool,
        is_overloaded: bool,
    ) {
        self.measure(now, vitals);
        let is_busy = self.used >= BUSY_CORES * self.passed;
        if is_crowded {
            self.crowded_until = now + CROWD_MEMORY;
        }
        if now < self.crowded_until && self.starved_time >= STARVED_TIME {
            self.starved_until = Some(now + STARVATION_MEMORY);
        }
        (self.starved_until).take_if(|until| now >= *until || !vitals.is_suspect);
        self.is_short = is_overloaded && self.lateness >= SHORT_LATENESS;
        self.has_taken_mail_server = false;
        self.refusal_delay = match is_overloaded && self.surplus > 0.0 {
            true => (self.refusal_delay + REFUSAL_DELAY_STEP).min(MAX_REFUSAL_DELAY),
            false if is_overloaded => self.refusal_delay.saturating_sub(REFUSAL_DELAY_STEP / 4),
            false => Duration::ZERO,
        };
        (self.pace).tick(now, is_busy && vitals.lateness >= PACED_LATENESS);
    }

    fn measure(&mut self, now: Duration, vitals: Vitals) {
        let last = self.last.replace((now, vitals.processor_time));
        // Ticks stop on a calm node, and what was measured before that is of no use.
        let is_recent = |then| now < then + vitals.lateness + Duration::from_secs(1);
        let Some((then, used)) = last.filter(|it| is_recent(it.0)) else {
            (self.lateness, self.passed, self.used, self.surplus) = Default::default();
            self.starved_time = Duration::ZERO;
            return;
        };
        let passed = (now - then).as_secs_f64();
        let used = vitals.processor_time.saturating_sub(used).as_secs_f64();
        let looks_starved = vitals.lateness >= STARVED_LATENESS && used < STARVED_CORES * passed;
        self.starved_time = match looks_starved {
            true => (self.starved_time + (now - then).min(STARVED_TIME / 3)).min(STARVED_TIME),
            false => self.starved_time.saturating_sub(2 * (now - then)),
        };
        let lateness = vitals.lateness.min(MAX_COUNTED_LATENESS);
        self.lateness = (self.lateness * (MEAN_TICKS - 1) + lateness) / MEAN_TICKS;
        let kept = 1.0 - 1.0 / f64::from(MEAN_TICKS);
        self.passed = kept * self.passed + passed;
        self.used = kept * self.used + used;
        self.surplus *= kept;
    }
}
