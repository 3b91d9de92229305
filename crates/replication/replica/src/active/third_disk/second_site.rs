//! The commit rule's part for sites (I6): while a database has a copy in another site than its active,
//! a commit needs its bytes on an acker or a stand-in in another site. No note can take that place.
//!
//! A site that an operator has declared gone does not count. `journal/sites.md` has the reasons.

use candor_store::Position;
use candor_store::sabotage::Sabotage;

use crate::active::Active;
use crate::context::Context;
use crate::{Assignment, NodeId, WaitReason, Waiting};

impl Context {
    pub fn needs_second_site(&self, record: &Assignment) -> bool {
        self.needs_three_disks(record)
            && record.copies.iter().any(|&it| self.is_second_site(it))
            && !Sabotage::OneSiteWillDo.is_on()
    }

    pub fn is_second_site(&self, node: NodeId) -> bool {
        self.sites.is_second_site(self.me, node)
    }

    pub fn wait_for_second_site(&self, record: &Assignment) -> Waiting {
        let copies = record.copies.iter().copied();
        Waiting {
            reason: WaitReason::NoSecondSite,
            nodes: copies.filter(|&it| self.is_second_site(it)).collect(),
        }
    }
}

impl Active {
    pub(super) fn needs_second_site(&self, cx: &Context) -> bool {
        cx.needs_second_site(&self.assignment)
    }

    /// How much of the `paired` log may be committed, as far as sites go.
    pub(super) fn paired_across_sites(&mut self, cx: &Context, paired: Position) -> Position {
        self.third.has_no_second_site = false;
        if !self.needs_second_site(cx) {
            return paired;
        }
        let ackers = || self.ackers.counted(&self.feeds, cx);
        let on_ackers = ackers().filter(|it| cx.is_second_site(it.0));
        let on_ackers = on_ackers.map(|(_, ack)| ack.durable).max();
        let stand_ins = (self.third.feeds.iter()).filter(|it| cx.is_second_site(*it.0));
        let on_stand_ins = stand_ins.clone().map(|(_, feed)| feed.holds()).max();
        let have_all_failed =
            (stand_ins.clone()).all(|(_, it)| it.is_refusing || it.is_silent(cx.now));
        // Without any acker, the database waits for another reason.
        let has_acker = ackers().next().is_some() || self.goes_on_alone(cx);
        self.third.has_no_second_site = on_ackers.is_none() && have_all_failed && has_acker;
        paired.min(on_ackers.max(on_stand_ins).unwrap_or_default())
    }

    /// An acker in this site and a stand-in beside it would be three disks, but no commit.
    pub(super) fn needs_stand_in_elsewhere(&self, cx: &Context) -> bool {
        let mut ackers = self.ackers.counted(&self.feeds, cx);
        self.needs_second_site(cx) && ackers.any(|(node, _)| !cx.is_second_site(node))
    }

    pub(in crate::active) fn can_spare_a_passive(&self, cx: &Context) -> bool {
        let mut ackers = self.ackers.counted(&self.feeds, cx);
        ackers.next().is_some() && !self.third.has_no_second_site
    }

    /// Set while no disk in another site takes the log.
    pub fn waiting_for_second_site(&self, cx: &Context) -> Option<Waiting> {
        (self.third.has_no_second_site).then(|| cx.wait_for_second_site(&self.assignment))
    }
}
