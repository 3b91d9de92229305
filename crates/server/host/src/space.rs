//! Keeps the gauge of the disk's space current, and raises the alarm.

use std::time::Duration;

use candor_replica::{Fullness, PATROL};

use crate::Host;

const MIN_SAMPLE_GAP: Duration = Duration::from_millis(5);
const REPEAT_ALARM_EVERY: Duration = Duration::from_secs(600);

pub(crate) async fn watch(host: Host) {
    let gauge = host.0.pacer.space();
    let (mut told, mut told_at) = (Fullness::Normal, Duration::ZERO);
    loop {
        // On a thread of its own, since it hangs if the disk does.
        let (sampler, disk) = (gauge.clone(), host.0.disk.disk.clone());
        _ = tokio::task::spawn_blocking(move || sampler.sample(&*disk)).await;
        if let Some(report) = gauge.report() {
            let now = host.now().monotonic;
            let is_due = told != Fullness::Normal && now - told_at >= REPEAT_ALARM_EVERY;
            if report.fullness != told || is_due {
                match report.fullness {
                    Fullness::Normal => tracing::info!("the disk has room again"),
                    _ => tracing::error!("{report}"),
                }
                (told, told_at) = (report.fullness, now);
            }
        }
        tokio::time::sleep(MIN_SAMPLE_GAP).await;
        _ = tokio::time::timeout(PATROL, host.0.space_is_due.notified()).await;
    }
}
