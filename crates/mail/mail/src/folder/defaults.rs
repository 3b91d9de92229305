//! The folders of an account that has no tree yet. Its listing is all that is stored of them.

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::directory;
use crate::account::mailbox::Mailbox;
use crate::folder::folders::id_after;
use crate::job::Result;
use crate::schema::keys::NameList;
use crate::schema::{Header, Listing, Named, StoredId, Tally};
use crate::{DefaultFolder, FolderId, INBOX, Uses};

pub(crate) struct FirstFolder {
    pub name: String,
    pub named: Named,
    pub is_subscribed: bool,
}

fn first_folders(inbox: FolderId, salt: u64, defaults: Vec<DefaultFolder>) -> Vec<FirstFolder> {
    let first = DefaultFolder {
        name: INBOX.into(),
        uses: Uses::NONE,
        is_subscribed: false,
    };
    let numbered = [first].into_iter().chain(defaults).zip(inbox.0..=u32::MAX);
    Vec::from_iter(numbered.map(|(it, id)| FirstFolder {
        name: it.name,
        named: Named::new(FolderId(id), it.uses, salt),
        is_subscribed: it.is_subscribed,
    }))
}

impl Listing {
    pub fn first_folder_salt(&self) -> u64 {
        u64::from(self.salts_first_folders) * self.first_skips
    }

    pub fn first_header(&self) -> Result<Header> {
        let mut header = Header {
            messages: 0,
            bytes: 0,
            overhead_bytes: 0,
            hint_bytes: 0,
            folders: Tally::OF_INBOX,
            subscriptions: Tally::default(),
            last_folder: self.inbox,
            last_stored: StoredId(0),
            has_long_change: false,
            last_login_day: 0,
            folder_skips: self.first_skips,
            timeline: Default::default(),
            numbering: None,
            folder_limit: None,
            reserved_folder: None,
            script_edits: 0,
        };
        for folder in &self.default_folders {
            header.last_folder = id_after(header.last_folder)?;
            header.folders.add(NameList::Folders, &folder.name)?;
            if folder.is_subscribed {
                (header.subscriptions).add(NameList::Subscriptions, &folder.name)?;
            }
        }
        Ok(header)
    }

    /// `tree` is new, and becomes the account's.
    pub fn move_folders_to(&mut self, pages: &mut dyn WritePages, tree: Tree) -> Result<()> {
        self.root = Some(tree.root());
        let defaults = std::mem::take(&mut self.default_folders);
        for folder in first_folders(self.inbox, self.first_folder_salt(), defaults) {
            folder.named.add(pages, tree, &folder.name)?;
            if folder.is_subscribed {
                tree.put(pages, &NameList::Subscriptions.key(&folder.name), &[])?;
            }
        }
        Ok(())
    }
}

impl Mailbox<'_> {
    fn has_unstored_defaults(&self) -> bool {
        self.tree.is_none() && self.header.last_folder != self.inbox
    }

    /// All its folders, while it has no tree.
    pub fn first_folders(&self, pages: &mut dyn ReadPages) -> Result<Vec<FirstFolder>> {
        let defaults = match self.has_unstored_defaults() {
            true => directory::require(pages, self.address)?.default_folders,
            false => Vec::new(),
        };
        Ok(first_folders(self.inbox, self.first_folder_salt, defaults))
    }

    /// Before a change that expects whatever is not INBOX to be in the tree.
    pub fn store_default_folders(&mut self, pages: &mut dyn WritePages) -> Result<()> {
        if self.has_unstored_defaults() {
            self.ensure_tree(pages)?;
        }
        Ok(())
    }
}
