//! The keys and values in the coordinator.
//!
//! ```text
//! /candor/<cluster id>/layout              {"format":1,"layout":{..}}
//! /candor/<cluster id>/databases/<number>  {"format":1,"assignment":{"version":7,"epoch":2,..}}
//! /candor/<cluster id>/commits/<node>      {"format":1,"commits":{"<database>":{"position":..},..}}
//! /candor/<cluster id>/nodes/<node>        {"format":1,"node":{"address":"10.0.0.1:11003",..}}
//! ```

use std::collections::BTreeMap;

use bytes::Bytes;
use candor_disk::DatabaseId;
use candor_replica::{Assignment, NodeId, NotedCommit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::CoordinatorError;
use crate::{Layout, NodeRecord};

const FORMAT: u32 = 1;
/// Every key of every cluster starts with this.
pub const ROOT: &str = "/candor/";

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

    pub fn commits(&self, node: NodeId) -> String {
        format!("{}/commits/{node}", self.prefix)
    }

    pub fn nodes(&self) -> String {
        format!("{}/nodes/", self.prefix)
    }

    pub fn node(&self, node: NodeId) -> String {
        format!("{}{node}", self.nodes())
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

impl Record for Commits {
    const NAME: &str = "commits";
}

impl Record for Assignment {
    const NAME: &str = "assignment";

    fn check(&self) -> Result<(), &'static str> {
        let mut named = self.ackers.iter().chain([&self.active, &self.candidate]);
        if named.any(|node| !self.copies.contains(node)) {
            return Err("it gives a role to a node that has no copy");
        }
        Ok(())
    }
}
