//! What an act came to. Faults and damage are the injector's word, not that of the node under test.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use candor_admin_api::faults::FaultLedger;
use candor_admin_api::status::{ClusterStatus, CopySummary};
use candor_disk::Fault;
use indicatif::HumanCount;

use super::clients::Reading;
use crate::cli::words::count;

/// Sums over all nodes.
#[derive(Default)]
pub struct Figures {
    effective: BTreeMap<Fault, u64>,
    caught: u64,
    repaired: u64,
    from_peers: u64,
    from_log: u64,
    from_archive: u64,
    refused: u64,
    /// These three are levels, and not counters.
    pub pages_at_stake: u64,
    wrong_on_disk: u64,
    pending: u64,
}

pub struct Tally {
    pub figures: Figures,
    /// With a disk's cache.
    pub pages_lost: u64,
    /// From the last lie until the disks were right.
    pub took: Duration,
    pub reading: Reading,
}

impl Figures {
    pub fn new(status: &ClusterStatus, ledgers: &[FaultLedger]) -> Self {
        let copies = || status.databases.iter().flat_map(|it| &it.copies);
        let sum = |figure: fn(&CopySummary) -> u64| copies().map(figure).sum();
        let mut effective = BTreeMap::new();
        for (&fault, times) in ledgers.iter().flat_map(|ledger| &ledger.effective) {
            *effective.entry(fault).or_default() += times;
        }
        // A misdirected write may land past a database's last page, where it harms nothing.
        let places = ledgers.iter().flat_map(|it| it.damaged.iter().flatten());
        let in_use = places.filter(|place| {
            let database = status.databases.iter().filter(|it| it.id == place.database);
            let pages = database.flat_map(|it| &it.copies).map(|it| it.pages).max();
            place.page < pages.map(u64::from)
        });
        Self {
            effective,
            caught: sum(|it| it.counts.pages_detected),
            repaired: sum(|it| it.counts.pages_repaired),
            from_peers: sum(|it| it.counts.from_patches + it.counts.from_newer_patches),
            from_log: sum(|it| it.counts.from_log),
            from_archive: sum(|it| it.counts.from_archive),
            refused: sum(|it| it.counts.sources_refused),
            pages_at_stake: ledgers.iter().map(|it| it.pages_at_stake).sum(),
            wrong_on_disk: in_use.count() as u64,
            pending: sum(|it| it.pages_pending),
        }
    }

    pub fn since(mut self, before: &Self) -> Self {
        for (fault, times) in &mut self.effective {
            *times = times.saturating_sub(before.effective.get(fault).copied().unwrap_or(0));
        }
        self.effective.retain(|_, times| *times > 0);
        Self {
            caught: self.caught.saturating_sub(before.caught),
            repaired: self.repaired.saturating_sub(before.repaired),
            from_peers: self.from_peers.saturating_sub(before.from_peers),
            from_log: self.from_log.saturating_sub(before.from_log),
            from_archive: self.from_archive.saturating_sub(before.from_archive),
            refused: self.refused.saturating_sub(before.refused),
            ..self
        }
    }

    pub fn still_bad(&self) -> u64 {
        self.wrong_on_disk.max(self.pending)
    }
}

impl Tally {
    pub fn caught(&self) -> u64 {
        self.figures.caught
    }

    pub fn failures(&self) -> impl Iterator<Item = String> + use<> {
        let (figures, bad) = (&self.figures, self.figures.still_bad());
        let failures = [
            (figures.effective.is_empty()).then(|| "the fault took no effect".to_owned()),
            (figures.caught == 0).then(|| "no bad page was caught".to_owned()),
            (bad > 0).then(|| format!("{} stayed bad", count(bad, "page"))),
            self.reading.failure(),
        ];
        failures.into_iter().flatten()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let figures = &self.figures;
        let injected = figures.effective.iter().map(|(fault, &times)| {
            let fate = match fault {
                Fault::Drop => "dropped",
                Fault::Misdirect => "misdirected",
                Fault::Tear => "torn",
                Fault::LostCache => "lost with the cache",
                other => other.name(),
            };
            (times, fate)
        });
        let writes = count(figures.effective.values().sum(), "bad write");
        write!(f, "  injected   {writes}: {}", list(injected))?;
        match self.pages_lost {
            0 => writeln!(f)?,
            pages => writeln!(f, ", which held {}", count(pages, "page"))?,
        }
        writeln!(f, "  caught     {}", count(figures.caught, "bad page"))?;
        let rest = (figures.repaired)
            .saturating_sub(figures.from_peers + figures.from_log + figures.from_archive);
        let sources = [
            (figures.from_peers, "from another node"),
            (figures.from_log, "from the log"),
            (figures.from_archive, "from the archive"),
            (rest, "from memory or rewritten"),
        ];
        let repaired = HumanCount(figures.repaired);
        writeln!(f, "  repaired   {repaired}: {}", list(sources))?;
        if figures.refused > 0 {
            let times = count(figures.refused, "time");
            writeln!(
                f,
                "  refused    another node's page {times}, because it was bad too"
            )?;
        }
        let seconds = self.took.as_secs_f64();
        match figures.still_bad() {
            0 => writeln!(
                f,
                "  disks      right again {seconds:.1} s after the last lie"
            )?,
            bad => writeln!(
                f,
                "  disks      {} STILL BAD after {seconds:.0} s",
                count(bad, "page")
            )?,
        }
        write!(f, "  clients    {}", self.reading)
    }
}

fn list<'a>(parts: impl IntoIterator<Item = (u64, &'a str)>) -> String {
    let parts: Vec<_> = parts.into_iter().filter(|(times, _)| *times > 0).collect();
    let phrase = |(times, what): &(u64, &str)| format!("{} {what}", HumanCount(*times));
    match parts[..] {
        [] => "none".to_owned(),
        [(_, what)] => format!("all {what}"),
        _ => parts.iter().map(phrase).collect::<Vec<_>>().join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_act_fails_unless_its_fault_bit_and_all_came_right() {
        type Edit = fn(&mut Figures, &mut Reading);
        let cases: [(Edit, &[&str]); 6] = [
            (|_, _| {}, &[]),
            (
                |it, _| _ = it.effective.insert(Fault::Drop, 3),
                &["the fault took no effect"],
            ),
            (|it, _| it.caught = 5, &["no bad page was caught"]),
            (|it, _| it.wrong_on_disk = 2, &["2 pages stayed bad"]),
            (|it, _| it.pending = 1, &["1 page stayed bad"]),
            (|_, it| it.wrong = 1, &["clients got 1 wrong answer"]),
        ];
        let figures = |drops, caught| Figures {
            effective: [(Fault::Drop, drops)].into(),
            caught,
            ..Figures::default()
        };
        for (edit, expected) in cases {
            let (mut after, mut reading) = (figures(4, 9), Reading::default());
            edit(&mut after, &mut reading);
            let tally = Tally {
                figures: after.since(&figures(3, 5)),
                pages_lost: 0,
                took: Duration::ZERO,
                reading,
            };
            assert_eq!(tally.failures().collect::<Vec<_>>(), expected);
        }
    }
}
