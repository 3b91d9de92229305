//! A node learns of added databases and moved copies from the coordinator, so it can be behind.
//! Before it answers for the whole cluster, it catches up, or says that it cannot.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_planner::COPIES;
use candor_replica::NodeId;
use futures_util::future::join_all;

use crate::status::{MayLackDatabases, Survey};
use crate::{Admin, ApiError};

/// For nodes that have just answered a survey.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
const GROWTH_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

impl Admin {
    /// Asks every node, and learns from them what this one has missed.
    pub(crate) async fn survey(&self, limit: Duration) -> Survey {
        let survey = Survey::take_within(self.host(), &self.host().node().nodes(), limit).await;
        let mut survey = survey.with_actives_beyond_cuts(self.host(), limit).await;
        let mut informed = self.holder_of_unknown_database(&survey);
        if !self.coordinator.is_reachable() {
            let (known, mut most) = (
                self.host().node().nodes(),
                self.host().layout().database_count(),
            );
            let heard = known
                .iter()
                .copied()
                .filter(|&it| survey.report(it).is_some());
            for (node, extent) in self
                .events
                .extents(&Vec::from_iter(heard), ANSWER_TIMEOUT)
                .await
            {
                let unknown = extent.nodes.iter().filter(|it| !known.contains(it));
                survey.unknown_nodes.extend(unknown);
                if extent.databases > most {
                    (informed, most) = (Some(node), extent.databases);
                }
            }
            survey.most_databases = most;
        }
        if let Some(node) = informed {
            self.events.learn_databases_from(node, ANSWER_TIMEOUT).await;
        }
        let mut missed = BTreeMap::<_, Vec<_>>::new();
        for id in self.host().layout().database_ids() {
            if let Some(active) = survey.active_with_other_record(self.host(), id) {
                missed.entry(active).or_default().push(id);
            }
        }
        let ask = |(node, ids)| self.events.records_of(node, ids, ANSWER_TIMEOUT);
        let answers = join_all(missed.into_iter().map(ask)).await;
        survey.take_records(answers.into_iter().flatten().flatten());
        survey
    }

    /// Every database of the cluster. It fails if there may be more.
    pub(crate) async fn all_databases(&self) -> Result<Vec<DatabaseId>, ApiError> {
        if self.coordinator.is_reachable()
            && let Ok(orders) = self.coordinator.orders().await
        {
            self.events.learn_databases(&orders.members);
        } else if self.may_lack_databases(&self.survey(Duration::MAX).await) {
            return Err(MayLackDatabases(self.host().me()).into());
        }
        Ok(self.host().layout().database_ids().collect())
    }

    /// A database takes no accounts until three nodes have it. So one of those answers, unless as many are silent.
    pub(crate) fn may_lack_databases(&self, survey: &Survey) -> bool {
        let nodes = self.host().node().nodes();
        let silent = nodes.iter().filter(|&&it| survey.report(it).is_none());
        self.holder_of_unknown_database(survey).is_some()
            || survey.most_databases > self.host().layout().database_count()
            || (!self.coordinator.is_reachable()
                && silent.count() + survey.unknown_nodes.len() >= COPIES)
    }

    /// Whether accounts may be passing between databases.
    pub(crate) async fn may_be_growing(&self) -> bool {
        if self.coordinator.is_reachable()
            && let Ok(orders) = self.coordinator.orders().await
        {
            return orders.growing_to.is_some();
        }
        let extents = self
            .events
            .extents(&self.host().node().nodes(), GROWTH_ANSWER_TIMEOUT)
            .await;
        extents.iter().any(|(_, it)| it.is_growing)
            || self.coordinator.seen_orders().borrow().growing_to.is_some()
    }

    fn holder_of_unknown_database(&self, survey: &Survey) -> Option<NodeId> {
        let (highest, holder) = survey.highest_database()?;
        (highest.0 >= self.host().layout().database_count()).then_some(holder)
    }
}
