//! What a copy holds of the log: an unbroken part, and perhaps islands beyond a hole.

use crate::log::Log;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub log: Log,
    /// The log that the islands were part of.
    beyond: Log,
    /// A bit for each of its positions that is still there.
    islands: u32,
}

impl Disk {
    pub fn holding(log: Log) -> Self {
        Self {
            log,
            ..Self::default()
        }
    }

    pub fn with_hole(log: Log, hole: u8) -> Self {
        Self {
            log: log.until(hole),
            beyond: log,
            islands: (1 << log.end()) - (2 << hole),
        }
    }

    /// Each entry beyond the hole, as the log that ends with it.
    pub fn islands(self) -> impl Iterator<Item = Log> {
        (0..self.beyond.end())
            .filter(move |position| self.islands >> position & 1 == 1)
            .map(move |position| self.beyond.until(position + 1))
    }

    /// The entry that `epoch` wrote at `position`, as the log that ends with it.
    pub fn read(self, epoch: u8, position: u8) -> Option<Log> {
        let mut held = self.islands().chain([self.log.until(position + 1)]);
        held.find(|log| (log.epoch(), log.end()) == (epoch, position + 1))
    }

    /// Takes `log`, which is one entry longer. Islands that it passes or outdates are forgotten.
    pub fn extend(&mut self, log: Log) {
        self.log = log;
        let overwritten = self.islands().find(|island| island.end() == log.end());
        let broken = overwritten
            .map(Log::epoch)
            .filter(|&epoch| epoch != log.epoch());
        for island in self.islands() {
            let epoch = island.epoch();
            if island.end() <= log.end() || epoch < log.epoch() || Some(epoch) == broken {
                self.islands &= !(1 << (island.end() - 1));
            }
        }
        if self.islands == 0 {
            self.beyond = Log::default();
        }
    }

    /// What recovery finds: an island whose hole has been filled is part of the log again.
    pub fn scanned(mut self) -> Self {
        for island in self.islands() {
            if island.until(island.end() - 1) == self.log {
                self.extend(island);
            }
        }
        self
    }
}
