//! SIGTERM stops a node once it has handed over its actives and finished its deliveries. SIGINT, or
//! a second signal, stops it at once. Saved mail depends on neither, unless its log has been harmed.

use std::sync::OnceLock;
use std::time::Duration;

use candor_host::Host;
use candor_process::StopSignals;
use candor_protocol::lmtp;
use futures_util::future::OptionFuture;
use tokio::signal::unix::SignalKind;
use tokio::time::sleep;

use super::deleted_files::DeletedFiles;

/// Time for a second passive to be asked, if the first does not take over.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Shutdown {
    /// Set once the node serves.
    pub host: OnceLock<Host>,
    pub lmtp: lmtp::Shutdown,
    pub files: OnceLock<DeletedFiles>,
}

impl Shutdown {
    /// Ends when the process should.
    pub async fn after(&self, signals: &mut StopSignals) {
        let signal = signals.next().await;
        tracing::info!("stopping on a signal");
        let Some(host) = self
            .host
            .get()
            .filter(|_| signal == SignalKind::terminate())
        else {
            return;
        };
        let save = OptionFuture::from(self.files.get().map(|it| it.save_truncated(host)));
        let hand_over =
            async { tokio::join!(self.lmtp.finish_deliveries(), host.step_down(), save) };
        tokio::select! {
            _ = hand_over => {}
            () = signals.received() => {}
            () = sleep(HAND_OVER_TIMEOUT) => tracing::warn!("stopping before all is handed over"),
        }
    }
}
