//! Pages, log and map outside a running copy: what it takes to archive a database, and to make a
//! copy from that archive. Bytes still become pages only by passing the check (I1).

use candor_disk::{Buffer, DiskError};

use crate::change::Change;
use crate::checkpoint::{self, Plan};
use crate::envelope::{self, Checksum};
use crate::log::RecordBuilder;
use crate::map::FlushMap;
use crate::page::{self, Fingerprint, Stamp};
use crate::root::Root;
use crate::routine::{Routine, Step};
use crate::{Config, Damage, Epoch, Identity, LogPoint, Lsn, MAX_PAGES, MapImage, PAGE_BYTES};
use crate::{PageId, Position, Record, VerifiedPage};

impl VerifiedPage {
    /// Checks bytes from any source against the version that a map or a log demands.
    pub fn verify(
        image: &[u8],
        identity: Identity,
        page: PageId,
        version: Lsn,
    ) -> Result<Self, Damage> {
        if image.len() != PAGE_BYTES {
            return Err(Damage::Truncated);
        }
        let stamp = Stamp::new(identity, page, version);
        Self::check(Buffer::padded(image), stamp).map_err(|rejected| rejected.damage)
    }

    /// A whole page of this database, with whichever number and version it states.
    pub fn recognise(image: &[u8], identity: Identity) -> Option<(PageId, Self)> {
        page::recognise(image, identity)
    }

    /// An empty page of any version, for the thin copies of benchmarks.
    #[cfg(feature = "sabotage")]
    pub fn made_up(identity: Identity, page: PageId, version: Lsn) -> Self {
        Self::seal(
            Buffer::zeroed(PAGE_BYTES),
            Stamp::new(identity, page, version),
        )
    }

    /// Other content under the same version. Only for a copy that has never run, whose map has no fingerprints.
    pub fn amended(&self, identity: Identity, page: PageId, payload: &crate::Payload) -> Self {
        let mut image = self.to_buffer();
        *page::payload_mut(&mut image) = *payload;
        Self::seal(image, Stamp::new(identity, page, self.version()))
    }

    /// The same content and version, as a page of another database.
    pub fn reissue(&self, identity: Identity, page: PageId) -> Self {
        let version = self.version();
        let stamp = Stamp::new(identity, page, version);
        Self::seal(self.to_buffer(), stamp)
    }
}

/// One page's part of a record.
#[derive(Clone, Debug)]
pub struct PageChange(Change);

impl PageChange {
    pub fn page(&self) -> PageId {
        self.0.page
    }

    /// The position of the version that the change starts from, unless it starts from zeros.
    pub fn base(&self) -> Option<Position> {
        (!self.0.fresh && self.0.previous != Lsn::NEVER.position).then_some(self.0.previous)
    }

    /// The page after the change, if `base` is what it starts from.
    pub fn redo(&self, base: Option<&VerifiedPage>, identity: Identity) -> Option<VerifiedPage> {
        let mut image = match self.base() {
            Some(_) => base?.to_buffer(),
            None => Buffer::zeroed(PAGE_BYTES),
        };
        self.0.apply(page::payload_mut(&mut image));
        let stamp = Stamp::new(identity, self.0.page, self.0.version);
        stamp.write(&mut image, self.0.checksum);
        VerifiedPage::check(image, stamp).ok()
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.memory_bytes()
    }
}

impl Record {
    /// A large change keeps the record's bytes alive, and a small one does not.
    pub fn page_changes(&self) -> impl Iterator<Item = PageChange> + use<> {
        self.changes().map(|change| PageChange(change.detached()))
    }

    /// The length that the first [`Record::EMPTY_BYTES`] of a record state. That proves nothing.
    pub fn stated_length(bytes: &[u8]) -> Option<usize> {
        envelope::peek(bytes).map(|envelope| envelope.length.get() as usize)
    }
}

/// Gathers a flush map from the versions of archived pages, and from the log that follows them.
#[derive(Default)]
pub struct MapDraft(FlushMap);

impl MapDraft {
    /// Notes a record. Those that open an epoch must all be noted, in order.
    pub fn observe(&mut self, record: Lsn) {
        self.0.epochs.push(record);
    }

    pub fn position(&self, page: PageId) -> Position {
        self.0.position(page)
    }

    pub fn version(&self, page: PageId) -> Lsn {
        self.0.version(page)
    }

    /// Keeps the later of this version and the one that the page has.
    pub fn raise(&mut self, page: PageId, position: Position) {
        if page.0 < MAX_PAGES && position > self.0.position(page) {
            self.0.set(page, position, Fingerprint::UNKNOWN);
        }
    }

    /// Makes `point` agree with the draft, for one in which lost pages have made-up versions.
    pub fn vouch_for(&self, point: &mut LogPoint) {
        point.digest = self.0.digest();
    }

    /// The map of a new copy, which goes on from `point` in a new timeline that `epoch` opens.
    /// `None` unless the draft is the map that the log had at that point.
    pub fn branch(
        mut self,
        point: LogPoint,
        epoch: Epoch,
        identity: Identity,
        lost: &[PageId],
    ) -> Option<MapImage> {
        if self.0.digest() != point.digest || !epoch.starts_timeline(point.last.epoch) {
            return None;
        }
        // The mark and the hash belong to the old cluster's coordinator and log.
        let after = LogPoint {
            mark: 0,
            hash: Checksum::ZERO,
            ..point
        };
        let opening = RecordBuilder::new(after, epoch, 0).finish(identity, Position::START);
        self.observe(opening.lsn());
        Some(MapImage {
            map: self.0,
            point: opening.end(),
            pending: lost.iter().map(|page| page.0).collect(),
            unconfirmed: Default::default(),
        })
    }
}

impl MapImage {
    pub fn page_count(&self) -> u32 {
        self.map.page_count()
    }

    /// Writes the map and root of a copy whose page file is in place. Like a seeded copy, it has
    /// no log from before the map's point.
    pub fn install(self, config: Config) -> Step<Result<(), DiskError>> {
        Routine::start(move |io| async move {
            let mut genesis = Root::genesis(&config);
            genesis.write(&io, &config).await?;
            genesis.marks.clear();
            let plan = Plan {
                syncs_log: false,
                root: Root {
                    read_back_from: self.point.position,
                    ..genesis.successor(self.point, self.point.position)
                },
                parts: self.into_parts(),
                snapshot: true,
            };
            checkpoint::persist(&io, &config, plan).await.map(drop)
        })
    }
}
