//! Takes one message as it streams in, packs it, and saves it to one or several folders.

mod batch;
mod budget;
mod deliveries;
mod piece;
mod pieces;
mod series;
mod uploading;
mod window;

use bytes::Bytes;
use candor_mail::{
    Address, Flags, Incarnation, InternalDate, MAX_BLOCKS, MAX_STRUCTURE_BYTES, News, Refusal, Uid,
    UidValidity, Watch,
};
use candor_mime::Scanner;

use crate::contained::contain;
use crate::{MailService, pace};
pub use batch::Batch;
pub use budget::Budget;
use budget::{Claim, Claimant};
pub(crate) use deliveries::{Copies, Filed, Orders};
use deliveries::{Deliveries, Progress};
use pieces::Pieces;
pub use series::Series;

const SCANNED_AT_ONCE_BYTES: usize = 16 * 1024;
/// No more than a command may cost. Usual mail has less, and is never put off for its structure.
const UNCLAIMED_STRUCTURE_BYTES: usize = 64 * 1024;

const _: () = assert!(candor_mime::MAX_ENCODED_BYTES <= MAX_STRUCTURE_BYTES);

/// Where one copy of the message goes.
#[derive(Clone, Debug)]
pub struct Target {
    pub account: Address,
    /// Absent if the message is for whoever has the address.
    pub incarnation: Option<Incarnation>,
    pub folder: String,
    /// Whole header lines to put in front, at most [`candor_mail::MAX_PREFIX_BYTES`].
    pub prefix: Bytes,
    pub flags: Flags,
    pub date: InternalDate,
    /// Goes with the request that saves the message.
    pub watch: Option<Watch>,
    /// Then it may go to no folder, so it is not weighed against the quota until its end.
    pub may_be_redirected: bool,
    /// The place of an earlier target that shares its copies. Only that one is sent the pieces.
    pub shares_with: Option<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Saved {
    pub uid_validity: UidValidity,
    pub uid: Uid,
    pub news: Option<News>,
}

/// Holds three pieces of the message at most.
/// If it is dropped before [`Self::finish`], nothing is saved, and what was uploaded is abandoned.
pub struct Intake<S: MailService> {
    scanner: Scanner,
    structure_claimant: Claimant,
    structure_claim: Option<Claim>,
    targets: usize,
    pieces: Pieces<S>,
}

impl<S: MailService> Intake<S> {
    /// There is at least one target. The memory counts against the first one's account.
    pub fn new(service: S, budget: Budget, targets: Vec<Target>) -> Self {
        Self::with_condition(service, budget, targets, false)
    }

    /// `is_only_if_plain` is for a message of one piece: see [`candor_mail::Change::AppendIfPlain`].
    pub(crate) fn with_condition(
        service: S,
        budget: Budget,
        targets: Vec<Target>,
        is_only_if_plain: bool,
    ) -> Self {
        let (claimant, count) = (budget.claimant(&targets), targets.len());
        let mut deliveries = Deliveries::new(service, targets);
        deliveries.is_only_if_plain = is_only_if_plain;
        let mut intake = Self {
            scanner: Scanner::new(),
            structure_claimant: claimant.for_structure(),
            structure_claim: None,
            targets: count,
            pieces: Pieces::new(claimant, deliveries),
        };
        intake.pieces.begin_packing(MAX_BLOCKS);
        intake
    }

    /// Takes the next bytes, to be read back exactly as given. Failures are told by [`Self::finish`],
    /// since the client's message has to be read to its end anyway. Waits are bounded.
    /// If this future is dropped, the intake must be dropped too.
    pub async fn write(&mut self, bytes: &[u8]) {
        if self.pieces.is_wanted() {
            for slice in bytes.chunks(SCANNED_AT_ONCE_BYTES) {
                pace::spend(slice.len()).await;
                if !self.scan(slice) {
                    (self.scanner, self.structure_claim) = (Scanner::new(), None);
                    return self.pieces.put_off().await;
                }
            }
            self.pieces.write(bytes).await;
        }
    }

    /// False if the message must be put off.
    fn scan(&mut self, bytes: &[u8]) -> bool {
        if contain(|| self.scanner.feed(bytes)).is_none() {
            return false;
        }
        let held = self.scanner.held_bytes();
        let has_room = held <= UNCLAIMED_STRUCTURE_BYTES
            || (self.structure_claimant).try_raise(&mut self.structure_claim, held);
        if !has_room {
            tracing::warn!("no memory is free for an incoming message's many parts; it is put off");
        }
        has_room
    }

    /// Every wait for the client must go through this, which frees the message's memory in time.
    pub fn wait_for<T>(&mut self, client: impl Future<Output = T>) -> impl Future<Output = T> {
        self.pieces.wait_for(client)
    }

    /// Saves the message. There is one result for each target, in their order.
    pub async fn finish(self) -> Vec<Result<Saved, Refusal>> {
        self.save().await.1
    }

    /// The same, with the message's Message-ID.
    pub(crate) async fn save(mut self) -> (Option<Bytes>, Vec<Result<Saved, Refusal>>) {
        let blocks = self.pieces.end_packing();
        match with_structure(self.pieces.finish().await, self.scanner) {
            Ok((rest, structure)) => {
                let message_id = structure.envelope.message_id.clone();
                let saving = rest.deliveries.append(rest.last_piece, &blocks, structure);
                (message_id, saving.await)
            }
            Err(refusal) => (None, vec![Err(refusal); self.targets]),
        }
    }

    /// Like [`Self::save`], as scripts have decided.
    pub(crate) async fn file(mut self, orders: &Orders<'_>) -> (Option<Bytes>, Vec<Filed>) {
        let blocks = self.pieces.end_packing();
        match with_structure(self.pieces.finish().await, self.scanner) {
            Ok((rest, structure)) => {
                let piece = &rest.last_piece;
                let message_for = |to: &Progress, uploaded| {
                    to.message(uploaded, piece.clone(), &blocks, &structure)
                };
                let filing = rest.deliveries.file(orders, piece.len(), message_for);
                (structure.envelope.message_id.clone(), filing.await)
            }
            Err(refusal) => (None, vec![Err(refusal); self.targets]),
        }
    }
}

fn with_structure<T>(
    rest: Result<T, Refusal>,
    scanner: Scanner,
) -> Result<(T, candor_mime::Structure), Refusal> {
    Ok((
        rest?,
        contain(|| scanner.finish()).ok_or(Refusal::Unavailable)?,
    ))
}
