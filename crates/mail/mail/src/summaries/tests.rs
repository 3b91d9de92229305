use std::ops::RangeInclusive;

use crate::testing::lone::Lone;
use crate::tests::support::*;
use crate::*;

pub(crate) fn save(folder: FolderId, uids: RangeInclusive<u32>, bytes: bytes::Bytes) -> Change {
    let summary = Summary {
        uids: set(uids),
        head_bytes: 1,
        bytes,
    };
    Change::SaveSummary {
        folder,
        filling: Filling(None),
        kind: "a".into(),
        summary,
    }
}

pub(crate) fn read(folder: FolderId, uids: UidSet, part: SummaryPart) -> Query {
    Query::Summaries {
        folder,
        kind: "a".into(),
        uids,
        part,
    }
}

fn found(lone: &mut Lone, folder: FolderId, part: SummaryPart) -> Vec<Summary> {
    let (mut all, mut uids) = (Vec::new(), set(1..=1 << 20));
    loop {
        let Ok(Answer::Summaries(answer)) = lone.ask(ANN, read(folder, uids.clone(), part.clone()))
        else {
            panic!("no summaries");
        };
        answer.found.iter().for_each(|it| uids -= &it.uids);
        all.extend(answer.found);
        let Some(next) = answer.next else { return all };
        uids.remove_range(..next.0);
    }
}

fn first_uids(lone: &mut Lone, folder: FolderId) -> Vec<u32> {
    (found(lone, folder, SummaryPart::Whole).iter())
        .flat_map(|it| it.uids.min())
        .collect()
}

#[test]
fn a_summary_goes_with_any_of_its_messages_and_leaves_no_page_behind() {
    let (mut lone, inbox) = Lone::with_accounts(64 << 20);
    lone.fill(inbox, 2000);
    lone.must(ANN, create_folder("b"));
    for uids in [
        1..=9,
        5..=12,
        10..=1023,
        1024..=1500,
        1501..=2001,
        1600..=1700,
    ] {
        let bytes = 1 + 200 * uids.clone().count();
        lone.must(ANN, save(inbox, uids, text(1, bytes)));
    }
    assert_eq!(first_uids(&mut lone, inbox), [1, 10, 1024, 1600]);
    lone.expunge(ANN, inbox, set(700..=700));
    lone.must(ANN, copy(inbox, set(1500..=1500), "b", true));
    lone.must(ANN, copy(inbox, set(1..=1), "b", false));
    assert_eq!(first_uids(&mut lone, inbox), [1, 1600]);
    let other = lone.open(ANN, "b").folder.id;
    lone.must(ANN, save(other, 1..=2, text(2, 5000)));
    for change in [
        delete_folder("b"),
        rename("inbox", "c"),
        Change::DeleteAccount,
    ] {
        lone.must(ANN, change);
        lone.tidy();
        lone.read(|pages| crate::invariants::check(pages, Leaks::Forbidden))
            .unwrap();
    }
}

#[test]
fn stripes_are_read_behind_the_head() {
    let (mut lone, inbox) = Lone::with_accounts(64 << 20);
    lone.fill(inbox, 3);
    let bytes = text(7, 1 + 900 * SUMMARY_STRIPES);
    lone.must(ANN, save(inbox, 1..=3, bytes.clone()));
    lone.restart(64 << 20);
    let got = found(
        &mut lone,
        inbox,
        SummaryPart::HeadAndStripes(vec![1023, 290]),
    );
    let stripe = |number: usize| &bytes[1 + 900 * number..][..900];
    assert_eq!(
        got[0].bytes,
        [&bytes[..1], stripe(1023), stripe(290)].concat()
    );
    assert!(
        lone.ask(
            ANN,
            read(inbox, set(1..=3), SummaryPart::HeadAndStripes(vec![1024]))
        )
        .is_err()
    );
}
