//! Lets deliveries finish before the node stops. A sender that misses its reply delivers twice.

use tokio::sync::watch;

/// Clones share one state.
#[derive(Clone, Debug, Default)]
pub struct Shutdown(watch::Sender<bool>);

/// Holds up [`Shutdown::finish_deliveries`] until it is dropped.
pub(super) struct Delivery {
    _counted: watch::Receiver<bool>,
}

impl Shutdown {
    /// From now on MAIL gets a 421. Ends once the transactions that had begun are over.
    pub async fn finish_deliveries(&self) {
        self.0.send_replace(true);
        self.0.closed().await;
    }

    pub fn has_begun(&self) -> bool {
        *self.0.borrow()
    }

    pub(super) fn admit(&self) -> Option<Delivery> {
        let _counted = self.0.subscribe();
        (!self.has_begun()).then_some(Delivery { _counted })
    }
}
