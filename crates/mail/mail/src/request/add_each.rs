//! Several appends, copies or moves in one transaction, with one receipt. A refusal undoes them all.

use candor_store::WritePages;
use candor_tree::Progress;

use crate::account::mailbox::Mailbox;
use crate::job::meter::Meter;
use crate::job::{Result, Stop, Stride};
use crate::schema::{Action, Advance, Plan, Task};
use crate::{Answer, FolderId, NewMessage, UidSet};

type Open<'a, 'm> = &'a dyn Fn(&mut dyn WritePages) -> Result<Mailbox<'m>>;

fn too_much() -> Stop {
    Stop::over_limit("these changes cannot share a transaction")
}

/// Sessions count on from the first answer's UID, so this one must lie `place` above it.
fn require_adjacent(first: &mut Option<Answer>, answer: Answer, place: u64) -> Result<()> {
    let uid_of = |answer: &Answer| match answer {
        Answer::Appended { uid, .. } | Answer::Copied { first: uid, .. } => Ok(u64::from(uid.0)),
        _ => Err(too_much()),
    };
    let is_adjacent = uid_of(&answer)? == uid_of(first.get_or_insert(answer))? + place;
    is_adjacent.then_some(()).ok_or_else(too_much)
}

pub(super) fn append(
    pages: &mut dyn WritePages,
    open: Open,
    folder: &str,
    messages: &[NewMessage],
) -> Result<Answer> {
    let (pages, mut first) = (&mut Meter::new(pages), None);
    for (message, place) in messages.iter().zip(0..) {
        if pages.is_spent() {
            return Err(too_much());
        }
        let answer = open(pages)?.append(pages, folder, message)?;
        require_adjacent(&mut first, answer, place)?;
    }
    first.ok_or_else(too_much)
}

pub(super) fn copy(
    pages: &mut dyn WritePages,
    open: Open,
    (folder, sets): (FolderId, &[UidSet]),
    to: &str,
    remove: bool,
    stride: Stride,
) -> Result<Answer> {
    let pages = &mut Meter::with_stride(pages, stride);
    let (mut first, mut all) = (None, UidSet::new());
    for uids in sets {
        let (mut mailbox, mut advance) = (open(pages)?, Advance::default());
        let plan = Plan::copy(pages, &mailbox, folder, uids, to, remove)?;
        let is_within_folder = matches!(plan.action, Action::Copy { to, .. } if to == folder);
        let is_out_of_order = !uids.is_empty() && uids.min() <= all.max();
        if pages.is_spent() || is_within_folder || is_out_of_order {
            return Err(too_much());
        }
        let place = all.len();
        all |= &plan.uids;
        let task = Task::Messages(plan);
        crate::summaries::forget_before(pages, mailbox.address, &task)?;
        if task.step(pages, &mut mailbox, &mut advance)? == Progress::More {
            return Err(too_much());
        }
        require_adjacent(&mut first, task.answer(pages, &mailbox, advance)?, place)?;
    }
    let mut answer = first.ok_or_else(too_much)?;
    if let Answer::Copied { source, .. } = &mut answer {
        *source = all;
    }
    Ok(answer)
}
