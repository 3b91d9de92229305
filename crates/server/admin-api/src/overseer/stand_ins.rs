//! Tells the host of racks and drains, by which its actives choose their stand-ins.

use std::collections::BTreeMap;

use candor_replica::NodeInfo;

use super::Overseer;

impl Overseer {
    /// Never ends.
    pub(super) async fn keep_describing_nodes(self) {
        let mut changes = self.0.membership.subscribe();
        loop {
            let membership = changes.borrow_and_update().clone();
            let ids = (self.0.cluster.members.keys()).chain(membership.added.keys());
            let mut racks = BTreeMap::new();
            let describe = |&id| {
                let unused = racks.len() as u32;
                NodeInfo {
                    id,
                    rack: *racks.entry(self.rack_of(id)).or_insert(unused),
                    is_draining: (membership.drain_changes.get(&id)).is_some_and(|it| it % 2 == 1),
                }
            };
            self.0.host.describe_nodes(ids.map(describe).collect());
            (changes.changed().await).expect("`self` has the sender");
        }
    }
}
