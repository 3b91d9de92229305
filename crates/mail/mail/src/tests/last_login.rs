use super::support::*;
use crate::testing::lone::Lone;
use crate::{Answer, Change, Query};

#[test]
fn the_latest_day_stays() {
    let (mut lone, _) = Lone::with_accounts(1 << 20);
    for unix_day in [20_000, 20_001, 19_999] {
        lone.must(ANN, Change::NoteLogin { unix_day });
    }
    assert_eq!(
        lone.ask(ANN, Query::LastLogin),
        Ok(Answer::LastLogin { unix_day: 20_001 })
    );
    assert_eq!(
        lone.ask(BOB, Query::LastLogin),
        Ok(Answer::LastLogin { unix_day: 0 })
    );
}
