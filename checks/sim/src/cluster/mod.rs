//! Three copies of one mail database, with their clients, under every fault.
//!
//! ```text
//!  workload --> router --+--> node 0 (Database on a faulty disk) --+
//!     |                  +--> node 1 <---------- network ----------+--> coordinator
//!  history               +--> node 2 <-----------------------------+
//! ```
//!
//! The copies are the product's own code. Everything around them is simulated, on one agenda of
//! timed events (`world.rs`). `faults.rs` and `traps.rs` do the harm, and
//! `liars.rs` keeps it within what the
//! product promises to survive. The promises are held in `history.rs` (what clients were told),
//! `logs.rs` (one log, on two disks), `repairs.rs` (pages come from the sources allowed) and
//! `ending.rs` (it recovers, and goes quiet). The first words of a failure say which was broken.
//!
//! `single_faults.rs` adds that mail flows while one fault lasts, whichever frames are lost.
//! `lasting_faults.rs` lets one stay that has begun amid others.
//!
//! [`SIMULATION`] draws its faults from the seed. A test can also script a [`Cluster`].

mod account;
mod archive;
mod clock;
mod coordinator;
mod device;
mod ending;
mod faults;
mod forgery;
mod health;
mod history;
mod identity;
mod last_resort;
mod lasting_faults;
mod liars;
mod logs;
mod lost_frames;
mod mail;
mod mail_state;
mod mailbox;
mod moves;
mod network;
mod node;
mod notices;
mod old_files;
mod operator;
mod other_disk;
mod paths;
mod place;
mod process;
mod quarantine;
mod read_errors;
mod removal;
mod repairs;
mod reshaping;
mod restored;
mod retention;
mod room;
mod router;
mod single_faults;
mod sites;
mod sources;
mod stand_ins;
mod swarm;
mod timelines;
mod traps;
mod upgrading;
mod vouching;
mod workload;
mod world;

use crate::Simulation;
pub use archive::ArchiveFault;
pub use paths::Path;
pub use reshaping::Reshaping;
pub use world::{Cluster, MACHINES, NODES};

pub type Totals = crate::Totals<Path>;

pub const SIMULATION: Simulation<Totals> = Simulation {
    example: "cluster",
    body: |seed| Cluster::stormy(seed).weather(),
};

/// The same, on five nodes among which the copies move. Some runs have an operator too.
pub const MOVING: Simulation<Totals> = Simulation {
    example: "moving",
    body: |seed| Cluster::stormy_with_moves(seed).weather(),
};

/// Like [`SIMULATION`], with an operator who forces the database on whenever it waits.
pub const FORCED: Simulation<Totals> = Simulation {
    example: "forced",
    body: |seed| Cluster::stormy_with_operator(seed).weather(),
};

/// On three nodes or five, with one fault that stays while all others end.
pub const LASTING: Simulation<Totals> = Simulation {
    example: "lasting",
    body: lasting_faults::run,
};
