//! Starts what a copy's state machine asks for.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use candor_replica::{Action, Input};
use candor_store::StoreError;

use super::{HostedCopy, Work};
use crate::copies::Copies;
use crate::volume::Volume;
use crate::wire::Frame;

impl HostedCopy {
    pub(super) fn start(
        self: &Arc<Self>,
        copies: &Arc<Copies>,
        volume: &Volume,
        generation: u64,
        action: Action,
    ) {
        let handles = || (self.clone(), copies.clone());
        match action {
            Action::Io(id, request) => {
                let (copy, to) = handles();
                volume.queue.submit(request, move |result| {
                    copy.post(to, Work::Result(generation, Input::Io(id, result)));
                });
            }
            // Under the lock, so that messages leave in the order in which they were made.
            Action::Send(node, message) => {
                copies.peers.send(node, Frame::Replica(self.id, message));
            }

            Action::Coordinator(request) => {
                let (copy, to) = handles();
                let number = self.requests.fetch_add(1, Ordering::Relaxed) + 1;
                copies.node.runtime.spawn(async move {
                    let input = Input::Coordinator(to.node.ask_coordinator(copy.id, request).await);
                    copy.post(to, Work::Answer(generation, number, input));
                });
            }
            Action::Failed(StoreError::Moved) => self.stirred.notify_one(),
            Action::Failed(error) => {
                tracing::error!("database {}: this copy has stopped: {error}", self.id);
                self.stirred.notify_one();
            }
            Action::SampleSpace => volume.space_is_due.notify_one(),
            Action::Incident(incident) => {
                copies.node.recorder.incident(incident);
                copies.report_storm();
            }
            Action::Ready(_) | Action::ChoreDone(..) | Action::Notice(_) => {}
            action => copies.services().start(self, generation, action),
        }
    }
}
