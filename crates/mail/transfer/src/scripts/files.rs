//! Pigeonhole's usual files in a user's home: `sieve/NAME.sieve`, and a link to the active one.

use std::path::{Path, PathBuf};

use candor_mail::MAX_SCRIPT_BYTES;

use super::{SourceScripts, check_count};
use crate::maildir::Directory;
use crate::pump::off_thread;
use crate::{Omitted, Result};

pub(super) const ACTIVE: &str = ".dovecot.sieve";
pub(super) const FOLDER: &str = "sieve";
pub(super) const EXTENSION: &str = ".sieve";
/// What Pigeonhole calls an active script that is a plain file, once it has to name it.
const UNNAMED: &str = "dovecot.orig";

impl SourceScripts {
    pub async fn from_home(home: PathBuf) -> Result<Self> {
        off_thread(move || Self::read_home(&Directory::root(&home)?)).await
    }

    fn read_home(home: &Directory) -> Result<Self> {
        let (mut scripts, link) = (Self::default(), home.link_target(ACTIVE)?);
        // The link is read, and not followed.
        let is_own = |it: &&Path| {
            it.parent()
                .is_some_and(|it| home.path.join(it) == home.path.join(FOLDER))
        };
        let file = link.as_deref().filter(is_own).and_then(Path::file_stem);
        scripts.active = file.map(|it| it.to_string_lossy().into());
        if let Some(folder) = home.child(FOLDER)? {
            for file in folder.names()? {
                if let Some(name) = file.strip_suffix(EXTENSION) {
                    scripts.read_file(&folder, &file, name);
                    check_count(scripts.sources.len() + scripts.left_out.len())?;
                }
            }
        }
        match link {
            Some(target) if scripts.active.is_none() => {
                scripts.active = Some(ACTIVE.into());
                scripts.leave_out(
                    ACTIVE,
                    format!("it leads to {target:?}, and not into {FOLDER}/"),
                );
            }
            None if home.stat(ACTIVE)?.is_some() => {
                scripts.active = Some(UNNAMED.into());
                scripts.read_file(home, ACTIVE, UNNAMED);
            }
            // Pigeonhole's `active=` may give the link any name.
            None => {
                for name in home.names()? {
                    if home
                        .link_target(&name)?
                        .as_deref()
                        .is_some_and(|it| is_own(&it))
                    {
                        scripts.left_out.push(Omitted::Content.of(format!(
                            "which Sieve script is active. If the link {name:?} tells that, copy it to {ACTIVE}"
                        )));
                    }
                }
            }
            Some(_) => {}
        }
        Ok(scripts)
    }

    fn read_file(&mut self, folder: &Directory, file: &str, name: &str) {
        match folder.read(file) {
            Ok(Some(source)) if source.len() > MAX_SCRIPT_BYTES => {
                self.leave_out(name, "it is too long")
            }
            Ok(source) => self
                .sources
                .extend(source.map(|it| (name.into(), it.into()))),
            Err(error) => self.leave_out(name, error),
        }
    }
}
