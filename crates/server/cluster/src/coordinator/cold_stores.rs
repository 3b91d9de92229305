//! The cold stores that the cluster has marked. It outlasts the archive, which also has a note of each.
//!
//! ```text
//! /candor/<cluster id>/cold_store/<store id>  {"format":1,"cold_store":{}}
//! ```

use serde::{Deserialize, Serialize};

use super::records::Record;
use super::{Coordinator, CoordinatorError};

#[derive(Serialize, Deserialize)]
struct MarkedStore {}

impl Record for MarkedStore {
    const NAME: &str = "cold_store";
}

impl Coordinator {
    pub async fn knows_cold_store(&self, id: &str) -> Result<bool, CoordinatorError> {
        let read = self.transact_record::<MarkedStore>(self.cold_store_key(id), None);
        Ok(read.await?.0.is_some())
    }

    pub async fn record_cold_store(&self, id: &str) -> Result<(), CoordinatorError> {
        let swap = Some((None, MarkedStore {}));
        (self.transact_record(self.cold_store_key(id), swap).await).map(drop)
    }

    fn cold_store_key(&self, id: &str) -> String {
        (self.keys()).other(&format!("{}/{id}", MarkedStore::NAME))
    }
}
