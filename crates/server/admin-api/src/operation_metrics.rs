//! The metrics of clients' operations, of their events, and of the packing that they leave for later.

use candor_events::Outcome;
use candor_events::timings::{self, BOUNDS_MICROS, Operation};
use candor_host::Host;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::Admin;
use crate::metrics::counters;

fn add_packing(registry: &mut Registry, host: &Host) {
    let accounts = Family::<_, Gauge>::default();
    for (database, count) in host.copies().accounts_to_pack() {
        let labels = [("database", database.to_string())];
        accounts.get_or_create(&labels).set(count as i64);
    }
    let help = "Accounts with older mail to pack or gaps to close, as the active last counted them";
    registry.register("accounts_to_pack", help, accounts);
}

pub(crate) fn add(registry: &mut Registry, admin: &Admin) {
    let ended = counters(
        registry,
        "operations",
        "Operations that have ended, by outcome",
    );
    for &operation in Operation::ALL {
        for (outcome, count) in Outcome::ALL
            .into_iter()
            .zip(timings::totals(operation).outcomes)
        {
            ended(
                &vec![
                    ("operation", operation.name().into()),
                    ("outcome", outcome.name().into()),
                ],
                count,
            );
        }
    }
    registry.register_collector(Box::new(Durations));
    add_packing(registry, admin.host());
    let passed_on = counters(registry, "events", "Events that a sink has taken");
    let dropped = counters(
        registry,
        "events_dropped",
        "Events that a sink refused, or was too slow for",
    );
    for (sink, queue) in &admin.events.recorder.queues {
        let labels = vec![("sink", sink.to_string())];
        passed_on(&labels, queue.passed_on());
        dropped(&labels, queue.dropped());
    }
}

#[derive(Debug)]
struct Durations;

impl Collector for Durations {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let help =
            "How long operations took, less the waits for their client. Refused ones are left out.";
        let mut family = encoder.encode_descriptor(
            "operation_duration_seconds",
            help,
            None,
            MetricType::Histogram,
        )?;
        for &operation in Operation::ALL {
            let (totals, labels) = (
                timings::totals(operation),
                [("operation", operation.name())],
            );
            let bounds = BOUNDS_MICROS
                .iter()
                .map(|&it| it as f64 / 1e6)
                .chain([f64::INFINITY]);
            let buckets = Vec::from_iter(bounds.zip(totals.buckets));
            let (seconds, count) = (totals.micros as f64 / 1e6, totals.buckets.iter().sum());
            family
                .encode_family(&labels)?
                .encode_histogram::<NoLabelSet>(seconds, count, &buckets, None)?;
        }
        Ok(())
    }
}
