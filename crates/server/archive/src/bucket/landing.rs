//! Makes sure that what was written to a folder has landed in the archive.
//!
//! If the folder is unmounted just before a write, the object goes under the bare mount point, and can be
//! read back from there.

use std::sync::Arc;

use rustix::fs::{AtFlags, statat};

use super::Bucket;
use crate::Result;

pub(super) struct Landmarks {
    prefix: String,
    objects: Vec<String>,
}

impl Bucket {
    /// A client whose writes under `prefix` fail unless they end up in one folder with one of these objects.
    pub(crate) fn with_landmarks(self, prefix: String, objects: Vec<String>) -> Self {
        let landmarks = Some(Arc::new(Landmarks { prefix, objects }));
        Self { landmarks, ..self }
    }

    /// Call it between the write and any reading back, which shows an older object of that name.
    pub(super) async fn check_landing(&self, name: &str) -> Result<()> {
        let landmarks = (self.landmarks.clone()).filter(|it| name.starts_with(&it.prefix));
        let Some((folder, landmarks)) = self.folder.clone().zip(landmarks) else {
            return Ok(());
        };
        let name = name.to_owned();
        // One open folder answers both questions, however the mount comes and goes.
        let look = move || {
            std::fs::File::open(&*folder).is_ok_and(|folder| {
                let has = |name: &String| statat(&folder, name, AtFlags::empty()).is_ok();
                has(&name) && landmarks.objects.iter().any(has)
            })
        };
        let looking = async { Ok(tokio::task::spawn_blocking(look).await.is_ok_and(|it| it)) };
        match self.request(looking).await? {
            Some(true) => Ok(()),
            _ => Err(self.failure("a write did not reach it. Is the folder mounted?".to_owned())),
        }
    }
}
