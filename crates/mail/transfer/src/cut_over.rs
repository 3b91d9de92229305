//! After the cut-over the source may be in the middle of a purge, so its flags can only add to those here.

use candor_mail::{Flags, Update};

use crate::Summary;
use crate::source::{find, same_flags};

/// Whether the next EXPUNGE would destroy a message that it now leaves alone.
pub(crate) fn marks_deleted(here: &Flags, source: &Flags) -> bool {
    source.has(Flags::DELETED) && !here.has(Flags::DELETED)
}

/// No update then takes a flag away, or sets `\Deleted`. Returns how many would have.
pub(crate) fn only_add_flags(updates: &mut Vec<Update>, inventory: &[Summary]) -> u64 {
    let mut held_back = 0;
    updates.retain_mut(|update| {
        let here = find(inventory, update.uid).expect("only a listed message is updated");
        let mut flags = here.flags.clone();
        flags.system |= update.flags.system & !Flags::DELETED;
        let known = &here.flags.keywords;
        let is_new = |it: &&String| !known.iter().any(|old| old.eq_ignore_ascii_case(it));
        (flags.keywords).extend(update.flags.keywords.iter().filter(is_new).cloned());
        if same_flags(&flags, &update.flags) {
            return true;
        }
        held_back += 1;
        update.flags = flags;
        !same_flags(&update.flags, &here.flags)
    });
    held_back
}
