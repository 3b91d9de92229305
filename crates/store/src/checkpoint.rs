//! The second half of a checkpoint, once its pages have been written: page before map, map before
//! root. It works on a frozen view of the map, so writers carry on meanwhile.

use candor_disk::{DiskError, FileKind};

use crate::Config;
use crate::map::{self, MapExtent, MapParts};
use crate::root::Root;
use crate::routine::Io;

pub(crate) struct Plan {
    /// The new root, still naming the old map.
    pub root: Root,
    pub parts: MapParts,
    /// The parts are the whole map, and start a new file.
    pub snapshot: bool,
}

pub(crate) async fn persist(io: &Io, config: &Config, plan: Plan) -> Result<Root, DiskError> {
    let mut root = plan.root;
    io.sync(config.file(FileKind::Pages)).await?;
    if plan.snapshot {
        root.older_map = Some(root.map);
        root.map = MapExtent::after(&root.map, root.sequence);
    }
    root.map = map::append(io, config, root.map, plan.parts).await?;
    root.write(io, config).await?;
    Ok(root)
}
