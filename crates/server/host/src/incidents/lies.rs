//! Carries the disk's spell of lies over a restart, in the file `disk-lies` of the data folder.
//! The disk is named a liar only once that is saved.
//!
//! That disk may lose the file too, so it is written again every minute while the spell lasts.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use candor_process::files::replace_private;
use candor_replica::{LyingSpell, Pacer};
use serde::{Deserialize, Serialize};

use crate::Host;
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

/// Call it before any copy opens. A file that makes no sense is taken for none.
pub(crate) fn keep_spell(host: &Host, volume: &Volume) {
    let path = volume.path.join(FILE);
    let saved = fs::read(&path).ok();
    let saved = saved.and_then(|it| serde_json::from_slice(&it).ok());
    let spell = saved.map(|Saved::First(spell)| spell);
    volume.pacer.note_saved_lies(spell, host.now().monotonic);
    tokio::spawn(keep_saving(host.clone(), volume.pacer.clone(), path));
}

async fn keep_saving(host: Host, pacer: Pacer, path: PathBuf) {
    let (mut saved_episodes, mut saved_at) = (None, Instant::now());
    loop {
        let now = host.now().monotonic;
        let spell = pacer.lies(now);
        let episodes = spell.map(|it| it.episodes);
        if episodes != saved_episodes || (spell.is_some() && saved_at.elapsed() >= SAVE_AGAIN_AFTER)
        {
            let path = path.clone();
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || save(&path, spell)).await {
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
