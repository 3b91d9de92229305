//! A node's part in a forced activation, and in setting a diverged copy aside.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use candor_cluster::requester::NotWanted;
use candor_disk::{DatabaseId, Disk};
use candor_replica::{Input, Loss, NodeId};
use candor_store::{Epoch, Lsn, Position, StoreError};

use crate::CopyReport;
use crate::copy::{HostedCopy, Work};
use crate::peers::Asker;
use crate::set_aside::SetAside;
use crate::set_aside::SetAsideCopies;
use crate::steering::Steering;
use crate::volume::Volume;
use crate::wire::{Question, Response};

/// Keeping evidence reads a whole page file. This only bounds the wait for a lost response.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const KEPT_WITH_STAND_INS_LEVEL: u64 = 7;
const ORDER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_SETTING_ASIDE_AFTER: Duration = Duration::from_secs(5);

impl Steering {
    /// Gives the order to the copies that have answered, and returns whether any has confirmed it.
    /// The status shows whether it was carried out.
    pub async fn force(
        &self,
        database: DatabaseId,
        loss: &Loss,
        floor: Epoch,
    ) -> Result<bool, NotWanted> {
        let order = || Question::Force(database, Box::new(loss.clone()), floor);
        let answers = self
            .peers
            .order(&loss.answering, order, ORDER_TIMEOUT)
            .await?;
        Ok(answers.iter().any(|it| matches!(it, Response::Echo)))
    }

    /// Where the log that a forcing keeps would end, as that node's waiting copy sees it.
    pub async fn kept_with_stand_ins(
        &self,
        node: NodeId,
        database: DatabaseId,
    ) -> Option<Position> {
        if self.node.level() < KEPT_WITH_STAND_INS_LEVEL {
            return None;
        }
        let asking = self.peers.ask(node, Question::KeptWithStandIns(database));
        match tokio::time::timeout(ORDER_TIMEOUT, asking).await {
            Ok(Response::Confirmed(end)) => Some(end.position),
            _ => None,
        }
    }

    pub(crate) fn tell_kept_with_stand_ins(&self, database: DatabaseId) -> Response {
        let report = self.copies.get(&database).map(|it| it.report());
        let Some(CopyReport::Open(status)) = report else {
            return Response::Nothing;
        };
        status.loss.map_or(Response::Nothing, |loss| {
            let (epoch, position) = (loss.kept_epoch, loss.kept_with_stand_ins);
            Response::Confirmed(Lsn { epoch, position })
        })
    }

    pub(crate) fn obey_force(&self, database: DatabaseId, loss: &Loss, floor: Epoch) {
        let detail = format!("an operator ordered a forced activation. {loss}");
        tracing::error!("database {database}: {detail}");
        self.node.recorder.data_loss(database, "forced", detail);
        let order = loss.accept(self.node.now().unix_seconds).above(floor);
        self.copies
            .drive(database, [Work::Input(Input::Force(order))]);
    }
}

impl SetAsideCopies {
    /// Has `node` save what its copy holds from beyond the kept log. Returns where, unless the
    /// copy is empty, or why it could not.
    pub async fn keep_evidence(
        &self,
        node: NodeId,
        database: DatabaseId,
        loss: &Loss,
    ) -> Result<Option<String>, String> {
        let (epoch, position) = (loss.kept_epoch, loss.kept);
        let asking = self.peers.ask(
            node,
            Question::KeepEvidence(database, Lsn { epoch, position }),
        );
        match tokio::time::timeout(EVIDENCE_TIMEOUT, asking).await {
            Ok(Response::Evidence(result)) => result,
            _ => Err("it did not answer".to_owned()),
        }
    }

    pub(crate) fn save_evidence(self: &Arc<Self>, database: DatabaseId, kept: Lsn, asker: Asker) {
        let set_aside = self.clone();
        self.node.runtime.spawn(async move {
            let saving = on_disk(set_aside.volumes.of(database), move |folder, disk| {
                folder.keep_evidence(disk, database, kept)
            });
            let saved = saving.await.map(|path| Some(path?.display().to_string()));
            set_aside.peers.respond(
                asker,
                Response::Evidence(saved.map_err(|it| it.to_string())),
            );
        });
    }

    /// The copy must be closed. It stays so until its files are out of the way.
    pub(crate) async fn set_aside(&self, copy: &HostedCopy, why: &StoreError) {
        let database = copy.id;
        loop {
            let volume = self.volumes.of(database);
            let pacer = volume.pacer.clone();
            match on_disk(volume, move |folder, disk| {
                pacer.withdraw(database);
                folder.move_copy(disk, database)
            })
            .await
            {
                Ok(path) => {
                    let detail = format!("{why}. Its files are kept in {}", path.display());
                    match why {
                        StoreError::Moved => tracing::error!(
                            "database {database}: {detail}: they may hold mail that it gave up"
                        ),
                        _ => tracing::error!(
                            "database {database}: {detail}, and a new copy is seeded"
                        ),
                    }
                    return self.node.recorder.data_loss(database, "diverged", detail);
                }
                Err(error) => {
                    let problem = format!("{why}. It cannot be set aside: {error}");
                    tracing::error!("database {database}: {problem}");
                    copy.close(problem);
                }
            }
            tokio::time::sleep(RETRY_SETTING_ASIDE_AFTER).await;
        }
    }
}

async fn on_disk<T: Send + 'static>(
    volume: Arc<Volume>,
    work: impl FnOnce(&SetAside, &dyn Disk) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(move || work(&volume.set_aside, &*volume.disk())).await?
}
