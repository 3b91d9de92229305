//! A cluster that was restored from an archive, before its first activation.

use crate::copy::Standing;
use crate::disk::Disk;
use crate::log::{Content, Entry, Log};
use crate::record::{Node, Nodes, Record};
use crate::world::World;
use crate::{Mutation, Scenario};

impl World {
    /// Every disk has the same mail and the record that opens its timeline. The coordinator is new.
    pub fn restored(scenario: &Scenario) -> Self {
        let entries = [
            (1, Content::Opening),
            (1, Content::Mail(9)),
            (2, Content::Opening),
        ];
        let log = (entries.into_iter()).fold(Log::default(), |log, (epoch, content)| {
            let commit = log.end();
            log.with(Entry {
                epoch,
                commit,
                content,
            })
        });
        let mut world = Self::healthy(scenario);
        world.record = Record {
            version: 1,
            epoch: 0,
            published: 0,
            ..world.record
        };
        world.owed = log;
        for me in Nodes::ORIGINAL.iter() {
            world.restart(scenario, me, Disk::holding(log));
        }
        world
    }
}

impl Scenario {
    /// `Candidate::has_heard_three_empty`: the restored folders are not in their place.
    pub(crate) fn misses_restored_folders(
        &self,
        claim: Record,
        heard: &[(Node, Standing)],
    ) -> bool {
        self.is_from_archive
            && claim.published == 0
            && heard.len() == 3
            && heard.iter().all(|(_, its)| its.disk.log.end() == 0)
            && !self.has(Mutation::BeginRestoredAnew)
    }
}
