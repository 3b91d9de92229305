//! What the copies say that they have repaired, beside what the disks' ledgers say was harmed.

use std::collections::BTreeSet;

use candor_disk::{BLOCK_BYTES, Buffer, Disk, FaultyDisk, FileId, FileKind, MemoryDisk};
use candor_replica::SourceFailure;
use candor_replica::{Chore, ChoreId, Input};
use candor_replica::{Incident, NodeId, RepairCounts, RepairSettings, RepairSource, Replica};
use candor_store::{Damage, PAGE_BYTES, PageId, claimed_version};

use super::Path;
use super::process::Verification;
use super::world::{Cluster, NODES, others};
use crate::store::format::is_torn;

impl Cluster {
    /// Like the admin API, it waits only for applied log. Any other may yet be cut.
    pub(super) fn start_chore(&mut self, node: NodeId, verify: bool) {
        let applied = |node| Some(self.status(node)?.applied);
        let at_active = self.active().and_then(applied).unwrap_or_default();
        if let Some(through) = applied(node).map(|own| own.max(at_active)) {
            let process = self.process(node);
            process.verification = Verification::Running;
            let chore = Chore { through, verify };
            self.input(node, Input::Chore(ChoreId(0), chore));
        }
    }

    pub fn disk(&self, node: NodeId) -> &FaultyDisk<MemoryDisk> {
        &self.nodes[node].device.disk
    }

    pub fn file(&self, kind: FileKind) -> FileId {
        self.swarm.config.file(kind)
    }

    /// # Panics
    /// Unless the node's copy is open.
    pub fn replica(&self, node: NodeId) -> &Replica {
        self.nodes[node].replica().expect("it is open")
    }

    /// The pages that are wrong on the disk now, by its ledger.
    pub fn harmed_pages(&self, node: NodeId) -> BTreeSet<PageId> {
        let blocks = self.disk(node).ledger().damaged(self.file(FileKind::Pages));
        let page = |offset| PageId((offset / PAGE_BYTES as u64) as u32);
        blocks.iter().map(|block| page(block.offset)).collect()
    }

    /// Oldest first, over all of the node's runs.
    pub fn incidents(&self, node: NodeId) -> impl Iterator<Item = &Incident> {
        let own = self.incidents.iter().filter(move |(at, _)| *at == node);
        own.map(|(_, incident)| incident)
    }

    /// For every node, and for their later runs too.
    pub fn set_repair(&mut self, settings: RepairSettings) {
        self.swarm.repair = settings;
        for process in self.nodes.0.iter().flat_map(|node| &node.process) {
            process.pacer.set(settings);
        }
    }

    /// Holds for the copies that are opened from now on.
    pub fn set_read_back(&mut self, is_on: bool) {
        self.swarm.config.reads_back = is_on;
    }

    /// Waits until the copies have written out their whole logs.
    pub fn save(&mut self, nodes: &[NodeId]) {
        nodes.iter().for_each(|&node| self.start_chore(node, false));
        self.expect("a chore is stuck", Self::has_no_chores);
    }

    /// Waits until the copy has read everything back, and repaired what it can.
    pub fn verify(&mut self, node: NodeId) {
        self.start_verification(node);
        self.expect("a chore is stuck", Self::has_no_chores);
    }

    pub(super) fn incident(&mut self, node: NodeId, incident: Incident) {
        self.story(format_args!("{node}: {incident:?}"));
        let allowed = self.swarm.repair;
        let is_stale = |why: &_| matches!(why, SourceFailure::Refused(Damage::Stale { .. }));
        let (path, is_allowed) = match incident.source {
            None => (Path::NoSourceForNow, true),
            Some(RepairSource::Local) => (Path::RepairedLocally, true),
            Some(RepairSource::Patch(_)) => (Path::RepairedByPatch, allowed.exact_patches),
            Some(RepairSource::NewerPatch(_)) => {
                (Path::RepairedByNewerPatch, allowed.newer_patches)
            }
            Some(RepairSource::OlderPatch(_)) => (Path::RepairedByOlderPatch, allowed.log_rebuilds),
            // The peer's page failed the check as it was, and the log then started from it.
            Some(RepairSource::Log) if incident.refused.values().any(is_stale) => {
                (Path::RepairedByOlderPatch, allowed.log_rebuilds)
            }
            Some(RepairSource::Log) => (Path::RepairedFromLog, allowed.log_rebuilds),
            Some(RepairSource::SetAside) => (Path::RepairedByPatch, self.swarm.has_operator),
            Some(RepairSource::Archive) => (Path::RepairedByPatch, self.archive.is_some()),
        };
        assert!(is_allowed, "forbidden source: node {node}: {incident:?}");
        self.totals.hit(path);
        self.incidents.push((node, incident));
    }

    pub(super) fn count_repairs(&mut self, counts: RepairCounts) {
        for (path, times) in [
            (Path::SourceRefused, counts.sources_refused),
            (Path::LogHoleFilled, counts.log_holes_filled),
            (Path::ScrubPass, counts.scrub_passes),
        ] {
            self.totals.add(path, times as usize);
        }
    }

    /// No peer has the record of a hole in the log: it has recycled it, or has a hole there too.
    pub(super) fn is_past_filling(&self, node: NodeId, finding: &str) -> bool {
        let offset_of = |finding: &str| {
            let (offset, _) = finding.split_once("at byte ")?.1.split_once(':')?;
            offset.parse::<u64>().ok()
        };
        let (ring, end) = (
            self.swarm.config.log_bytes,
            self.replica(node).store().end().position.0,
        );
        let offset = offset_of(finding).expect("a finding names its place");
        let hole = end - (end - offset) % ring;
        let record = offset..offset + self.swarm.config.max_record_bytes();
        others(node).into_iter().all(|peer| {
            let harmed = self.disk(peer).ledger().damaged(self.file(FileKind::Log));
            let is_near = |at| record.contains(&at) || record.contains(&(at + ring));
            self.replica(peer).store().log_start().0 > hole
                || harmed
                    .iter()
                    .any(|block| is_near(block.offset + BLOCK_BYTES as u64 - 1))
        })
    }

    pub(super) fn page_on_disk(&self, node: NodeId, page: PageId) -> Buffer {
        let mut image = [Buffer::zeroed(PAGE_BYTES)];
        let file = self.file(FileKind::Pages);
        let read = self
            .disk(node)
            .inner()
            .read(file, page.offset(), &mut image);
        read.expect("memory does not fail");
        let [image] = image;
        image
    }

    /// Each disk has spoiled the page, or was never given that version. Every copy says so.
    pub(super) fn assert_lost_everywhere(&self, page: PageId) {
        for node in NODES {
            let replica = self.replica(node);
            let wanted = replica.store().version(page);
            // A power cut tears a write without lying, and may leave the new header.
            let image = self.page_on_disk(node, page);
            let held = claimed_version(&image).filter(|_| !is_torn(&image));
            let is_harmed = self.harmed_pages(node).contains(&page);
            self.story(format_args!(
                "{node}: lost page {page} at {wanted}: has {held:?}, harmed {is_harmed}, log from {}",
                replica.store().log_start()
            ));
            assert!(
                is_harmed || held != Some(wanted),
                "lost pages: node {node} has a good page {page}"
            );
            assert!(
                replica.unrepairable().0.contains(&page),
                "false comfort: node {node} does not call page {page} unrepairable"
            );
        }
    }
}
