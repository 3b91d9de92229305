//! The root names the last checkpoint. It alternates between two slots, so a torn write leaves
//! the one before. Any root that was ever written describes a true state of the database; only the
//! log and the other copies can tell whether it is the newest.

use candor_disk::{BLOCK_BYTES, DiskError, FileKind, SECTOR_BYTES};
use serde::{Deserialize, Serialize};

use crate::map::MapExtent;
use crate::routine::Io;
use crate::{Config, Damage, Epoch, Finding, LogPoint, PAGE_BYTES, PageId, Position, envelope};

pub(crate) const SLOTS: u64 = 2;
/// Far enough apart that one stray page cannot land on both.
const SLOT_BYTES: u64 = 2 * PAGE_BYTES as u64;
const MAX_MARKS: u64 = 16;
/// Beyond reach, and yet leaves room to count on.
const MAX_SEQUENCE: u64 = u64::MAX / 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Root {
    pub sequence: u64,
    pub page_bytes: u32,
    pub log_bytes: u64,
    /// Every page on disk is at least this new, but for those that the map lists as pending.
    pub checkpoint: LogPoint,
    /// Beyond the checkpoint if the copy knows that it has lost committed log.
    pub known_commit: Position,
    /// Pages that changed from here on have not all been read back.
    pub read_back_from: Position,
    pub bookmark: PageId,
    pub map: MapExtent,
    /// The map before the last snapshot, to fall back on.
    pub older_map: Option<MapExtent>,
    /// Earlier checkpoints that the ring may still hold, oldest first. They are the record
    /// boundaries from which the retained log can be walked and checked.
    pub marks: Vec<Position>,
    /// See [`crate::Store::is_refilling`]. Unless it is zero, it follows the other fields, where older builds do not look.
    #[serde(skip)]
    pub refill_goal: Epoch,
    /// Unless it is the default, it follows the refill goal.
    #[serde(skip)]
    pub old_log: OldLog,
    /// The copy leads this epoch, and may have synced its records only [elsewhere](crate::TwinUse::Elsewhere).
    /// Unless it is zero, it follows all other fields.
    #[serde(skip)]
    pub epoch_elsewhere: Epoch,
}

/// How far the zeroing of old log has come. It is saved so that restarts do not put it off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OldLog {
    /// A checkpoint's position.
    pub noted: Option<Position>,
    /// For how long the copy has run since it noted that.
    pub noted_for_ms: u32,
    /// The log before this is old.
    pub old_before: Position,
    pub zeroed_before: Position,
    /// What lies before this was zeroed in an earlier period, and is due to be zeroed again.
    pub repeat_before: Position,
    pub zeroed_twice_before: Position,
    /// Since all old log was last zeroed anew.
    pub periods: u8,
    /// When it noted that position, so that time without a running node counts too. Unless it is
    /// zero, it follows the other fields.
    #[serde(skip)]
    pub noted_unix_seconds: u64,
}

impl Root {
    pub fn genesis(config: &Config) -> Self {
        Self {
            sequence: 0,
            page_bytes: PAGE_BYTES as u32,
            log_bytes: config.log_bytes,
            checkpoint: LogPoint::GENESIS,
            known_commit: Position::START,
            read_back_from: Position::START,
            bookmark: PageId(0),
            map: MapExtent::EMPTY,
            older_map: None,
            marks: vec![Position::START],
            refill_goal: Epoch(0),
            old_log: OldLog::default(),
            epoch_elsewhere: Epoch(0),
        }
    }

    /// The next root, but for its map.
    pub fn successor(&self, checkpoint: LogPoint, known_commit: Position) -> Self {
        let mut marks = self.marks.clone();
        marks.retain(|&mark| checkpoint.position - mark < self.log_bytes);
        let spacing = self.log_bytes / MAX_MARKS;
        if (marks.last()).is_none_or(|&last| checkpoint.position - last >= spacing) {
            marks.push(checkpoint.position);
        }
        Self {
            sequence: self.sequence + 1,
            checkpoint,
            known_commit,
            marks,
            ..self.clone()
        }
    }

    /// Whether a store could have written it. A checksum vouches for the bytes, not for their sense.
    fn is_possible(&self) -> bool {
        let is_spaced = |pair: &[Position]| pair[1] - pair[0] >= self.log_bytes / MAX_MARKS;
        self.sequence <= MAX_SEQUENCE
            && self.marks.len() as u64 <= MAX_MARKS
            && self.marks.windows(2).all(is_spaced)
    }

    /// The known record boundaries at or after `oldest`.
    pub fn boundaries(&self, oldest: Position) -> impl Iterator<Item = Position> {
        let all = self.marks.iter().copied().chain([self.checkpoint.position]);
        all.filter(move |&mark| mark >= oldest)
    }

    pub fn first_boundary(&self) -> Position {
        (self.marks.first().copied()).unwrap_or(self.checkpoint.position)
    }

    pub fn offset(sequence: u64) -> u64 {
        sequence % SLOTS * SLOT_BYTES
    }

    pub async fn write(&self, io: &Io, config: &Config) -> Result<(), DiskError> {
        let file = config.file(FileKind::Root);
        let (bytes, _) = match self.refill_goal {
            goal if self.epoch_elsewhere > Epoch(0) => {
                let time = self.old_log.noted_unix_seconds;
                let fields = (self, goal, self.old_log, time, self.epoch_elsewhere);
                envelope::encode(&fields, envelope::ROOT, config.identity)
            }
            goal if self.old_log.noted_unix_seconds > 0 => {
                let fields = (self, goal, self.old_log, self.old_log.noted_unix_seconds);
                envelope::encode(&fields, envelope::ROOT, config.identity)
            }
            goal if self.old_log != OldLog::default() => {
                envelope::encode(&(self, goal, self.old_log), envelope::ROOT, config.identity)
            }
            Epoch(0) => envelope::encode(self, envelope::ROOT, config.identity),
            goal => envelope::encode(&(self, goal), envelope::ROOT, config.identity),
        };
        // Within one sector a power cut cannot tear it, and so cannot pass for damage.
        assert!(bytes.len() <= SECTOR_BYTES, "the marks are bounded");
        io.write(file, Self::offset(self.sequence), &bytes).await?;
        io.sync(file).await
    }

    /// Whether the disk holds just this root.
    pub async fn check(&self, io: &Io, config: &Config) -> Result<(), Finding> {
        let is_same = Self::read(io, config, self.sequence).await? == *self;
        is_same.then_some(()).ok_or(Finding {
            file: config.file(FileKind::Root),
            offset: Self::offset(self.sequence),
            damage: Damage::Leftover,
        })
    }

    fn decode(whole: &[u8]) -> Result<Self, Damage> {
        if let Ok((root, refill_goal, mut old_log)) = envelope::decode::<(_, _, OldLog)>(whole) {
            let with_time = envelope::decode::<(Self, Epoch, OldLog, u64)>(whole);
            old_log.noted_unix_seconds = with_time.map_or(0, |it| it.3);
            let with_epoch = envelope::decode::<(Self, Epoch, OldLog, u64, Epoch)>(whole);
            return Ok(Self {
                refill_goal,
                old_log,
                epoch_elsewhere: with_epoch.map_or(Epoch(0), |it| it.4),
                ..root
            });
        }
        match envelope::decode(whole) {
            Ok((root, refill_goal)) => Ok(Self {
                refill_goal,
                ..root
            }),
            Err(_) => envelope::decode(whole),
        }
    }

    pub async fn read(io: &Io, config: &Config, slot: u64) -> Result<Self, Finding> {
        let (file, offset) = (config.file(FileKind::Root), Self::offset(slot));
        let (bytes, present) = io.read(file, offset, BLOCK_BYTES).await?;
        envelope::open(&bytes, envelope::ROOT, config.identity)
            .and_then(Self::decode)
            .and_then(|root: Self| root.is_possible().then_some(root).ok_or(Damage::Corrupt))
            .map_err(|damage| Finding {
                file,
                offset,
                damage: if present < BLOCK_BYTES {
                    Damage::Truncated
                } else {
                    damage
                },
            })
    }
}
