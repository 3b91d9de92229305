//! The racks that a cluster was made with. They decide where its copies start out.

use std::sync::{Arc, OnceLock};

use candor_planner::{COPIES, RackId, first_placement};
use serde::{Deserialize, Serialize};

/// A number for each of the layout's nodes, or none if the cluster was made without racks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FirstRacks {
    numbers: Vec<u32>,
    /// Worked out once, since that takes 0.2 s for 1,000 nodes.
    #[serde(skip)]
    placement: Arc<OnceLock<Vec<[usize; COPIES]>>>,
}

impl FirstRacks {
    pub fn new(numbers: Vec<u32>) -> Self {
        let placement = Arc::default();
        Self { numbers, placement }
    }

    pub fn numbers(&self) -> &[u32] {
        &self.numbers
    }

    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    pub(crate) fn placement(&self, databases: u32) -> &[[usize; COPIES]] {
        let placement = self.placement.get_or_init(|| {
            let racks = Vec::from_iter(self.numbers.iter().copied().map(RackId));
            first_placement(&racks, databases as usize).expect("a valid layout has three racks")
        });
        assert_eq!(placement.len(), databases as usize, "one layout's racks");
        placement
    }
}

impl PartialEq for FirstRacks {
    fn eq(&self, other: &Self) -> bool {
        self.numbers == other.numbers
    }
}

impl Eq for FirstRacks {}
