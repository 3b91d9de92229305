//! Every decision about faults. All of them come from the script or from one seeded generator.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::sectors::{SECTORS_PER_BLOCK, Sectors};
use super::{Fault, FaultRates, Rule, Throttle};
use crate::block::{BLOCK_STRIDE, Span};
use crate::{FileId, Operation};

/// A page that lands exactly on another has a good checksum, which makes it the harder case.
const BLOCKS_PER_PAGE: u64 = 4;
const NEIGHBOURHOOD_BLOCKS: u64 = 8 * BLOCKS_PER_PAGE;

pub(super) struct Strike {
    pub fault: Fault,
    /// The rule that asked for it, unless it came by chance.
    pub rule: Option<Rule>,
}

pub(super) struct Chooser {
    random: ChaCha8Rng,
    pub rates: FaultRates,
    pub script: Vec<Rule>,
    pub full: bool,
    pub throttle: Throttle,
    /// The files that have been used, which a misdirected write can hit.
    files: BTreeSet<FileId>,
}

impl Chooser {
    pub fn new(seed: u64) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            rates: FaultRates::default(),
            script: Vec::new(),
            full: false,
            throttle: Throttle::default(),
            files: BTreeSet::new(),
        }
    }

    pub fn within(&mut self, range: Range<usize>) -> usize {
        self.random.random_range(range)
    }

    pub fn wait(&mut self, now: Duration) -> Duration {
        self.throttle.wait(now, &mut self.random)
    }

    pub fn stall(&mut self, operation: Operation, span: Span) -> Option<Duration> {
        let strike = self.choose(operation, span, |fault| fault == Fault::Stall)?;
        let longest = self.rates.longest_stall;
        Some(strike.rule.map_or_else(
            || self.random.random_range(longest / 2..=longest),
            |rule| rule.stall,
        ))
    }

    /// Any fault but a stall. With `spare_lies`, only one that the disk admits to.
    pub fn strike(&mut self, operation: Operation, span: Span, spare_lies: bool) -> Option<Strike> {
        // A segment that is read may have been deleted, and a stray write must not bring it back.
        if operation == Operation::Write || !span.file.kind.is_segment() {
            self.files.insert(span.file);
        }
        if self.full && operation == Operation::Write {
            return Some(Strike {
                fault: Fault::NoSpace,
                rule: None,
            });
        }
        self.choose(operation, span, |fault| {
            fault.operation() == Some(operation) && !(spare_lies && Fault::LIES.contains(&fault))
        })
    }

    fn choose(
        &mut self,
        operation: Operation,
        span: Span,
        eligible: impl Fn(Fault) -> bool,
    ) -> Option<Strike> {
        let scripted = self
            .script
            .iter()
            .position(|rule| eligible(rule.fault) && rule.matches(operation, span));
        if let Some(index) = scripted {
            self.script[index].times -= 1;
            let rule = match self.script[index].times {
                0 => self.script.remove(index),
                _ => self.script[index].clone(),
            };
            return Some(Strike {
                fault: rule.fault,
                rule: Some(rule),
            });
        }
        if self.rates.probabilities.is_empty() || !self.rates.filter.matches(span.file) {
            return None;
        }
        let mut draw: f64 = self.random.random();
        let mut candidates = self
            .rates
            .probabilities
            .iter()
            .filter(|(fault, _)| eligible(**fault));
        let (&fault, _) = candidates.find(|(_, probability)| {
            draw -= **probability;
            draw < 0.0
        })?;
        Some(Strike { fault, rule: None })
    }

    /// The file has been deleted.
    pub fn forget(&mut self, file: FileId) {
        self.files.remove(&file);
    }

    pub fn victim_file(&mut self, source: FileId) -> FileId {
        let allowed = self.rates.victims.as_ref().unwrap_or(&self.rates.filter);
        let others: Vec<_> = self
            .files
            .iter()
            .filter(|file| **file != source && allowed.matches(**file))
            .collect();
        if others.is_empty() || self.random.random() {
            return source;
        }
        *others[self.random.random_range(0..others.len())]
    }

    /// A place inside the file or just past its end, other than the source.
    pub fn victim_span(&mut self, source: Span, file: FileId, length: u64) -> Span {
        let end = length.div_ceil(BLOCK_STRIDE);
        // In a sparse file a uniform choice would nearly always hit a hole.
        let mut first = if file == source.file && self.random.random() {
            let centre = source.first.min(end);
            self.random.random_range(
                centre.saturating_sub(NEIGHBOURHOOD_BLOCKS)
                    ..=end.min(centre + NEIGHBOURHOOD_BLOCKS),
            )
        } else {
            self.random.random_range(0..=end)
        };
        if self.random.random_ratio(3, 4) {
            first -= first % BLOCKS_PER_PAGE;
        }
        if (file, first) == (source.file, source.first) {
            first += BLOCKS_PER_PAGE;
        }
        Span {
            file,
            first,
            ..source
        }
    }

    /// Which sectors of each block land: at least one of the write's, and never all.
    pub fn tear(&mut self, blocks: usize) -> Vec<Sectors> {
        let total = blocks * SECTORS_PER_BLOCK;
        let edge = self.within(1..total);
        let (scattered, head_lands): (bool, bool) = self.random.random();
        let mut landed = vec![Sectors::NONE; blocks];
        for sector in 0..total {
            let at_edge = sector == edge || sector + 1 == edge;
            let lands = if scattered && !at_edge {
                self.random.random()
            } else {
                (sector < edge) == head_lands
            };
            if lands {
                landed[sector / SECTORS_PER_BLOCK].insert(sector % SECTORS_PER_BLOCK);
            }
        }
        landed
    }

    /// Which sectors of an unsynced write outlast a power cut.
    pub fn survivors(&mut self, blocks: usize) -> Vec<Sectors> {
        match self.within(0..3) {
            0 => vec![Sectors::ALL; blocks],
            1 => vec![Sectors::NONE; blocks],
            _ => self.tear(blocks),
        }
    }
}
