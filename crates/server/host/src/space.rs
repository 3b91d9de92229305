//! Keeps the gauge of the disk's space current, and raises the alarm.

use std::sync::Arc;
use std::time::Duration;

use candor_replica::{Fullness, PATROL};

use crate::node_state::NodeState;
use crate::volume::Volume;

const MIN_SAMPLE_GAP: Duration = Duration::from_millis(5);
const REPEAT_ALARM_EVERY: Duration = Duration::from_secs(600);

pub(crate) async fn watch(node_state: Arc<NodeState>, volume: Arc<Volume>) {
    let gauge = volume.pacer.space();
    let (mut told, mut told_at) = (Fullness::Normal, Duration::ZERO);
    loop {
        // On a thread of its own, since it hangs if the disk does.
        let (sampler, disk) = (gauge.clone(), volume.disk());
        _ = tokio::task::spawn_blocking(move || sampler.sample(&*disk)).await;
        if let Some(report) = gauge.report() {
            let now = node_state.now().monotonic;
            let is_due = told != Fullness::Normal && now - told_at >= REPEAT_ALARM_EVERY;
            if report.fullness != told || is_due {
                match report.fullness {
                    Fullness::Normal => {
                        tracing::info!(disk = volume.number, "the disk has room again")
                    }
                    _ => tracing::error!(disk = volume.number, "{report}"),
                }
                (told, told_at) = (report.fullness, now);
            }
        }
        let earliest = tokio::time::Instant::now() + MIN_SAMPLE_GAP;
        tokio::select! {
            () = candor_cluster::sleep_aligned(PATROL) => {}
            () = volume.space_is_due.notified() => tokio::time::sleep_until(earliest).await,
        }
    }
}
