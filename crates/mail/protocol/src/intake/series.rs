//! Saves a few short messages that are all at hand, each as a change of its own, but in one commit.

use candor_mail::{
    Change, Flags, InternalDate, MAX_BLOCKS, NewMessage, Operation, Refusal, Request,
};
use candor_mime::Scanner;
use candor_pack::Packer;

use super::budget::Claim;
use super::deliveries::saved;
use super::{Budget, Saved, Target};
use crate::{MailService, pace};

pub struct Series {
    messages: Vec<NewMessage>,
    _claim: Claim,
}

impl Series {
    /// Of all its messages together, more or less.
    pub const MAX_BYTES: usize = 256 << 10;

    /// `None` unless the budget has memory to spare, for the messages as they came and as packed.
    pub fn new(budget: Budget, target: &Target) -> Option<Self> {
        let claimant = budget.claimant(std::slice::from_ref(target));
        Some(Self {
            messages: Vec::new(),
            _claim: claimant.try_claim(2 * Self::MAX_BYTES)?,
        })
    }

    pub async fn add(&mut self, mut bytes: &[u8], date: InternalDate, flags: Flags) {
        let (mut scanner, mut packer) = (Scanner::new(), Packer::new(MAX_BLOCKS));
        let mut packed = Vec::with_capacity(bytes.len());
        while !bytes.is_empty() {
            let slice;
            (slice, bytes) = bytes.split_at(packer.room().min(bytes.len()));
            pace::spend(slice.len()).await;
            scanner.feed(slice);
            packer.write(slice, &mut packed);
        }
        self.messages.push(NewMessage {
            prefix: Default::default(),
            uploaded: None,
            blocks: packer.finish(&mut packed),
            last_piece: packed.into(),
            structure: scanner.finish().encode(),
            flags,
            date,
        });
    }

    /// The messages get adjacent UIDs, from that of the result on.
    pub async fn save(self, service: &impl MailService, target: &Target) -> Result<Saved, Refusal> {
        let (folder, messages) = (target.folder.clone(), self.messages);
        let request = Request {
            account: target.account.clone(),
            incarnation: target.incarnation,
            operation: Operation::Change(Change::AppendEach { folder, messages }),
            watch: target.watch,
        };
        saved(service.call(request).await?)
    }
}
