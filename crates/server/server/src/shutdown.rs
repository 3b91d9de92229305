//! SIGTERM stops a node once it has handed over its actives, finished its deliveries and shed its
//! sessions. SIGINT skips those. Either way, a copy that is still active leaves word of its stop.
//! A second signal ends it at once. Saved mail depends on none of this, unless its log has been harmed.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use candor_host::Host;
use candor_process::StopSignals;
use candor_protocol::{imap, lmtp};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::signal::unix::SignalKind;
use tokio::time::timeout;

use super::deleted_files::DeletedFiles;

/// Time for a second passive to be asked, if the first does not take over.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(3);
const LAST_COMMAND_TIMEOUT: Duration = Duration::from_secs(1);
const WORD_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Shutdown {
    /// Set once the node serves.
    pub host: OnceLock<Host>,
    pub recorder: OnceLock<candor_recorder::Recorder>,
    pub lmtp: lmtp::Shutdown,
    pub imap: imap::Shedding,
    /// One for each disk.
    pub files: Arc<Mutex<Vec<DeletedFiles>>>,
}

impl Shutdown {
    /// Ends when the process should.
    pub async fn after(&self, signals: &mut StopSignals) {
        let signal = signals.next().await;
        tracing::info!("stopping on a signal");
        let Some(host) = self.host.get() else {
            return;
        };
        let stop = async {
            if signal == SignalKind::terminate() {
                self.hand_over(host).await;
            }
            if timeout(WORD_TIMEOUT, host.steering().leave_word_of_stop())
                .await
                .is_err()
            {
                tracing::warn!("stopping before the coordinator has word of it");
            }
        };
        tokio::select! {
            () = stop => {}
            () = signals.received() => {}
        }
    }

    /// `/readyz` fails from the first moment.
    async fn hand_over(&self, host: &Host) {
        let files = self.files.lock().clone();
        let save = join_all(files.iter().map(|it| it.save_truncated(host)));
        let hand_over = async {
            tokio::join!(
                self.lmtp.finish_deliveries(),
                host.steering().step_down(),
                save
            )
        };
        let shed = timeout(
            self.imap.time_needed() + LAST_COMMAND_TIMEOUT,
            self.imap.shed_all(),
        );
        let (handed_over, _) = tokio::join!(timeout(HAND_OVER_TIMEOUT, hand_over), shed);
        if handed_over.is_err() {
            tracing::warn!("stopping before all is handed over");
        }
    }
}
