//! The story of each page that the disk lied about, from its finding to its repair.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_store::{Damage, Lsn, PageFault, PageId};
use serde::{Deserialize, Serialize};

use crate::{Action, NodeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RepairSource {
    /// The cache or the backlog had it, it was overwritten, or the disk came right by itself.
    #[error("this node")]
    Local,
    #[error("node {0}")]
    Patch(NodeId),
    #[error("node {0}, held back")]
    NewerPatch(NodeId),
    #[error("node {0}, rolled forward")]
    OlderPatch(NodeId),
    #[error("the log")]
    Log,
    #[error("a copy that was set aside")]
    SetAside,
    #[error("the archive")]
    Archive,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SourceFailure {
    #[error("its own page failed the check")]
    Damaged,
    #[error("its patch failed the check: {0}")]
    Refused(Damage),
}

/// Given when the page is repaired, and once before that if no source has it.
#[derive(Clone, Debug)]
pub struct Incident {
    pub fault: PageFault,
    pub source: Option<RepairSource>,
    /// No source had it, and it was overwritten. The page is sound again, but its contents are lost.
    pub is_given_up: bool,
    pub refused: BTreeMap<NodeId, SourceFailure>,
    pub took: Duration,
}

/// Since the copy was opened.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RepairCounts {
    pub pages_detected: u64,
    pub pages_repaired: u64,
    /// Those among `pages_repaired` that were only overwritten, after no source had them.
    #[serde(default)]
    pub pages_given_up: u64,
    pub from_patches: u64,
    pub from_newer_patches: u64,
    /// Rolled forward along the log, from a peer's image or this disk's.
    pub from_log: u64,
    pub from_archive: u64,
    /// Once for each page and source.
    pub sources_refused: u64,
    pub log_holes_found: u64,
    pub log_holes_filled: u64,
    pub scrub_passes: u64,
    /// Late reads for which a peer was asked too, and the pages that a peer supplied first.
    #[serde(default)]
    pub hedged_reads: u64,
    #[serde(default)]
    pub hedged_pages: u64,
}

struct Case {
    incident: Incident,
    opened: Duration,
    had_no_source: bool,
}

#[derive(Default)]
pub(crate) struct Cases {
    /// Other pending pages are merely out of date, after seeding.
    open: BTreeMap<PageId, Case>,
    pub counts: RepairCounts,
}

impl Cases {
    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn pages_from(&self, first: PageId) -> impl Iterator<Item = PageId> {
        self.open.range(first..).map(|(&page, _)| page)
    }

    pub fn open(&mut self, fault: PageFault, now: Duration) {
        self.counts.pages_detected += 1;
        let incident = Incident {
            fault,
            source: None,
            is_given_up: false,
            refused: BTreeMap::new(),
            took: Duration::ZERO,
        };
        let case = Case {
            incident,
            opened: now,
            had_no_source: false,
        };
        self.open.insert(case.incident.fault.page, case);
    }

    pub fn credit(&mut self, page: PageId, source: RepairSource) {
        if let Some(case) = self.open.get_mut(&page) {
            case.incident.source = Some(source);
        }
    }

    pub fn refuse(&mut self, page: PageId, node: NodeId, failure: SourceFailure) {
        if let Some(case) = self.open.get_mut(&page) {
            self.counts.sources_refused +=
                u64::from(case.incident.refused.insert(node, failure).is_none());
        }
    }

    pub fn have_all_failed(&self, page: PageId, peers: &[NodeId]) -> bool {
        let refused = self.open.get(&page).map(|case| &case.incident.refused);
        refused.is_some_and(|it| peers.iter().all(|peer| it.contains_key(peer)))
    }

    /// For a page that is sound again. Without a source, a later version can only be an overwrite.
    /// That loses nothing if a peer was merely out of reach.
    pub fn note_version(&mut self, page: PageId, version: Lsn, peers: &[NodeId]) {
        if let Some(Case {
            incident,
            had_no_source: true,
            ..
        }) = self.open.get_mut(&page)
        {
            incident.is_given_up = incident.source.is_none()
                && version != incident.fault.expected
                && peers.iter().all(|peer| incident.refused.contains_key(peer));
        }
    }

    pub fn unsolved(&mut self, page: PageId, now: Duration) -> Option<Action> {
        let case = self.open.get_mut(&page)?;
        case.had_no_source = true;
        Some(Action::Incident(Box::new(Incident {
            source: None,
            took: now.saturating_sub(case.opened),
            ..case.incident.clone()
        })))
    }

    pub fn close(&mut self, page: PageId, now: Duration) -> Option<Action> {
        let Case {
            mut incident,
            opened,
            ..
        } = self.open.remove(&page)?;
        incident.took = now.saturating_sub(opened);
        self.counts.pages_repaired += 1;
        self.counts.pages_given_up += u64::from(incident.is_given_up);
        match incident.source.get_or_insert(RepairSource::Local) {
            RepairSource::Local => {}
            RepairSource::Patch(_) | RepairSource::SetAside => self.counts.from_patches += 1,
            RepairSource::NewerPatch(_) => self.counts.from_newer_patches += 1,
            RepairSource::OlderPatch(_) | RepairSource::Log => self.counts.from_log += 1,
            RepairSource::Archive => self.counts.from_archive += 1,
        }
        Some(Action::Incident(Box::new(incident)))
    }

    /// Pages can also stop being pending without a word, as when a seed replaces the map.
    pub fn close_all(&mut self, now: Duration) -> Vec<Action> {
        let pages: Vec<_> = self.open.keys().copied().collect();
        pages
            .into_iter()
            .filter_map(|page| self.close(page, now))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use candor_disk::{DatabaseId, FileId, FileKind};
    use candor_store::{Epoch, Position};

    use super::*;

    #[test]
    fn an_overwritten_page_was_given_up_only_if_every_peer_had_failed_it() {
        let (page, peers, now) = (PageId(9), [NodeId(2), NodeId(3)], Duration::ZERO);
        let version = |position| Lsn {
            epoch: Epoch(1),
            position: Position(position),
        };
        for (asked, given_up) in [(0, 0), (1, 0), (2, 1)] {
            let fault = PageFault {
                file: FileId {
                    database: DatabaseId(0),
                    kind: FileKind::Pages,
                },
                page,
                expected: version(2),
                damage: Damage::Stale { found: version(1) },
            };
            let mut cases = Cases::default();
            cases.open(fault, now);
            cases.unsolved(page, now);
            for &peer in &peers[..asked] {
                cases.refuse(page, peer, SourceFailure::Damaged);
            }
            cases.note_version(page, version(3), &peers);
            cases.close(page, now);
            assert_eq!(cases.counts.pages_given_up, given_up, "{asked} asked");
        }
    }
}
