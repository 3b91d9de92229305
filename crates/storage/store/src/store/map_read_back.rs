//! The map and the root are read back like the pages, before the log that led to them goes (I9).
//!
//! A map is a chain, so one lost write cuts off every later checkpoint. If they are wrong they are
//! written afresh. If they are wrong again, the log is a last source, and segments keep it.

use std::time::Duration;

use candor_disk::FileKind;

use super::{Finished, Store};
use crate::map::{self, MapExtent};
use crate::outbox::Event;
use crate::root::Root;
use crate::routine::{Io, Routine};
use crate::sabotage::Sabotage;
use crate::{Config, Finding, Position};

const FAILURES_UNTIL_LOST: u32 = 2;
const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct MapReadBack {
    /// A start on this disk was seen to need no log from before here.
    through: Position,
    /// The map as of then. Later frames were read too, but the controller's cache may have answered.
    checked: Option<MapExtent>,
    is_under_way: bool,
    /// In a row.
    failures: u32,
    /// Set while the next try is put off: until when, once a tick has told the time.
    pause: Option<Option<Duration>>,
}

pub(crate) struct MapChecked {
    through: Position,
    checked: Option<MapExtent>,
    root: Root,
    findings: Vec<Finding>,
}

impl MapReadBack {
    pub fn new(through: Position) -> Self {
        Self {
            through,
            ..Self::default()
        }
    }

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    pub fn tick(&mut self, now: Duration) {
        (self.pause).take_if(|until| now >= *until.get_or_insert(now + RETRY_DELAY));
    }
}

impl Store {
    /// Whether a start needs no log from before `position`, as far as the map and the root go.
    pub fn is_map_read_back(&self, position: Position) -> bool {
        position <= self.map_read_back.through || Sabotage::NoMapReadBack.is_on()
    }

    /// Whether a start needs log from before `position`, because the disk keeps losing its map or root.
    pub fn is_map_lost(&self, position: Position) -> bool {
        self.map_read_back.failures >= FAILURES_UNTIL_LOST && !self.is_map_read_back(position)
    }

    pub(super) fn advance_map_read_back(&mut self) {
        let state = &self.map_read_back;
        let is_saved = self.checkpoints.is_root_whole() && !self.checkpoints.root_is_amended;
        if state.is_under_way || state.is_paused() || !is_saved {
            return;
        }
        let root = &self.checkpoints.root;
        let segment = (self.segments.of_log().next_back()).map(|it| (it.end(), None));
        let mut wanted = self.read_back.map_under_way().into_iter().chain(segment);
        let Some((through, checked)) =
            wanted.find(|&(end, _)| end <= root.checkpoint.position && !self.is_map_read_back(end))
        else {
            return;
        };
        let (config, root, known) = (self.config, root.clone(), state.checked);
        self.map_read_back.is_under_way = true;
        self.proceed(Routine::start(move |io| async move {
            let findings = read(&io, &config, &root, known).await;
            Finished::MapReadBack(MapChecked {
                through,
                checked,
                root,
                findings,
            })
        }));
    }

    pub(super) fn map_read_back_done(&mut self, done: MapChecked) {
        let (state, root) = (&mut self.map_read_back, &self.checkpoints.root);
        state.is_under_way = false;
        if done.findings.is_empty() {
            (state.through, state.failures) = (done.through, 0);
            state.checked = done.checked.or(state.checked);
        }
        let mut findings = done.findings;
        findings.retain(|finding| match finding.file.kind {
            FileKind::Root => root.sequence == done.root.sequence,
            _ => root.map.generation == done.root.map.generation,
        });
        if !findings.is_empty() {
            state.failures = state.failures.saturating_add(1);
            state.pause = (state.failures >= FAILURES_UNTIL_LOST).then_some(None);
            self.checkpoints.request_snapshot();
        }
        for finding in findings {
            self.out.push(Event::Finding(finding));
        }
    }
}

async fn read(io: &Io, config: &Config, root: &Root, known: Option<MapExtent>) -> Vec<Finding> {
    let in_root = root.check(io, config).await.err();
    // A bad root has the map replaced too, so this is the last chance to report damage in any of it.
    let known = known.filter(|_| in_root.is_none());
    let in_map = map::read_beyond(io, config, known, root.map, |_| Ok(())).await;
    in_root.into_iter().chain(in_map.err()).collect()
}
