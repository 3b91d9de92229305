//! Candor's files, memory and checkpoints during a window, second by second.

use std::collections::HashMap;
use std::convert::Infallible;
use std::fs::{Metadata, read_dir};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::report::{MIB, P99_LIMIT_MS};
use crate::cluster::Cluster;

/// Two checkpoints of one copy within this time count as one.
const POLL: Duration = Duration::from_millis(100);
/// Every checkpoint ends with a write to this file.
const ROOT_FILE: &str = "root";
/// Of the mail that came meanwhile. It is not zero, since the amount of live mail wanders, and
/// files keep their greatest size. Three copies that reused nothing would grow twenty times as fast.
const MAX_GROWTH_SHARE: f64 = 0.1;
/// With fewer, a window says little about what checkpoints do.
const MIN_CHECKPOINTS_A_COPY: f64 = 3.0;

#[derive(Default, Serialize)]
pub struct Timeline {
    /// Of all the nodes together.
    files_mib: Vec<f64>,
    /// The most that any one node had resident.
    node_memory_mib: Vec<f64>,
    /// Of all the copies together.
    checkpoints: Vec<u32>,
    checkpoints_a_copy: f64,
}

/// The verdict on steady delivery and deletion.
#[derive(Serialize)]
pub struct Steadiness {
    /// In the second half of the window, as a share of the mail that was delivered in it.
    pub growth_share: f64,
    pub worst_second_p99_ms: f64,
    pub peak_node_memory_mib: f64,
    pub memory_limit_mib: f64,
    pub checkpoints_a_copy: f64,
}

impl Steadiness {
    pub fn is_within_limits(&self) -> bool {
        self.growth_share <= MAX_GROWTH_SHARE
            && self.worst_second_p99_ms <= P99_LIMIT_MS
            && self.peak_node_memory_mib <= self.memory_limit_mib
            && self.checkpoints_a_copy >= MIN_CHECKPOINTS_A_COPY
    }
}

impl Timeline {
    pub async fn record_during<T>(
        &mut self,
        cluster: &Cluster,
        work: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            result = work => result,
            never = self.record(cluster) => match never {},
        }
    }

    async fn record(&mut self, cluster: &Cluster) -> Infallible {
        let (started, mut roots) = (Instant::now(), HashMap::<_, SystemTime>::new());
        loop {
            let second = started.elapsed().as_secs() as usize;
            self.files_mib.resize(second + 1, 0.0);
            self.node_memory_mib.resize(second + 1, 0.0);
            self.checkpoints.resize(second + 1, 0);

            let mut files = Vec::new();
            for node in &cluster.nodes {
                list_files(&node.data_dir, &mut files);
                // A node that was killed has none.
                let mib = node.resident_bytes().unwrap_or(0) as f64 / MIB;
                self.node_memory_mib[second] = self.node_memory_mib[second].max(mib);
            }
            self.files_mib[second] = files.iter().map(|(_, it)| it.len() as f64 / MIB).sum();
            for (path, file) in files.into_iter().filter(|it| it.0.ends_with(ROOT_FILE)) {
                let Ok(now) = file.modified() else { continue };
                let has_changed = roots.insert(path, now).is_some_and(|then| then != now);
                self.checkpoints[second] += u32::from(has_changed);
            }
            let total: u32 = self.checkpoints.iter().sum();
            self.checkpoints_a_copy = f64::from(total) / roots.len() as f64;
            sleep(POLL).await;
        }
    }

    pub fn steadiness(
        &self,
        p99_ms_by_second: &[f64],
        delivered_mib: f64,
        memory_limit_mib: f64,
    ) -> Steadiness {
        let greatest = |series: &[f64]| series.iter().copied().fold(f64::NAN, f64::max);
        let first_half = &self.files_mib[..self.files_mib.len() / 2];
        let growth_mib = greatest(&self.files_mib) - greatest(first_half);
        Steadiness {
            growth_share: growth_mib / (delivered_mib / 2.0),
            worst_second_p99_ms: greatest(p99_ms_by_second),
            peak_node_memory_mib: greatest(&self.node_memory_mib),
            memory_limit_mib,
            checkpoints_a_copy: self.checkpoints_a_copy,
        }
    }
}

fn list_files(folder: &Path, files: &mut Vec<(PathBuf, Metadata)>) {
    for entry in read_dir(folder).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(it) if it.is_dir() => list_files(&entry.path(), files),
            // The log's second name.
            Ok(_) if entry.file_name() == "ring" => {}
            Ok(it) => files.push((entry.path(), it)),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_steady(files_mib: [f64; 4], p99_ms: f64, memory_mib: f64, checkpoints: f64) -> bool {
        let timeline = Timeline {
            files_mib: files_mib.into(),
            node_memory_mib: vec![300.0, memory_mib, 300.0, 300.0],
            checkpoints: Vec::new(),
            checkpoints_a_copy: checkpoints,
        };
        (timeline.steadiness(&[5.0, 5.0, p99_ms, 5.0], 400.0, 512.0)).is_within_limits()
    }

    #[test]
    fn late_growth_one_slow_second_a_peak_of_memory_or_no_checkpoints_is_not_steady() {
        let level = [100.0, 900.0, 905.0, 905.0];
        assert!(is_steady(level, 5.0, 300.0, 9.0));
        assert!(!is_steady([100.0, 900.0, 915.0, 930.0], 5.0, 300.0, 9.0));
        assert!(!is_steady(level, 51.0, 300.0, 9.0));
        assert!(!is_steady(level, 5.0, 513.0, 9.0));
        assert!(!is_steady(level, 5.0, 300.0, 1.0));
    }
}
