//! Which builds may run in a cluster, and when its format level may rise: `docs/design/formats.md`.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    /// As `candor --version` gives it.
    pub version: String,
    /// The highest format level that it reads and writes.
    pub level: u64,
}

static THIS_BUILD: OnceLock<Build> = OnceLock::new();

impl Build {
    /// The program's first step.
    pub fn declare(self) {
        (THIS_BUILD.set(self)).expect("a build is declared before anything asks for it");
    }

    pub fn this() -> &'static Self {
        THIS_BUILD.get_or_init(Self::default)
    }
}

/// Both are in one record, so no node can go back unseen while the level rises.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Levels {
    /// Zero until a node has recorded it.
    pub cluster: u64,
    /// The nodes whose builds read the next level.
    pub ready: BTreeSet<NodeId>,
    /// A lost page kept the step to level 6 from saving the spellings of all addresses.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lacks_spellings: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster is at format level {cluster}, and this build reads up to level {build}. No node \
     can go back after `candor upgrade finish`. Run the newer release"
)]
pub struct BuildTooOld {
    pub cluster: u64,
    pub build: u64,
}

impl Levels {
    /// Before a process may act as `node`. It can only hold an upgrade up, so a twin may do it too.
    pub fn enter(&mut self, node: NodeId, build: u64) -> Result<(), BuildTooOld> {
        let cluster = self.cluster;
        if build < cluster {
            return Err(BuildTooOld { cluster, build });
        }
        if build == cluster {
            self.ready.remove(&node);
        }
        Ok(())
    }

    /// What an admitted process keeps recorded. `known` is the highest level that it has heard of.
    pub fn report(&mut self, node: NodeId, build: u64, known: u64) -> Result<(), BuildTooOld> {
        self.rise_to(known);
        self.enter(node, build)?;
        if (1..build).contains(&self.cluster) {
            self.ready.insert(node);
        }
        Ok(())
    }

    /// Fails with the members that are not ready.
    pub fn finish(&mut self, level: u64, members: &[NodeId]) -> Result<(), Vec<NodeId>> {
        let behind = Vec::from_iter(
            members
                .iter()
                .copied()
                .filter(|it| !self.ready.contains(it)),
        );
        if level > self.cluster && !behind.is_empty() {
            return Err(behind);
        }
        self.rise_to(level);
        Ok(())
    }

    fn rise_to(&mut self, level: u64) {
        if level > self.cluster {
            (self.cluster, self.ready) = (level, BTreeSet::new());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [NodeId; 2] = [NodeId(1), NodeId(2)];

    fn rolled_forward() -> Levels {
        let mut levels = Levels::default();
        for node in NODES {
            levels.report(node, 3, 2).unwrap();
        }
        levels
    }

    #[test]
    fn of_going_back_and_finishing_only_the_first_succeeds() {
        let mut levels = rolled_forward();
        levels.enter(NODES[0], 2).unwrap();
        assert_eq!(levels.finish(3, &NODES), Err(vec![NODES[0]]));
        assert_eq!(levels.cluster, 2);

        let mut levels = rolled_forward();
        (0..2).for_each(|_| levels.finish(3, &NODES).unwrap());
        assert!(levels.enter(NODES[0], 2).is_err());
    }

    #[test]
    fn being_ready_for_one_level_says_nothing_of_the_next() {
        let mut levels = rolled_forward();
        levels.finish(3, &NODES).unwrap();
        assert_eq!(levels.finish(4, &NODES), Err(NODES.into()));
    }

    #[test]
    fn a_node_puts_back_the_level_that_a_restore_took() {
        let mut levels = rolled_forward();
        levels.report(NODES[0], 3, 3).unwrap();
        assert!(levels.report(NODES[1], 2, 2).is_err());
    }
}
