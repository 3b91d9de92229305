//! What a client knows of the history that it works for.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use bytes::Bytes;

use super::{Bucket, OpenFolder};

const OTHER_FOLDER: &str = "what is there now lacks the last uploads. Is the folder mounted?";

/// Tells the archive's folder from an older copy of it. Both calls may block.
pub(crate) trait FolderCheck: Send + Sync {
    fn has_last_uploads(&self, folder: &OpenFolder) -> bool;

    /// The folder has got an object of a name that it did not have.
    fn note_new_object(&self, folder: &OpenFolder, name: &str);
}

pub(crate) struct Scope {
    /// The history's objects lie under it.
    pub prefix: String,
    /// Small objects that the history has from its beginning.
    pub landmarks: Vec<String>,
    pub check: Weak<dyn FolderCheck>,
}

impl Scope {
    pub(super) fn covers(&self, name: &str) -> bool {
        name.starts_with(&self.prefix) || self.landmarks.iter().any(|it| it == name)
    }

    /// Blocks.
    fn accepts(&self, folder: &OpenFolder) -> bool {
        self.landmarks.iter().any(|it| folder.has(it))
            && (self.check.upgrade()).is_none_or(|it| it.has_last_uploads(folder))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum WriteMode {
    Replace,
    InPlaceIfPossible,
}

impl Bucket {
    /// Without a scope, a write goes to whatever folder is at the URL.
    pub(crate) fn with_scope(&self, scope: Option<Scope>) -> Self {
        Self {
            scope: scope.map(Arc::new),
            ..self.clone()
        }
    }

    /// Shows the folder to the scope's check, as a write would.
    pub(crate) async fn look_at_folder(&self) {
        if let Some((path, scope)) = self.folder.clone().zip(self.scope.clone()) {
            let look = move || OpenFolder::open(&path).map(|it| scope.accepts(&it));
            _ = tokio::task::spawn_blocking(look).await;
        }
    }

    pub(super) async fn write_file(
        &self,
        path: Arc<PathBuf>,
        name: &str,
        bytes: Bytes,
        mode: WriteMode,
    ) -> io::Result<()> {
        let scope = self.scope.clone().filter(|it| name.starts_with(&it.prefix));
        let name = name.to_owned();
        let write = move || {
            let folder = OpenFolder::open(&path)?;
            if scope.as_ref().is_some_and(|it| !it.accepts(&folder)) {
                return Err(io::Error::other(OTHER_FOLDER));
            }
            if mode == WriteMode::InPlaceIfPossible
                && folder.write_in_place(&name, &bytes).unwrap_or(false)
            {
                return Ok(());
            }
            let is_new = !folder.has(&name);
            folder.write(&name, &bytes)?;
            if is_new && let Some(check) = scope.and_then(|it| it.check.upgrade()) {
                check.note_new_object(&folder, &name);
            }
            Ok(())
        };
        tokio::task::spawn_blocking(write).await?
    }
}
