//! The ids of RFC 8474: journal/object-ids.md. None is stored. Each is a hash of numbers that name one
//! thing in one timeline of one account.
//!
//! A folder's *salt* is the count of skips when it was made. That tells it from a folder that had its
//! number in commits that were forgotten.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Address, Folder, FolderId, Incarnation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ObjectId {
    Folder([u8; 16]),
    Email([u8; 16]),
}

impl ObjectId {
    pub fn parse_email(text: &str) -> Option<Self> {
        let id = Self::Email(u128::from_str_radix(text.get(1..)?, 16).ok()?.to_be_bytes());
        (id.to_string() == text).then_some(id)
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Folder(hash) => write!(out, "F{:032x}", u128::from_be_bytes(hash)),
            Self::Email(hash) => write!(out, "M{:032x}", u128::from_be_bytes(hash)),
        }
    }
}

impl Incarnation {
    pub fn folder_object_id(&self, account: &Address, folder: &Folder, salt: u64) -> ObjectId {
        // Any other folder gets a new id when a transfer begins its UIDs again. And it may get a new
        // UIDVALIDITY by a rename, which must not show here.
        let validity = u64::from(folder.id == self.inbox) * u64::from(folder.uid_validity.0);
        self.hash_folder(account, [folder.id.0.into(), validity, salt])
    }

    /// The same, for a folder that is not INBOX.
    pub fn new_folder_object_id(&self, account: &Address, id: FolderId, salt: u64) -> ObjectId {
        self.hash_folder(account, [id.0.into(), 0, salt])
    }

    fn hash_folder(&self, account: &Address, numbers: [u64; 3]) -> ObjectId {
        // A folder without a salt keeps the id that level 4 has shown.
        ObjectId::Folder(self.hash_with(account, numbers.strip_suffix(&[0]).unwrap_or(&numbers)))
    }

    /// Apps keep these, so what goes in must never change.
    pub(crate) fn hash_with(&self, account: &Address, numbers: &[u64]) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(account.as_str().as_bytes()).update(&[0]);
        let own = [self.inbox.0, self.created_in.0, self.timeline.0].map(u64::from);
        for number in own.iter().chain(numbers) {
            hasher.update(&number.to_be_bytes());
        }
        *hasher
            .finalize()
            .as_bytes()
            .first_chunk()
            .expect("a hash is longer")
    }
}
