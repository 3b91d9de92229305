//! Remembers that a database is out, so that clients need not each wait to find that.
//!
//! A mail server has few connections. If each delivery for such a database waited out its time, all
//! would soon be taken, and the sound databases would get no mail.
//!
//! A call that has waited for [`PROBE_AFTER`] starts a *probe*, a query that any active answers. It is
//! repeated until one does. So one mailbox that hangs says nothing of its database.
//!
//! | the probe has had no answer for | and | then |
//! |---|---|---|
//! | 10 s | | new calls are refused |
//! | 2.5 s | at most one copy is within reach | so are a mail server's, and its queries that wait |
//!
//! A new epoch, or a copy that comes within reach, starts the time afresh.

use std::time::Duration;

use candor_store::Epoch;

use crate::{CALL_TIMEOUT, Links, Route};

/// A call that waits asks [`Route::suspect_outage`] after this long, and again as often.
pub const PROBE_AFTER: Duration = Duration::from_millis(500);
/// With [`PROBE_AFTER`], the promised time of a failover.
const HOPELESS_AFTER: Duration = Duration::from_millis(2500);
/// Probing ends when no client has asked for the database for this long.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// On whose behalf a call is made. The node's own calls always wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Client {
    /// Other accounts' mail waits for the same connection.
    MailServer,
    Person,
}

pub(crate) struct Outage {
    since: Duration,
    wanted_at: Duration,
    epoch: Epoch,
    copies_in_reach: usize,
    /// To any call, by a copy that is active.
    pub has_answered: bool,
}

impl Route {
    /// For a call that has waited. If this is true, the caller must send the probe, and then ask
    /// [`Self::probes_again`]. All of these take the node's time, not a call's.
    pub fn suspect_outage(&mut self, now: Duration, links: Links) -> bool {
        let outage = Outage {
            since: now,
            wanted_at: now,
            epoch: self.epoch(),
            copies_in_reach: self.copies_in_reach(links),
            has_answered: false,
        };
        let is_new = self.outage.is_none();
        self.outage.get_or_insert(outage);
        is_new
    }

    /// Whether at most one copy is within reach, so that no failover can help.
    pub fn lacks_copies(&self, links: Links) -> bool {
        self.copies_in_reach(links) <= 1
    }

    pub fn is_probed(&self) -> bool {
        self.outage.is_some()
    }

    /// For when the probe's call has ended.
    pub fn probes_again(&mut self, now: Duration) -> bool {
        (self.outage).take_if(|it| it.has_answered || now >= it.wanted_at + FORGET_AFTER);
        self.is_probed()
    }

    /// Whether that client is told at once to try again.
    pub fn is_out_for(&mut self, client: Client, now: Duration, links: Links) -> bool {
        let (epoch, in_reach) = (self.epoch(), self.copies_in_reach(links));
        let lacks_copies = self.lacks_copies(links);
        let Some(outage) = self.outage.as_mut().filter(|it| !it.has_answered) else {
            return false;
        };
        if epoch != outage.epoch || in_reach > outage.copies_in_reach {
            outage.since = now;
        }
        (outage.epoch, outage.copies_in_reach, outage.wanted_at) = (epoch, in_reach, now);
        let patience = match client {
            Client::MailServer if lacks_copies => HOPELESS_AFTER,
            _ => CALL_TIMEOUT,
        };
        now >= outage.since + patience
    }

    fn copies_in_reach(&self, links: Links) -> usize {
        self.copies.iter().filter(|&&it| (links.is_up)(it)).count()
    }
}
