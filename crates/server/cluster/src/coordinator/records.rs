//! The keys and values in the coordinator.
//!
//! ```text
//! /candor/<cluster id>/layout              {"format":1,"layout":{..}}
//! /candor/<cluster id>/databases/<number>  {"format":1,"assignment":{"version":7,"epoch":2,..}}
//! /candor/<cluster id>/commits/<node>      {"format":1,"commits":[{..,"positions":{"<database>":4096,..}}]}
//! /candor/<cluster id>/nodes/<node>        {"format":1,"node":{"address":"10.0.0.1:11003",..}}
//! /candor/<cluster id>/nodes/orders        {"format":1,"orders":{"draining":[4],..}}
//! /candor/<cluster id>/generation          {"format":1,"generation":{"id":0,"nonce":7,"raft_index":512,"revision":90}}
//! /candor/<cluster id>/stamps/<node>       {"format":1,"stamp":7}
//! /candor/<cluster id>/planner             {"format":1,"planner":{"holder":1,"renewals":9}}
//! ```

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_replica::{Assignment, Move, NodeId, NotedCommit};
use candor_store::{Epoch, Position};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::CoordinatorError;
use crate::{Layout, NodeRecord};

const FORMAT: u32 = 1;
/// Every key of every cluster starts with this.
pub const ROOT: &str = "/candor/";

/// Notes that are older than this many others lose their time.
const MAX_NOTE_TIMES: usize = 1000;

pub type Commits = BTreeMap<DatabaseId, NotedCommit>;

pub struct Keys {
    prefix: String,
}

impl Keys {
    pub fn new(layout: &Layout) -> Self {
        let prefix = format!("{ROOT}{:032x}", u128::from_be_bytes(layout.cluster_id));
        Self { prefix }
    }

    pub fn layout(&self) -> String {
        format!("{}/layout", self.prefix)
    }

    /// For a record that is described where it is used.
    pub fn other(&self, name: &str) -> String {
        format!("{}/{name}", self.prefix)
    }

    pub fn commits(&self, node: NodeId) -> String {
        format!("{}/commits/{node}", self.prefix)
    }

    pub fn nodes(&self) -> String {
        format!("{}/nodes/", self.prefix)
    }

    pub fn node(&self, node: NodeId) -> String {
        format!("{}{node}", self.nodes())
    }

    /// Among the nodes' records, so that the watch on those brings it too.
    pub fn orders(&self) -> String {
        format!("{}orders", self.nodes())
    }

    pub fn generation(&self) -> String {
        format!("{}/generation", self.prefix)
    }

    pub fn planner(&self) -> String {
        format!("{}/planner", self.prefix)
    }

    pub fn databases(&self) -> String {
        format!("{}/databases/", self.prefix)
    }

    pub fn database(&self, database: DatabaseId) -> String {
        format!("{}{database}", self.databases())
    }

    pub fn database_of(&self, key: &str) -> Option<DatabaseId> {
        let database = DatabaseId(key.rsplit('/').next()?.parse().ok()?);
        (self.database(database) == key).then_some(database)
    }
}

pub trait Record: Serialize + DeserializeOwned {
    const NAME: &str;

    /// Catches what parses but makes no sense, such as a slip in an edit by hand.
    fn check(&self) -> Result<(), &'static str> {
        Ok(())
    }

    fn encode(&self) -> Bytes {
        let body = serde_json::to_string(self).expect("records are plain data");
        format!(r#"{{"format":{FORMAT},"{}":{body}}}"#, Self::NAME).into()
    }

    fn decode(key: &str, value: &[u8]) -> Result<Self, CoordinatorError> {
        parse(value).map_err(|reason| CoordinatorError::BadRecord {
            key: key.to_owned(),
            reason: reason.to_string(),
        })
    }
}

fn parse<R: Record>(value: &[u8]) -> Result<R, Box<dyn std::error::Error>> {
    // The format comes first: a later one may have a body that means something else.
    let fields: BTreeMap<String, &RawValue> = serde_json::from_slice(value)?;
    let field = |name| fields.get(name).ok_or_else(|| format!("it has no {name}"));
    let format: u32 = serde_json::from_str(field("format")?.get())?;
    if format != FORMAT {
        return Err(format!("it has format {format}, and this version knows {FORMAT}").into());
    }
    let record: R = serde_json::from_str(field(R::NAME)?.get())?;
    record.check()?;
    Ok(record)
}

impl Record for Layout {
    const NAME: &str = "layout";
}

impl Record for NodeRecord {
    const NAME: &str = "node";
}

/// The commits that were noted together. A time for each would not fit in one etcd request.
#[derive(Serialize, Deserialize)]
struct Note {
    unix_seconds: u64,
    timeline: Epoch,
    positions: BTreeMap<DatabaseId, Position>,
}

impl Record for Vec<Note> {
    const NAME: &str = "commits";
}

impl Record for Commits {
    const NAME: &str = "commits";

    fn encode(&self) -> Bytes {
        let times: BTreeSet<_> = self.values().map(|it| it.unix_seconds).collect();
        let oldest = times.into_iter().nth_back(MAX_NOTE_TIMES - 1).unwrap_or(0);
        let mut notes = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (&database, commit) in self {
            let time = Some(commit.unix_seconds).filter(|&time| time >= oldest);
            let note = notes.entry((time.unwrap_or(0), commit.timeline));
            note.or_default().insert(database, commit.position);
        }
        let notes = notes
            .into_iter()
            .map(|((unix_seconds, timeline), positions)| Note {
                unix_seconds,
                timeline,
                positions,
            });
        Vec::from_iter(notes).encode()
    }

    fn decode(key: &str, value: &[u8]) -> Result<Self, CoordinatorError> {
        let mut commits = Self::new();
        for Note {
            unix_seconds,
            timeline,
            positions,
        } in Vec::decode(key, value)?
        {
            let commit = |position| NotedCommit {
                timeline,
                position,
                unix_seconds,
            };
            commits.extend(
                positions
                    .into_iter()
                    .map(|(id, position)| (id, commit(position))),
            );
        }
        Ok(commits)
    }
}

impl Record for Assignment {
    const NAME: &str = "assignment";

    fn check(&self) -> Result<(), &'static str> {
        let mut named = self.ackers.iter().chain([&self.active, &self.candidate]);
        if named.any(|node| !self.copies.contains(node)) {
            return Err("it gives a role to a node that has no copy");
        }
        let is_move =
            |it: Move| self.copies.contains(&it.leaving) && !self.copies.contains(&it.joining);
        let is_other = self
            .moving
            .zip(self.closing)
            .is_some_and(|(one, other)| one != other);
        if is_other || !self.moving.into_iter().chain(self.closing).all(is_move) {
            return Err("its move does not lead from a node with a copy to one without");
        }
        Ok(())
    }
}
