//! The names by which POP3 clients knew an account's messages on its former server.

use bytes::Bytes;
use candor_store::{ReadPages, WritePages};

use crate::MAX_UIDL_PART_BYTES;
use crate::account::mailbox::Mailbox;
use crate::account::{disk_space, limits};
use crate::job::{Result, Stop};
use crate::schema::{keys, records};

/// Room for the longest names in the fullest folder.
const MAX_PARTS: u32 = 4096;

impl Mailbox<'_> {
    pub fn uidls(&self, pages: &mut dyn ReadPages, part: u32) -> Result<Bytes> {
        let found = self
            .tree
            .map(|it| records::get(pages, it, &keys::uidls(part)));
        Ok(found.transpose()?.flatten().unwrap_or_default())
    }

    pub fn keep_uidls(
        mut self,
        pages: &mut dyn WritePages,
        part: u32,
        uidls: &Bytes,
    ) -> Result<()> {
        if part >= MAX_PARTS || uidls.len() > MAX_UIDL_PART_BYTES {
            return Err(Stop::over_limit("these are too many UIDLs"));
        }
        let tree = self.ensure_tree(pages)?;
        disk_space::require(pages, limits::stored_bytes(uidls.len() as u64))?;
        match uidls.is_empty() {
            true => records::delete(pages, tree, &keys::uidls(part)),
            false => records::put(pages, tree, &keys::uidls(part), uidls),
        }
    }

    /// Readers stop at the first part that is missing.
    pub fn forget_uidls(&self, pages: &mut dyn WritePages) -> Result<()> {
        records::delete(pages, self.tree()?, &keys::uidls(0))
    }
}
