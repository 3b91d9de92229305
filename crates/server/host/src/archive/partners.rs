//! What the nodes that share databases with this one tell it: what they cannot upload, so that
//! another copy does.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_archive::{UnixMs, uploader};
use candor_disk::DatabaseId;
use candor_replica::NodeId;
use candor_store::{Epoch, Position, Store};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};

use super::Archiving;
use super::{Archive, Ask, STATUS_TIMEOUT, Told};
use crate::node_state::NodeState;

const ASK_EVERY: Duration = Duration::from_secs(2);
/// While the copies of partners that have just been found may still be opening.
const ASK_AT_FIRST_EVERY: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A copy that lacks log which this node had so long ago is passed over.
const BEHIND_AFTER: Duration = Duration::from_millis(1900);
/// A change is saved a little after its record is made, and a restore must not have it too early.
const COMMIT_ALLOWANCE_MS: u64 = 100;

/// Of each open copy.
type Views = BTreeMap<DatabaseId, View>;

#[derive(Serialize, Deserialize)]
struct View {
    /// The timeline and the end of the applied log.
    applied: (Epoch, Position),
    /// The same for all its log, committed or not.
    end: (Epoch, Position),
    is_serving: bool,
    /// The active and the ackers, by the last record that the node has.
    roles: Option<(NodeId, Vec<NodeId>)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Standing {
    /// Its copy is closed, or it has no record or no archive, so it does not even try.
    pub(super) absent: BTreeSet<DatabaseId>,
    stuck: BTreeSet<DatabaseId>,
    /// One of those waits for an answer, and is not merely about to try again.
    hangs: bool,
    /// Where the archive's log ends, of those that it uploads.
    archived: BTreeMap<DatabaseId, (Epoch, Position)>,
    views: Views,
}

#[derive(Default)]
pub(super) struct Partners {
    standings: BTreeMap<NodeId, Standing>,
    /// Some partner is stuck, and this node can read the archive.
    may_stand_in: bool,
    /// This node's, when it asked. The first is the newest that is old enough to count, if any is.
    views: VecDeque<(Instant, Views)>,
}

impl Partners {
    /// With what this node had before it asked for the present standings.
    fn note_views(&mut self, now: Instant, views: Views) {
        self.views.push_back((now, views));
        while (self.views.get(1)).is_some_and(|it| now - it.0 >= BEHIND_AFTER) {
            self.views.pop_front();
        }
    }

    /// This node's view a while ago and of late, and then the other's.
    fn compare(&self, node: NodeId, database: DatabaseId) -> Option<[&View; 3]> {
        let ((then, old), (now, new)) = (self.views.front()?, self.views.back()?);
        let theirs = self.standings.get(&node)?.views.get(&database)?;
        (*now - *then >= BEHIND_AFTER).then_some([old.get(&database)?, new.get(&database)?, theirs])
    }

    /// A copy that gets no log has no trouble uploading. Without the coordinator it stays an acker.
    fn is_behind(&self, node: NodeId, database: DatabaseId) -> bool {
        (self.compare(node, database)).is_some_and(|[old, _, theirs]| theirs.applied < old.applied)
    }

    /// By two records, each of two nodes may leave the uploading to the other.
    fn disagrees(&self, node: NodeId, database: DatabaseId) -> bool {
        (self.compare(node, database))
            .is_some_and(|[old, new, theirs]| old.roles == new.roles && theirs.roles != new.roles)
    }
}

impl NodeState {
    pub(super) fn latest_time(&self) -> Option<UnixMs> {
        let agreed = self.agreed_time()?;
        Some(UnixMs(agreed.0.saturating_add(COMMIT_ALLOWANCE_MS)))
    }
}

impl Archiving {
    /// Only the archive reads them, so without one records have none.
    pub(crate) fn time_for_records(&self) -> Option<u64> {
        let agreed = self.archive.get().map(|_| self.node.latest_time())?;
        Some(agreed.map_or_else(|| UnixMs::now().0 + COMMIT_ALLOWANCE_MS, |it| it.0))
    }

    /// One that is stuck goes on trying, so that it reports its problem and notices its end.
    pub(super) fn is_uploader(&self, database: DatabaseId) -> bool {
        let (Some(archive), Some(record)) = (self.archive.get(), self.node.assignment(database))
        else {
            return false;
        };
        let partners = archive.partners.read();
        // If all are behind, they are only slow to apply what one of them has.
        let is_behind = |node| partners.is_behind(node, database);
        let is_any_ahead = record.ackers.iter().any(|&it| !is_behind(it));
        let is_passed_over =
            |node| partners.disagrees(node, database) || (is_any_ahead && is_behind(node));
        let is_first = |passes_stuck: bool| {
            let is_out = |it: &Standing| {
                it.absent.contains(&database) || (passes_stuck && it.stuck.contains(&database))
            };
            let can = |node| {
                self.peers.is_up(node)
                    && !partners.standings.get(&node).is_some_and(is_out)
                    && !is_passed_over(node)
            };
            uploader(record.active, &record.ackers, can) == Some(self.node.me())
        };
        is_first(false) || (partners.may_stand_in && is_first(true))
    }

    fn views(&self) -> Views {
        let ends = |it: &Store| {
            let applied = (it.applied_timeline(), it.applied().position);
            (applied, (it.timeline(), it.end().position))
        };
        let look = |id| {
            let ((applied, end), serving) = (self.copies.get(&id)?)
                .inspect(|it| (ends(it.replica().store()), it.replica().serving()))
                .ok()?;
            let roles = self
                .node
                .assignment(id)
                .map(|it| (it.active, it.ackers.clone()));
            Some((
                id,
                View {
                    applied,
                    end,
                    is_serving: serving.is_some(),
                    roles,
                },
            ))
        };
        self.copies.hosted().filter_map(look).collect()
    }

    pub(super) fn standing(&self, archive: &Archive) -> Standing {
        let views = self.views();
        let is_absent =
            |id: &DatabaseId| self.node.assignment(*id).is_none() || !views.contains_key(id);
        let archivers = archive.archivers.lock().clone();
        let hangs = archivers.values().any(|it| it.hangs());
        let archived = (archivers.iter()).filter_map(|(&id, it)| Some((id, it.archived()?)));
        let archived = archived.collect();
        let archivers = archivers.into_iter();
        Standing {
            hangs,
            archived,
            absent: self.copies.hosted().filter(is_absent).collect(),
            stuck: (archivers.filter_map(|(id, it)| it.is_stuck().then_some(id))).collect(),
            views,
        }
    }

    /// Of a node that has no archive, so that others upload for it.
    pub(super) fn standing_aside(&self) -> Standing {
        Standing {
            absent: self.copies.hosted().collect(),
            stuck: BTreeSet::new(),
            hangs: false,
            archived: BTreeMap::new(),
            views: Views::new(),
        }
    }

    /// Those that are up, and have a copy of any of these.
    pub(super) fn partners(&self, of: impl IntoIterator<Item = DatabaseId>) -> BTreeSet<NodeId> {
        let nodes = of.into_iter().flat_map(|id| self.node.copies(id));
        nodes
            .filter(|&it| it != self.node.me() && self.peers.is_up(it))
            .collect()
    }
}

/// Each saved change was on two copies, so all logs but one reach beyond it, unless a disk has been
/// emptied or has gone back. So while a copy is silent, one of the others must be serving.
fn end_of_all_saved<'a>(
    copies: &[NodeId],
    views: impl Iterator<Item = (NodeId, &'a View)>,
) -> Option<(Epoch, Position)> {
    let views = Vec::from_iter(views.filter(|it| copies.contains(&it.0)).map(|it| it.1));
    let may_be_silent = usize::from(views.iter().any(|it| it.is_serving));
    (views.len() + may_be_silent >= copies.len()).then(|| views.iter().map(|it| it.end).max())?
}

pub(super) async fn follow_partners(archiving: Arc<Archiving>) {
    let archive = archiving.archive.get().expect("it has just been set");
    let (mut asked, mut changed_at, mut could_before) = (BTreeSet::new(), Instant::now(), false);
    loop {
        let up = archiving.partners(archiving.copies.hosted());
        if std::mem::replace(&mut asked, up) != asked {
            changed_at = Instant::now();
        }
        let ask = async |node| {
            let told = archiving
                .ask_archiver(node, Ask::Standing, STATUS_TIMEOUT)
                .await;
            (node, told)
        };
        let time = archiving.node.time_for_marks();
        let (views, began) = (archiving.views(), Instant::now());
        let answers = join_all(asked.iter().copied().map(ask)).await;
        let archivers = archive.archivers.lock().clone();
        for (_, told) in &answers {
            if let Some(Told::Standing(standing)) = told {
                for (id, &archived) in &standing.archived {
                    archivers.get(id).inspect(|it| it.note_archived(archived));
                }
            }
        }
        for (&id, archiver) in &archivers {
            let theirs = answers.iter().filter_map(|(node, told)| match told {
                Some(Told::Standing(it)) => Some((*node, it.views.get(&id)?)),
                _ => None,
            });
            let all = theirs.chain(views.get(&id).map(|it| (archiving.node.me(), it)));
            if let Some((time, end)) = time.zip(end_of_all_saved(&archiving.node.copies(id), all)) {
                archiver.note_saved(time, end);
            }
        }
        let (is_any_stuck, does_any_hang, is_early) = {
            let partners = &mut *archive.partners.write();
            partners.standings.clear();
            partners.note_views(began, views);
            for (node, told) in answers {
                if let Some(Told::Standing(standing)) = told {
                    partners.standings.insert(node, standing);
                }
            }
            // Or the active would upload too, for partners whose copies were only still opening.
            let is_any_absent = partners.standings.values().any(|it| !it.absent.is_empty());
            (
                partners.standings.values().any(|it| !it.stuck.is_empty()),
                partners.standings.values().any(|it| it.hangs),
                (partners.standings.len() < 2 || is_any_absent) && changed_at.elapsed() < ASK_EVERY,
            )
        };
        let probe = || tokio::time::timeout(PROBE_TIMEOUT, archive.history.check_label());
        let could = is_any_stuck && matches!(probe().await, Ok(Ok(_)));
        // Twice in a row, since an archive that has just come back finds every uploader stuck.
        // One that hangs has used up the time for that.
        archive.partners.write().may_stand_in = could && (could_before || does_any_hang);
        could_before = could;
        let pause = if is_early {
            ASK_AT_FIRST_EVERY
        } else {
            ASK_EVERY
        };
        tokio::time::sleep(pause).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of three copies, by the nodes that answer and the ends of their logs. Node 1 is the active.
    fn end(ends: &[(u32, u64)], is_active_serving: bool) -> Option<u64> {
        let view = |&(node, end): &(u32, u64)| View {
            applied: (Epoch(0), Position(0)),
            end: (Epoch(0), Position(end)),
            is_serving: is_active_serving && node == 1,
            roles: None,
        };
        let views = Vec::from_iter(ends.iter().map(view));
        let answers = ends.iter().map(|it| NodeId(it.0)).zip(&views);
        end_of_all_saved(&[1, 2, 3].map(NodeId), answers).map(|it| it.1.0)
    }

    #[test]
    fn a_copy_that_is_cut_off_cannot_tell_that_nothing_was_saved() {
        assert_eq!(end(&[(1, 10)], true), None);
        assert_eq!(end(&[(1, 10), (4, 10)], true), None);
        assert_eq!(end(&[(1, 10), (3, 20)], true), Some(20));
    }

    #[test]
    fn without_an_active_it_takes_every_copy() {
        assert_eq!(end(&[(1, 10), (3, 20)], false), None);
        assert_eq!(end(&[(1, 10), (2, 30), (3, 20)], false), Some(30));
    }

    #[test]
    fn a_partner_with_another_record_is_passed_over_once_it_has_had_time_to_learn() {
        let (mut partners, start) = (Partners::default(), Instant::now());
        let (node, database) = (NodeId(3), DatabaseId(0));
        let views = |active| {
            let (applied, roles) = ((Epoch(0), Position(0)), Some((NodeId(active), vec![node])));
            Views::from([(
                database,
                View {
                    applied,
                    end: applied,
                    is_serving: false,
                    roles,
                },
            )])
        };
        let standing = Standing {
            absent: BTreeSet::new(),
            stuck: BTreeSet::new(),
            hangs: false,
            archived: BTreeMap::new(),
            views: views(1),
        };
        partners.standings.insert(node, standing);
        for (round, active, disagrees) in
            [(0, 1, false), (1, 1, false), (2, 2, false), (3, 2, true)]
        {
            partners.note_views(start + round * ASK_EVERY, views(active));
            assert_eq!(partners.disagrees(node, database), disagrees);
        }
    }
}
