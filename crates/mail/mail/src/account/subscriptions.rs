//! The names that the user has subscribed to. As IMAP has it, they have nothing to do with which
//! folders exist: neither deleting nor renaming a folder changes them.

use candor_store::WritePages;

use crate::account::disk_space;
use crate::account::mailbox::Mailbox;
use crate::folder::names;
use crate::job::Result;
use crate::schema::keys::NameList;

impl Mailbox<'_> {
    pub fn set_subscribed(
        &mut self,
        pages: &mut dyn WritePages,
        requested: &str,
        is_subscribed: bool,
    ) -> Result<()> {
        let (list, name) = (NameList::Subscriptions, names::new_name(requested)?);
        let key = list.key(&name);
        self.store_default_folders(pages)?;
        let was_subscribed = match self.tree {
            Some(tree) => tree.get(pages, &key)?.is_some(),
            None => false,
        };
        if was_subscribed == is_subscribed {
            return Ok(());
        }
        let tree = self.ensure_tree(pages)?;
        if is_subscribed {
            let before = self.header.subscriptions;
            self.header.subscriptions.add(list, &name)?;
            disk_space::require_for_names(pages, before, self.header.subscriptions)?;
            tree.put(pages, &key, &[])?;
        } else {
            self.header.subscriptions.remove(&name)?;
            tree.delete(pages, &key)?;
        }
        self.save(pages)
    }
}
