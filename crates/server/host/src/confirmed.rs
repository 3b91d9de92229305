//! Asks all nodes how far they have seen a database commit, for an activation that no running copy
//! vouches for. If silent nodes may have left these copies behind, it asks the archive too.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Input, NodeId};
use candor_store::{Epoch, Lsn};
use futures_util::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Host;
use crate::copy::{HostedCopy, Work};
use crate::wire::{Question, Response};

/// A node that has just started cannot yet tell a dead peer from one whose link is coming up.
pub(crate) const LINKS_UP_AFTER_START: Duration = Duration::from_secs(2);
/// Longer than a silent link stays up.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(20);

impl Host {
    pub(crate) fn gather_confirmed(&self, copy: Arc<HostedCopy>, generation: u64, claimed: Epoch) {
        let host = self.clone();
        self.0.runtime.spawn(async move {
            let ask = |&node: &NodeId| timeout(ANSWER_TIMEOUT, host.confirmed_by(node, copy.id));
            let archived = async {
                match copy.inspect(|it| it.replica().may_be_left_behind()) {
                    Ok(true) => host.archived_end(copy.id).await,
                    _ => Lsn::NEVER,
                }
            };
            let nodes = host.nodes();
            let (answers, archived) = tokio::join!(join_all(nodes.iter().map(ask)), archived);
            let highest = answers.into_iter().flatten().fold(archived, Lsn::max);
            copy.post(
                host,
                Work::Result(generation, Input::Confirmed(claimed, highest)),
            );
        });
    }

    async fn confirmed_by(&self, node: NodeId, database: DatabaseId) -> Lsn {
        while self.is_up(node) || self.now().monotonic < LINKS_UP_AFTER_START {
            if let Response::Confirmed(highest) =
                self.ask(node, Question::Confirmed(database)).await
            {
                return highest;
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
        Lsn::NEVER
    }

    pub(crate) fn tell_confirmed(&self, database: DatabaseId) -> Response {
        let route = self.find_route(database);
        route.map_or(Response::Nothing, |it| {
            Response::Confirmed(it.read(|it| it.confirmed()))
        })
    }
}
