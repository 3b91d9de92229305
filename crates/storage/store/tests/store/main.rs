//! One named test for each way in which a disk can lie to a store, and for what replication needs.

mod bad_files;
mod caching;
mod commit;
mod crashes;
mod following;
mod forgery;
mod format;
mod garbage;
mod harness;
mod large_maps;
mod log_damage;
mod lost_writes;
mod mending;
mod misdirected;
mod other_file;
mod pacing;
mod patches;
mod read_back;
mod read_errors;
mod rebuilds;
mod refusals;
mod set_aside;
mod tampering;
mod trees;
mod twin;
