//! Starts a node's parts and their background tasks, and hands the parts out.

mod assembly;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use candor_cluster::{Coordinator, Layout, PeerTls, Roster, Secret, StorageSecret};
use candor_replica::{NodeId, RepairSettings};
use tokio::net::TcpListener;

use crate::restoring::RestoreSource;
use crate::volume::AttachDisk;
use crate::{
    Accounts, Archiving, Calls, Copies, Disks, IdentifyFolder, NodeNumbers, NodeState, OrderNotes,
    Peers, SetAsideCopies, StandIns, Steering,
};
use crate::{
    background, clock, commit_notes, health, level, level_five, members, moving, node_numbers,
};
use crate::{push, safeguards, slots, stand_in, stepping_down, volume, vouching};
use assembly::Parts;

pub struct HostSettings {
    pub me: NodeId,
    pub layout: Layout,
    pub peers: BTreeMap<NodeId, String>,
    pub secret: Secret,
    pub keyring: candor_cluster::Keyring,
    pub storage_secret: StorageSecret,
    pub tls: Option<PeerTls>,
    pub cache_bytes: usize,
    /// Run by the disk's threads between requests, to give back memory that only they can.
    pub tidy_up: fn(),
    /// Where clients' work runs. Links and copies run in the pool that starts the host.
    pub sessions: candor_threads::Pool,
    pub repair: RepairSettings,
    pub return_space: bool,
    /// Holds the node's own files, and its disks.
    pub data_folder: PathBuf,
    /// Asked at each opening of a copy, since a disk can be mounted or unmounted under a node.
    pub identify_folder: IdentifyFolder,
    /// For how long a disk may be at fault before its copies go to the others.
    pub retire_disk_after: Duration,
    /// Until it admits this process, the copies do not ask the coordinator, and so do nothing.
    pub roster: Roster,
    /// The format level that the data folder has recorded.
    pub level: u64,
    pub restore: Option<RestoreSource>,
}

/// A running node, less its listeners. It lives as long as the process.
#[derive(Clone)]
pub struct Host(Arc<Parts>);

impl Host {
    /// Returns at once. The copies open in the background.
    pub fn start(
        settings: HostSettings,
        attach: AttachDisk,
        peer_listener: TcpListener,
        coordinator: Coordinator,
    ) -> io::Result<Self> {
        let (first_level, repair, retire_disk_after) =
            (settings.level, settings.repair, settings.retire_disk_after);
        let parts = Parts::assemble(settings, attach, coordinator)?;
        let Parts {
            node,
            peers,
            copies,
            disks,
            votes,
            lifecycle,
            ..
        } = &parts;
        node.level.learn(first_level);
        disks.set_repair_settings(repair);
        disks
            .volumes
            .all()
            .iter()
            .for_each(|it| disks.watch_volume(it));
        let databases = lifecycle.attend_databases_from(0);
        tokio::spawn(slots::attend_added_databases(lifecycle.clone(), databases));
        peers.links.start(peer_listener, peers.dispatcher().clone());
        let folder = || node.data_folder.clone();
        tokio::spawn(vouching::keep_saving(votes.clone(), folder()));
        tokio::spawn(level_five::keep_answering(
            parts.level_five.clone(),
            folder(),
        ));
        tokio::spawn(level::keep(peers.clone()));
        tokio::spawn(safeguards::keep(parts.order_notes.clone()));
        tokio::spawn(vouching::enrol(votes.clone()));
        tokio::spawn(moving::find_moved_copies(lifecycle.clone()));
        tokio::spawn(node.coordinator.clone().keep_up());
        tokio::spawn(background::recheck_coordinator(copies.clone()));
        tokio::spawn(background::look_for_restores(node.clone()));
        tokio::spawn(background::watch_assignments(lifecycle.clone()));
        tokio::spawn(background::patrol(copies.clone()));
        tokio::spawn(health::watch(copies.clone()));
        tokio::spawn(stepping_down::yield_while_cut_off(parts.steering.clone()));
        tokio::spawn(clock::read_other_clocks(peers.clone()));
        tokio::spawn(volume::keep_relocating(disks.clone(), retire_disk_after));
        tokio::spawn(background::note_commits(parts.commit_notes.clone()));
        tokio::spawn(commit_notes::keep_writing(parts.commit_notes.clone()));
        tokio::spawn(stand_in::keep_up(parts.stand_ins.clone()));
        tokio::spawn(stand_in::watch_data_folder(parts.stand_ins.clone()));
        tokio::spawn(members::ask_about_removals(peers.clone()));
        tokio::spawn(node_numbers::keep_census(parts.node_numbers.clone()));
        tokio::spawn(push::settle_debts(copies.clone()));
        Ok(Self(Arc::new(parts)))
    }

    pub fn me(&self) -> NodeId {
        self.0.node.me()
    }

    pub fn layout(&self) -> &Layout {
        self.0.node.layout()
    }

    pub fn node(&self) -> &Arc<NodeState> {
        &self.0.node
    }

    pub fn peers(&self) -> &Arc<Peers> {
        &self.0.peers
    }

    pub fn node_numbers(&self) -> &Arc<NodeNumbers> {
        &self.0.node_numbers
    }

    pub fn copies(&self) -> &Arc<Copies> {
        &self.0.copies
    }

    pub fn steering(&self) -> &Arc<Steering> {
        &self.0.steering
    }

    pub fn stand_ins(&self) -> &Arc<StandIns> {
        &self.0.stand_ins
    }

    pub fn archiving(&self) -> &Arc<Archiving> {
        &self.0.archiving
    }

    pub fn set_aside(&self) -> &Arc<SetAsideCopies> {
        &self.0.set_aside
    }

    pub fn disks(&self) -> &Arc<Disks> {
        &self.0.disks
    }

    pub fn calls(&self) -> &Arc<Calls> {
        &self.0.calls
    }

    pub fn order_notes(&self) -> &Arc<OrderNotes> {
        &self.0.order_notes
    }

    pub fn cold(&self) -> &crate::Cold {
        &self.0.cold
    }

    pub fn accounts(&self) -> &Arc<Accounts> {
        &self.0.accounts
    }
}
