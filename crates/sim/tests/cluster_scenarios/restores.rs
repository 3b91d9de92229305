//! Ways through a restored coordinator that the model found.

use crate::{PROMPT, SECOND, scenario};

#[test]
fn a_copy_that_promised_a_reused_epoch_to_another_rejoins() {
    scenario(|cluster, [active, first, second]| {
        let epoch = cluster.assignment().epoch;
        cluster.back_up_coordinator();
        cluster.cut_off_coordinator(active);
        cluster.cut_off_coordinator(second);
        cluster.switch_over(first);
        assert!(cluster.run_until(SECOND, |it| it.assignment().epoch > epoch));
        cluster.isolate(first);
        cluster.run_for(PROMPT);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        cluster.switch_over(second);
        assert!(cluster.run_until(5 * SECOND, |it| it.active() == Some(second)));
        assert_eq!(
            cluster.status(first).unwrap().epoch,
            cluster.assignment().epoch
        );
        cluster.heal_network();
        cluster.await_health();
    });
}
