//! The part of `candor status` that says what each node's disk has been up to.

use std::collections::BTreeSet;

use bytesize::ByteSize;
use candor_admin_api::status::{ClusterStatus, CopySummary, NodeStatus};
use candor_host::{DiskReport, DiskState};
use candor_replica::Fullness;

use super::words::count;

pub fn notes(status: &ClusterStatus) -> Vec<String> {
    let of_disk = |node: &NodeStatus, one: Option<&DiskReport>| {
        let disk = one.map_or(node.disk, |it| it.space);
        let (node, read_path) = (node.id, node.read_path);
        let copies = status.databases.iter().flat_map(|it| &it.copies);
        let copies = copies.filter(|copy| one.is_none_or(|it| copy.disk == Some(it.disk)));
        let copies: Vec<_> = copies.filter(|copy| copy.node == node).collect();
        let alarm = disk.filter(|disk| disk.fullness != Fullness::Normal);
        let mut sentences = Vec::from_iter(alarm.map(|disk| format!("ALARM: {disk}.")));
        let unusual = one.filter(|it| it.state != DiskState::InUse || it.fault.is_some());
        sentences.extend(unusual.map(|it| super::disk_orders::describe(node, it)));
        sentences.extend(self::sentences(&copies));
        let warning = read_path.and_then(|path| path.warning());
        sentences.extend(warning.map(|warning| format!("Note that {warning}.")));
        let name = one.map_or("The disk".into(), |it| format!("Disk {}", it.disk));
        (!sentences.is_empty())
            .then(|| format!("{name} of node {node}:\n  {}", sentences.join("\n  ")))
    };
    let mut notes = Vec::new();
    for node in &status.nodes {
        if node.disks.is_empty() {
            notes.extend(of_disk(node, None));
        }
        let used = node
            .disks
            .iter()
            .filter(|it| it.state != DiskState::Retired);
        notes.extend(used.filter_map(|it| of_disk(node, Some(it))));
    }
    notes
}

fn sentences(copies: &[&CopySummary]) -> Vec<String> {
    let sum = |figure: fn(&CopySummary) -> u64| copies.iter().map(|it| figure(it)).sum::<u64>();
    let mut sentences = Vec::new();
    if copies.iter().any(|copy| copy.disk_lies) {
        sentences.push(
            "It KEEPS LYING, so its databases are served from other nodes where possible. \
             Have it checked or replaced."
                .to_owned(),
        );
    }
    let detected = sum(|it| it.counts.pages_detected);
    if detected > 0 {
        let (bad, repaired) = (
            count(detected, "bad page"),
            sum(|it| it.counts.pages_repaired),
        );
        let repaired = match sum(|it| it.counts.pages_given_up) {
            0 if repaired < detected => format!("{repaired} repaired so far"),
            0 => "all repaired".to_owned(),
            lost => format!(
                "{} repaired, {lost} GIVEN UP for want of a source",
                repaired - lost
            ),
        };
        sentences.push(format!("{bad} caught, {repaired}. See `candor incidents`."));
    }
    let unrepairable = sum(|it| it.pages_unrepairable);
    if unrepairable > 0 {
        sentences.push(format!(
            "NO VERIFIED SOURCE for {}. Nothing is discarded; bring back any node that is down.",
            count(unrepairable, "page")
        ));
    }
    let rejected = sum(|it| it.pages_rejected);
    if rejected > 0 {
        sentences.push(format!(
            "It DOES NOT TAKE {}, however often written. Their log is kept instead. Replace it.",
            count(rejected, "page")
        ));
    }
    let kept = sum(|it| it.kept_log_bytes);
    if kept > 0 {
        sentences.push(format!(
            "It keeps {} of older log, until three sound copies have those pages, and any archive has that log.",
            ByteSize(kept)
        ));
    }
    let alarms = copies.iter().filter_map(|it| it.kept_log_alarm.as_ref());
    let alarms: BTreeSet<_> = alarms.collect();
    sentences.extend(alarms.iter().map(|alarm| format!("ALARM: {alarm}.")));
    let holes = sum(|it| it.counts.log_holes_found);
    if holes > 0 {
        let (holes, filled) = (count(holes, "hole"), sum(|it| it.counts.log_holes_filled));
        sentences.push(format!("{holes} found in its logs, {filled} filled."));
    }
    let sweeping = sum(|it| it.sweeping.into());
    if sweeping > 0 {
        sentences.push(format!(
            "Its recent writes are being read back in {}, since faults come in clusters.",
            count(sweeping, "database")
        ));
    }
    sentences
}
