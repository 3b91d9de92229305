//! Opening a copy: root, then map, then log. Pages are read only for signs of a `lost_tail`. Nothing
//! here decides where the log really ends: what lies beyond the last known commit is left for the
//! caller to commit or cut.

mod lost_tail;
mod roll;

use std::sync::Arc;

use candor_disk::{BLOCK_BYTES, FileKind};

use crate::envelope::Envelope;
use crate::log::{self, OtherFile, Scan};
use crate::map::{self, MapBuilder, MapImage};
use crate::root::{self, Root};
use crate::routine::{Io, Routine, Step};
use crate::sabotage::Sabotage;
use crate::store::Segments;
use crate::{
    Config, Damage, Epoch, Finding, LogPoint, PAGE_BYTES, PageCache, Position, Store, StoreError,
    envelope,
};

const MAP_READS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// The copy must be there.
    Existing,
    /// Starts a new copy if the disk has no trace of one.
    Create,
    /// Also opens a copy whose root or map is beyond use, as one that knows nothing yet. The
    /// damage is reported, and peers must supply the rest. A foreign or newer copy is still refused.
    Salvage,
}

pub type Opening = Step<Result<Store, StoreError>>;

pub(crate) struct Recovered {
    pub root: Root,
    pub image: MapImage,
    /// Where the map stood before segments brought it forward.
    pub map_on_disk: Position,
    pub scan: Scan,
    pub page_file_bytes: u64,
    /// The highest position that anything on this disk says was committed.
    pub known_commit: Position,
    /// The map on disk is not the one in memory, so deltas cannot be added to it.
    pub needs_snapshot: bool,
    /// The map and the log together end before the root's checkpoint.
    pub is_behind_root: bool,
    pub findings: Vec<Finding>,
    /// Something that could not be read, and was worked around.
    pub read_error: Option<Finding>,
    /// The same, if it may hide committed records.
    pub unread: Option<Finding>,
    pub segments: Segments,
}

impl Store {
    pub fn open(config: Config, cache: Arc<PageCache>, mode: OpenMode) -> Opening {
        Self::open_with(config, cache, mode, Box::new(|_, _| Vec::new()))
    }

    /// For a copy that may have led with [`crate::TwinUse::Elsewhere`].
    pub fn open_with(
        mut config: Config,
        cache: Arc<PageCache>,
        mode: OpenMode,
        other_file: Box<OtherFile>,
    ) -> Opening {
        Routine::start(move |io| async move {
            let recovered = recover_with(&io, &mut config, mode, &*other_file).await?;
            Ok(Store::new(config, cache, recovered))
        })
    }
}

pub(crate) async fn recover(
    io: &Io,
    config: &mut Config,
    mode: OpenMode,
) -> Result<Recovered, StoreError> {
    recover_with(io, config, mode, &|_, _| Vec::new()).await
}

async fn recover_with(
    io: &Io,
    config: &mut Config,
    mode: OpenMode,
    other_file: &OtherFile,
) -> Result<Recovered, StoreError> {
    config.validate()?;
    let mut findings = Vec::new();
    let named = find_root(io, config, mode, &mut findings).await?;
    let mut root = named.clone().unwrap_or_else(|| Root::genesis(config));
    if root.page_bytes as usize != PAGE_BYTES {
        let (file, found) = (config.file(FileKind::Pages), root.page_bytes);
        return Err(StoreError::PageSize { file, found });
    }
    config.log_bytes = root.log_bytes;
    config.validate()?;

    let findings_before = findings.len();
    let image = load_map_with_care(io, config, &mut root, &mut findings).await;
    refuse_other_format(&findings)?;
    let mut image = match image {
        Some(image) => image,
        None if mode == OpenMode::Salvage => MapImage::genesis(),
        None => return Err(findings.swap_remove(findings_before).into()),
    };
    let mut needs_snapshot = named.is_none() || findings.len() > findings_before;
    let root_epoch = root.checkpoint.last.epoch;
    let segments = match config.reads_back {
        true => Segments::load(io, config).await?,
        false => Segments::default(),
    };
    let map_on_disk = image.point.position;
    let mut scan = scan_from(io, config, &root, &image, other_file).await;
    let kept: Vec<_> = segments.of_log().collect();
    if kept.iter().any(|it| it.holds(scan.end.position))
        && !scan.stopped_by.is_read_error()
        && !Sabotage::NoRollingThroughSegments.is_on()
    {
        let mut rolled = image.clone();
        findings.extend(
            roll::roll_forward(io, config, &kept, &mut rolled)
                .await
                .err(),
        );
        let is_sound = rolled.map.digest() == rolled.point.digest;
        if is_sound && rolled.point.position > scan.end.position {
            if findings.is_empty() {
                findings.push(scan.stopped_by);
            }
            (image, needs_snapshot) = (rolled, true);
            root.read_back_from = image.point.position;
            scan = scan_from(io, config, &root, &image, other_file).await;
        }
    }
    let is_behind_root = scan.end.position < root.checkpoint.position;
    root.checkpoint = image.point;
    root.marks.retain(|&mark| mark <= image.point.position);
    if root_epoch < scan.timeline {
        root.known_commit = Position::START;
    }
    refuse_other_format(scan.before_checkpoint.iter().chain([&scan.stopped_by]))?;
    let mut known_commit = scan.known_commit.max(root.known_commit);
    if let Some(commit) = lost_tail::find(io, config, &image, &scan).await {
        known_commit = known_commit.max(commit);
    }
    let page_file_bytes = io.length(config.file(FileKind::Pages)).await?;
    // Pages hold only committed changes. Without this, the next root could call the copy new.
    if named.is_none() && page_file_bytes > 0 {
        known_commit = known_commit.max(Position::START + 1);
    }
    let in_root_or_map = findings.iter().find(|finding| finding.is_read_error());
    let in_log = scan.unreadable.as_ref().or(scan.twin.unreadable.as_ref());
    let read_error = in_root_or_map.or(in_log).cloned();
    let unread = in_root_or_map.or(scan.unread()).cloned();
    let unread = unread.filter(|_| !Sabotage::ReadErrorMeansGone.is_on());
    findings.extend(scan.before_checkpoint.clone());
    // After a log's end lie old message bodies, which can look like anything that has no tag of
    // ours. No body has been at the place of the first record, unless the log is damaged anyway.
    let is_odd_end = match scan.stopped_by.damage {
        Damage::Unreadable(_) => true,
        Damage::Foreign => scan.end == LogPoint::GENESIS,
        _ => false,
    };
    if is_odd_end {
        findings.push(scan.stopped_by.clone());
    } else if known_commit > scan.end.position {
        findings.push(scan.hole(config));
    }
    Ok(Recovered {
        root,
        image,
        map_on_disk,
        scan,
        page_file_bytes,
        known_commit,
        needs_snapshot,
        is_behind_root,
        findings,
        read_error: read_error.or(segments.read_error.clone()),
        segments,
        unread,
    })
}

async fn scan_from(
    io: &Io,
    config: &Config,
    root: &Root,
    image: &MapImage,
    other_file: &OtherFile,
) -> Scan {
    // A seeded copy's log starts at its checkpoint. Any other must hold the record before it.
    let expects_last = root.marks.iter().any(|&mark| mark < image.point.position);
    let timeline = image.map.epochs.timeline(image.point.position);
    // Records of any other epoch were never this copy's own, and the ring may have no room for them.
    let mut elsewhere = Vec::new();
    if root.epoch_elsewhere > Epoch(0) {
        let from = image.point.position;
        let lap = from..from.block_start() + (config.log_bytes - BLOCK_BYTES as u64);
        elsewhere = other_file(root.epoch_elsewhere, lap.clone());
        elsewhere.retain(|it| it.end_position() <= lap.end);
    }
    log::scan(io, config, image.point, timeline, expects_last, &elsewhere).await
}

/// What a newer program wrote is not damage. Working around it would end in overwriting it.
fn refuse_other_format<'a>(
    findings: impl IntoIterator<Item = &'a Finding>,
) -> Result<(), StoreError> {
    for &Finding {
        file, ref damage, ..
    } in findings
    {
        if let Damage::UnknownFormat { found } = *damage {
            return Err(StoreError::Format { file, found });
        }
    }
    Ok(())
}

/// The newest usable root, a new one, or in salvage none.
async fn find_root(
    io: &Io,
    config: &Config,
    mode: OpenMode,
    findings: &mut Vec<Finding>,
) -> Result<Option<Root>, StoreError> {
    let mut has_files = false;
    for kind in FileKind::ALL {
        // What a killed process wrote can be read back without being durable.
        io.sync(config.file(kind)).await?;
        let creation_writes = if kind == FileKind::Root {
            BLOCK_BYTES as u64
        } else {
            0
        };
        has_files |= io.length(config.file(kind)).await? > creation_writes;
    }
    let (mut roots, mut bad) = (Vec::new(), Vec::new());
    for slot in 0..root::SLOTS {
        match Root::read(io, config, slot).await {
            Ok(root) => roots.push(root),
            Err(finding) => bad.push(finding),
        }
    }
    refuse_other_format(&bad)?;
    let with = |test: fn(&Damage) -> bool| bad.iter().find(|bad| test(&bad.damage)).cloned();
    let written = with(|damage| !matches!(damage, Damage::Blank | Damage::Truncated));
    if let Some(root) = roots.into_iter().max_by_key(|root| root.sequence) {
        findings.extend(if root.sequence == 0 {
            written
        } else {
            bad.pop()
        });
        return Ok(Some(root));
    }
    if let Some(foreign) = with(|damage| *damage == Damage::Foreign)
        && (mode != OpenMode::Salvage || is_foreign_copy(io, config, &bad).await?)
    {
        return Err(refusal_of(io, foreign).await);
    }
    match (has_files || written.is_some(), mode) {
        (false, OpenMode::Existing) => Err(StoreError::Absent(config.database)),
        (false, _) => {
            let root = Root::genesis(config);
            root.write(io, config).await?;
            Ok(Some(root))
        }
        (true, OpenMode::Salvage) => {
            findings.append(&mut bad);
            Ok(None)
        }
        (true, _) => Err(written.unwrap_or_else(|| bad.swap_remove(0)).into()),
    }
}

/// Tells another's whole copy from stray roots, which misdirected writes have left here, perhaps
/// out of a message body. Such a copy has nothing of ours, and more than roots, which hold no mail.
async fn is_foreign_copy(io: &Io, config: &Config, roots: &[Finding]) -> Result<bool, StoreError> {
    let mut is_foreign = false;
    let mut unread = roots.iter().find(|root| root.is_read_error()).cloned();
    let starts = FileKind::ALL.map(|kind| (kind, 0));
    for (kind, offset) in starts
        .into_iter()
        .chain([(FileKind::Log, Position::START.0)])
    {
        match io.read(config.file(kind), offset, BLOCK_BYTES).await {
            Ok((bytes, _)) if envelope::is_ours(&bytes, config.identity) => return Ok(false),
            Ok((bytes, _)) => {
                let has_envelope = envelope::peek(&bytes).is_some_and(Envelope::has_known_kind);
                is_foreign |= has_envelope && kind != FileKind::Root;
            }
            Err(finding) => unread = Some(finding),
        }
    }
    unread.map_or(Ok(is_foreign), |finding| Err(StoreError::Unread(finding)))
}

/// The files of an old format have no tag of ours either. Then the format is the reason to give.
async fn refusal_of(io: &Io, foreign: Finding) -> StoreError {
    if let Ok((bytes, _)) = io.read(foreign.file, foreign.offset, BLOCK_BYTES).await
        && let Some(found) = envelope::peek(&bytes).map(Envelope::format)
        && found != envelope::FORMAT
    {
        let file = foreign.file;
        return StoreError::Format { file, found };
    }
    foreign.into()
}

/// Falling back may give up the copy's whole state, so one read is not enough to go by.
async fn load_map_with_care(
    io: &Io,
    config: &Config,
    root: &mut Root,
    findings: &mut Vec<Finding>,
) -> Option<MapImage> {
    let (named, before) = (root.clone(), findings.len());
    let mut best = load_map(io, config, root, findings).await;
    let reach = |image: &Option<MapImage>| image.as_ref().map(|it| it.point.position);
    for _ in 1..MAP_READS {
        // `OpeningRetries` deals with read errors.
        let is_doubtful = findings[before..].iter().any(|it| !it.is_read_error());
        if !is_doubtful || reach(&best) == Some(named.checkpoint.position) {
            break;
        }
        let mut again = named.clone();
        let image = load_map(io, config, &mut again, &mut Vec::new()).await;
        if reach(&image) > reach(&best) {
            (best, *root) = (image, again);
        }
    }
    best
}

/// The map that the root names, or else the newest earlier one, which the log may bring forward.
async fn load_map(
    io: &Io,
    config: &Config,
    root: &mut Root,
    findings: &mut Vec<Finding>,
) -> Option<MapImage> {
    for extent in [Some(root.map), root.older_map].into_iter().flatten() {
        if extent.is_empty() && (extent != root.map || root.checkpoint == LogPoint::GENESIS) {
            return Some(MapImage::genesis());
        }
        let mut builder = MapBuilder::default();
        let read = map::read(io, config, extent, |part| builder.add(part)).await;
        let image = builder.finish();
        let is_named = image
            .as_ref()
            .is_some_and(|image| image.point == root.checkpoint);
        match read {
            Err(finding) => findings.push(finding),
            Ok(()) if extent == root.map && !is_named => findings.push(Finding {
                file: config.file(extent.file),
                offset: 0,
                damage: Damage::Leftover,
            }),
            Ok(()) => {}
        }
        if image.is_some() {
            // The next snapshot goes to the other file, and so spares this one.
            root.map = extent;
            return image;
        }
    }
    None
}
