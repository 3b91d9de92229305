use super::PATIENCE;
use crate::testing::trio::Trio;
use crate::{Operation, Query, Refusal};

#[test]
fn a_call_that_outlasts_a_freeze_is_sent_back_not_failed() {
    let mut trio = Trio::new();
    let call = trio.new_call("ann@example.test", Operation::Query(Query::Account));
    let try_instead = Some(trio.active_node());
    let answer = trio.call_and_freeze(call, 2 * PATIENCE);
    assert_eq!(answer, Err(Refusal::NotActive { try_instead }));
}
