//! What a storm on two disks should cost at most, against the quiet phase of the same run.

use super::SOURCE;
use super::report::{Class, Run};

const MAX_TIMES_SLOWER: f64 = 1.5;
const MAX_AFFECTED_MS: f64 = 250.0;
const MAX_LAG_MS: u64 = 100;
/// One read finds the damage, one supplies the page, and one checks the repair.
const MAX_BYTES_READ_A_BYTE_LOST: f64 = 3.0;
const PAGE_BYTES: f64 = 16_384.0;

impl Run {
    /// Each line of the verdict, and whether it passes.
    pub(super) fn aim_checks(&self) -> Vec<(bool, String)> {
        let classed = self.classed();
        let unaffected = |name: &str, classes: &[Class]| {
            let [quiet, storm] =
                [&self.quiet, &self.storm].map(|it| classed.latencies_of(classes, it));
            let [median, p99] = [0.5, 0.99].map(|it| storm.quantile(it) / quiet.quantile(it));
            let text = format!(
                "aim: {name} take {p99:.1} times as long at p99 ({:.1} ms against {:.1}, limit \
                 {MAX_TIMES_SLOWER} times), and {median:.1} times at the median",
                storm.quantile(0.99),
                quiet.quantile(0.99),
            );
            (p99 <= MAX_TIMES_SLOWER, text)
        };
        let affected = classed.latencies_of(&[Class::AffectedRead], &self.storm);
        let affected = affected.quantile(0.99);
        let lag = self.worst_lag(&self.storm).unwrap_or(u64::MAX);
        let amplification = self.bytes_read_a_byte_lost();
        let databases = &self.after.databases;
        let on_source = databases.iter().filter(|it| it.active == Some(SOURCE));
        let (on_source, all) = (on_source.count(), databases.len());
        vec![
            unaffected(
                "unaffected reads",
                &[Class::BystanderRead, Class::ReadElsewhere],
            ),
            unaffected("saves", &[Class::Delivery, Class::DeliveryElsewhere]),
            (
                affected < MAX_AFFECTED_MS,
                format!(
                    "aim: affected reads take {affected:.0} ms at p99 (limit {MAX_AFFECTED_MS})"
                ),
            ),
            (
                lag < MAX_LAG_MS,
                format!("aim: lag is at most {lag} ms (limit {MAX_LAG_MS})"),
            ),
            (
                amplification <= MAX_BYTES_READ_A_BYTE_LOST,
                format!(
                    "aim: until all is repaired, {amplification:.1} bytes are read for each byte lost \
                     (limit {MAX_BYTES_READ_A_BYTE_LOST})"
                ),
            ),
            (
                on_source < all,
                format!("aim: the sound node is left with {on_source} of {all} actives"),
            ),
        ]
    }

    /// Beyond what the quiet phase read in as long a time.
    fn bytes_read_a_byte_lost(&self) -> f64 {
        let [quiet, storm] = [&self.quiet, &self.storm].map(|it| it.end - it.start);
        let usual = self.read_when_quiet * storm.div_duration_f64(quiet);
        let lost_pages: u64 = self.damage[0].1.iter().sum();
        (self.read_in_storm - usual) / (lost_pages as f64 * PAGE_BYTES)
    }
}
