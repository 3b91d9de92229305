//! A swap that gets no answer. Its writer may repeat it, or a proxy may hold it back for any time.

use super::state::LateSwap;
use super::{COPIES, DeposedActive, Mutation, Step, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Prompt,
    None,
}

impl World {
    /// Takes back the swap of `step`, which led here from `before`, and all that its answer caused.
    pub(super) fn with_swap_delayed(mut self, before: &Self, step: Step) -> Option<Self> {
        use Step::*;
        let writer = match step {
            Drop(by, acker) => {
                // The acker has stopped counting, whatever becomes of the swap.
                self.copies[by] = before.copies[by];
                self.copies[by].own.as_mut()?.ackers[acker] = false;
                by
            }
            Claim(by) | Rewrite(by) | Name(by, _) | PutRecordBack(by, _) => {
                self.copies[by] = before.copies[by];
                by
            }
            Activate(by, acker) | ActivateWithAll(by, acker) => {
                let opened = self.copies[acker].log;
                self.copies[by] = before.copies[by];
                self.copies[by].log = opened;
                self.copies[acker].trusted = before.copies[acker].trusted;
                self.copies[acker].version = before.copies[acker].version;
                by
            }
            StopCleanly(by) => by,
            _ => return None,
        };
        for it in COPIES {
            self.copies[it].is_watch_proven &= before.copies[it].is_watch_proven;
        }
        let (expected, new) = (before.record, self.record);
        self.late_swap = Some(LateSwap {
            writer,
            expected,
            new,
        });
        (self.record, self.has_delayed_swap) = (expected, true);
        Some(self)
    }
}

impl DeposedActive {
    /// `Context::take_watched`: it is a sign of life only to a passive that still follows its writer.
    pub(super) fn land_late_swap(&self, world: &mut World) -> Option<()> {
        let swap = world
            .late_swap
            .take()
            .filter(|it| it.expected == world.record)?;
        world.record = swap.new;
        let still_leads =
            (world.copies[swap.writer].own).is_some_and(|it| it.epoch == swap.new.epoch);
        for it in COPIES.into_iter().filter(|&it| it != swap.writer) {
            world.copies[it].is_watch_proven |= swap.new.published == swap.new.epoch
                && world.copies[it].promised == swap.new.epoch
                && world.is_witness(swap.new, it)
                && (still_leads || self.has(Mutation::AnyWriteProvesWatch));
        }
        Some(())
    }
}
