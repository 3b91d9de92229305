//! Expiry under a legal hold, by script.

use std::time::Duration;

use candor_mail::{Change, ExpiryRule, ExpirySweep, RetentionChange, Uses};
use candor_replica::NodeId;

use super::mail::Marks;
use super::mailbox::{Deed, Told};
use super::place::Place;
use super::world::Cluster;

const TRASH: Place = Place::Archive;
const PERIOD_SECONDS: u64 = 1;

#[derive(Clone, Copy, Debug)]
pub(super) enum Retaining {
    PlaceHold,
    MakeTrash,
    NoteArrivals,
    CountTimeServed,
    /// Takes all that was noted. The script has let the period pass.
    Expire,
}

impl Retaining {
    pub fn change(self, place: Place) -> Change {
        let rule = ExpiryRule {
            trash_seconds: Some(PERIOD_SECONDS),
            junk_seconds: None,
        };
        let (name, at) = (place.name(), |unix_seconds| ExpirySweep {
            rule,
            unix_seconds,
        });
        Change::Retention(match self {
            Self::MakeTrash => {
                return Change::SetUses {
                    name,
                    uses: Uses::TRASH,
                };
            }
            Self::PlaceHold => RetentionChange::PlaceHold,
            Self::NoteArrivals => RetentionChange::NoteArrivals(at(0)),
            Self::CountTimeServed => RetentionChange::CountTimeServed,
            Self::Expire => RetentionChange::Expire {
                folder: name,
                sweep: at(u64::MAX),
            },
        })
    }
}

impl Cluster {
    /// Puts the account on hold and its INBOX in Trash, lets that become due, and adds one message that is not.
    pub fn fill_trash_under_hold(&mut self, through: NodeId, account: usize) {
        use Retaining::*;
        self.ask(through, account, Place::Inbox, Deed::Rename { to: TRASH });
        for step in [PlaceHold, MakeTrash, NoteArrivals] {
            self.ask(through, account, TRASH, Deed::Retain(step));
        }
        self.run_for(Duration::from_secs(PERIOD_SECONDS + 2));
        let (mail, marks) = (self.new_mail(1_000), Marks(0));
        for deed in [Deed::Retain(CountTimeServed), Deed::Append { mail, marks }] {
            self.ask(through, account, TRASH, deed);
        }
    }

    /// Does the harm while Trash expires. Returns how many messages the hold has kept.
    pub fn expire(
        &mut self,
        through: NodeId,
        account: usize,
        harm: impl FnOnce(&mut Self),
    ) -> usize {
        self.ask_amid(
            through,
            account,
            TRASH,
            Deed::Retain(Retaining::Expire),
            harm,
        );
        self.read_folder(through, account, TRASH);
        match self.ask(through, account, TRASH, Deed::Kept) {
            Some(Told::Kept(uids)) => uids.len(),
            other => panic!("the kept mail is not listed: {other:?}"),
        }
    }
}
