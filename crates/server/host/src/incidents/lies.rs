//! Carries the disk's spell of lies over a restart, in the file `disk-lies` of the data folder.
//! The disk is named a liar only once that is saved.
//!
//! That disk may lose the file too, so it is written again every minute while the spell lasts.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use candor_process::files::replace_private;
use candor_process::small_file;
use candor_replica::LyingSpell;
use serde::{Deserialize, Serialize};

use crate::node_state::NodeState;
use crate::volume::Volume;

const FILE: &str = "disk-lies";
const LOOK_EVERY: Duration = Duration::from_millis(250);
const SAVE_AGAIN_AFTER: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
#[serde(tag = "version")]
enum Saved {
    #[serde(rename = "1")]
    First(LyingSpell),
}

/// It blocks. Call it before a copy opens, and now and then in case the file could not be read.
/// A file that makes no sense is taken for none.
pub(crate) fn recall_spell(node_state: &Arc<NodeState>, volume: &Volume) {
    if !volume.has_recalled_lies.load(Ordering::Acquire)
        && let Ok(saved) = small_file::read(&volume.path.join(FILE))
    {
        if let Some(Saved::First(spell)) = saved.and_then(|it| serde_json::from_slice(&it).ok()) {
            volume.pacer.recall_lies(spell, node_state.now().monotonic);
        }
        volume.has_recalled_lies.store(true, Ordering::Release);
    }
}

/// Call it before any copy opens. It does not touch the disk until it is awaited.
pub(crate) fn keep_spell(
    node_state: Arc<NodeState>,
    volume: Arc<Volume>,
) -> impl Future<Output = ()> {
    volume.pacer.expect_lies_to_be_saved();
    keep_saving(node_state, volume)
}

async fn keep_saving(node_state: Arc<NodeState>, volume: Arc<Volume>) {
    let (pacer, path) = (&volume.pacer, volume.path.join(FILE));
    let (mut saved_episodes, mut saved_at) = (None, Instant::now());
    loop {
        let now = node_state.now().monotonic;
        let spell = pacer.lies(now);
        let episodes = spell.map(|it| it.episodes);
        if episodes != saved_episodes || (spell.is_some() && saved_at.elapsed() >= SAVE_AGAIN_AFTER)
        {
            let path = path.clone();
            // An unread file may name the disk, so only a spell that does so too replaces it.
            let is_known = volume.has_recalled_lies.load(Ordering::Acquire);
            if (is_known || pacer.disk_keeps_lying(now))
                && !volume.is_missing()
                && let Ok(Err(error)) =
                    tokio::task::spawn_blocking(move || save(&path, spell)).await
            {
                tracing::warn!(%error, "cannot save that this disk has lied");
            }
            // Even after an error: a disk must not keep its good name by refusing the file.
            pacer.note_saved_lies(spell, now);
            (saved_episodes, saved_at) = (episodes, Instant::now());
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn save(path: &Path, spell: Option<LyingSpell>) -> io::Result<()> {
    let Some(spell) = spell else {
        return fs::remove_file(path).or_else(|it| match it.kind() {
            ErrorKind::NotFound => Ok(()),
            _ => Err(it),
        });
    };
    replace_private(path, &serde_json::to_string(&Saved::First(spell))?)
}
