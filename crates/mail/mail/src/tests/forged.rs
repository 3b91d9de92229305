//! Pages that pass their checks, and make no sense.

use super::support::*;
use crate::account::mailbox::Mailbox;
use crate::job::stop::Stop;
use crate::schema::{FolderState, keys, records};
use crate::{Change, ModSeq, Operation};

#[test]
fn a_counter_that_would_overflow_breaks_the_call_and_not_the_node() {
    let forgeries: [fn(&mut Mailbox, &mut FolderState); 7] = [
        |mailbox, _| mailbox.header.last_stored.0 = u64::MAX,
        |mailbox, _| mailbox.header.messages = u64::MAX,
        |mailbox, _| mailbox.header.bytes = u64::MAX,
        |_, folder| folder.highest_modseq = ModSeq(u64::MAX),
        |_, folder| folder.messages = u64::MAX,
        |_, folder| folder.unseen = u64::MAX,
        |_, folder| folder.bytes = u64::MAX,
    ];
    for forge in forgeries {
        let ((mut lone, inbox), ann) = (Lone::with_accounts(CACHE_BYTES), address(ANN));
        lone.must(ANN, append(message(10)));
        let forged = lone.write(|pages| {
            let mut mailbox = Mailbox::open(pages, &ann)?;
            let mut folder = mailbox.folder(pages, inbox)?;
            forge(&mut mailbox, &mut folder);
            folder.save(pages, mailbox.tree()?)?;
            mailbox.save(pages)
        });
        forged.unwrap();
        let call = lone.new_call(ANN, Operation::Change(append(message(10))));
        assert!(matches!(lone.attempt(&call), Err(Stop::Broken(_))));
    }
}

/// A cursor finds the forged key and a search does not, so deleting the first key gets nowhere.
#[test]
fn keys_out_of_order_break_the_deletion_of_a_folder_rather_than_keep_it_going_for_ever() {
    // Whether a search misses it depends on how many keys the leaf has.
    let outcomes = Vec::from_iter((0..8).map(delete_with_a_key_out_of_order));
    let is_broken = |it: &Stop| matches!(it, Stop::Broken(why) if why.contains("out of order"));
    let stops = Vec::from_iter(outcomes.iter().flatten());
    assert!(
        !stops.is_empty() && stops.into_iter().all(is_broken),
        "{outcomes:?}"
    );
}

/// `None` if the folder is deleted all the same.
fn delete_with_a_key_out_of_order(other_keys: u32) -> Option<Stop> {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, create_folder("Old"));
    for name in (0..other_keys).map(|it| it.to_string()) {
        lone.must(ANN, Change::Subscribe { name });
    }
    let (folder, message) = ("Old".into(), message(10));
    lone.must(ANN, Change::Append { folder, message });
    let [marks, ..] = keys::records_of(lone.open(ANN, "Old").folder.id);
    let tree = lone.tree(ANN).unwrap();
    let forged = lone.write(|pages| {
        let first = records::first_key(pages, tree, marks.clone())?.unwrap();
        let leaf = pages.edit(tree.root())?;
        let at = leaf.windows(first.len()).position(|it| it == first);
        let mark = at.unwrap() + first.len() - size_of::<u32>() - 1;
        leaf[mark] = u8::MAX;
        Ok(())
    });
    forged.unwrap();
    let call = lone.new_call(ANN, Operation::Change(delete_folder("Old")));
    let result = lone.attempt(&call);
    assert!(!matches!(result, Ok(None)), "the deletion goes on");
    result.err()
}
