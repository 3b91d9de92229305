//! What a run has put back, and what it has left out.

use candor_mail::{Address, Refusal};
use serde::{Deserialize, Serialize};

use super::PutBack;
use super::deleted::Verdict;
use crate::OperationError;
use crate::user_restore::reader::Message;
use crate::user_restore::refused::spares_other_mail;

#[derive(Serialize, Deserialize)]
pub struct PutBackReport {
    /// Those with anything to tell.
    pub accounts: Vec<AccountReport>,
    /// The `after` of the next request, unless this was the last.
    pub next: Option<Address>,
    /// Why the copy cannot be read to its end. What comes before that is put back.
    #[serde(default)]
    pub damage: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct AccountReport {
    pub address: Address,
    pub messages: u64,
    pub bytes: u64,
    /// Left out for want of `with_deleted`.
    pub deleted: u64,
    /// Left out, though nothing tells whether they were lost or deleted.
    #[serde(default)]
    pub undecided: u64,
    pub failed: u64,
    /// The first, if there were several.
    pub problem: Option<String>,
    /// The names under which Sieve scripts are back. None is made active.
    #[serde(default)]
    pub scripts: Vec<String>,
    /// The settings that are not as in the copy. They are left as they are.
    #[serde(default)]
    pub differences: Vec<String>,
}

impl AccountReport {
    /// Whether the order puts such a message back. If not, it is counted as left out.
    pub(super) fn takes(&mut self, order: &PutBack, verdict: Verdict) -> bool {
        match verdict {
            Verdict::Deleted if !order.with_deleted => self.deleted += 1,
            Verdict::Undecided if !order.with_deleted && order.with_undecided != Some(true) => {
                self.undecided += 1;
            }
            _ => return true,
        }
        false
    }

    /// A message that cannot be read, or that its folder refuses, must not hold back the others.
    pub(super) async fn count(
        &mut self,
        order: &PutBack,
        message: &Message,
        put_back: impl Future<Output = Result<Result<(), Refusal>, OperationError>>,
    ) -> Result<(), Refusal> {
        if !order.dry_run {
            match put_back.await {
                Ok(Err(why)) if spares_other_mail(&why) => {
                    self.problem.get_or_insert(why.to_string());
                    return Ok(());
                }
                Ok(saved) => saved?,
                Err(error) => {
                    self.failed += 1;
                    self.problem.get_or_insert(error.to_string());
                    return Ok(());
                }
            }
        }
        (self.messages, self.bytes) = (self.messages + 1, self.bytes + message.bytes);
        Ok(())
    }
}
