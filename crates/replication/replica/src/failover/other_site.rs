//! A copy claims an epoch only once another site has answered it.
//!
//! Otherwise it could commit nothing, and would only depose an active in the site that the operator
//! may choose to go on. A link that is still up proves nothing: those of a cut fail one by one.

use std::time::Duration;

use super::Heard;
use super::stand_ins::Inquiry;
use crate::context::Context;
use crate::stand_in::Holding;
use crate::{Assignment, NodeId, Waiting};

/// Until then, only the named stand-ins are asked, and the operator is told of no wait.
const ASK_ANY_NODE_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct OtherSite {
    /// Any node answers as a stand-in. What it holds does not matter here.
    inquiry: Inquiry,
    asking_since: Option<Duration>,
}

impl OtherSite {
    pub fn hear(&mut self, node: NodeId) {
        self.inquiry.holdings.insert(node, Holding::default());
    }

    pub fn forget(&mut self, node: NodeId) {
        self.inquiry.forget(node);
    }

    /// Asks, unless one has answered or none is needed. The error has the wait, once that is worth telling.
    pub fn ensure_answer(
        &mut self,
        cx: &mut Context,
        claim: &Assignment,
        heard: &Heard,
    ) -> Result<(), Option<Waiting>> {
        let mut answering = heard.keys().chain(self.inquiry.holdings.keys());
        if !cx.needs_second_site(claim) || answering.any(|&it| cx.is_second_site(it)) {
            self.asking_since = None;
            return Ok(());
        }
        let is_late = cx.since(*self.asking_since.get_or_insert(cx.now)) >= ASK_ANY_NODE_AFTER;
        let mut nodes = match is_late {
            true => Vec::from_iter(cx.up.iter().copied()),
            false => Vec::from_iter(claim.nodes_that_may_stand_in()),
        };
        nodes.retain(|&it| cx.is_second_site(it));
        self.inquiry.ask(cx, nodes, claim, false);
        Err(is_late.then(|| cx.wait_for_second_site(claim)))
    }
}
