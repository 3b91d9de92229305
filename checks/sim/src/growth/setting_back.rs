//! The end of a run: databases are forced on or restored, and each account must be in exactly one.

use candor_disk::DatabaseId;
use candor_mail::*;
use candor_mover::{Databases, Mover};
use futures_util::future::join_all;

use super::user::{CONTROL, request};
use super::{Run, USERS, address, group};

impl Run {
    /// All of them, as in a restore, or some, as by forcings.
    pub(super) fn set_back(&self) {
        let is_restore = self.world.draw(3) == 0;
        for id in self.ids().filter(|_| is_restore || self.world.draw(2) == 0) {
            let disk = self.backups.borrow_mut().remove(&id).expect("each has one");
            if self.disks_forget {
                let skips = self.world.state().group(id).assignment.skips;
                self.start(id, &disk, skips as u32 + 1);
                continue;
            }
            if is_restore {
                self.begin_timeline(id, &disk);
            } else {
                // A forcing knows of no other database's timeline, unless a mover has told of it.
                let own = self.world.state().group(id).assignment.epoch;
                let above = own.max(self.world.state().forcing_floor);
                let timeline = above.next_timeline(1_700_000_000);
                group::begin_timeline(group::config(id), &disk, timeline.expect("there are more"));
            }
            self.start(id, &disk, 0);
        }
    }

    /// As the nodes do, each at a time of its own. No slot may have two owners then.
    pub(super) async fn settle_each(&self) {
        let mover = Mover(&self.world);
        let settle = async |id| {
            while !mover.report(id).await.is_ok_and(|it| it.is_settled) {
                self.world.pause_up_to(1000).await;
                _ = mover.settle(id).await;
            }
        };
        if let Some(plan) = mover.0.slot_plan() {
            let silent = DatabaseId(self.world.draw(mover.0.count()));
            self.world.state().silent = Some(silent);
            let strangers = self
                .ids()
                .filter(|&it| !plan.scope_of(it).databases.contains(&silent));
            let settled = join_all(strangers.map(settle)).await.len();
            self.counts.borrow_mut().settled_without_all += settled as u64;
            self.world.state().silent = None;
        }
        join_all(self.ids().map(settle)).await;
        let Ok(reports) = mover.reports().await else {
            return;
        };
        for slot in (0..USERS).map(|it| address(it).slot()) {
            let serves = |it: &SlotReport| it.table.iter().any(|it| it.find(slot).1.is_own());
            // The reports are not of one moment, so the first owner is asked again.
            let mut owners = self.ids().zip(&reports).filter(|it| serves(it.1));
            if let (Some((first, _)), Some(_)) = (owners.next(), owners.next()) {
                assert!(
                    !mover.report(first).await.is_ok_and(|it| serves(&it)),
                    "a slot has two owners"
                );
            }
        }
    }

    async fn repair(&self) {
        while Mover(&self.world).repair().await.is_err() {
            self.world.pause_up_to(1000).await;
        }
    }

    pub(super) async fn check_owners(&self) {
        // A mover that died in the last moment may have left a call under way, and a release.
        (&self.world).sleep(std::time::Duration::from_secs(2)).await;
        self.repair().await;
        for address in (0..USERS).map(address) {
            let open = || Query::Open { name: INBOX.into() };
            let answers = join_all(self.ids().map(|id| self.ask(id, &address, open()))).await;
            let mut own = answers
                .into_iter()
                .filter(|it| !matches!(it, Err(Refusal::Moved { .. })));
            let (Some(found), None) = (own.next(), own.next()) else {
                panic!("{address} is not in exactly one database");
            };
            match (found, self.ask(CONTROL, &address, open()).await) {
                // Mail that every disk forgot is gone, but the account must be there.
                (Ok(Answer::Opened(_)), _) if self.disks_forget => {}
                (Ok(Answer::Opened(now)), Ok(Answer::Opened(then))) => {
                    match now.folder.uid_validity == then.folder.uid_validity {
                        true => assert!(
                            now.uids == then.uids,
                            "{address} lost mail under its UIDVALIDITY"
                        ),
                        false => self.counts.borrow_mut().raised_validities += 1,
                    }
                    assert!(
                        now.folder.uid_validity.0 >= then.folder.uid_validity.0,
                        "a UIDVALIDITY fell"
                    );
                }
                // Its last owner was set back to before it came, so its mail must not bounce.
                (Err(Refusal::NoSuchAccount), _) if self.has_cleared_up.get() => {
                    let recipient = request(&address, Operation::Query(Query::Recipient));
                    assert_eq!(
                        self.world.call_owner(recipient).await,
                        Err(Refusal::AccountsInDoubt)
                    );
                }
                (found, _) => panic!("{address}: {found:?}"),
            }
        }
        self.ids()
            .for_each(|id| self.world.state().group(id).check_pages());
    }
}
