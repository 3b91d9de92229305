//! Puts a copy's notices in the node's log.

use candor_disk::DatabaseId;
use candor_mail::Clock;
use candor_replica::Notice;

/// A storm of faults must not flood the log, nor be slowed by it.
const MAX_WARNINGS_A_SECOND: u32 = 20;

#[derive(Default)]
pub(crate) struct NoticeLog {
    second: u64,
    warnings: u32,
}

impl NoticeLog {
    pub fn write(&mut self, database: DatabaseId, notice: &Notice, now: Clock) {
        if !notice.is_trouble() {
            return tracing::info!("database {database}: {notice}");
        }
        let second = now.monotonic.as_secs();
        let count = if self.second == second {
            self.warnings
        } else {
            0
        };
        (self.second, self.warnings) = (second, count.saturating_add(1));
        match count {
            ..MAX_WARNINGS_A_SECOND => tracing::warn!("database {database}: {notice}"),
            MAX_WARNINGS_A_SECOND => tracing::warn!("database {database}: and more like these"),
            _ => {}
        }
    }
}
