//! The share of its packets that one node has lost on the way to another.

use std::collections::VecDeque;
use std::time::Duration;

/// The share is taken over the latest ticks that have this many packets, or else over this time.
const WINDOW_PACKETS: u32 = 300;
const WINDOW: Duration = Duration::from_secs(5);
/// One full queue drops many packets at once. That is no lossy link.
const MIN_LOSSY_TICKS: usize = 3;

/// Running totals, which wrap around.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketCounts {
    pub sent: u32,
    pub lost: u32,
}

#[derive(Default)]
pub(super) struct Losses {
    totals: Option<PacketCounts>,
    /// By tick, the latest first.
    window: VecDeque<(Duration, PacketCounts)>,
}

impl Losses {
    pub fn add(&mut self, now: Duration, totals: PacketCounts) {
        if let Some(before) = self.totals.replace(totals) {
            let sent = totals.sent.wrapping_sub(before.sent);
            // The total falls when a retransmission proves needless. That offsets the next one.
            let rise = totals.lost.wrapping_sub(before.lost).cast_signed();
            let lost = u32::try_from(rise).unwrap_or(0).min(sent);
            self.totals = Some(PacketCounts {
                lost: before.lost.wrapping_add(lost),
                ..totals
            });
            self.window.push_front((now, PacketCounts { sent, lost }));
        }
        let (mut packets, mut ticks) = (0_u32, 0);
        self.window.retain(|&(at, counts)| {
            let is_needed = packets < WINDOW_PACKETS || ticks < 2 * MIN_LOSSY_TICKS;
            (packets, ticks) = (packets.saturating_add(counts.sent), ticks + 1);
            is_needed && now < at + WINDOW
        });
    }

    pub fn per_thousand(&self) -> u32 {
        let ticks = || self.window.iter().map(|(_, counts)| counts);
        if ticks().filter(|it| it.lost > 0).count() < MIN_LOSSY_TICKS {
            return 0;
        }
        let lost: u64 = ticks().map(|it| u64::from(it.lost)).sum();
        let sent: u64 = ticks().map(|it| u64::from(it.sent)).sum();
        (lost * 1_000 / sent) as u32
    }
}
