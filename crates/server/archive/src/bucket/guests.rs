//! Writes of cold mail, whose objects lie outside any history. They too keep out of a bare mount point.

use std::sync::Weak;

use bytes::Bytes;

use super::{Bucket, Scope};
use crate::Result;
use crate::history::Shared;

impl Bucket {
    /// A client that writes to a folder only if that has the object.
    pub fn beside(&self, landmark: String) -> Self {
        self.with_scope(Some(Scope {
            prefix: String::new(),
            landmarks: vec![landmark],
            check: Weak::<Shared>::new(),
        }))
    }

    /// A client that writes to a folder only if the history of `other` would.
    pub fn guarded_like(&self, other: &Self) -> Self {
        self.with_scope(other.scope.as_ref().map(|it| Scope {
            prefix: String::new(),
            landmarks: it.landmarks.clone(),
            check: it.check.clone(),
        }))
    }

    /// Leaves an object for other nodes to look for, and returns its name.
    pub async fn leave_probe(&self) -> Result<String> {
        let name = format!("probe-{}", hex::encode(crate::random::<8>()));
        self.write(&name, Bytes::from_static(b"\n")).await?;
        Ok(name)
    }

    pub async fn take_probe(&self, name: &str) -> Result<()> {
        assert!(name.starts_with("probe-"), "nothing else is deleted");
        self.delete(name).await
    }
}
