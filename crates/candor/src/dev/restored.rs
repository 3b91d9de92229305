//! The users of `candor dev`, on a folder that `candor restore` has made.

use std::collections::HashSet;

use candor_cluster::Safeguard::{Deletion, NewPassword, Unknown};
use candor_host::NotesFile;

use super::{Options, Plan};

/// The operator has asked that they exist with that password, so they wait for no word on either.
pub async fn release_users(plan: &Plan, options: &Options) -> std::io::Result<()> {
    let file = NotesFile::UndoneByRestore;
    for folder in plan.nodes.iter().map(|it| &it.data_dir) {
        // The node deals with a file that cannot be read.
        let mut undone = file.read(folder).await.unwrap_or_default();
        if undone.is_empty() {
            continue;
        }
        let users = HashSet::<_>::from_iter(options.user_addresses().map(|it| it.to_string()));
        for notes in undone.values_mut().map(|it| &mut it.notes) {
            notes.retain(|it| {
                !(matches!(it.safeguard, NewPassword | Deletion | Unknown)
                    && users.contains(&it.account))
            });
        }
        file.write(folder, &undone).await?;
    }
    Ok(())
}
