//! Polls wait here for a moment, so that each node gets those of many copies in one frame.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{NodeId, Poll};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Votes;
use crate::wire::Frame;

/// The first poll goes at once. A round of frames to all nodes is followed by a pause of this for each.
const PAUSE_A_NODE: Duration = Duration::from_micros(100);

/// A copy's later poll covers its earlier ones, so only the last is kept.
#[derive(Default)]
pub(super) struct Outbox {
    polls: Mutex<BTreeMap<NodeId, BTreeMap<DatabaseId, Poll>>>,
    filled: Notify,
}

impl Votes {
    /// It is called under the copy's lock.
    pub(crate) fn send_poll(&self, node: NodeId, database: DatabaseId, poll: Poll) {
        let outbox = &self.memory.outbox;
        outbox
            .polls
            .lock()
            .entry(node)
            .or_default()
            .insert(database, poll);
        outbox.filled.notify_one();
    }
}

pub(super) async fn keep_sending(votes: Arc<Votes>) {
    let outbox = &votes.memory.outbox;
    loop {
        outbox.filled.notified().await;
        let by_node = std::mem::take(&mut *outbox.polls.lock());
        let pause = PAUSE_A_NODE * by_node.len() as u32;
        for (node, polls) in by_node {
            let polls = Vec::from_iter(polls);
            match node == votes.node.me() {
                true => votes.take_polls(node, polls),
                false => _ = votes.peers.send(node, Frame::Polls(polls)),
            }
        }
        tokio::time::sleep(pause).await;
    }
}
