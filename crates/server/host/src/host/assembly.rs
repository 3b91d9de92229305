//! Makes a node's parts, the lowest first. Each holds only parts that are made before it.
//!
//! Two traits lead upwards: `Dispatch` for frames and questions, and `CopyServices` for what a copy asks for.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_cluster::{Coordinator, LinkSettings, Links};
use candor_threads::Pool;
use parking_lot::RwLock;
use tokio::runtime::Handle;

use super::HostSettings;
use crate::accounts::Accounts;
use crate::admission::SharedAdmission;
use crate::archive::Archiving;
use crate::cold::Cold;
use crate::commit_notes::CommitNotes;
use crate::confirmed::Confirmations;
use crate::copies::Copies;
use crate::dispatch::Dispatcher;
use crate::incidents::Recorder;
use crate::level_five::LevelFive;
use crate::lifecycle::Lifecycle;
use crate::node_numbers::NodeNumbers;
use crate::node_report::Reports;
use crate::node_state::NodeState;
use crate::peers::{OpenQuestions, Peers};
use crate::placements::Placements;
use crate::removals_since_boot::RemovalsSinceBoot;
use crate::restoring::{Restores, Restoring};
use crate::router::Calls;
use crate::safeguards::{Notes, OrderNotes};
use crate::services::Services;
use crate::set_aside::SetAsideCopies;
use crate::stand_in::StandIns;
use crate::steering::Steering;
use crate::volume::{AttachDisk, DiskRefusal, Disks, Volumes};
use crate::vouching::{Memory, Votes};

pub(super) struct Parts {
    pub node: Arc<NodeState>,
    pub peers: Arc<Peers>,
    pub node_numbers: Arc<NodeNumbers>,
    pub copies: Arc<Copies>,
    pub steering: Arc<Steering>,
    pub commit_notes: Arc<CommitNotes>,
    pub level_five: Arc<LevelFive>,
    pub stand_ins: Arc<StandIns>,
    pub archiving: Arc<Archiving>,
    pub votes: Arc<Votes>,
    pub set_aside: Arc<SetAsideCopies>,
    pub disks: Arc<Disks>,
    pub calls: Arc<Calls>,
    pub order_notes: Arc<OrderNotes>,
    pub cold: Cold,
    pub accounts: Arc<Accounts>,
    pub lifecycle: Arc<Lifecycle>,
}

impl Parts {
    pub fn assemble(
        settings: HostSettings,
        attach: AttachDisk,
        coordinator: Coordinator,
    ) -> io::Result<Self> {
        let (me, layout, mut addresses) = (settings.me, settings.layout, settings.peers);
        let nodes: BTreeSet<_> = (layout.nodes.iter().chain(addresses.keys()).copied()).collect();
        let nodes: Arc<[_]> = nodes.into_iter().collect();
        addresses.remove(&me);
        let volumes = Arc::new(Volumes::open(
            &settings.data_folder,
            attach,
            settings.tidy_up,
        )?);
        if settings.restore.is_some() && !volumes.is_single() {
            return Err(io::Error::other(DiskRefusal::Restoring));
        }
        let health = volumes.first().pacer.health();
        health.start(me, &nodes, Duration::ZERO);
        let restoring = settings.restore.map(|source| {
            let own = (layout.database_ids()).filter(|&id| layout.copies(id).contains(&me));
            Restoring::start(source, &settings.data_folder, own.collect())
        });
        let restoring = restoring.transpose()?;
        let links = Links::new(LinkSettings {
            me,
            peers: addresses,
            secret: settings.secret,
            keyring: settings.keyring,
            tls: settings.tls,
            roster: settings.roster.clone(),
            fingerprint: layout.fingerprint(),
        });

        let node = Arc::new(NodeState {
            me,
            removals_since_boot: RemovalsSinceBoot::open(layout.cluster_id, me),
            layout,
            data_folder: settings.data_folder.clone(),
            identify_folder: settings.identify_folder,
            storage_secret: settings.storage_secret,
            started: Instant::now(),
            runtime: Handle::current(),
            pool: Pool::current(),
            sessions: settings.sessions,
            nodes: RwLock::new(nodes.clone()),
            members_changed: Default::default(),
            roster: settings.roster.clone(),
            has_heard_members: Default::default(),
            coordinator,
            routes: Default::default(),
            run: crate::random(),
            health,
            clocks: Default::default(),
            level: Default::default(),
            validities: Default::default(),
            recorder: Recorder::start(me, &settings.data_folder),
            fatal: Default::default(),
        });
        let peers = Arc::new(Peers {
            node: node.clone(),
            links,
            questions: OpenQuestions::new(&nodes),
            debts: Default::default(),
            keeper: Default::default(),
            admin_answerer: Default::default(),
            dispatcher: Default::default(),
        });
        let node_numbers = Arc::new(NodeNumbers::new(node.clone(), peers.clone()));
        let copies = Arc::new(Copies::new(
            node.clone(),
            peers.clone(),
            settings.cache_bytes,
        ));
        let steering = Arc::new(Steering {
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
        });
        let commit_notes = Arc::new(CommitNotes::new(
            node.clone(),
            peers.clone(),
            copies.clone(),
        ));
        let level_five = Arc::new(LevelFive::new(
            node.clone(),
            peers.clone(),
            commit_notes.clone(),
        ));
        let stand_ins = Arc::new(StandIns::new(
            node.clone(),
            peers.clone(),
            copies.clone(),
            volumes.clone(),
        ));
        let archiving = Arc::new(Archiving {
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
            volumes: volumes.clone(),
            archive: Default::default(),
        });
        let votes = Arc::new(Votes {
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
            archiving: archiving.clone(),
            memory: Memory::new(node.members_changed.clone()),
        });
        let confirmations = Arc::new(Confirmations {
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
            archiving: archiving.clone(),
        });
        let set_aside = Arc::new(SetAsideCopies {
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
            volumes: volumes.clone(),
        });
        let disks = Arc::new(Disks {
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
            steering: steering.clone(),
            volumes: volumes.clone(),
            restoring: restoring.clone(),
        });
        let calls = Arc::new_cyclic(|this| Calls {
            this: this.clone(),
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
            admission: SharedAdmission::start(&node),
            slots: Default::default(),
        });
        let order_notes = Arc::new(OrderNotes {
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
            calls: calls.clone(),
            commit_notes: commit_notes.clone(),
            notes: Notes::new(&settings.data_folder),
        });
        let cold = Cold {
            node: node.clone(),
            copies: copies.clone(),
            archiving: archiving.clone(),
            calls: calls.clone(),
            mail: Default::default(),
        };
        let accounts = Arc::new(Accounts {
            cold: cold.clone(),
            node: node.clone(),
            calls: calls.clone(),
            order_notes: order_notes.clone(),
            default_folders: Default::default(),
            domain_limits: Default::default(),
        });
        let restores = Arc::new(Restores {
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
            order_notes: order_notes.clone(),
            restoring,
        });
        let lifecycle = Arc::new(Lifecycle {
            node: node.clone(),
            peers: peers.clone(),
            copies: copies.clone(),
            volumes: volumes.clone(),
            stand_ins: stand_ins.clone(),
            archiving: archiving.clone(),
            votes: votes.clone(),
            set_aside: set_aside.clone(),
            disks: disks.clone(),
            order_notes: order_notes.clone(),
            restores: restores.clone(),
            placements: Placements::new(&settings.data_folder),
            return_space: settings.return_space,
            foreign_copies: Default::default(),
        });
        let reports = Arc::new(Reports {
            node: node.clone(),
            copies: copies.clone(),
            volumes: volumes.clone(),
            votes: votes.clone(),
            disks: disks.clone(),
        });
        let services = Services {
            node: node.clone(),
            copies: copies.clone(),
            commit_notes: commit_notes.clone(),
            level_five: level_five.clone(),
            stand_ins: stand_ins.clone(),
            archiving: archiving.clone(),
            votes: votes.clone(),
            confirmations: confirmations.clone(),
            set_aside: set_aside.clone(),
        };
        let dispatcher = Dispatcher {
            node: node.clone(),
            peers: peers.clone(),
            node_numbers: node_numbers.clone(),
            copies: copies.clone(),
            steering: steering.clone(),
            volumes: volumes.clone(),
            commit_notes: commit_notes.clone(),
            level_five: level_five.clone(),
            stand_ins: stand_ins.clone(),
            archiving: archiving.clone(),
            votes: votes.clone(),
            set_aside: set_aside.clone(),
            disks: disks.clone(),
            order_notes: order_notes.clone(),
            restores: restores.clone(),
            reports: reports.clone(),
        };
        copies.services.get_or_init(|| Box::new(services));
        peers.dispatcher.get_or_init(|| Arc::new(dispatcher));
        Ok(Self {
            node,
            peers,
            node_numbers,
            copies,
            steering,
            commit_notes,
            level_five,
            stand_ins,
            archiving,
            votes,
            set_aside,
            disks,
            calls,
            order_notes,
            cold,
            accounts,
            lifecycle,
        })
    }
}
