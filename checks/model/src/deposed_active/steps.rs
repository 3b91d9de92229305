//! Which steps can be taken, and what each does.

use super::state::{Log, Record};
use super::{COPIES, DeposedActive, Mutation, Step, World, third};

impl DeposedActive {
    pub(super) fn steps(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        if world.is_mail_lost {
            return;
        }
        steps.extend((!world.is_restored).then_some(world.backup.map_or(BackUp, |_| Restore)));
        let may_save = !world.is_mail_saved && (world.backup.is_some() || world.is_restored);
        let may_replace = !world.is_replaced && (world.is_mail_saved || self.replaces_before_mail);
        // One claim straight after another only raises the numbers.
        let may_claim = !world.has_just_claimed;
        steps.extend(world.late_swap.map(|_| LandLateSwap));
        for by in COPIES {
            steps.extend([Restart(by), StopCleanly(by)]);
            steps.extend(may_claim.then_some(Claim(by)));
            steps.extend(may_replace.then_some(ReplaceDisk(by)));
            steps.extend(world.is_restored.then_some(Rewrite(by)));
            let Some(own) = world.copies[by].own else {
                continue;
            };
            for with in COPIES.into_iter().filter(|&it| it != by) {
                steps.extend([Activate, ActivateWithAll, Probe].map(|it| it(by, with)));
                steps.extend([Name, Drop, PutRecordBack].map(|it| it(by, with)));
                steps.extend((!world.is_witness(own, with)).then_some(Feed(by, with)));
                steps.extend(
                    (self.keeps_folder && world.copies[with].log.epochs == 0)
                        .then_some(FeedPartly(by, with)),
                );
                steps.extend(
                    (self.late_swap_among > 0 && world.copies[with].promised > own.epoch)
                        .then_some(BeSuperseded(by, with)),
                );
                steps.extend(may_save.then_some(SaveMail(by, with)));
            }
        }
    }

    pub(super) fn take_step(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        (next.has_gone_on, next.has_gone_on_beside_new_folder) = (false, false);
        let is_current = |it: &Record| *it == world.record;
        match step {
            Step::BackUp => next.backup = Some(world.record),
            Step::Restore => {
                (next.record, next.is_restored) = (next.backup.take()?, true);
                next.has_just_claimed = false;
                for it in &mut next.copies {
                    it.is_watch_proven &= self.has(Mutation::IgnoresBrokenWatch);
                }
            }
            Step::ReplaceDisk(index) => {
                let it = &mut next.copies[index];
                (it.log, next.is_replaced) = (Log::default(), true);
                it.identity.folder = u8::from(!self.keeps_folder);
                it.restart();
            }
            Step::Restart(by) | Step::StopCleanly(by) => {
                if step == Step::StopCleanly(by) {
                    let mut own = world.copies[by].published().filter(is_current)?;
                    own.has_word_of_stop = true;
                    self.write(&mut next, by, own);
                }
                next.copies[by].restart();
                next.restarts += 1;
            }
            Step::Rewrite(by) => {
                let own = world.copies[by].published().filter(is_current)?;
                self.write(&mut next, by, own);
            }
            Step::Claim(by) => self.claim(&mut next, by)?,
            Step::Activate(by, with) => self.activate(&mut next, &[by, with])?,
            Step::ActivateWithAll(by, with) => {
                self.activate(&mut next, &[by, with, third(by, with)])?;
            }
            Step::Feed(by, passive) => _ = next.feed(by, passive)?,
            Step::FeedPartly(by, passive) => {
                next.feed(by, passive).filter(|it| it.epoch > 1)?;
                next.copies[passive].log = Log {
                    epochs: 1 << 1,
                    marked_version: 1,
                    is_refilling: !self.has(Mutation::PartialRefillLeavesNoMark),
                    ..Log::default()
                };
                next.copies[passive].restart();
            }
            Step::BeSuperseded(by, _) => {
                let it = &mut next.copies[by];
                (it.promised, it.own) = (it.published()?.epoch + 1, None);
            }
            Step::LandLateSwap => self.land_late_swap(&mut next)?,
            Step::Name(by, passive) => self.name(&mut next, by, passive)?,
            Step::Drop(by, acker) => {
                let mut own = next.feed(by, third(by, acker)).filter(is_current)?;
                let staying = third(by, acker);
                let is_named = own.members[staying] == Some(world.copies[staying].identity);
                (own.ackers[staying] && is_named && own.ackers[acker]).then_some(())?;
                own.ackers[acker] = false;
                self.write(&mut next, by, own);
            }
            Step::PutRecordBack(by, acker) => {
                let own = next.probe(by, acker)?;
                (world.record.epoch <= own.epoch && world.record.version < own.version)
                    .then(|| self.write(&mut next, by, own))?;
            }
            Step::Probe(by, acker) => _ = next.probe(by, acker)?,
            Step::SaveMail(by, acker) => {
                (next.copies[by].log.has_mail, next.is_mail_saved) = (true, true);
                next.probe(by, acker)?;
            }
        }
        // Until the restore every watch is right, and a proven one only allows more.
        for it in &mut next.copies {
            it.is_watch_proven |= !next.is_restored;
        }
        (next.writes <= self.writes && next.restarts <= self.restarts).then_some(next)
    }
}
