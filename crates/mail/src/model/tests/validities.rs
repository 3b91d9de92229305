//! UIDVALIDITYs that must not come back, though their folder was never deleted under this release.

use super::support::*;
use super::transfers::{FIRST, KEPT, SECOND, finish};
use crate::model::{keys, mailbox::Mailbox, records};
use crate::*;

impl Lone {
    fn append_to(&mut self, name: &str) {
        let (folder, message) = (name.into(), message(10));
        self.must(ANN, Change::Append { folder, message });
    }

    fn empty(&mut self, name: &str) {
        let folder = self.open(ANN, name).folder.id;
        self.must(ANN, copy(folder, set(EVERY), INBOX, true));
    }

    /// Returns the UIDVALIDITY that it gets.
    fn replace(&mut self, name: &str, validity: UidValidity) -> UidValidity {
        let discard = Step::Discard {
            folder: self.open(ANN, name).folder.id,
            seen: FIRST,
            is_diverged: false,
        };
        self.step(SECOND, discard).unwrap();
        let folder = self.begin(SECOND, name, validity).unwrap();
        self.step(SECOND, finish(folder, 1, 1)).unwrap();
        self.validity(name)
    }

    /// Leaves the account as an earlier release would have.
    fn forget_past(&mut self) {
        let ann = address(ANN);
        let forgotten = self.write(|pages| {
            let tree = Mailbox::open(pages, &ann)?.tree()?;
            records::delete(pages, tree, keys::PAST_TRANSFERS)
        });
        forgotten.unwrap();
    }
}

#[test]
fn an_old_export_does_not_replace_a_renumbered_folder_under_its_validity() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.transfer("Work", KEPT);
    lone.append_to("Work");
    lone.must(ANN, delete_folder("Work"));
    lone.transfer("Work", KEPT);
    let exported = lone.validity("Work");
    lone.append_to("Work");
    lone.empty("Work");
    assert_ne!(lone.replace("Work", exported), exported);
}

#[test]
fn nor_an_emptied_folder_that_another_source_has_filled_since() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, create_folder("Work"));
    let exported = lone.validity("Work");
    lone.append_to("Work");
    lone.empty("Work");
    let folder = lone.begin(FIRST, "Work", KEPT).unwrap();
    lone.step(FIRST, finish(folder, 1, 1)).unwrap();
    assert_ne!(lone.replace("Work", exported), exported);
}

#[test]
fn a_folder_that_an_earlier_release_deleted_or_renamed_does_not_get_its_validity_back() {
    let partings = [delete_folder("Work"), rename("Work", "Play")];
    for (parting, is_afresh) in partings.iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.transfer(INBOX, UidValidity(1));
        lone.transfer("Work", KEPT);
        lone.append_to("Work");
        lone.must(ANN, parting.clone());
        lone.forget_past();
        if is_afresh {
            lone.must(ANN, Change::DeleteAccount);
            lone.must(ANN, create_accounts([ANN]));
        }
        lone.transfer("Work", KEPT);
        assert_ne!(lone.validity("Work"), KEPT);
        lone.transfer("Vouched", UidValidity(7));
        assert_eq!(lone.validity("Vouched"), UidValidity(7));
    }
}

// Known issue, expected to fail: an earlier release left no trace of the names that were given up.
#[test]
#[should_panic(expected = "the name's UIDVALIDITY fell")]
fn a_rename_onto_a_name_that_an_earlier_release_freed_raises_its_validity() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, create_folder("older"));
    lone.must(ANN, create_folder("name"));
    let before = lone.validity("name");
    lone.must(ANN, delete_folder("name"));
    lone.forget_past();
    lone.must(ANN, rename("older", "name"));
    let after = lone.validity("name");
    assert!(after.0 > before.0, "the name's UIDVALIDITY fell");
}
