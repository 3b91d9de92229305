use candor_tree::KeyRange;

use super::SECOND;
use crate::Change;
use crate::account::{directory, graveyard, stamping};
use crate::job::Result;
use crate::schema::records;
use crate::testing::trio::Trio;
use crate::tests::support::*;

fn on_pages<T>(trio: &mut Trio, job: impl Fn(&mut dyn candor_store::WritePages) -> Result<T>) -> T {
    let replica = &mut trio.active_mut().replica;
    let id = replica.new_job();
    replica.write(id, |pages| job(pages)).unwrap()
}

#[test]
fn a_bad_record_that_stops_one_duty_is_reported_and_a_deleted_account_is_still_freed() {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.change(ANN, append(message(10))).unwrap();
    trio.problems = Some(Vec::new());
    on_pages(&mut trio, |pages| {
        directory::TREE.put(pages, b"no address", b"no record")?;
        stamping::begin_again(pages)
    });
    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.run_for(3 * SECOND);
    assert!((1..10).contains(&trio.problems.as_ref().unwrap().len()));
    assert!(!on_pages(&mut trio, |pages| graveyard::has_graves(pages)));
}

#[test]
fn a_bad_record_does_not_hold_up_the_rest_of_its_own_duty() {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.change(ANN, append(message(10))).unwrap();
    trio.problems = Some(Vec::new());
    let rootless = [graveyard::GRAVE, 0];
    on_pages(&mut trio, |pages| {
        Ok(graveyard::TREE.put(pages, &rootless, &[])?)
    });
    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.run_for(3 * SECOND);
    assert!((1..10).contains(&trio.problems.as_ref().unwrap().len()));
    let graves = on_pages(&mut trio, |pages| {
        records::keys(
            pages,
            graveyard::TREE,
            KeyRange::prefix(&[graveyard::GRAVE]),
            9,
        )
    });
    assert_eq!(graves, [rootless]);
}
