//! The folders that a new account has beside INBOX: journal/default-folders.md.

use serde::{Deserialize, Serialize};

use super::{BadName, INBOX, Uses, canonical_name, check_name};

/// With these two limits they fit in an account's listing.
pub const MAX_DEFAULT_FOLDERS: usize = 16;
pub const MAX_DEFAULT_NAME_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultFolder {
    /// In its canonical form.
    pub name: String,
    pub uses: Uses,
    pub is_subscribed: bool,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadDefaultFolders {
    #[error(
        "there are at most {MAX_DEFAULT_FOLDERS} default folders, with {MAX_DEFAULT_NAME_BYTES} bytes of names in all"
    )]
    TooMany,
    #[error("{0:?}: {1}")]
    Name(String, BadName),
    #[error("a new account would have {0:?} twice")]
    Repeated(String),
}

pub fn check_default_folders(folders: &[DefaultFolder]) -> Result<(), BadDefaultFolders> {
    let bytes: usize = folders.iter().map(|it| it.name.len()).sum();
    if folders.len() > MAX_DEFAULT_FOLDERS || bytes > MAX_DEFAULT_NAME_BYTES {
        return Err(BadDefaultFolders::TooMany);
    }
    for (place, DefaultFolder { name, .. }) in folders.iter().enumerate() {
        let spelling = (canonical_name(name) == *name)
            .then_some(())
            .ok_or(BadName::Odd);
        (check_name(name).and(spelling))
            .map_err(|why| BadDefaultFolders::Name(name.clone(), why))?;
        if name == INBOX || folders[..place].iter().any(|it| it.name == *name) {
            return Err(BadDefaultFolders::Repeated(name.clone()));
        }
    }
    Ok(())
}
