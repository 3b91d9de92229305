//! Lets reads go without a round trip.
//!
//! A trusted passive that echoes a probe answers no fence for `LEASE` afterwards, by its own clock.
//! The active counts from when the probe left, by its clock. So this is safe only while no passive's
//! clock gains a tenth on the active's, which rules out stopping the one or jumping the other.

use std::collections::VecDeque;
use std::time::Duration;

pub(crate) const LEASE: Duration = Duration::from_millis(250);
const RELIED_ON_FOR: Duration = Duration::from_millis(225);
const RENEW_AFTER: Duration = Duration::from_millis(100);
const MAX_PROBES: usize = 256;

#[derive(Default)]
pub(super) struct Lease {
    /// The unanswered probes, and when they left.
    probes: VecDeque<(u64, Duration)>,
    last_probe: Option<(u64, Duration)>,
    ends: Duration,
}

impl Lease {
    pub fn probe_left(&mut self, probe: u64, now: Duration) {
        if self.last_probe.is_none_or(|(last, _)| probe > last) {
            if self.probes.len() == MAX_PROBES {
                self.probes.pop_front();
            }
            self.probes.push_back((probe, now));
            self.last_probe = Some((probe, now));
        }
    }

    pub fn granted(&mut self, echoed: u64) {
        while let Some((_, left)) = self.probes.pop_front_if(|(probe, _)| *probe <= echoed) {
            self.ends = left + RELIED_ON_FOR;
        }
    }

    pub fn holds(&self, now: Duration) -> bool {
        now < self.ends
    }

    pub fn wants_renewal(&self, now: Duration) -> bool {
        self.last_probe
            .is_none_or(|(_, at)| now >= at + RENEW_AFTER)
    }
}
