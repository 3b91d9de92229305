//! Picking accounts by domain and by text, while the directory changes under what is remembered of it.

use std::collections::BTreeMap;

use candor_store::ReadPages;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::support::*;
use crate::job::meter::Meter;
use crate::scan::{LeafDomains, answer};
use crate::*;

/// The names that it finds, and the pages that it reads.
fn names(
    lone: &mut Lone,
    known: &mut LeafDomains,
    (domain, text): (Option<&str>, &str),
) -> (Vec<String>, usize) {
    let (mut names, mut pages_read, mut next) = (Vec::new(), 0, Some(ScanPlace::default()));
    while let Some(from) = next {
        let scan = Scan {
            slots: SlotRange::ALL,
            from,
            domain: domain.map(str::to_owned),
            sought: Sought::Names {
                containing: text.to_owned(),
            },
        };
        let read = lone.read(|pages| {
            let meter = &mut Meter::new(pages);
            let scanned = answer(meter as &mut dyn ReadPages, &scan, known)?;
            Ok((scanned, meter.touched_pages()))
        });
        let (scanned, pages) = read.unwrap();
        names.extend(scanned.found.iter().map(|it| it.name().to_string()));
        (next, pages_read) = (scanned.next, pages_read + pages);
    }
    (names, pages_read)
}

#[test]
fn a_scan_agrees_with_a_plain_list_of_names() {
    let dice = &mut ChaCha8Rng::seed_from_u64(1);
    let (mut lone, known) = (Lone::new(CACHE_BYTES), &mut LeafDomains::default());
    // By first address: the name, and how often it has been set.
    let mut model = BTreeMap::<String, (String, u32)>::new();
    let draw = |dice: &mut ChaCha8Rng| {
        let domain = dice.random_range(0..60u32).min(dice.random_range(0..300));
        format!("u{}@d{domain}.test", dice.random_range(0..100_000))
    };
    for round in 0..150 {
        let start = draw(dice);
        let chosen = model.range(start..).map(|it| it.0.clone());
        match dice.random_range(0..4) {
            0 | 1 => {
                let count = [1, 5, MAX_NEW_ACCOUNTS][dice.random_range(0..3)];
                let new = Vec::from_iter((0..count).map(|_| draw(dice)));
                lone.must(ANN, create_accounts(&new));
                for it in new {
                    model.entry(it.clone()).or_insert((it, 0));
                }
            }
            2 => {
                for first in Vec::from_iter(chosen.take(200)) {
                    if model[&first].1 == 0 {
                        lone.must(&first, Change::DeleteAccount);
                        model.remove(&first);
                    }
                }
            }
            _ => {
                for first in Vec::from_iter(chosen.take(2)) {
                    let (new, version) = (format!("lee@new{}.test", round % 5), model[&first].1);
                    let name = Some(address(&new));
                    lone.must(
                        &first,
                        Change::EditNames(NameEdit::SetName { name, version }),
                    );
                    model.insert(first, (new, version + 1));
                }
            }
        }
        let (old, new) = (
            format!("d{}.test", round % 60),
            format!("new{}.test", round % 5),
        );
        let filters = [(Some(&*old), ""), (Some(&*new), ""), (Some("test"), "")];
        for (domain, text) in filters
            .into_iter()
            .chain([(None, "77"), (None, "e@n"), (None, "h")])
        {
            let mut expected = Vec::from_iter(model.values().map(|it| it.0.clone()));
            expected
                .retain(|it| it.contains(text) && domain.is_none_or(|d| address(it).domain() == d));
            assert_eq!(
                names(&mut lone, known, (domain, text)).0,
                expected,
                "{round} {domain:?} {text}"
            );
        }
    }
    assert_eq!(names(&mut lone, known, (None, "")).0.len(), model.len());
}

#[test]
fn a_small_domain_costs_its_own_leaves_and_those_that_have_changed() {
    let (mut lone, known) = (Lone::new(CACHE_BYTES), &mut LeafDomains::default());
    let all = Vec::from_iter((0..100_000).map(|it| format!("u{it:06}@d{}.test", it % 25_000)));
    for some in all.chunks(MAX_NEW_ACCOUNTS) {
        lone.must(ANN, create_accounts(some));
    }
    let (first, pages_at_first) = names(&mut lone, known, (Some("d1.test"), ""));
    lone.must(ANN, create_accounts(["u050000a@d7.test"]));
    let (later, pages) = names(&mut lone, known, (Some("d7.test"), ""));
    assert_eq!([first.len(), later.len()], [4, 5]);
    assert!(
        pages_at_first > 800 && pages < 20,
        "{pages_at_first} {pages}"
    );
}
