//! This node's metrics, as Prometheus reads them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use candor_host::{Cause, CopyReport, NodeReport};
use candor_replica::{CopyStatus, Fullness, RoleName, Symptom};
use candor_tls::Expiry;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::Admin;

/// Each set of files, by what it is for.
pub type Certificates = Vec<(&'static str, Arc<dyn candor_tls::Reload>)>;

/// The clients of one listener.
#[derive(Clone, Default)]
pub struct Connections {
    pub open: Gauge,
    pub accepted: Counter,
    pub refused: Counter,
}

type Labels = Vec<(&'static str, String)>;
type Gauges = Family<Labels, Gauge<f64, AtomicU64>>;
/// A name, its help, and how to read it.
type CopyFigure = (&'static str, &'static str, fn(&CopyStatus) -> u64);

const COPY_GAUGES: &[CopyFigure] = &[
    (
        "copy_active",
        "Whether the copy is the active one",
        |copy| (copy.role == RoleName::Active).into(),
    ),
    (
        "copy_caught_up",
        "Whether the copy is trusted and abreast",
        |copy| copy.caught_up.into(),
    ),
    ("copy_seeding", "Whether the copy is being seeded", |copy| {
        copy.seeding.into()
    }),
    (
        "copy_waiting",
        "Whether the copy says that its database waits",
        |copy| copy.waiting.is_some().into(),
    ),
    (
        "passives_diverged",
        "Other copies that hold changes which this leader's log does not",
        |copy| copy.diverged.len() as u64,
    ),
    (
        "copy_disk_trouble",
        "Whether the disk refuses writes or hangs",
        |copy| copy.disk_trouble.is_some().into(),
    ),
    (
        "copy_short_of_room",
        "Whether the page file may not grow; on the active, whether the database may not",
        |copy| matches!(copy.room, Ok(0) | Err(_)).into(),
    ),
    (
        "copy_epoch",
        "The highest epoch that the copy knows of",
        |copy| copy.epoch.0.into(),
    ),
    (
        "copy_applied_bytes",
        "How far the copy has applied the log",
        |copy| copy.applied.0,
    ),
    ("pages_pending", "Pages that await a good image", |copy| {
        copy.pages_pending
    }),
    (
        "pages_unrepairable",
        "Pending pages that no source can supply",
        |copy| copy.pages_unrepairable,
    ),
    (
        "pages_unconfirmed",
        "Repaired or seeded pages that have not been read back",
        |copy| copy.pages_unconfirmed,
    ),
    (
        "pages_rejected",
        "Pages whose repair the disk keeps losing",
        |copy| copy.pages_rejected,
    ),
    (
        "copy_kept_log_bytes",
        "Log that is kept beyond the ring",
        |copy| copy.kept_log.bytes,
    ),
    (
        "copy_last_source_bytes",
        "Kept log that a page is known to need",
        |copy| copy.kept_log.last_source_bytes,
    ),
    (
        "copy_kept_log_alarm",
        "Whether log that should be kept cannot be, or is damaged",
        |copy| copy.kept_log.alarm.is_some().into(),
    ),
    ("pages", "Pages that the copy has", |copy| {
        copy.scrubbed.1.into()
    }),
    (
        "pages_scrubbed",
        "How far the scrubber is in its pass",
        |copy| copy.scrubbed.0.into(),
    ),
    (
        "copy_sweeping",
        "Whether recent writes are being read back",
        |copy| copy.sweeping.into(),
    ),
    ("copy_disk_lies", "Whether the disk keeps lying", |copy| {
        copy.disk_lies.into()
    }),
];

const COPY_COUNTERS: &[CopyFigure] = &[
    ("pages_detected", "Bad pages found", |copy| {
        copy.counts.pages_detected
    }),
    (
        "hedged_reads",
        "Late reads for which a peer was asked too",
        |copy| copy.counts.hedged_reads,
    ),
    (
        "hedged_pages",
        "Pages of late reads that a peer supplied first",
        |copy| copy.counts.hedged_pages,
    ),
    ("pages_repaired", "Bad pages repaired", |copy| {
        copy.counts.pages_repaired
    }),
    ("pages_from_patches", "Repairs from a peer's page", |copy| {
        copy.counts.from_patches
    }),
    (
        "pages_from_newer_patches",
        "Repairs from a peer's newer page",
        |copy| copy.counts.from_newer_patches,
    ),
    ("pages_from_log", "Repairs from the log", |copy| {
        copy.counts.from_log
    }),
    ("pages_from_archive", "Repairs from the archive", |copy| {
        copy.counts.from_archive
    }),
    (
        "sources_refused",
        "Peers whose page failed the check too",
        |copy| copy.counts.sources_refused,
    ),
    ("log_holes_found", "Damaged stretches of log", |copy| {
        copy.counts.log_holes_found
    }),
    (
        "log_holes_filled",
        "Stretches of log that were mended",
        |copy| copy.counts.log_holes_filled,
    ),
    ("scrub_passes", "Whole passes of the scrubber", |copy| {
        copy.counts.scrub_passes
    }),
];

pub(super) async fn make_text(admin: &Admin) -> String {
    let mut registry = Registry::with_prefix("candor");
    add_links(&mut registry, admin);
    add_suspects(&mut registry, admin);
    super::site_metrics::add(&mut registry, admin);
    add_two_disks(&mut registry, admin);
    add_certificates(&mut registry, admin);
    add_calls(&mut registry, admin);
    add_load(&mut registry, admin);
    super::operation_metrics::add(&mut registry, admin);
    super::archive::add_metrics(&mut registry, admin.host());
    super::cold::add_metrics(&mut registry, admin.host());
    let dropped: Counter = Counter::default();
    dropped.inc_by(admin.host().node().incidents_dropped());
    registry.register(
        "incidents_dropped",
        "Faults left out of the record",
        dropped,
    );
    let dropped: Counter = Counter::default();
    dropped.inc_by(candor_process::log_lines_dropped());
    registry.register(
        "log_lines_dropped",
        "Log lines that standard error would not take",
        dropped,
    );
    admin.passwords.register_metrics(&mut registry);
    if let Some(report) = admin.host().peers().report(admin.host().me()).await {
        add_copies(&mut registry, &report);
        add_quarantine(&mut registry, &report);
        add_space(&mut registry, &report);
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any text");
    text
}

pub(super) fn gauges(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> impl Fn(&Labels, f64) + use<> {
    let family = Gauges::default();
    registry.register(name, help, family.clone());
    move |labels, value| _ = family.get_or_create(labels).set(value)
}

pub(super) fn counters(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> impl Fn(&Labels, u64) + use<> {
    let family = Family::<Labels, Counter>::default();
    registry.register(name, help, family.clone());
    move |labels, value| _ = family.get_or_create(labels).inc_by(value)
}

fn add_links(registry: &mut Registry, admin: &Admin) {
    let open = gauges(registry, "connections_open", "Clients connected now");
    let accepted = counters(registry, "connections_accepted", "Clients let in");
    let refused = counters(registry, "connections_refused", "Clients over the limit");
    for (protocol, connections) in &admin.connections {
        let labels = vec![("protocol", protocol.to_string())];
        open(&labels, connections.open.get() as f64);
        accepted(&labels, connections.accepted.get());
        refused(&labels, connections.refused.get());
    }
    let up = gauges(registry, "peer_up", "Whether this node hears that one");
    for &node in admin.host().node().nodes().iter() {
        let labels = vec![("peer", node.to_string())];
        up(&labels, admin.host().peers().is_up(node).into());
    }
    let coordinator: Gauge = Gauge::default();
    coordinator.set(admin.coordinator.is_reachable().into());
    registry.register(
        "coordinator_up",
        "Whether the coordinator answers",
        coordinator,
    );
    let read_only: Gauge = Gauge::default();
    read_only.set(admin.coordinator.write_problem().is_some().into());
    registry.register(
        "coordinator_read_only",
        "Whether the coordinator answers reads but takes no writes",
        read_only,
    );
}

fn add_suspects(registry: &mut Registry, admin: &Admin) {
    let host = admin.host();
    let own = host.node().suspects().remove(&host.me());
    let suspected = gauges(
        registry,
        "node_suspected",
        "Whether other nodes find this one slow",
    );
    for symptom in Symptom::ALL {
        let has_it = own
            .as_ref()
            .is_some_and(|it| it.evidence.symptom == symptom);
        suspected(&vec![("symptom", symptom.to_string())], has_it.into());
    }
    let times: Counter = Counter::default();
    times.inc_by(host.node().times_suspected());
    registry.register(
        "node_suspicions",
        "How often this node became a suspect",
        times,
    );
}

fn add_two_disks(registry: &mut Registry, admin: &Admin) {
    let states = admin.host().copies().databases_on_two_disks();
    let put_off = states.values().filter(|it| !it.without_room.is_empty());
    gauges(
        registry,
        "databases_on_two_disks",
        "Databases that are active here, and whose third disks have all failed",
    )(&vec![], states.len() as f64);
    gauges(
        registry,
        "databases_putting_off_mail",
        "Those of them that put off new mail, since a stand-in has no room",
    )(&vec![], put_off.count() as f64);
}

fn add_certificates(registry: &mut Registry, admin: &Admin) {
    let expiry = gauges(
        registry,
        "certificate_expiry_timestamp_seconds",
        "When a certificate in use expires",
    );
    let refused = gauges(
        registry,
        "certificate_reload_refused",
        "Whether the files are unusable, so that older ones are in use",
    );
    for (purpose, files) in &admin.certificates {
        let labels = vec![("purpose", purpose.to_string())];
        refused(&labels, files.is_stale().into());
        for Expiry { role, unix_seconds } in files.expiries() {
            let labels = [labels.clone(), vec![("certificate", role.to_owned())]].concat();
            expiry(&labels, unix_seconds as f64);
        }
    }
}

fn add_load(registry: &mut Registry, admin: &Admin) {
    let load = admin.host().calls().load();
    let help = "Commands and deliveries that were told to try again before they began";
    let refused = counters(registry, "operations_refused", help);
    for (cause, name) in [
        (Cause::Overload, "overload"),
        (Cause::Greed, "greed"),
        (Cause::Timeout, "timeout"),
        (Cause::Starvation, "starvation"),
        (Cause::Outage, "outage"),
    ] {
        let count = load.refusals.get(&cause).copied().unwrap_or(0);
        refused(&vec![("cause", name.into())], count);
    }
    let (waiting, delays, resident): (Gauge, Counter, Gauge) = Default::default();
    waiting.set(load.waiting as i64);
    let help = "Commands and deliveries that wait to begin";
    registry.register("operations_waiting", help, waiting);
    let bulk: Counter = Counter::default();
    bulk.inc_by(load.bulk_calls);
    let help = "Calls of large commands and deliveries, which give way to small ones";
    registry.register("bulk_calls", help, bulk);
    delays.inc_by(load.share_delays);
    let help = "Jobs that an active held back because their account had used its share";
    registry.register("share_delays", help, delays);
    let pages: Counter = Counter::default();
    pages.inc_by(admin.host().disks().pages_written());
    let help = "Pages that this node has sent to its page files";
    registry.register("pages_written", help, pages);
    if let Some(bytes) = candor_process::resident_bytes() {
        resident.set(bytes as i64);
        registry.register("resident_bytes", "The process's memory", resident);
    }
}

fn add_calls(registry: &mut Registry, admin: &Admin) {
    let calls: Counter = Counter::default();
    calls.inc_by(admin.host().calls().made());
    registry.register("calls", "Requests that this node took to a database", calls);
    let interests: Gauge = Gauge::default();
    interests.set(admin.host().copies().interests() as i64);
    registry.register(
        "idle_interests",
        "Hints that this node's actives owe at the next change",
        interests,
    );
}

fn add_space(registry: &mut Registry, report: &NodeReport) {
    let disks = report.disks.iter().filter(|it| !it.databases.is_empty());
    let fullest = disks
        .filter_map(|it| it.space)
        .min_by_key(|it| it.free_bytes);
    let Some(space) = fullest.or(report.space) else {
        return;
    };
    let is_nearly_full = u64::from(space.fullness != Fullness::Normal);
    let is_full = u64::from(space.fullness == Fullness::Full);
    for (name, help, value) in [
        (
            "disk_total_bytes",
            "The size of the data disk, or of the fullest of several",
            space.total_bytes,
        ),
        ("disk_free_bytes", "What is free on it", space.free_bytes),
        (
            "disk_spare_bytes",
            "What may be stored before it is nearly full",
            space.spare_bytes,
        ),
        (
            "disk_nearly_full",
            "Whether its page files may not grow",
            is_nearly_full,
        ),
        ("disk_full", "Whether it takes no new mail at all", is_full),
    ] {
        let gauge: Gauge = Gauge::default();
        gauge.set(value as i64);
        registry.register(name, help, gauge);
    }
}

fn add_quarantine(registry: &mut Registry, report: &NodeReport) {
    let mailboxes = gauges(
        registry,
        "quarantined_mailboxes",
        "Mailboxes that need a lost page",
    );
    let pages = gauges(
        registry,
        "pages_lost",
        "Pages that the active can get from no source",
    );
    for database in report.copies.keys() {
        let labels = vec![("database", database.to_string())];
        let quarantine = report.quarantines.get(database);
        mailboxes(&labels, quarantine.map_or(0, |it| it.mailbox_count) as f64);
        pages(&labels, quarantine.map_or(0, |it| it.page_count) as f64);
    }
}

fn add_copies(registry: &mut Registry, report: &NodeReport) {
    let is_open = gauges(registry, "copy_open", "Whether the copy is open");
    let set_aside = gauges(
        registry,
        "copy_set_aside",
        "Folders kept with changes that the database gave up",
    );
    for database in (report.copies.keys()).chain(report.set_aside.iter().map(|it| &it.0)) {
        let kept = report.set_aside.iter().filter(|(of, _)| of == database);
        set_aside(
            &vec![("database", database.to_string())],
            kept.count() as f64,
        );
    }
    let mut open = Vec::new();
    for (database, copy) in &report.copies {
        let labels = vec![("database", database.to_string())];
        is_open(&labels, matches!(copy, CopyReport::Open(_)).into());
        if let CopyReport::Open(copy) = copy {
            open.push((labels, copy));
        }
    }
    for &(name, help, read) in COPY_GAUGES {
        let set = gauges(registry, name, help);
        (open.iter()).for_each(|(labels, copy)| set(labels, read(copy) as f64));
    }
    for &(name, help, read) in COPY_COUNTERS {
        let set = counters(registry, name, help);
        (open.iter()).for_each(|(labels, copy)| set(labels, read(copy)));
    }
    let bytes = gauges(registry, "passive_lag_bytes", "Log that a passive lacks");
    let seconds = gauges(registry, "passive_lag_seconds", "The age of that log");
    for (labels, copy) in open {
        for passive in &copy.passives {
            let labels = [labels.clone(), vec![("passive", passive.node.to_string())]].concat();
            bytes(&labels, passive.lag_bytes as f64);
            seconds(&labels, passive.lag.as_secs_f64());
        }
    }
}
