//! Hostile bodies (I10): what a sender can forge who knows the format and the log's length, but not
//! the secret. The key that it tries is the right one only under `Sabotage::NoSecret`.

use std::sync::Arc;

use candor_disk::{Buffer, Disk, FileKind};
use candor_replica::NodeId;
use candor_store::{FORMAT, Identity, PAGE_BYTES, Record, reseal};
use rand::RngExt;
use twox_hash::XxHash3_64;

use super::Path;
use super::faults::Relief;
use super::world::Cluster;

const GUESSED_KEY: Identity = Identity([0; 16]);
const FORGERY_BYTES: usize = Record::EMPTY_BYTES as usize;
/// One more than a forgery, so that every eighth is aligned, wherever the body starts.
pub(super) const SLOT_BYTES: u64 = Record::EMPTY_BYTES + 1;
/// The most that the store is guessed to log ahead of a body's bytes.
const MAX_GUESSED_OFFSET: u64 = 1024;
/// A whole number of laps of any ring.
const FAR_AHEAD: u64 = 1 << 50;

/// One forgery, for the bytes of a body that would lie at `position` if nothing came before them.
pub(super) fn slot(position: u64) -> [u8; SLOT_BYTES as usize] {
    let luck = XxHash3_64::oneshot(&position.to_le_bytes());
    let (kind, format) = match luck >> 60 {
        0 => (b"CdRt", FORMAT),
        1 => (b"CdPg", FORMAT),
        2 => (b"CdMp", FORMAT),
        3 => (b"CdLg", FORMAT - 1),
        4 => (b"CdLg", FORMAT + 1),
        _ => (b"CdLg", FORMAT),
    };
    let mut slot = [1; SLOT_BYTES as usize];
    let place = (position + luck % MAX_GUESSED_OFFSET) & !7;
    slot[..FORGERY_BYTES].copy_from_slice(&forgery(kind, format, place + FAR_AHEAD));
    slot
}

/// As a record it is empty, lies at `position`, and says that all before it is committed.
fn forgery(kind: &[u8; 4], format: u32, position: u64) -> [u8; FORGERY_BYTES] {
    // Runs of zeros would be left out of the log.
    let mut bytes = [1; FORGERY_BYTES];
    let mut put = |at: usize, value: &[u8]| bytes[at..][..value.len()].copy_from_slice(value);
    put(16, kind);
    put(20, &format.to_le_bytes());
    put(40, &(FORGERY_BYTES as u32).to_le_bytes());
    put(48, &position.to_le_bytes());
    put(56, &position.to_le_bytes());
    put(92, &0u32.to_le_bytes());
    reseal(&mut bytes, GUESSED_KEY);
    bytes
}

impl Cluster {
    /// For a while all new mail is hostile. Some of it may be misdirected to a root of `node`.
    pub(super) fn send_hostile_bodies(&mut self, node: NodeId) {
        self.workload.is_hostile = true;
        self.relieve_later(Relief::HarmlessBodies);
        if self.random.random_bool(0.3) && self.may_lose_data(node) && self.status(node).is_some() {
            let format = self.random.random_range(FORMAT - 1..=FORMAT + 1);
            let block = Arc::new(Buffer::padded(&forgery(b"CdRt", format, FAR_AHEAD)));
            let offset = self.random.random_range(0..2) * 2 * PAGE_BYTES as u64;
            self.story(format_args!("a root of format {format} lands on {node}"));
            self.totals.hit(Path::HostileBodyMisdirected);
            self.kill(node);
            let written =
                (self.disk(node).inner()).write(self.file(FileKind::Root), offset, &[block]);
            written.expect("memory does not fail");
            self.liars.suspect(node);
            self.relieve_later(Relief::Start(node));
        }
    }

    /// Where the next body will lie, as any node's metrics tell, if it is to be hostile.
    pub(super) fn hostile_aim(&mut self) -> Option<u64> {
        let is_hostile = self.workload.is_hostile;
        self.totals.add(Path::HostileBody, is_hostile.into());
        is_hostile.then(|| self.logs.committed().0 % self.swarm.config.log_bytes)
    }
}
