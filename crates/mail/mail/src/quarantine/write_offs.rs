//! Gives up the lost pages that hold no mailbox's mail, and that nothing else has made sound.
//!
//! Such a page is *written off* once a source has had some time to return and none is down. It is
//! then looked for again. A node of a deleted account, of the graveyard or of the ledger is cut out.
//! A page that two walks have not met is overwritten, if the second could look under every node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_replica::Replica;
use candor_store::{JobId, Lsn, PageId};

use super::register::Register;
use super::{Outcome, Owner, Quarantine};
use crate::job::Stop;
use crate::quarantine::owners::Node;
use crate::quarantine::renewal;

/// Cutting a node out wastes the space under it for good, so this outlasts a node's restart.
const AWAIT_SOURCE: Duration = Duration::from_secs(300);
/// Each look is a walk of the whole database.
const LOOK_AGAIN: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct WriteOffs {
    look_at: BTreeMap<PageId, Duration>,
    written_off: BTreeSet<PageId>,
    due: Vec<Due>,
}

enum Due {
    Node(Node),
    /// With its version, which would have changed if it had got an owner.
    Unreferenced(PageId, Lsn),
}

impl WriteOffs {
    pub fn plan(&mut self, replica: &Replica, register: &mut Register, now: Duration) {
        let mut overdue = Vec::new();
        for (page, owner) in register.iter() {
            let holds_no_mail = matches!(
                owner,
                Some(Owner::DeletedMail | Owner::Graveyard | Owner::QuarantineList)
                    | Some(Owner::Receipts | Owner::Drafts)
            );
            if holds_no_mail
                && *self.look_at.entry(page).or_insert(now + AWAIT_SOURCE) <= now
                && replica.has_no_source(page)
            {
                overdue.push(page);
            }
        }
        for page in overdue {
            self.look_at.insert(page, now + LOOK_AGAIN);
            self.written_off.insert(page);
            register.remove(page);
            register.unowned.insert(page);
        }
    }

    pub fn note_nodes(&mut self, nodes: Vec<Node>) {
        let nodes = nodes.into_iter();
        let written_off = nodes.filter(|it| self.written_off.contains(&it.page));
        self.due.extend(written_off.map(Due::Node));
    }

    pub fn note_unreferenced(&mut self, pages: BTreeMap<PageId, Lsn>) {
        let pages = pages.into_iter();
        (self.due).extend(pages.map(|(page, version)| Due::Unreferenced(page, version)));
    }

    pub fn has_work(&self) -> bool {
        !self.due.is_empty()
    }

    /// Steps past a page that needs another lost one first. Its wait begins again.
    pub fn put_off(&mut self) {
        if let Some(Due::Node(node)) = self.due.pop() {
            self.forget(node.page);
        }
    }

    pub fn forget(&mut self, page: PageId) {
        self.look_at.remove(&page);
        self.written_off.remove(&page);
    }
}

impl Quarantine {
    pub(super) fn write_off(
        &mut self,
        replica: &mut Replica,
        job: JobId,
        unix_seconds: u64,
    ) -> Result<Outcome, Stop> {
        let (page, is_done) = match *self.write_offs.due.last().expect("the task is due") {
            Due::Node(ref node) => {
                let without_source = replica.pages_without_source();
                let is_cut = replica.write(job, |pages| {
                    renewal::cut_out(pages, node, &without_source, unix_seconds)
                })?;
                (node.page, is_cut)
            }
            Due::Unreferenced(page, version) => (
                page,
                self.register.hidden.contains(&page)
                    && replica.store().version(page) == version
                    && replica.write(job, |pages| renewal::forget(pages, page))?,
            ),
        };
        self.write_offs.due.pop();
        let Some(owner) = self.register.owner(page).filter(|_| is_done).cloned() else {
            return Ok(Outcome::Progressed);
        };
        if owner == Owner::QuarantineList {
            (self.unsaved).extend(self.register.iter().map(|(page, _)| page));
        }
        self.lift(page);
        Ok(Outcome::Renewed(page, owner))
    }
}
