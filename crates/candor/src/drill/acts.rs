//! The lies, and how each act is played.

use std::time::{Duration, Instant};

use candor_admin_api::faults::{FaultAction, FileName};
use candor_disk::Fault;
use candor_replica::NodeId;

use super::clients::Clients;
use super::stage::Stage;
use super::step;
use super::tally::Tally;

const REPAIR_PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(100);

pub struct Act {
    pub title: &'static str,
    pub story: &'static str,
    liars: &'static [NodeId],
    lie: Lie,
    /// Each ends with a checkpoint, which takes its pages to the disk.
    rounds: u32,
    messages_a_user_a_round: u32,
    log_rebuilds: bool,
}

enum Lie {
    /// Each write of pages meets each of these with this chance.
    Random(&'static [Fault], f64),
    LostCache,
}

pub const ACTS: [Act; 5] = [
    Act {
        title: "one disk drops, misdirects and tears writes",
        story: "As mail arrives, node 1's disk spoils almost half of its writes, each of several\n\
                pages. But the node knows which version each page must have, so a bad one stands out.",
        liars: &[NodeId(1)],
        lie: Lie::Random(&[Fault::Drop, Fault::Misdirect, Fault::Tear], 0.15),
        rounds: 8,
        messages_a_user_a_round: 2,
        log_rebuilds: true,
    },
    Act {
        title: "a disk's cache loses thousands of pages at once",
        story: "Node 2's disk keeps writes in its cache, where they read back fine. Then the cache\n\
                is lost, and at that moment every user asks for the mail that was in it.",
        liars: &[NodeId(2)],
        lie: Lie::LostCache,
        rounds: 1,
        messages_a_user_a_round: 40,
        log_rebuilds: true,
    },
    Act {
        title: "two disks lose the same writes",
        story: "Nodes 2 and 3 now agree with each other, and both are wrong: a vote would lose mail.\n\
                Repair from the log is switched off for this act, so each has to ask its peers.",
        liars: &[NodeId(2), NodeId(3)],
        lie: Lie::LostCache,
        rounds: 1,
        messages_a_user_a_round: 8,
        log_rebuilds: false,
    },
    Act {
        title: "all three disks lose the same writes",
        story: "No disk has these pages any more. But each node's log still holds the changes that\n\
                made them, so they can be built again.",
        liars: &[NodeId(1), NodeId(2), NodeId(3)],
        lie: Lie::LostCache,
        rounds: 1,
        messages_a_user_a_round: 5,
        log_rebuilds: true,
    },
    Act {
        title: "only the archive has the pages",
        story: "All three disks lose the same writes again, and repair from the log is switched off,\n\
                as if that were long gone. Nobody types a command: the nodes ask the archive.",
        liars: &[NodeId(1), NodeId(2), NodeId(3)],
        lie: Lie::LostCache,
        rounds: 1,
        messages_a_user_a_round: 3,
        log_rebuilds: false,
    },
];

impl Act {
    pub async fn play(&self, stage: &Stage, clients: &Clients) -> anyhow::Result<Tally> {
        stage.allow_log_rebuilds(self.log_rebuilds).await?;
        let (before, old_mail) = (stage.figures().await?, clients.delivered());
        let [begin, end] = self.lie.orders();

        stage.order(self.liars, &begin).await?;
        for _ in 0..self.rounds {
            let round = async {
                clients.deliver(self.messages_a_user_a_round).await?;
                stage.checkpoint().await
            };
            step("delivering mail to lying disks", round).await?;
        }
        step("waiting for the archive", stage.flush_archive()).await?;
        let pages_lost = stage.figures().await?.pages_at_stake;
        stage.order(self.liars, &end).await?;
        let struck = Instant::now();
        stage.drop_page_caches().await?;

        step("reading the new mail", clients.read_since(&old_mail)).await?;
        let repair = async {
            loop {
                // A repaired page is right on the disk only once it has been written out.
                stage.checkpoint().await?;
                let figures = stage.figures().await?;
                if figures.still_bad() == 0 || struck.elapsed() > REPAIR_PATIENCE {
                    return anyhow::Ok(figures);
                }
                tokio::time::sleep(POLL).await;
            }
        };
        let after = step("waiting until the disks are right again", repair).await?;
        Ok(Tally {
            figures: after.since(&before),
            pages_lost,
            took: struck.elapsed(),
            reading: clients.take_reading(),
        })
    }
}

impl Lie {
    /// To begin it, and to end it.
    fn orders(&self) -> [FaultAction; 2] {
        let (files, databases) = (vec![FileName::Pages], Vec::new());
        match *self {
            Self::Random(faults, chance) => [
                FaultAction::Rates {
                    rates: faults.iter().map(|&fault| (fault, chance)).collect(),
                    files,
                    databases,
                },
                FaultAction::Clear {},
            ],
            Self::LostCache => [
                FaultAction::StartCacheFault { files, databases },
                FaultAction::LoseCache {},
            ],
        }
    }
}
