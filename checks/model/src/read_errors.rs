//! Read errors that outlast a start: for a while the copy cannot produce part of its log.
//!
//! Its disk still holds everything, so nothing is excused. Any later restart may read it all again.

use crate::Scenario;
use crate::copy::Replica;
use crate::disk::Disk;
use crate::record::Node;
use crate::world::World;

impl World {
    /// What recovery may make of the log: it ends early, or has a hole.
    pub fn misread_disks(&self, me: Node) -> impl Iterator<Item = Disk> + use<> {
        let log = self[me].real_disk().log;
        let shorter = (0..=log.end()).map(move |end| Disk::holding(log.until(end)));
        shorter.chain((0..log.end().saturating_sub(1)).map(move |at| Disk::with_hole(log, at)))
    }

    pub fn misread(&mut self, scenario: &Scenario, me: Node, found: Disk) {
        let real = self[me].real_disk();
        self.restart(scenario, me, found);
        self[me].unread = Some(real);
    }

    pub fn end_read_errors(&mut self, scenario: &Scenario) {
        for me in (0..self.copies.len() as u8).map(Node) {
            if let Some(real) = self[me].unread {
                self.restart(scenario, me, real);
            }
        }
    }
}

impl Replica {
    /// What could not be read stays until other entries take its place.
    pub fn real_disk(&self) -> Disk {
        let is_intact = |real: &Disk| real.log.starts_with(self.log());
        self.unread.filter(is_intact).unwrap_or(self.disk)
    }
}
