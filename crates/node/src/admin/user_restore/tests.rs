use candor_mail::{Flags, FolderId, ListedName, ModSeq, Uid, UidValidity};

use super::*;

/// One folder, with one message of that size.
fn inventory(name: &str, bytes: u64) -> Inventory {
    let (id, uid) = (FolderId(7), Uid(1));
    let folder = Folder {
        id,
        name: name.into(),
        uid_validity: UidValidity(7),
        uid_next: Uid(2),
        highest_modseq: ModSeq(2),
        messages: 1,
        unseen: 1,
        deleted: 0,
        recent: 0,
        bytes,
    };
    let date = InternalDate {
        unix_seconds: 1,
        zone_minutes: 0,
    };
    let message = Message {
        folder: id,
        uid,
        flags: Flags::default(),
        date,
        bytes,
    };
    Inventory {
        names: Vec::new(),
        folders: vec![folder],
        messages: [((id.0, uid), message)].into(),
    }
}

#[test]
fn folders_with_mail_and_their_parents_are_made_before_empty_ones() {
    let old = inventory("", 100);
    let folders = [(4, "A"), (5, "B"), (6, "B/A"), (7, "B/Mail")].map(|(id, name)| Folder {
        id: FolderId(id),
        name: name.into(),
        ..old.folders[0].clone()
    });
    let ordered = those_with_mail_first(&folders, &Vec::from_iter(old.messages.values()));
    let names = Vec::from_iter(ordered.iter().map(|it| &it.name));
    assert_eq!(names, ["B", "B/Mail", "A", "B/A"]);
}

fn with_uses(folders: &[(u32, &str, Uses)]) -> Inventory {
    let mut all = inventory("", 100);
    let model = all.folders.remove(0);
    for &(id, name, uses) in folders {
        all.folders.push(Folder {
            id: FolderId(id),
            name: name.into(),
            ..model.clone()
        });
        all.names.push(ListedName {
            name: name.into(),
            is_folder: true,
            is_subscribed: false,
            uses,
        });
    }
    all
}

#[test]
fn a_folder_does_not_get_back_a_use_that_another_has_now() {
    let both = Uses::TRASH.with(Uses::JUNK);
    let old = with_uses(&[(7, "Bin", both)]);
    let beside = |uses| {
        uses_of(
            &old.folders[0],
            &old,
            &with_uses(&[(8, "New", uses)]),
            false,
        )
    };
    assert_eq!(beside(Uses::SENT), both);
    assert_eq!(beside(Uses::TRASH), Uses::JUNK);
    assert_eq!(beside(both), Uses::NONE);
}

#[test]
fn a_folder_gets_back_a_use_that_another_had_all_along() {
    let old = with_uses(&[(7, "Sent", Uses::SENT), (8, "Sent Messages", Uses::SENT)]);
    for (id, name) in [(8, "Sent Messages"), (8, "Renamed"), (9, "Sent Messages")] {
        let present = with_uses(&[(id, name, Uses::SENT)]);
        assert_eq!(uses_of(&old.folders[0], &old, &present, false), Uses::SENT);
    }
}

#[test]
fn a_folder_that_got_the_id_of_an_undone_one_is_not_taken_for_it() {
    let old = inventory("Contracts", 100);
    let is_found = |present, is_same_timeline| {
        find_again(&old.folders[0], &old, &present, is_same_timeline).is_some()
    };
    assert!(!is_found(inventory("Rubbish", 200), false));
    assert!(is_found(inventory("Renamed", 100), false));
    assert!(is_found(inventory("Renamed", 200), true));
}
