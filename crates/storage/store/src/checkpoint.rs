//! The second half of a checkpoint, once its pages have been written: page before map, map before
//! root. It works on a frozen view of the map, so writers carry on meanwhile.

use candor_disk::{DiskError, FileKind};

use crate::Config;
use crate::map::{self, MapExtent, MapParts};
use crate::root::{self, Root};
use crate::routine::Io;

pub(crate) struct Plan {
    /// The new root, still naming the old map.
    pub root: Root,
    pub parts: MapParts,
    /// The parts are the whole map, and start a new file.
    pub snapshot: bool,
    /// Some of the log before the new checkpoint was synced only in the twin.
    pub syncs_log: bool,
}

pub(crate) async fn persist(io: &Io, config: &Config, plan: Plan) -> Result<Root, DiskError> {
    let mut root = plan.root;
    io.sync(config.file(FileKind::Pages)).await?;
    if plan.syncs_log {
        io.sync(config.file(FileKind::Log)).await?;
    }
    if plan.snapshot {
        let other = map_in_use(io, config).await;
        let other = other.filter(|it| it.generation != root.map.generation);
        let spared = other.unwrap_or(root.map);
        root.older_map = Some(spared);
        root.map = MapExtent::after(&spared, root.sequence);
    }
    root.map = map::append(io, config, root.map, plan.parts).await?;
    root.write(io, config).await?;
    Ok(root)
}

/// The map that a start would load now. If the disk has lost a root or a snapshot, it is not the
/// latest, and lies in the very file whose turn it is.
async fn map_in_use(io: &Io, config: &Config) -> Option<MapExtent> {
    if !config.reads_back {
        return None;
    }
    let mut roots = Vec::new();
    for slot in 0..root::SLOTS {
        match Root::read(io, config, slot).await {
            Ok(root) => roots.push(root),
            Err(finding) if finding.is_read_error() => return None,
            Err(_) => {}
        }
    }
    let root = roots.into_iter().max_by_key(|root| root.sequence)?;
    for extent in [Some(root.map), root.older_map].into_iter().flatten() {
        if map::has_snapshot(io, config, extent).await {
            return Some(extent);
        }
    }
    None
}
