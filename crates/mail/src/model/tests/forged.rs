//! Pages that pass their checks, and make no sense.

use super::support::*;
use crate::model::folders::FolderState;
use crate::model::mailbox::Mailbox;
use crate::model::stop::Stop;
use crate::{ModSeq, Operation};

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
