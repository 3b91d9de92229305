use parking_lot::{Condvar, Mutex};

use crate::block::Span;

/// Makes writes to the same blocks take turns, so that the ledger sees them in the disk's order.
/// Other writes run side by side. A thread holds one claim at a time, so none can deadlock.
#[derive(Default)]
pub(super) struct Claims {
    spans: Mutex<Vec<Span>>,
    released: Condvar,
}

pub(super) struct Claim<'a> {
    claims: &'a Claims,
    span: Span,
}

impl Claims {
    pub fn claim(&self, span: Span) -> Claim<'_> {
        let mut spans = self.spans.lock();
        self.released.wait_while(&mut spans, |spans| {
            spans.iter().any(|other| other.overlaps(span))
        });
        spans.push(span);
        Claim { claims: self, span }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.claims.spans.lock().retain(|span| *span != self.span);
        self.claims.released.notify_all();
    }
}
